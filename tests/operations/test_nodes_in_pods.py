"""What the chart's flags have a node do."""

import signal

from support import wait_for
from support.nodes import NodeCluster

SETTINGS = "window = 20\nmin_moves = 5"


def restart_with(cluster, name, *flags):
    cluster.stop_nodes(name)
    with (cluster.folder / f"{name}.log").open("a") as log:
        cluster.running[name] = cluster._launch(
            "node", "--cluster", cluster.file, "--name", name, "--data", cluster.folder / name,
            *flags, stderr=log)
    wait_for(lambda: cluster.node(name)["ready"])


def test_the_last_judge_serves_on_until_the_other_is_back(tmp_path):
    with NodeCluster(tmp_path, SETTINGS, gateway=1, judge=2) as cluster:
        restart_with(cluster, "judge-2", "--stop-patience", 600)
        cluster.stop_nodes("judge-1")
        cluster.running["judge-2"].send_signal(signal.SIGTERM)
        wait_for(lambda: "serving on" in cluster.log("judge-2"))
        assert cluster.node("judge-2")["ready"]
        cluster.start_nodes("judge-1")
        assert cluster.running["judge-2"].wait(60) == 0


def test_status_counts_machines_and_not_their_containers(tmp_path):
    with NodeCluster(tmp_path, SETTINGS, gateway=1) as cluster:
        judge = 'role = "judge"\nhosts = ["127.0.0.'
        cluster.file.write_text(cluster.file.read_text().replace(judge + "1", judge + "2"))
        restart_with(cluster, "judge-1")
        restart_with(cluster, "gateway-1", "--machine", "worker-7")
        assert "worker-7, which it needs" in cluster.run("status", "--wait", 60).stdout
