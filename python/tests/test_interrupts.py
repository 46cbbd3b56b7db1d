"""A producer may be stopped at any instruction."""

import csv
import faulthandler
import itertools
import math
import os
import random
import subprocess
import sys
import traceback

import pytest

import comove
from support import LocalCluster

START_NS = 1_700_000_000 * 10**9


@pytest.fixture
def cluster(tmp_path):
    with LocalCluster(tmp_path / "cluster", "--searchers", 1) as running:
        yield running


def stored_bids(cluster):
    rows = csv.DictReader(cluster.run("export", "quotes").stdout.splitlines())
    return [int(float(row["bid"])) for row in rows]


def interrupted(point, call, *arguments):
    """Raises KeyboardInterrupt in the call, at that one of the places where the interpreter runs
    signal handlers: as a Python function starts, and as any other returns."""
    points = itertools.count()

    def interrupt(frame, event, _):
        if event in ("call", "c_return") and next(points) == point:
            raise KeyboardInterrupt

    try:
        sys.setprofile(interrupt)
        call(*arguments)
    except KeyboardInterrupt:
        return True
    finally:
        sys.setprofile(None)
    return False


def send_message(feed, number, size, twin):
    """Its quotes' prices count on from `number`."""
    bids = range(number + 1, number + size + 1)
    if size == 1:
        feed.send("A", bids[0], time_ns=START_NS + number, cursor=bids[-1],
                  number=bids[0] if twin else None)
    else:
        feed.send_many([f"S{bid % 50}" for bid in bids], bids, times_ns=[START_NS + number] * size,
                       cursor=bids[-1], numbers=bids if twin else None)


def in_child(call):
    """So that a lock which is left held fails the test, and does not hang it."""
    if (child := os.fork()) == 0:
        faulthandler.dump_traceback_later(240, exit=True, file=sys.__stderr__)
        try:
            call()
        except BaseException:
            traceback.print_exc()
            os._exit(1)
        os._exit(0)
    assert os.waitpid(child, 0)[1] == 0


@pytest.mark.parametrize("twin", ["", "today"])
def test_quotes_are_stored_with_their_cursor_wherever_a_send_is_interrupted(cluster, twin):
    def produce():
        chance, stops, done = random.Random(1), 0, 0
        for _ in range(60):
            room = chance.choice([20, 10**6])
            with comove.Feed(cluster.file, history=True, twin=twin, max_unacked=room) as feed:
                assert int(feed.stored_cursor() or 0) == done
                before = done
                for _ in range(60):
                    size, point = chance.choice([1, 3]), chance.randrange(110)
                    stops += interrupted(point, send_message, feed, done, size, twin)
                    sent = before + feed.totals().sent
                    assert sent in (done, done + size)
                    done = sent
                interrupted(chance.randrange(40), feed.flush)
            assert feed.totals().acked == done - before
        assert stops > 1000
        assert stored_bids(cluster) == list(range(1, done + 1))

    in_child(produce)


def test_a_feed_closes_wherever_its_end_is_interrupted(cluster):
    def produce():
        for point in range(80):
            feed = comove.Feed(cluster.file, history=True)
            send_message(feed, int(feed.stored_cursor() or 0), 3, "")
            interrupted(point, feed.finish)
            feed.close()
        bids = stored_bids(cluster)
        assert bids == list(range(1, len(bids) + 1)) != []

    in_child(produce)


def test_a_signal_handler_may_finish_the_feed_anywhere_in_a_send(cluster):
    def send_and_finish(point):
        points = itertools.count()

        def handle(frame, event, _):
            if event in ("call", "c_return") and next(points) == point:
                feed.finish()

        feed = comove.Feed(cluster.file, history=True, patience_s=60)
        done = int(feed.stored_cursor() or 0)
        try:
            sys.setprofile(handle)
            send_message(feed, done, 1, "")
        except comove.Error:
            return done
        finally:
            sys.setprofile(None)
            feed.finish()
        return done + 1

    def produce():
        counts = [send_and_finish(point) for point in range(70)]
        assert 0 < counts[-1] < len(counts)
        assert stored_bids(cluster) == list(range(1, counts[-1] + 1))

    in_child(produce)


def test_a_feed_in_a_thread_finds_its_gateways_after_the_main_thread_has_returned(cluster):
    program = """if True:
        import dataclasses, sys, threading, comove
        cluster = comove.Cluster.load(sys.argv[1])
        named = tuple(comove.Address("localhost", port) for _, port in cluster.gateways)

        def send():
            threading.main_thread().join()
            with comove.Feed(dataclasses.replace(cluster, gateways=named)) as feed:
                feed.send("A", 2)

        threading.Thread(target=send).start()
    """
    subprocess.run([sys.executable, "-c", program, cluster.file], check=True, timeout=120)
    assert stored_bids(cluster) == [2]


def test_a_feed_fails_in_a_forked_process_and_goes_on_in_its_own(cluster):
    def use():
        for call in (lambda: feed.send("A", 1), lambda: feed.send_many("A B".split(), [1, 1]),
                     feed.flush, feed.finish):
            with pytest.raises(comove.Error, match="fork"):
                call()

    with comove.Feed(cluster.file) as feed:
        feed.flush()
        in_child(use)
        feed.send("A", 2)
    assert stored_bids(cluster) == [2]


def test_patience_may_be_unlimited(cluster):
    with comove.Feed(cluster.file, patience_s=math.inf) as feed:
        feed.send("A", 2)
    assert stored_bids(cluster) == [2]
