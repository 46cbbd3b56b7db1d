from importlib.resources import files

import pytest

import comove
from comove.tracker import Tracker


def result(version):
    return comove.Result("default", version, 1, 0.5, False, 40, False, 0, 0, "", 1, [], [])


def test_the_package_is_marked_as_typed():
    assert files("comove").joinpath("py.typed").is_file()


def test_each_version_is_covered_once_whatever_publishers_send():
    tracker = Tracker(1, now=0, after=100)
    assert tracker.take_result(result(100), 0, 0) == []
    assert tracker.take_result(result(101), 0, 0) == [result(101)]
    assert tracker.take_skip(comove.Skipped(99, 103, "slow")) == [comove.Skipped(102, 103, "slow")]
    assert tracker.take_result(result(103), 0, 0) == []
    gap, _ = tracker.take_result(result(106), 0, 0)
    assert (gap.first, gap.last) == (104, 105)


def test_a_result_that_lay_in_a_buffer_is_late_whatever_it_says():
    tracker = Tracker(1, now=0)
    assert tracker.take_result(result(1000), dialed=0, now=5)[0].late
    tracker.learn_time(1005, asked=5)
    assert tracker.take_result(result(1001), dialed=0, now=5)[0].age_ms == 4000
    assert not tracker.take_result(result(1006), dialed=0, now=6.05)[-1].late


def test_silence_is_announced_once():
    tracker = Tracker(1, now=0)
    tracker.take_result(result(7), 0, 0)
    assert tracker.check(1.9) == []
    assert tracker.check(2.1) == [comove.Stale(7, "no new version")]
    assert tracker.check(9) == []


def test_a_bad_cluster_file_is_named(tmp_path):
    (tmp_path / "cluster.toml").write_text("format = 2")
    with pytest.raises(comove.Error, match="cluster.toml: .*format = 1"):
        comove.Cluster.load(tmp_path / "cluster.toml")
