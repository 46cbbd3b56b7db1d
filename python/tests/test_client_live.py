"""The package against running clusters."""

import contextlib
import csv
import os
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from decimal import Decimal
from itertools import islice
from pathlib import Path

import numpy as np
import pandas as pd
import pytest

import comove
from support import LocalCluster, wait_for

EXAMPLES = Path(__file__).parents[1] / "examples"


def results(messages, count, seen):
    """The next `count` results. Every message on the way is added to `seen`."""
    found = []
    for message in islice(messages, 60):
        seen.append(message)
        found += [message] if isinstance(message, comove.Result) else []
        if len(found) == count:
            return found
    raise AssertionError(f"too few results in {seen}")


@contextlib.contextmanager
def quoting(cluster):
    """A line that keeps quoting, since screens are stale once it has been silent for max_gap."""
    done = threading.Event()

    def keep_quoting(feed):
        while not done.wait(0.2):
            feed.send("A", 1)

    with comove.Feed(cluster.file) as feed, ThreadPoolExecutor(1) as pool:
        sending = pool.submit(keep_quoting, feed)
        try:
            yield
        finally:
            done.set()
            sending.result()


def test_the_examples_find_the_two_sectors(tmp_path):
    with LocalCluster(tmp_path, "--searchers", 1) as cluster:
        command = [sys.executable, "-u", EXAMPLES / "subscribe.py", cluster.file]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as subscriber:
            try:
                published = subprocess.check_output(
                    [sys.executable, EXAMPLES / "publish.py", cluster.file], text=True, timeout=60
                )
            finally:
                subscriber.terminate()
            printed = subscriber.stdout.read()
    assert "sent=2135, acked=2135, refused=0" in published
    assert "[['APA', 'COP', 'CVX', 'XOM'], ['BAC', 'C', 'JPM']]" in printed


def test_each_quote_is_stored_once_while_leaders_die_and_pause(secured):
    per_round = 30_000
    with comove.Feed(secured.file, "nyse", max_unacked=20_000) as feed:
        for index, fault in enumerate([signal.SIGKILL, signal.SIGSTOP, signal.SIGKILL]):
            secured.run("status", "--wait", 60, "--expect", "up")
            leader = wait_for(lambda: [node for node in secured.nodes() if node["leader"]])[0]
            for number in range(index * per_round, (index + 1) * per_round):
                if number % per_round == per_round // 2:
                    os.kill(leader["pid"], fault)
                feed.send(f"S{number % 1000}", number + 1, f"{number + 1}.25")
            feed.flush()
            if fault == signal.SIGSTOP:
                os.kill(leader["pid"], signal.SIGCONT)
    assert feed.totals() == comove.Totals(3 * per_round, 3 * per_round, 0)
    rows = csv.DictReader(secured.run("export", "quotes").stdout.splitlines())
    assert [(row["symbol"], Decimal(row["ask"])) for row in rows] == [
        (f"S{number % 1000}", number + Decimal("1.25")) for number in range(3 * per_round)
    ]


def test_a_feed_that_is_cut_from_the_leader_alone_goes_through_a_follower(secured):
    with secured.cut_from_leader() as file, comove.Feed(file, patience_s=20) as feed:
        feed.send_many(["A"] * 30_000, range(1, 30_001))
    rows = csv.DictReader(secured.run("export", "quotes").stdout.splitlines())
    assert [Decimal(row["bid"]) for row in rows] == list(range(1, 30_001))


def test_a_feed_says_why_it_waits_and_carries_on_once_the_cluster_is_back(tmp_path, caplog):
    with LocalCluster(tmp_path, "--searchers", 0) as cluster:
        cluster.stop()
        with comove.Feed(cluster.file, "nyse") as feed:
            feed.send("A", 1)
            wait_for(lambda: "nyse is waiting for the cluster (127.0.0.1:" in caplog.text, 20)
            cluster.start()
    assert feed.totals().acked == 1
    assert caplog.messages[-1] == "line nyse is moving again"


def test_columns_are_stored_in_order_and_a_bad_one_queues_nothing(tmp_path):
    numbers = np.arange(25_000)
    frame = pd.DataFrame({"ts": 1_700_000_000 * 10**9 + numbers, "bid": numbers + 0.25})
    frame["symbol"] = [f"S{number % 700}" for number in numbers]
    with LocalCluster(tmp_path, "--searchers", 0) as cluster:
        with comove.Feed(cluster.file, history=True, max_unacked=5_000) as feed:
            feed.send("first", 1, time_ns=int(frame.ts[0]))
            feed.send_many(frame.symbol, frame.bid, numbers + 1, times_ns=frame.ts)
            for symbols, bids, times in [
                (["A", ""], [1, 2], None), (["A", "B"], [1, float("nan")], None),
                (["A", "B"], [1], None), (["A", "B"], [1, 2], [1, -1]), ("AB", [1, 2], None),
                (["A"], [1], [1.5]), (["A"], [1], []),
            ]:
                with pytest.raises((ValueError, TypeError)):
                    feed.send_many(symbols, bids, times_ns=times)
            feed.send_many([], [])
            feed.send_many(["last"], ["2.5"])
        assert feed.totals() == comove.Totals(25_002, 25_002, 0)
        rows = list(csv.DictReader(cluster.run("export", "quotes").stdout.splitlines()))
    assert (rows[0]["symbol"], rows[-1]["symbol"], rows[-1]["ask"]) == ("first", "last", "2.5")
    assert [
        (int(row["ts"]), row["symbol"], float(row["bid"]), float(row["ask"])) for row in rows[1:-1]
    ] == list(zip(frame.ts, frame.symbol, frame.bid, numbers + 1))


def test_a_subscriber_resumes_in_order_and_notices_lateness_and_silence(secured):
    seen = []
    messages = comove.subscribe(secured.file)
    with quoting(secured):
        results(messages, 2, seen)
        for publisher in secured.nodes("publisher"):
            os.kill(publisher["pid"], signal.SIGKILL)
            results(messages, 2, seen)
        time.sleep(4)
        assert results(messages, 5, seen)[0].late
    assert any(isinstance(message, comove.Stale) for message in islice(messages, 10))
    messages.close()

    covered = []
    for message in seen:
        if isinstance(message, comove.Result):
            covered.append(message.version)
        elif isinstance(message, comove.Skipped):
            covered += range(message.first, message.last + 1)
    assert covered == list(range(covered[0], covered[-1] + 1))


def test_a_subscriber_does_not_notice_a_paused_publisher(tmp_path):
    with LocalCluster(tmp_path, "--searchers", 1) as cluster, quoting(cluster):
        messages = comove.subscribe(cluster.file)
        results(messages, 3, [])
        seen = []
        for publisher in cluster.nodes("publisher"):
            os.kill(publisher["pid"], signal.SIGSTOP)
            try:
                results(messages, 4, seen)
            finally:
                os.kill(publisher["pid"], signal.SIGCONT)
            results(messages, 3, seen)
        messages.close()
    assert all(isinstance(message, comove.Result) and not message.late for message in seen), seen
    assert [result.version - seen[0].version for result in seen] == list(range(14))


def test_stamps_keep_to_the_cluster_while_the_machines_clock_is_set(secured, monkeypatch):
    true_ns = time.time_ns
    with comove.Feed(secured.file) as feed:
        feed.flush()
        for error_s in 0, 20, 0, -20, 0:
            monkeypatch.setattr(time, "time_ns", lambda s=error_s: true_ns() + s * 10**9)
            for _ in range(30):
                before, stamp = true_ns(), feed.now_ns()
                assert before - 10**9 < stamp < true_ns() + 10**9
                feed.send("A", 1)
                time.sleep(0.01)
    assert feed.totals().refused == 0


def test_each_step_of_the_clock_gets_a_wait_of_its_own(secured, monkeypatch):
    true_ns = time.time_ns
    with comove.Feed(secured.file) as feed:
        feed.flush()
        for hours in 1, 2, 3:
            monkeypatch.setattr(time, "time_ns", lambda h=hours: true_ns() + h * 3600 * 10**9)
            start = time.monotonic()
            assert abs(feed.now_ns() - true_ns()) < 600 * 10**9 or time.monotonic() - start >= 1
            # No call sees the answer, and the last wait runs out.
            wait_for(lambda: feed._line.clock.read()[1] and time.monotonic() - start > 1)


def test_a_step_back_of_the_clock_is_undone_without_a_leader(secured, monkeypatch):
    true_ns = time.time_ns
    with comove.Feed(secured.file) as feed:
        wait_for(lambda: feed._line.clock.read()[1])
        monkeypatch.setattr(feed._line.clock, "take", lambda answer: None)
        monkeypatch.setattr(time, "time_ns", lambda: true_ns() - 3600 * 10**9)
        assert abs(feed.now_ns() - true_ns()) < 600 * 10**9


def test_a_newer_run_fences_the_old_and_a_future_quote_is_refused(secured, caplog):
    old = comove.Feed(secured.file)
    old.send("A", 1, time_ns=time.time_ns() + 3600 * 10**9)
    assert old.flush() == comove.Totals(sent=1, acked=0, refused=1)
    assert "after the cluster's clock" in caplog.text
    with comove.Feed(secured.file) as new:
        new.flush()
        with pytest.raises(comove.Error, match="fences"):
            old.send("A", 1)
            old.finish()
    old.close()


def test_each_token_opens_only_its_own_door(secured):
    cluster = comove.Cluster.load(secured.file)
    swapped = replace(cluster, feed_token=cluster.view_token, view_token=cluster.feed_token)
    with pytest.raises(comove.Error, match="feed token"):
        comove.Feed(swapped).finish()
    with pytest.raises(comove.Error, match="view token"):
        results(comove.subscribe(swapped), 1, [])
    with pytest.raises(comove.Error, match="no such view"):
        results(comove.subscribe(cluster, view="absent"), 1, [])
