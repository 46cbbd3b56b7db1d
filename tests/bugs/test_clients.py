"""What `feed` cannot yet tell about its files."""

import subprocess
import time

import pytest

from support import BINARY, LocalCluster, wait_for
from support.bugs import known_bug, promised
from support.vendor_files import DAILY, save

START = 1_700_000_000
HEADER = "ts,symbol,price\n"


def prices(cluster):
    return [row.split(",")[2] for row in cluster.run("export", "quotes").stdout.splitlines()[1:]]


@known_bug(77)
def test_a_price_that_is_cut_in_its_decimals_is_not_stored(tmp_path):
    """The writer has gone, and the row looks as whole as the one before."""
    text = f"{HEADER}{START},A,412.1\n{START + 1},A,412.25\n"
    with LocalCluster(tmp_path / "cluster", "--searchers", 1) as cluster:
        for part in (text[:-2], text):
            (tmp_path / "quotes.csv").write_text(part)
            cluster.run("feed", tmp_path / "quotes.csv", check=False)
        assert prices(cluster)[-1] == "412.25"
        with promised():
            assert prices(cluster) == ["412.1", "412.25"]


def table(start, first, end):
    return HEADER + "".join(f"{start + n},A,{100 + n}\n" for n in range(first, end))


@known_bug("clients3-9")
def test_a_file_that_starts_with_the_last_row_of_another_does_not_store_it_again(tmp_path):
    """A file that is cut between two like trades has the same bytes."""
    with LocalCluster(tmp_path / "cluster", "--searchers", 1) as cluster:
        cluster.run("feed", save(tmp_path, {"0.csv": table(START, 0, 10)}))
        cluster.run("feed", save(tmp_path, {"1.csv": table(START, 9, 25)}), check=False)
        stored = prices(cluster)
    with promised():
        assert len(set(stored)) == len(stored)


@known_bug("clients3-9")
@pytest.mark.parametrize("first, symbols", [(8, "AB"), (5, "ABC")])
def test_an_overlap_of_two_times_or_with_a_new_symbol_is_not_stored_again(tmp_path, first, symbols):
    def file_of(seconds, names):
        rows = "".join(f"{START + n},{name},{100 + n % 7}\n" for n in seconds for name in names)
        return save(tmp_path, {"q.csv": HEADER + rows})

    with LocalCluster(tmp_path / "cluster", "--searchers", 1) as cluster:
        cluster.run("feed", file_of(range(10), "AB"))
        cluster.run("feed", file_of(range(first, 60), symbols), check=False)
        rows = cluster.run("export", "quotes").stdout.splitlines()
    with promised():
        assert len({row.rsplit(",", 1)[0] for row in rows}) == len(rows)


@known_bug("fixesI-2", always=False)
def test_a_folders_file_is_not_stored_again_while_its_window_is_open(tmp_path):
    start = int(time.time()) - 20
    folder = save(tmp_path / "days", {f"{n}.csv": table(start, 5 * n, 5 * n + 5) for n in range(3)})
    with LocalCluster(tmp_path / "cluster", "--searchers", 1, "--step", 3600) as cluster:
        cluster.run("feed", folder)
        cluster.run("feed", folder / "1.csv", check=False)
        stored = prices(cluster)
    with promised():
        assert len(stored) <= 15


@known_bug("clients4-5")
def test_a_followed_file_is_not_stored_again_after_a_pipe(tmp_path):
    with LocalCluster(tmp_path / "cluster", "--searchers", 1) as cluster:
        subprocess.run([BINARY, "feed", "-", "--follow", "--cluster", cluster.file],
                       input=table(START, 0, 10), text=True, check=True, timeout=120)
        file = save(tmp_path, {"q.csv": table(START, 0, 11)})
        follower = cluster.spawn("feed", file, "--follow")
        wait_for(lambda: follower.poll() is not None or "110" in prices(cluster))
        stored = prices(cluster)
    with promised():
        assert len(set(stored)) == len(stored)


@known_bug(85)
def test_a_file_is_known_again_however_many_came_after_it(tmp_path):
    with LocalCluster(tmp_path / "cluster", "--searchers", 1) as cluster:
        for number in range(80):
            cluster.run("feed", save(tmp_path, {"q.csv": table(START, number, number + 1)}))
        done = cluster.run("feed", save(tmp_path, {"q.csv": table(START, 0, 1)}), check=False)
        assert len(prices(cluster)) == 80
    with promised():
        assert done.returncode == 0


@known_bug(103)
def test_a_split_after_stored_prices_is_taken_out(tmp_path):
    def closes(days, price):
        rows = "".join(f"2025-03-{day},A,{price + day % 2}\n" for day in days)
        return save(tmp_path, {"q.csv": f"date,symbol,close\n{rows}"})

    with LocalCluster(tmp_path / "cluster", "--searchers", 1, *DAILY) as cluster:
        cluster.run("feed", closes(range(10, 15), 400))
        done = cluster.run("feed", closes(range(17, 22), 100), "--jumps", "rescale", check=False)
    assert done.returncode == 0 or "its last price in the cluster" in done.stderr
    with promised():
        assert done.returncode == 0


@known_bug("fixesP-1")
def test_a_file_that_goes_on_within_a_second_is_taken_after_another_symbols_file(tmp_path):
    def file_of(symbol, ticks):
        rows = "".join(f"{START + n // 4},{symbol},{100 + n / 100}\n" for n in ticks)
        return save(tmp_path, {f"{symbol}{ticks.start}.csv": HEADER + rows})

    with LocalCluster(tmp_path / "cluster", "--searchers", 1) as cluster:
        for symbol, ticks in ("A", range(40)), ("B", range(42)), ("A", range(40, 80)):
            cluster.run("feed", file_of(symbol, ticks), check=False)
        assert len(prices(cluster)) == 122
        cluster.run("feed", file_of("B", range(42, 80)), check=False)
        with promised():
            assert len(prices(cluster)) == 160
