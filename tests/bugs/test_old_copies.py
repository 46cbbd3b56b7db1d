"""Old folders that bear no sign of being copies run without a restore."""

import shutil
import signal

from operations.test_old_folders import (
    SETTINGS, copy, loss, put_back, settled_state, state_after_writing_back, stop_marked)
from operations.test_procedures import await_gateways, send, stored
from operations.test_released_formats import RELEASED, restore
from support import wait_for
from support.bugs import exact_timing, known_bug, promised
from support.nodes import NodeCluster


@known_bug("of a copy from the last minute before a crash", always=False)
def test_a_copy_from_just_before_a_crash_does_not_run_where_it_was_made(tmp_path):
    state = state_after_writing_back(tmp_path, signal.SIGKILL)
    with promised():
        assert state == "no log"


@known_bug("of a backup from 0.8.0")
def test_a_backup_from_before_the_upgrade_loses_nothing_in_silence(tmp_path):
    with restore(RELEASED / "0.8.0", tmp_path, "nothing") as cluster:
        await_gateways(cluster)
        send(cluster, "ACKNOWLEDGED", "--line", "new")
    for folder in tmp_path.glob("*-[0-9]/"):
        shutil.rmtree(folder)
    with restore(RELEASED / "0.8.0", tmp_path, "nothing") as cluster:
        await_gateways(cluster)
        symbols = stored(cluster)
        with promised():
            assert "ACKNOWLEDGED" in symbols or loss(cluster)


@known_bug("of snapshots and restarted publishers", always=False)
def test_a_restarted_publisher_tells_that_it_has_seen_more_than_a_snapshot_has(tmp_path):
    def feed(versions):
        """Returns once the publisher has searched them, and so has compared its place."""
        process = cluster.spawn("gen", "--instruments", 20, "--history", 0)
        first = wait_for(cluster.latest)["version"]
        wait_for(lambda: (result := cluster.latest()) and result["version"] >= first + versions)
        last = wait_for(cluster.latest)["version"]
        search = f"/v1/events?from={last - 9}&to={last}&symbol=XOM"
        wait_for(lambda: cluster.get(search)[0] == 200)
        process.terminate()
        process.wait(60)

    with NodeCluster(tmp_path / "cluster", SETTINGS, gateway=1) as cluster:
        names = cluster.names("gateway")
        stop_marked(cluster, names)
        copy(cluster, names, tmp_path)
        cluster.start_nodes(*names)
        with exact_timing():
            feed(12)
        cluster.stop_nodes(*cluster.names())
        put_back(cluster, names, tmp_path, is_snapshot=True)
        cluster.start_nodes(*cluster.names())
        assert settled_state(cluster) == "ready"
        cluster.run("status", "--wait", 60, "--expect", "up")
        with exact_timing():
            feed(12)
        with promised():
            assert loss(cluster)
