"""Nothing in a folder tells that it is an older copy."""

import shutil

import pytest

from operations.test_procedures import send
from support import wait_for
from support.bugs import known_bug, promised
from support.nodes import NodeCluster


@known_bug("of copies that run unrestored")
@pytest.mark.parametrize("gateways", [1, 3])
def test_a_backup_does_not_run_until_it_is_restored(tmp_path, gateways):
    with NodeCluster(tmp_path, gateway=gateways) as cluster:
        names = cluster.names("gateway")
        cluster.stop_nodes(*names)
        for name in names:
            shutil.copytree(tmp_path / name, tmp_path / "backup" / name)
        cluster.start_nodes(*names)
        send(cluster, "ACKNOWLEDGED")
        cluster.stop_nodes(*names)
        for name in names:
            shutil.rmtree(tmp_path / name)
            (tmp_path / "backup" / name).rename(tmp_path / name)
        cluster.start_nodes(*names)
        settled = {"ready", "no log"}
        state = wait_for(lambda: settled & {cluster.node("gateway-1")["state"]})
        with promised():
            assert state == {"no log"}
