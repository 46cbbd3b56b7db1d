"""Where a market is cut into feeds, and where those are stopped, changes nothing that is stored."""

import random
import signal
import subprocess
import time

import pytest

from support import BINARY, LocalCluster, comove, json_lines
from support.vendor_files import text

MONDAY = 1_704_067_200
SHORT = ["--window", 10, "--min-moves", 2]

# The step, the seconds between rows, the first row's time, the price's heading, and flags.
MARKETS = {
    "ticks": (1, 1, MONDAY, "price", []),
    "hourly bars": (3600, 3600, MONDAY + 1800, "close", []),
    "daily bars": (86_400, 86_400, MONDAY, "close", []),
    "eastern daily bars": (86_400, 86_400, MONDAY - 9 * 3600, "close", ["--zone", "Asia/Tokyo"]),
}


def periods(draw, times, symbols):
    """The rows of each time."""
    prices = [100.0] * symbols
    for moment in times:
        shared = draw.gauss(0, 0.003)
        prices = [price * (1 + shared + draw.gauss(0, 0.002)) for price in prices]
        yield "\n".join(f"{moment},S{i},{price:.4f}" for i, price in enumerate(prices))


def stored(cluster):
    return [row.rsplit(",", 1)[0] for row in cluster.run("export", "quotes").stdout.splitlines()]


def digests(done):
    return [(result["version"], result["digest"]) for result in json_lines(done.stdout)]


@pytest.mark.parametrize("grows", [False, True])
@pytest.mark.parametrize("market", MARKETS)
def test_feeds_of_a_markets_parts_store_what_the_whole_gives(tmp_path, market, grows):
    step, gap, first, heading, flags = MARKETS[market]
    draw, file = random.Random(f"{market} {grows}"), tmp_path / "q.csv"
    rows = list(periods(draw, range(first, first + 60 * gap, gap), 3))
    # Shorter bars show their length only by two equal gaps.
    least = 3 if market == "hourly bars" else 1
    cuts = [0, *sorted(draw.sample(range(least, 60, least), 14)), 60]
    with LocalCluster(tmp_path / "data", "--searchers", 1, "--step", step, *SHORT) as cluster:
        for start, end in zip(cuts, cuts[1:]):
            file.write_text(text(f"time,symbol,{heading}", rows[0 if grows else start:end]))
            cluster.run("feed", file, *flags)
        file.write_text(text(f"time,symbol,{heading}", rows))
        whole = [file, "--step", step, *flags]
        assert stored(cluster) == comove("read", *whole).stdout.splitlines()
        right = digests(comove("replay", *whole, *SHORT, "--json"))
        assert digests(cluster.run("replay", "--json")) == right


def test_a_feed_stores_each_quote_once_wherever_it_is_stopped(tmp_path):
    draw, file, everything = random.Random(1), tmp_path / "q.csv", []
    with LocalCluster(tmp_path / "data", "--searchers", 1, *SHORT) as cluster:
        command = [BINARY, "feed", file, "--cluster", cluster.file]
        whole_run = 0.0
        for second in range(MONDAY, MONDAY + 40, 2):
            rows = list(periods(draw, (second + i / 128 for i in range(256)), 70))
            file.write_text(text("time,symbol,price", rows))
            everything += rows
            for turn in range(50 if whole_run else 0):
                with subprocess.Popen(command, stdout=subprocess.DEVNULL,
                                      stderr=subprocess.DEVNULL) as feed:
                    # Later and later, so that the early ones leave the later something to send.
                    time.sleep(whole_run * (turn + draw.random()) / 50)
                    feed.send_signal(draw.choice([signal.SIGINT, signal.SIGTERM, signal.SIGKILL]))
                    feed.wait(60)
            began = time.monotonic()
            cluster.run("feed", file, check=False)
            whole_run = whole_run or min(time.monotonic() - began, 0.1)
        file.write_text(text("time,symbol,price", everything))
        assert stored(cluster) == comove("read", file).stdout.splitlines()
