"""A screen that stands still is not taken for a publisher that is late."""

import multiprocessing
import time

from faults.loads import Generated
from faults.promises import Checker
from faults.record import Record
from faults.recorder import Recorder
from faults.target import Target
from support.cluster import frozen
from support.planned import PlannedCluster

STALL_S = 3.5


def test_screens_that_stand_still_break_no_promise_of_timeliness(tmp_path):
    with (
        PlannedCluster(tmp_path, "--window", 30, "--min-moves", 8, "--searchers", 1) as cluster,
        Recorder(Target(cluster.file), tmp_path, Generated("small", 1, "--history", 70),
                 crowd=2) as recorder,
    ):
        time.sleep(2)
        screens = [recorder._crowd, *multiprocessing.active_children()]
        with frozen({"pid": screen.pid} for screen in screens):
            time.sleep(STALL_S)
        time.sleep(5)
        recorder.finish()
    record = Record(tmp_path)
    assert not Checker(record, samples=0).breaches()["timely or marked"]
    assert max(line.get("unread_ms", 0) for line in record.crowd) >= 1000 * (STALL_S - 0.5)
    # A screen that runs gets no such allowance.
    for reads in record.crowd, record.results("message"):
        assert min(read["unread_ms"] for read in reads if "unread_ms" in read) <= 150
