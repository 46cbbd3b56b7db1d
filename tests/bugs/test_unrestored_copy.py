"""Nothing in a folder tells that it is an older copy."""

import shutil

from operations.test_procedures import send
from support import wait_for
from support.bugs import known_bug, promised
from support.nodes import NodeCluster


@known_bug("of copies that run unrestored")
def test_a_single_gateways_backup_does_not_run_until_it_is_restored(tmp_path):
    with NodeCluster(tmp_path, gateway=1) as cluster:
        folder, backup = tmp_path / "gateway-1", tmp_path / "backup"
        cluster.stop_nodes("gateway-1")
        shutil.copytree(folder, backup)
        cluster.start_nodes("gateway-1")
        send(cluster, "ACKNOWLEDGED")
        cluster.stop_nodes("gateway-1")
        shutil.rmtree(folder)
        backup.rename(folder)
        cluster.start_nodes("gateway-1")
        settled = {"ready", "no log"}
        state = wait_for(lambda: settled & {cluster.node("gateway-1")["state"]})
        with promised():
            assert state == {"no log"}
