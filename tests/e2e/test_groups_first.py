"""What each kind of client is told while the whole graph cannot be had."""

import json
import os
import signal

from support import LocalCluster, json_lines, wait_for


def read_until(process, is_wanted):
    return next(message for message in map(json.loads, process.stdout) if is_wanted(message))


def test_groups_go_on_without_correlators_and_can_be_looked_up_later(tmp_path):
    with LocalCluster(tmp_path, "--searchers", 1) as cluster:
        cluster.spawn("gen", "--profile", "small")
        wait_for(lambda: "whole" in (cluster.latest() or {}).get("stages_ms", {}))
        early = cluster.spawn("watch", "--json", "--groups-first")
        whole = cluster.spawn("watch", "--json")
        read_until(early, lambda message: "digest" in message)
        read_until(whole, lambda message: "digest" in message)

        correlators = [node["pid"] for node in cluster.nodes("correlator")]
        for pid in correlators:
            os.kill(pid, signal.SIGSTOP)
        try:
            shown = read_until(early, lambda message: message.get("unaided"))
            read_until(whole, lambda message: message.get("reason") == "no graph")
            looked_up = json.loads(cluster.get(f"/v1/results/{shown['version']}")[1])
            assert (looked_up["groups"], looked_up["graph_pending"]) == (shown["groups"], True)
            assert "NO HELP FROM THE FARM" in cluster.run("watch", "--count", 1).stdout
            wait_for(lambda: {n["state"] for n in cluster.nodes("publisher")} == {"groups only"})
        finally:
            for pid in correlators:
                os.kill(pid, signal.SIGKILL)

        version = shown["version"]
        graph = read_until(early, lambda m: (m["type"], m.get("version")) == ("graph", version))
        told = read_until(whole, lambda m: m.get("version", m.get("to", 0)) >= version)
        [stored] = json_lines(cluster.get(f"/v1/results/{version}")[1])
    assert stored["groups"] == shown["groups"]
    assert stored.get("digest") == graph.get("digest") == told.get("digest")
    assert "digest" in told or (told["reason"], stored["graph_missing"]) == ("no graph", True)
