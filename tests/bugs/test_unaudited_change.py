"""A change goes ahead if its audit line cannot be stored, so a crash can part the two."""

import os
import signal
import time

from faults import wire
from faults.target import Target
from support import wait_for
from support.bugs import known_bug, promised
from support.planned import PlannedCluster
from support.users import audited, connect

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


@known_bug("settings-outlast-their-audit-line")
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
        trail = cluster.run("audit").stdout
    with promised():
        assert "split of LOST" in trail
