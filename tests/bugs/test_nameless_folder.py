"""A folder that has lost its identity takes its peers' before it has been vetted."""

import shutil

from operations.test_procedures import send, stored
from support import wait_for
from support.bugs import known_bug, promised
from support.nodes import NodeCluster


@known_bug("of a nameless folder that restarts", always=False)
def test_a_nameless_folder_that_restarts_does_not_overwrite_another_log(tmp_path):
    with NodeCluster(tmp_path) as cluster:
        for _ in range(4):
            send(cluster, "OTHER")
        for _ in range(3):  # Its era is then likely to be the higher.
            cluster.stop_nodes(*cluster.names())
            cluster.start()
        cluster.stop_nodes(*cluster.names())
        for name in cluster.names("gateway"):
            (tmp_path / name).rename(tmp_path / f"other-{name}")
        cluster.founds = True
        cluster.start()
        send(cluster, "PRECIOUS")
        cluster.stop_nodes(*cluster.names())
        shutil.rmtree(tmp_path / "gateway-1")
        shutil.copytree(tmp_path / "other-gateway-1", tmp_path / "gateway-1",
                        ignore=shutil.ignore_patterns("vote", "roster"))
        cluster.start_nodes("gateway-1", "gateway-2")
        wait_for((tmp_path / "gateway-1" / "vote").exists)
        cluster.stop_nodes("gateway-1", "gateway-2")
        cluster.start()
        symbols = stored(cluster)
        with promised():
            assert symbols == ["PRECIOUS"]
