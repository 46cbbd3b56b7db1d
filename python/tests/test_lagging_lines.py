"""Lines that carry the exchange's times, and arrive late, give what their quotes give as a file."""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from comove import Feed
from support.faithful import assert_same_as_file, short_window_cluster

SECOND = 10**9
MILLISECOND = 10**6


@pytest.fixture
def cluster(tmp_path):
    with short_window_cluster(tmp_path) as running:
        yield running


def make_sector(line, start_ns, seconds):
    """Four symbols that follow one path, quoted every 10 ms."""
    common, own = random.Random(1), random.Random(line)
    level = 100.0
    quotes = []
    for time_ns in range(start_ns, start_ns + seconds * SECOND, 10 * MILLISECOND):
        level += common.gauss(0, 0.02)
        quotes.append((time_ns, f"{line}{own.randrange(4)}", round(level + own.gauss(0, 0.05), 2)))
    return quotes


def relay(feed, quotes, lag_ms):
    """Passes each quote on as it arrives: `lag_ms` after its time, and up to 50 ms more."""
    jitter = random.Random(lag_ms)
    arrivals = [(q[0] + (lag_ms + jitter.uniform(0, 50)) * MILLISECOND, q) for q in quotes]
    for due_ns, (time_ns, symbol, price) in sorted(arrivals):
        time.sleep(max(0, due_ns - time.time_ns()) / SECOND)
        feed.send(symbol, price, time_ns=time_ns)
    feed.finish()


@pytest.mark.parametrize("lags_ms", [(20, 150, 900), (900_000, 900_400)], ids=["live", "delayed"])
def test_python_lines_give_the_digests_of_their_file(cluster, tmp_path, lags_ms):
    with ExitStack() as stack, ThreadPoolExecutor(len(lags_ms)) as pool:
        feeds = [stack.enter_context(Feed(cluster.file, line=f"L{lag}")) for lag in lags_ms]
        for feed in feeds:
            feed.stored_cursor()  # Returns once the line is open.
        start_ns = time.time_ns() - lags_ms[0] * MILLISECOND
        lines = [make_sector(f"L{lag}_", start_ns, 10) for lag in lags_ms]
        list(pool.map(relay, feeds, lines, lags_ms))

    file = tmp_path / "quotes.csv"
    rows = sorted(quote for line in lines for quote in line)
    file.write_text("ts,symbol,price\n" + "".join(f"{t},{s},{p}\n" for t, s, p in rows))
    assert_same_as_file(cluster, file)
