"""What the audit trail says of requests that are refused, or that a crash follows."""

import os
import signal
import time

from faults import wire
from faults.target import Target
from support import comove, json_lines, wait_for
from support.planned import PlannedCluster
from support.small_market import start_feed
from support.users import audited, client_file, connect, create_token

SPLIT, SPLIT_RECEIPT, REFUSAL = 50, 51, 1


def site_takes_split(cluster, gateway, symbol):
    hello = wire.hello(Target(cluster.file).for_line("east"), wire.PURPOSE_FEED, "feed_token")
    split = {1: symbol, 2: time.time_ns() + 3600 * 10**9, 3: 2, 4: 1}
    with connect(cluster, gateway["host"], gateway["port"]) as link, link.makefile("rb") as answers:
        link.sendall(hello)
        while size := int.from_bytes(answers.read(4), "little"):
            message = dict(wire.fields(answers.read(size)))
            for kind, body in wire.fields(message.get(wire.FEED, b"")):
                if kind == SPLIT_RECEIPT:
                    return REFUSAL not in dict(wire.fields(body))
                if kind == wire.LEADERSHIP and not dict(wire.fields(body)).get(2):
                    return False
                if kind == wire.LEADERSHIP and split:
                    link.sendall(wire.frame({wire.FEED: {SPLIT: split}}))
                    split = None
    return False


def test_a_split_at_a_site_that_is_cut_off_and_crashes_is_in_the_trail(tmp_path):
    with PlannedCluster(tmp_path, "--site", "east=east") as cluster:
        wait_for(lambda: all(node["ready"] for node in cluster.nodes("gateway")))
        gateways = cluster.nodes("gateway")
        site = [node for node in gateways if node["site"]]
        wait_for(lambda: any(site_takes_split(cluster, node, b"KEPT") for node in site))
        audited(cluster, what="split of KEPT")
        for node in gateways:
            if node not in site:
                os.kill(node["pid"], signal.SIGSTOP)
        wait_for(lambda: any(site_takes_split(cluster, node, b"LOST") for node in site))
        for node in gateways:
            os.kill(node["pid"], signal.SIGKILL)
        wait_for(lambda: all(node["ready"] for node in cluster.nodes("gateway")))
        assert ",LOST," in cluster.run("export", "quotes").stdout
        audited(cluster, what="split of LOST")
        wait_for(lambda: not list(tmp_path.rglob("unsent-audit")))


def test_a_refused_request_is_in_the_trail_as_such_and_its_repeats_are_counted(tmp_path):
    with PlannedCluster(tmp_path / "cluster") as cluster:
        token = create_token(cluster, "clerk", "--rights", "feed")
        own = client_file(cluster, tmp_path / "clerk", token)
        assert cluster.run("retire", "nosuch", check=False).returncode == 1
        audited(cluster, event="refusal", what="retire line nosuch")
        start_feed(cluster)
        shown = json_lines(cluster.run("watch", "--json", "--count", 1).stdout)[-1]["version"]
        assert cluster.run("split", "XOM", "2:1", "--at", shown - 10, check=False).returncode == 1
        audited(cluster, event="refusal", what="split of XOM, 2:1")

        assert comove("audit", "--cluster", own, check=False).returncode == 1
        audited(cluster, who="token:clerk", event="refusal")
        nodes = [line["node"] for line in json_lines(cluster.run("audit").stdout)
                 if line["who"] == "token:clerk" and "(from " in line["what"]]
        assert len(nodes) == len(set(nodes))
