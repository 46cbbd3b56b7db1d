"""A judge forgets the graphs of the versions that a restore has lost."""

import random
import shutil

from support import wait_for
from support.network import dropping, own_network
from support.nodes import ROLES, NodeCluster
from support.small_market import START

MARKED_GROUP = 12345


def test_a_correlator_that_has_not_heard_of_a_restore_stops_no_result(tmp_path):
    def feed(first):
        chance, file = random.Random(first), tmp_path / "quotes.csv"
        file.write_text("time,A,B,C\n" + "".join(
            f"{START + second}" + f",{100 + chance.random():.4f}" * 3 + "\n"
            for second in range(first, first + 60)))
        cluster.run("feed", file, "--line", f"from-{first}")

    tuning = "[tuning]\nstripes = 1\n"
    with own_network(), NodeCluster(tmp_path, "window = 30", tuning, gateway=1,
                                    correlator=2) as cluster:
        cluster.stop_nodes("correlator-2")
        cluster.start_nodes("correlator-2", group=MARKED_GROUP)
        feed(0)
        cluster.stop_nodes("gateway-1")
        shutil.copytree(tmp_path / "gateway-1", tmp_path / "backup")
        cluster.start_nodes("gateway-1")
        cluster.run("status", "--wait", 60, "--expect", "up")
        feed(60)
        wait_for(lambda: cluster.node("correlator-2")["version"] == START + 120)

        with dropping(f"meta skgid {MARKED_GROUP} tcp dport {cluster.port + ROLES['gateway']}"):
            cluster.stop_nodes("gateway-1")
            shutil.rmtree(tmp_path / "gateway-1")
            shutil.copytree(tmp_path / "backup", tmp_path / "gateway-1")
            cluster.restore()
            wait_for(lambda: f'"last":{START + 60}' in cluster.get("/v1/range")[1])
            feed(60)
            assert "digest" in cluster.json(f"/v1/results/{START + 120}")
