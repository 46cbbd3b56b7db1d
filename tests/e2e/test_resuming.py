"""`feed` stores each quote of a file once, however often it is stopped, and waits for results."""

import gzip
import random
import re
import subprocess
import time

import pytest

from support import BINARY, LocalCluster, comove, json_lines

START = 1_700_000_000
HEADER = "ts,symbol,bid,ask\n"


@pytest.fixture
def cluster(tmp_path):
    flags = ("--searchers", 1, "--window", 10, "--min-moves", 2)
    with LocalCluster(tmp_path / "cluster", *flags) as running:
        yield running


def rows(first, end, per_second=1000):
    """Each quote's bid is its number, from 1."""
    return "".join(
        f"{START * 10**9 + n * 10**9 // per_second},S{n % 7},{n + 1},{n + 1}\n"
        for n in range(first, end)
    )


def stored(cluster):
    lines = cluster.run("export", "quotes").stdout.splitlines()[1:]
    return [line.split(",") for line in lines]


def stored_bids(cluster):
    return [int(float(row[2])) for row in stored(cluster)]


def feed(cluster, file, *flags):
    return json_lines(cluster.run("feed", file, "--json", *flags).stdout)[0]


def feed_and_kill(cluster, file, flags, delay_s):
    """Kills a feed soon after it has learnt where to resume, and returns that place."""
    command = [BINARY, "feed", file, "--cluster", cluster.file, *map(str, flags)]
    with subprocess.Popen(command, stderr=subprocess.PIPE, stdout=subprocess.DEVNULL) as process:
        said = next(line for line in process.stderr if re.search(b"resuming|live,|newest", line))
        time.sleep(delay_s)
        process.kill()
    place = re.search(rb"after the ([\d,]+) quotes", said)
    return int(place[1].replace(b",", b"")) if place else 0


def test_a_growing_file_killed_100_times_is_stored_once(cluster, tmp_path):
    file, chance, places = tmp_path / "quotes.csv", random.Random(1), set()
    file.write_text(HEADER)
    for run in range(100):
        with file.open("a") as text:
            text.write(rows(3000 * run, 3000 * (run + 1)))
        places.add(feed_and_kill(cluster, file, [], chance.uniform(0, 0.004)))
    totals = feed(cluster, file)
    assert totals["resumed_after"] + totals["acked"] == 300_000
    assert stored_bids(cluster) == list(range(1, 300_001))
    assert len(places) > 10


def test_a_paced_file_killed_100_times_is_stored_once_with_one_shift(cluster, tmp_path):
    file, chance, flags = tmp_path / "quotes.csv", random.Random(2), ["--live-from", START]
    file.write_text(HEADER + rows(0, 600_000))
    places = {feed_and_kill(cluster, file, flags, chance.uniform(0, 0.02)) for _ in range(100)}
    quotes = stored(cluster)
    assert [int(float(row[2])) for row in quotes] == list(range(1, len(quotes) + 1))
    assert len({int(row[0]) - number * 10**6 for number, row in enumerate(quotes)}) == 1
    assert len(places) > 50


def test_a_paced_file_that_reached_its_end_plays_again(cluster, tmp_path):
    (file := tmp_path / "quotes.csv").write_text(HEADER + rows(0, 100))
    assert [feed(cluster, file, "--live-from", START)["acked"] for _ in range(2)] == [100, 100]


def test_a_file_is_known_by_its_quotes(cluster, tmp_path):
    file, text = tmp_path / "quotes.csv", HEADER + rows(0, 20_000)
    file.write_text(text)
    feed(cluster, file)
    (tmp_path / "copy.csv.gz").write_bytes(gzip.compress(text.encode()))
    assert feed(cluster, tmp_path / "copy.csv.gz")["acked"] == 0

    for changed in (text.replace(",9000,9000", ",9000,9001"), HEADER + rows(0, 19_999)):
        file.write_text(changed)
        done = cluster.run("feed", file, check=False)
        assert done.returncode == 1 and "--from-start" in done.stderr
    assert len(stored(cluster)) == 20_000

    assert feed(cluster, file, "--from-start")["acked"] == 19_999
    other = cluster.run("feed", file, "--json", "--line", "other", check=False)
    assert json_lines(other.stdout)[0]["acked"] == 19_999
    assert other.returncode == 1 and "after their versions were sealed" in other.stderr
    file.write_text(HEADER + rows(20_000, 45_000))
    assert feed(cluster, file)["acked"] == 25_000


def test_a_file_of_ever_new_symbols_is_stored_whole(cluster, tmp_path):
    text = "".join(f"{START + n // 5000},N{n},1,1\n" for n in range(150_000))
    (file := tmp_path / "quotes.csv").write_text(HEADER + text)
    feed(cluster, file)
    assert [row[1] for row in stored(cluster)] == [f"N{n}" for n in range(150_000)]


def test_an_unpaced_file_ends_with_a_result_for_every_version(cluster, tmp_path):
    (file := tmp_path / "quotes.csv").write_text(HEADER + rows(0, 6000, per_second=10))
    done = cluster.run("feed", file)
    assert f"the newest result is of version {START + 600} " in done.stderr
    live = []
    for first in range(START + 1, START + 600, 120):
        _, body = cluster.get(f"/v1/results?from={first}&to={first + 119}")
        live += json_lines(body)[0]["results"]
    replayed = json_lines(comove("replay", file, "--window", 10, "--min-moves", 2, "--json").stdout)
    assert len(live) == 600
    assert [result["digest"] for result in live] == [result["digest"] for result in replayed]
