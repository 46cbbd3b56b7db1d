"""A line that asks for every version's result ends well only if it gets them."""

import dataclasses
import time
from pathlib import Path

import pytest

from comove import Cluster, Error, Feed, Views, publishers
from support import LocalCluster, wait_for
from support.cluster import frozen
from support.nodes import NodeCluster

START = 1_700_000_000


def test_finish_names_the_versions_that_have_no_result(tmp_path, monkeypatch):
    with NodeCluster(tmp_path, "window = 30") as cluster:
        cluster.stop_nodes("judge-1")
        feed = Feed(cluster.file, every_version=True)
        times = [(START + n) * 10**9 for n in range(100)]
        feed.send_many(["A"] * 100, range(1, 101), times_ns=times)
        feed.flush()
        wait_for(lambda: cluster.get("/v1/range")[0] == 200)
        monkeypatch.setattr(publishers, "PATIENCE_S", 6)
        with pytest.raises(Error, match=f"versions {START + 1} to {START + 100} have none"):
            feed.finish()


def test_finish_waits_for_the_results_of_list_views(tmp_path):
    with LocalCluster(tmp_path, "--searchers", 1, "--window", 30) as cluster:
        cluster.run("views", "list")
        Views(cluster.file).create("slow", [f"S{n}" for n in range(3000)])
        for last in range(START + 100, START + 400, 100):
            with Feed(cluster.file, every_version=True) as feed:
                times = [second * 10**9 for second in range(last - 100, last)]
                feed.send_many(["S0"] * 100, range(1, 101), times_ns=times)
            with frozen(cluster.nodes("judge")):
                assert cluster.get(f"/v1/results/{last}?view=slow")[0] == 200


def test_finish_names_the_versions_that_were_jumped_over(tmp_path):
    times = [(START + n) * 10**9 for n in range(100)]
    with NodeCluster(tmp_path, "window = 30") as cluster:
        cluster.stop_nodes("judge-1")
        with Feed(cluster.file, "unpaced", history=True) as feed:
            feed.send_many(["A"] * 100, range(1, 101), times_ns=times)
        cluster.wait_until_sealed(START + 100)
        cluster.start_nodes("judge-1")
        feed = Feed(cluster.file, every_version=True)
        feed.send_many(["B"] * 100, range(1, 101), times_ns=times)
        with pytest.raises(Error, match=f"jumped over 99 of the versions {START + 1} to "):
            feed.finish()


def test_finish_fails_if_only_a_list_view_has_jumped_over_its_versions(tmp_path):
    times = [(START + n) * 10**9 for n in range(100)]
    with NodeCluster(tmp_path, "window = 30") as cluster:
        cluster.run("views", "create", "own", "--symbols", "A,B,C")
        cluster.stop_nodes("judge-1")
        with Feed(cluster.file, "unpaced", history=True) as feed:
            feed.send_many(["A"] * 100, range(1, 101), times_ns=times)
        cluster.wait_until_sealed(START + 100)
        cluster.write("window = 30", '[[views]]\nname = "later"')
        cluster.run("settings", "--apply")
        cluster.start_nodes("judge-1")
        feed = Feed(cluster.file, every_version=True)
        feed.send_many(["B"] * 101, range(1, 102), times_ns=[*times, (START + 100) * 10**9])
        with pytest.raises(Error, match="a list view has jumped over versions"):
            feed.finish()


def test_finish_names_the_versions_that_were_given_up_behind_its_site(tmp_path):
    def sealed():
        return max(node["version"] or 0 for node in cluster.nodes("gateway") if not node["site"])

    with LocalCluster(tmp_path, "--window", 30, "--site", "east") as cluster:
        with frozen(cluster.nodes("judge")):
            feed = Feed(cluster.file, "east", every_version=True)
            times = [(START + n) * 10**9 for n in range(100)]
            feed.send_many(["A"] * 100, range(1, 101), times_ns=times)
            wait_for(sealed)
            cluster.spawn("gen", "--instruments", 20, "--history", 0, "--line", "live")
            wait_for(lambda: sealed() > time.time() - 5, seconds=120)
        wait_for(cluster.latest)
        with pytest.raises(Error, match="jumped over"):
            feed.finish()


def test_finish_does_not_wait_for_a_view_that_was_added_after_its_versions(tmp_path):
    with NodeCluster(tmp_path, "window = 30") as cluster:
        for line in "ab":
            with Feed(cluster.file, line, every_version=True) as feed:
                feed.send("A", 1, time_ns=START * 10**9)
            cluster.write("window = 30", '[[views]]\nname = "default"\n[[views]]\nname = "later"')
            cluster.run("settings", "--apply")


def test_finish_goes_by_the_step_of_the_log(tmp_path):
    with LocalCluster(tmp_path, "--searchers", 1, "--step", 3600) as cluster:
        by_addresses = dataclasses.replace(Cluster.load(cluster.file), step_s=1)
        with Feed(by_addresses, every_version=True) as feed:
            times = [time.time_ns() - back * 10**9 for back in (7200, 3600, 2)]
            feed.send_many(["A"] * 3, [1, 2, 3], times_ns=times)


def test_finish_fails_for_history_that_comes_after_its_versions(tmp_path):
    def send(first):
        with Feed(cluster.file, every_version=True) as feed:
            times = [(START + first + n) * 10**9 for n in range(30)]
            feed.send_many(["A"] * 30, range(1, 31), times_ns=times)

    with LocalCluster(tmp_path / "cluster", "--searchers", 1) as cluster:
        send(1000)
        send(1029)
        with pytest.raises(Error, match=f"sealed, so version {START + 1} has no result"):
            send(0)


def test_finish_fails_if_the_middle_of_its_history_was_sealed_empty(tmp_path):
    def send(seconds):
        with Feed(cluster.file, every_version=True) as feed:
            feed.send_many(["A"] * len(seconds), [100 + n for n in seconds],
                           times_ns=[(START + n) * 10**9 for n in seconds])

    with LocalCluster(tmp_path / "cluster", "--searchers", 1) as cluster:
        send([*range(30), *range(1000, 1030)])
        send([*range(30), *range(1000, 1040)])  # A night that it has too is no hole.
        with pytest.raises(Error, match=f"sealed, so version {START + 31} has no result"):
            send([*range(1060)])


def test_finish_tells_a_stray_old_quote_from_history_that_comes_late(tmp_path: Path) -> None:
    def send(before: int, old: list[int], after: list[int]) -> None:
        with Feed(cluster.file, every_version=True) as feed:
            for second in before, before + 1:
                feed.send("A", 2, time_ns=(START + second) * 10**9)
            feed.heartbeat((START + before + 1) * 10**9)
            wait_for(lambda: cluster.get(f"/v1/results/{START + before + 1}")[0] == 200)
            for second in old + after:
                feed.send("A", 3, time_ns=(START + second) * 10**9)

    with LocalCluster(tmp_path / "cluster", "--searchers", 1) as cluster:
        send(1000, [0, 0], [1002])
        for before, old, after in (1010, [0, 1], [1012]), (1020, [1, 0], [1022]), (1030, [0], []):
            with pytest.raises(Error, match=f"sealed, so version {START + 1} has no result"):
                send(before, old, after)
        with pytest.raises(Error, match=f"sealed, so version {START + 1006} has no result"):
            send(1000, [1040, 1005], [1041])  # Within the history it is no stray.


def test_finish_waits_for_what_an_earlier_run_stored_if_nothing_is_left(tmp_path, monkeypatch):
    with NodeCluster(tmp_path, "window = 30") as cluster:
        cluster.stop_nodes("judge-1")
        killed = Feed(cluster.file, every_version=True)
        killed.send("A", 1, time_ns=START * 10**9)
        killed.flush()
        killed.close()
        with monkeypatch.context() as patch, pytest.raises(Error, match="not all results are in"):
            patch.setattr(publishers, "PATIENCE_S", 1)
            Feed(cluster.file, every_version=True).finish()
        cluster.start_nodes("judge-1")
        Feed(cluster.file, every_version=True).finish()
