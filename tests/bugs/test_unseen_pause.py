"""A virtual machine can be paused so that none of its clocks shows it."""

from support import LocalCluster
from support.bugs import known_bug, promised
from support.suspend import Suspender


@known_bug("of a pause that no clock shows", always=False)
def test_a_publisher_calls_no_old_result_timely_after_it(tmp_path, monkeypatch):
    suspender = Suspender(tmp_path, monkeypatch, Suspender.ALL)
    with LocalCluster(tmp_path / "cluster", "--searchers", 1) as cluster:
        latest = suspender.latest_on_waking(cluster)
    with promised():
        assert latest is None or latest["late"]
