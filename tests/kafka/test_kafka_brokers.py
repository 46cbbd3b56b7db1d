"""`comove feed kafka://...` with a broker that is slow, fails or is replaced."""

import signal
import threading
import time

from relays import bids, quote, quotes, relay, relay_until

REQUEST_TIMED_OUT = 7


def test_a_backlog_is_read_though_a_fetch_takes_seconds(cluster, broker):
    broker.write(*quotes(1, 2, 3))
    broker.on_fetch = lambda offset: time.sleep(2.5 * (offset < 3))
    relay_until(cluster, broker, [1, 2, 3])


def test_an_error_that_passes_does_not_end_the_run(cluster, broker):
    broker.write(*quotes(1, 2))
    errors = [REQUEST_TIMED_OUT] * 3
    broker.on_fetch = lambda offset: errors.pop() if errors else None
    assert "timed out" in relay_until(cluster, broker, [1, 2])


def test_a_topic_that_is_made_anew_behind_a_full_queue_stops_it(cluster, broker):
    """The old messages take long to read, so the new ones are fetched before those run out."""
    end, once = 500, threading.Lock()
    broker.write(*quotes(1), *[[quote(7, 1, "B")] * 1000] * (end - 1), stamp_ms=1)

    def replace(offset):
        if offset != end or not once.acquire(blocking=False):
            return
        process.send_signal(signal.SIGSTOP)
        broker.keep(0, 0)
        broker.write(*[quote(2, 2)] * (end + 1))
        time.sleep(1.5)
        process.send_signal(signal.SIGCONT)

    broker.on_fetch = replace
    process = relay(cluster, broker.url, "--where", "symbol=A")
    assert "made anew" in process.communicate(timeout=60)[1]
    assert bids(cluster) == [1]
