"""A restore's source dies after it has sent its first filler, and before it has stored that."""

import resource
import shutil
import signal
import time

import pytest

from faults.acts import flip_bit, segments
from operations.test_procedures import send
from support import wait_for
from support.bugs import promised
from support.nodes import NodeCluster


# The steps take exact timing too, so they may fail before the promise is reached.
@pytest.mark.xfail(reason="known bug of a lossy restore that loses its leader", strict=False)
def test_a_lossy_restore_outlasts_a_crash_of_its_source(tmp_path):
    with NodeCluster(tmp_path, "window = 2\nmin_moves = 1") as cluster:
        source, *empty = gateways = cluster.names("gateway")
        checkpoint = tmp_path / source / "checkpoint"
        for symbol in ["EARLY"] * 8 + ["PRECIOUS"]:
            send(cluster, symbol)

        def covers_all():
            send(cluster, "SOUND")  # A checkpoint is saved only after a new entry.
            return checkpoint.exists() and b"SOUND" in checkpoint.read_bytes()

        wait_for(covers_all)
        cluster.stop_nodes(*gateways)
        for name in empty:
            shutil.rmtree(tmp_path / name)
            (tmp_path / f"{name}.log").unlink()
        [segment] = segments(tmp_path / source)
        damage = segment.read_bytes().index(b"PRECIOUS")
        flip_bit(segment, damage)
        cluster.start_nodes(*gateways, restore_signals=False)  # They ignore SIGXFSZ.
        wait_for(lambda: cluster.node(source)["state"] == "no log")

        found = cluster.spawn("gateways", "found", "--wait", 60)
        while "goes over" not in cluster.log(empty[0]) and found.poll() is None:
            time.sleep(0.001)
        # It can still store its vote, but no entry. That holds the moment open.
        resource.prlimit(cluster.running[source].pid, resource.RLIMIT_FSIZE, (damage // 2,) * 2)
        wait_for(lambda: all("rejoined" in cluster.log(name) for name in empty))
        cluster.stop_nodes(source, how=signal.SIGKILL)
        wait_for(lambda: any("elected" in cluster.log(name) for name in empty))
        cluster.start_nodes(source)

        aside = tmp_path / source / "aside-1-checkpoint"
        wait_for(lambda: aside.exists() or cluster.node(source)["ready"])
        with promised():
            assert not aside.exists()
            assert ",SOUND," in cluster.run("export", "quotes", check=False).stdout
