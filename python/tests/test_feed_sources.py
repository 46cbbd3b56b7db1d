"""Producers whose sources lag, block, churn and are killed, against running clusters."""

import csv
import multiprocessing
import os
import random
import signal
import threading
import time

import pytest

import comove
from comove.link import Link
from support import LocalCluster, wait_for

START_NS = 1_700_000_000 * 10**9


@pytest.fixture
def cluster(tmp_path):
    with LocalCluster(tmp_path / "cluster", "--searchers", 1) as running:
        yield running


@pytest.fixture
def batches(monkeypatch):
    """Every batch that a feed of this process puts on the wire."""
    seen, send = [], Link.send

    def record(link, message):
        if message.feed.HasField("batch"):
            seen.append(message.feed.batch)
        send(link, message)

    monkeypatch.setattr(Link, "send", record)
    return seen


def stored(cluster):
    return list(csv.DictReader(cluster.run("export", "quotes").stdout.splitlines()))


def stored_bids(cluster):
    return [int(float(row["bid"])) for row in stored(cluster)]


def test_lines_that_lag_have_no_quote_counted_late(cluster, batches):
    first_ns = time.time_ns() + 10**9

    def relay(feed, symbol, lag_ms):
        with feed:
            for number in range(200):
                time_ns = first_ns + number * 20 * 10**6
                time.sleep(max(0, (time_ns - time.time_ns()) / 1e9 + lag_ms / 1e3))
                feed.send(symbol, 100 + number % 3, time_ns=time_ns)

    lines = [(comove.Feed(cluster.file, name), name, lag) for name, lag in (("a", 20), ("b", 400))]
    threads = [threading.Thread(target=relay, args=line) for line in lines]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    rows = wait_for(lambda: all(row["version"] for row in stored(cluster)) and stored(cluster))
    assert len(rows) == 400
    assert {int(row["version"]) - int(row["ts"]) // 10**9 for row in rows} == {1}
    assert not any(batch.heartbeat_ns for batch in batches)


@pytest.mark.parametrize("lag_ms", [None, 300])
def test_windows_close_while_a_line_is_quiet(cluster, batches, lag_ms):
    with comove.Feed(cluster.file) as feed:
        feed.send("A", 1, time_ns=lag_ms and time.time_ns() - lag_ms * 10**6)
        quiet_from = time.time()
        wait_for(lambda: (result := cluster.latest()) and result["version"] > quiet_from + 1)
    assert any(batch.heartbeat_ns for batch in batches) == (lag_ms is None)


@pytest.mark.parametrize("time_ns", [None, START_NS])
def test_a_line_says_nothing_while_its_caller_is_blocked(cluster, batches, time_ns):
    followers = [node["pid"] for node in cluster.nodes("gateway") if not node["leader"]]
    with comove.Feed(cluster.file, max_unacked=1) as feed:
        feed.flush()
        for pid in followers:
            os.kill(pid, signal.SIGSTOP)
        resume = threading.Timer(1.5, lambda: [os.kill(pid, signal.SIGCONT) for pid in followers])
        resume.start()
        feed.send_many(["A"], [1], times_ns=time_ns and [time_ns])
        feed.send("A", 2, time_ns=time_ns)
    resume.join()
    between = [batch for batch in batches if batch.first == 2 and not batch.quotes.bid]
    assert [batch for batch in between if batch.idle or batch.heartbeat_ns] == []
    assert stored_bids(cluster) == [1, 2]


def test_a_line_carries_more_symbols_than_a_connections_table(cluster):
    names = [f"S{number}" for number in range(300_000)]
    with comove.Feed(cluster.file, history=True) as feed:
        feed.send_many(names, [0] * len(names), times_ns=[START_NS] * len(names))
        feed.send("S0", 7, time_ns=START_NS)
    assert feed.totals().sent == feed.totals().acked + feed.totals().refused == 300_001
    rows = stored(cluster)
    assert [row["symbol"] for row in rows[:70_000]] == names[:70_000]
    assert (rows[-1]["symbol"], rows[-1]["bid"]) == ("S0", "7")


def count_up(file, started, more):
    """Sends the numbers after the stored cursor as bids, in sends of any size."""
    with comove.Feed(file, history=True) as feed:
        done = int(feed.stored_cursor() or 0)
        started.send(done)
        end = done + more
        while done < end:
            bids = range(done + 1, min(done + random.choice([1, 1, 1, 30]), end) + 1)
            done = bids[-1]
            if len(bids) == 1:
                feed.send("A", done, time_ns=START_NS + done, cursor=done)
            else:
                times = [START_NS + bid for bid in bids]
                feed.send_many(["B"] * len(bids), bids, times_ns=times, cursor=done)
            time.sleep(0.0001)


def test_a_producer_killed_100_times_stores_each_quote_once(cluster):
    fork, chance, places = multiprocessing.get_context("fork"), random.Random(1), []
    for run in range(101):
        ours, theirs = fork.Pipe()
        more = 10**9 if run < 100 else 1000
        producer = fork.Process(target=count_up, args=(cluster.file, theirs, more))
        producer.start()
        assert ours.poll(60)
        places.append(ours.recv())
        producer.join(chance.uniform(0, 0.03) if run < 100 else 60)
        producer.kill()
        producer.join()
    assert stored_bids(cluster) == list(range(1, places[-1] + 1001))
    assert len(set(places)) > 10


def test_a_cursor_is_stored_without_quotes_and_a_send_too_large_for_one_is_refused(cluster):
    with comove.Feed(cluster.file) as feed:
        assert feed.stored_cursor() == b""
        with pytest.raises(ValueError, match="send fewer"):
            feed.send_many(["A"] * 65_537, [1] * 65_537, cursor="large")
        feed.send_many(["A"] * 65_536, [1] * 65_536, cursor="c" * 4096)
        feed.send_many([], [], cursor="filtered")
    for _ in range(2):
        with comove.Feed(cluster.file) as feed:
            assert feed.stored_cursor() == b"filtered"
