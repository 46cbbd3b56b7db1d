"""Lost machines get substitutes, and machines are added and drained, while the rest run on."""

import json
from pathlib import Path

from support import wait_for
from support.planned import PlannedCluster

NEW = "127.0.0.9"


def ready(cluster, role):
    return {node["name"]: node["host"] for node in cluster.nodes(role) if node["ready"]}


def await_whole_results(cluster):
    start = max(node["version"] or 0 for node in cluster.nodes("gateway"))
    watch = cluster.spawn("watch", "--json")
    for message in map(json.loads, watch.stdout):
        if message["type"] == "result" and message["version"] > start + 1:
            return watch.terminate()
    raise AssertionError("watch has ended")


def test_machines_are_lost_added_and_drained_with_no_edit_and_no_restart(tmp_path):
    with PlannedCluster(tmp_path, "--searchers", 0, "--stripes", 2) as cluster:
        text = cluster.file.read_text()
        cluster.spawn("gen", "--instruments", 100, "--history", 30)
        wait_for(lambda: cluster.run("machines", "patience", 2, check=False).returncode == 0)
        cluster.run("status", "--wait", 120, "--expect", "results")
        cluster.run("status", "--wait", 120, "--expect", "ready")
        planned = {node["name"]: node for node in cluster.nodes() if "." not in node["name"]}
        lost, drained = planned["judge-1"]["host"], planned["judge-2"]["host"]
        [last] = set(cluster.HOSTS) - {lost, drained}

        cluster.machines[lost].kill()
        cluster.machines[lost].wait()
        wait_for(lambda: sorted(ready(cluster, "judge").values()) == sorted([drained, last]))
        wait_for(
            lambda: sorted(ready(cluster, "correlator").values()) == sorted([drained, last] * 2))
        await_whole_results(cluster)
        cluster.start_machine(lost)
        wait_for(lambda: {node["name"] for node in cluster.nodes()} == set(planned))

        refused = cluster.run("up", "--host", NEW, "--data", tmp_path / NEW, check=False)
        assert "comove machines add" in refused.stderr
        cluster.run("machines", "add", NEW)
        assert "not started" in cluster.run("machines", "list").stdout
        cluster.start_machine(NEW)
        wait_for(lambda: NEW in ready(cluster, "judge").values())

        said = cluster.run("machines", "drain", drained, "--wait", 120).stdout
        assert f"{drained} is drained" in said and "comove gateways replace" in said
        cluster.run("status", "--wait", 120, "--expect", "ready")
        gone = [node for node in planned.values()
                if node["host"] == drained and node["role"] != "gateway"]
        wait_for(lambda: not any(Path(f"/proc/{node['pid']}").exists() for node in gone))
        assert len(ready(cluster, "correlator")) >= 4
        await_whole_results(cluster)

        # The added machine starts its nodes again while the log is down.
        for host in lost, drained, NEW:
            cluster.stop_machine(host)
        cluster.start_machine(NEW)
        wait_for(lambda: any(node["pid"] for node in cluster.nodes() if node["host"] == NEW))
        for host in lost, drained:
            cluster.start_machine(host)
        cluster.run("status", "--wait", 120, "--expect", "ready")

        cluster.run("machines", "add", drained)
        cluster.run("machines", "drain", NEW, "--wait", 120)
        wait_for(
            lambda: {node["name"] for node in cluster.nodes() if node["ready"]} == set(planned))
        await_whole_results(cluster)
        assert cluster.file.read_text() == text
        assert all(node["pid"] == planned[node["name"]]["pid"] for node in cluster.nodes()
                   if node["host"] == last and node["name"] in planned)


def test_what_cannot_work_is_refused_with_the_reason(tmp_path):
    def complaint(*words):
        done = cluster.run("machines", *words, check=False)
        assert done.returncode == 1
        return done.stderr

    with PlannedCluster(tmp_path, "--searchers", 0) as cluster:
        wait_for(lambda: "there is no machine" in complaint("drain", NEW))
        assert "has no zones" in complaint("add", NEW, "--zone", "a")
        assert "must be one machine's name" in complaint("add", "a b")
        first, second = (node["host"] for node in cluster.nodes("publisher"))
        cluster.run("machines", "drain", first, "--wait", 120)
        assert "the last publisher" in complaint("drain", second)
