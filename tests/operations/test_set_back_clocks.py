"""A restore does not depend on the clocks."""

import os
import shutil
import subprocess

from e2e.test_feeding_whole import SLOW_CLOCK
from operations.test_operators_slips import GATEWAYS, Movable
from operations.test_procedures import send
from support import wait_for


def test_an_abandoned_backup_from_under_fast_clocks_does_not_stop_a_cluster_that_starts(tmp_path):
    shim = tmp_path / "fast.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim],
                   input=SLOW_CLOCK.replace("-=", "+=").encode(), check=True)
    with Movable(tmp_path) as cluster:
        def start_with(backup, *emptied):
            for name in ("gateway-1", *emptied):
                shutil.rmtree(tmp_path / name)
            shutil.copytree(tmp_path / backup, tmp_path / "gateway-1")
            cluster.start_nodes(*GATEWAYS)

        first_file = cluster.file.read_text()
        cluster.stop_nodes(*GATEWAYS)
        shutil.copytree(tmp_path / "gateway-1", tmp_path / "first")
        cluster.start_nodes(*GATEWAYS, env=os.environ | {"LD_PRELOAD": str(shim)})
        cluster.wait_for_gateways()
        cluster.move("gateway-3", 6)
        cluster.stop_nodes(*GATEWAYS, "gateway-3-moved")
        shutil.copytree(tmp_path / "gateway-1", tmp_path / "abandoned")

        cluster.file.write_text(first_file)
        start_with("first", "gateway-2", "gateway-3")
        cluster.found()
        cluster.wait_for_gateways()
        send(cluster, "KEPT")
        cluster.stop_nodes(*GATEWAYS)
        start_with("abandoned")
        wait_for(lambda: cluster.states(cluster.file) == ["other log", "ready", "ready"])
        send(cluster, "LATER")
