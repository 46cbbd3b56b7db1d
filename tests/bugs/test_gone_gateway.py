"""Nothing tells a gateway that is gone from one that is cut off."""

import contextlib
import shutil

from operations.test_procedures import send, stored
from support import comove, json_lines, wait_for
from support.bugs import exact_timing, known_bug, promised
from support.cluster import frozen
from support.network import dropping, own_network
from support.nodes import NodeCluster

FILE = """format = 1
id = "gone"
zones = [
  { name = "east", hosts = ["127.0.1.1", "127.0.1.2", "127.0.2.1", "127.0.2.2"] },
  { name = "west", hosts = ["127.0.1.3", "127.0.1.4"] },
  { name = "north", hosts = ["127.0.1.5"] },
]
[[nodes]]
role = "gateway"
hosts = ["127.0.1.1", "127.0.1.2", "127.0.1.3", "127.0.1.4", "127.0.1.5"]
port = 7401
""" + "".join(f'[[nodes]]\nrole = "{role}"\nhosts = ["127.0.1.5"]\nport = {port}\n'
              for port, role in enumerate(["correlator", "judge", "publisher"], 7410))
EAST, WEST, NORTH = ("gateway-1", "gateway-2"), ("gateway-3", "gateway-4"), "gateway-5"


class ZonedCluster(NodeCluster):
    def write(self, *_):
        self.file.write_text(FILE + "http_port = 7400\n")


@known_bug("of gateways that are called gone", always=False)
def test_gateways_that_are_called_gone_acknowledge_nothing_that_is_lost(tmp_path):
    with exact_timing(), own_network(), ZonedCluster(tmp_path, gateway=5) as cluster:
        old_file = shutil.copy(cluster.file, tmp_path / "old.toml")
        cluster.stop_nodes(*WEST)
        # North can restart only once east holds its pledge.
        wait_for(lambda: cluster.run("gateways", "list").stdout.count("down, excused") == 2)
        wait_for(lambda: "a restart of" not in cluster.run("status", check=False).stdout)
        send(cluster, "BEFORE")

        east = [{"pid": cluster.running[name].pid} for name in EAST]
        with frozen(east), dropping("ip daddr { 127.0.1.1, 127.0.1.2 }"):
            cluster.stop_nodes(NORTH)
            shutil.copytree(tmp_path / NORTH, tmp_path / "backup")
            cluster.start_nodes(*WEST, NORTH)
            wait_for(lambda: cluster.run("gateways", "list", check=False).stdout.count("down") == 2)
            for number, name in enumerate(EAST, 1):
                host = f"127.0.2.{number}"
                command = cluster.spawn("gateways", "replace", name, host, "--gone")
                assert "now lists the new gateways" in command.stdout.readline()
                cluster.running[name] = cluster.spawn(
                    "node", "--name", name, "--data", tmp_path / host)
                assert command.wait(120) == 0
            send(cluster, "AFTER")
            cluster.stop_nodes(*cluster.names())

        # The old east is back, and is all that north hears when it starts on an older disk.
        shutil.rmtree(tmp_path / NORTH)
        (tmp_path / "backup").rename(tmp_path / NORTH)
        cluster.start_nodes(NORTH, file=old_file)
        quotes = tmp_path / "quotes.csv"
        quotes.write_text(quotes.read_text().replace("AFTER", "PRECIOUS"))
        flags = ["--line", "other", "--json", "--cluster", old_file]
        totals = json_lines(comove("feed", quotes, *flags, check=False).stdout)
        acked = totals[0].get("acked", 0) if totals else 0

        cluster.stop_nodes(NORTH)
        cluster.start_nodes(*WEST, NORTH)
        for number, name in enumerate(EAST, 1):
            cluster.spawn("node", "--name", name, "--data", tmp_path / f"127.0.2.{number}")
        cluster.wait_for_gateways()
        symbols = stored(cluster)
        is_silent = symbols.count("PRECIOUS") < acked
        with contextlib.suppress(AssertionError):
            wait_for(lambda: not is_silent or any(
                "a caller has seen" in (node["loss"] or "") for node in cluster.nodes("gateway")))
            is_silent = False
    assert not is_silent
    with promised():
        assert symbols == ["BEFORE", "AFTER"] + ["PRECIOUS"] * acked
