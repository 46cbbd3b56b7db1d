"""`replace` is given while the gateways take long to elect a leader."""

import subprocess
import time

from support import BINARY, wait_for
from support.network import dropping, own_network
from support.planned import PlannedCluster

SPARE = "127.0.0.5"


def test_replace_waits_for_a_long_election(tmp_path):
    with own_network(), PlannedCluster(tmp_path) as cluster:
        wait_for(lambda: all(node["ready"] for node in cluster.nodes("gateway")))
        port = cluster.nodes("gateway")[0]["port"]
        # Only the command, which runs in another group, reaches a gateway.
        with dropping(f"meta skgid != 1 tcp dport {port}"):
            time.sleep(3)
            command = cluster.adopt(subprocess.Popen(
                [BINARY, "gateways", "replace", "gateway-3", SPARE, "--cluster", cluster.file],
                group=1, stdout=subprocess.PIPE, text=True,
            ))
            time.sleep(6)
        assert any("now lists the new gateways" in line for line in command.stdout)
        cluster.start_machine(SPARE)
        command.communicate(timeout=120)
        assert command.returncode == 0
