"""An older, sound folder wins the election after a restore from a newer, damaged one."""

import shutil
import time

from faults.acts import flip_bit, segments
from operations.test_procedures import send
from support import wait_for
from support.bugs import known_bug, promised
from support.nodes import NodeCluster


@known_bug("of a restore from a damaged and an older folder", always=False)
def test_a_log_that_is_restored_from_a_damaged_and_an_older_folder_takes_quotes(tmp_path):
    # With three of five folders empty, nobody leads before the restore.
    with NodeCluster(tmp_path, "window = 2\nmin_moves = 1", gateway=5) as cluster:
        newer, older, *empty = cluster.names("gateway")
        for symbol in ["PRECIOUS", "EARLY"]:
            send(cluster, symbol)
        wait_for(lambda: b"EARLY" in segments(tmp_path / older)[0].read_bytes())
        cluster.stop_nodes(older)
        for _ in range(10):
            send(cluster, "LATE")
        checkpoint = tmp_path / newer / "checkpoint"

        def covers_all():
            send(cluster, "LAST")  # A checkpoint is saved only after a new entry.
            return checkpoint.exists() and b"LAST" in checkpoint.read_bytes()

        wait_for(covers_all)
        cluster.stop_nodes(newer, *empty)
        for name in empty:
            shutil.rmtree(tmp_path / name)
        [segment] = segments(tmp_path / newer)
        flip_bit(segment, segment.read_bytes().index(b"PRECIOUS"))
        cluster.start_nodes(newer, older, *empty)
        cluster.found()

        quotes = tmp_path / "new.csv"
        quotes.write_text(f"ts,symbol,bid,ask\n{time.time_ns()},NEW,10.00,10.01\n")
        fed = cluster.run("feed", quotes, "--line", "new", check=False)
        with promised():
            assert fed.returncode == 0, fed.stderr
