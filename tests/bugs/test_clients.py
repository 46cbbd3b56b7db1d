"""What `feed` cannot yet tell about its files."""

import time

from support import LocalCluster, wait_for
from support.bugs import known_bug, promised
from support.vendor_files import save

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


@known_bug("clients3-9", always=False)
def test_a_file_of_the_last_minute_is_not_stored_again_after_its_folder(tmp_path):
    with LocalCluster(tmp_path / "cluster", "--searchers", 1) as cluster:
        start = int(time.time()) - 12
        files = {"0.csv": table(start, 0, 5), "1.csv": table(start, 5, 10)}
        folder = save(tmp_path / "days", files)
        cluster.run("feed", folder)
        cluster.run("feed", folder / "1.csv", check=False)
        with promised():
            assert len(prices(cluster)) == 10


@known_bug("clients3-9")
def test_a_mostly_new_file_does_not_store_again_the_rows_that_it_shares_with_the_last(tmp_path):
    with LocalCluster(tmp_path / "cluster", "--searchers", 1) as cluster:
        cluster.run("feed", save(tmp_path, {"0.csv": table(START, 0, 10)}))
        cluster.run("feed", save(tmp_path, {"1.csv": table(START, 5, 25)}), check=False)
        stored = prices(cluster)
        with promised():
            assert len(set(stored)) == len(stored)


def rows_of(first, end, symbols):
    return HEADER + "".join(f"{START + n},{symbol},{100 + n % 7}\n"
                            for n in range(first, end) for symbol in symbols)


def repeats(cluster):
    rows = [row.rsplit(",", 1)[0] for row in cluster.run("export", "quotes").stdout.splitlines()]
    return len(rows) - len(set(rows))


@known_bug("fixesI-2")
def test_a_folders_file_is_not_stored_again_after_an_older_file(tmp_path):
    folder = save(tmp_path / "days", {"0.csv": rows_of(0, 10, "A"), "1.csv": rows_of(10, 20, "A")})
    with LocalCluster(tmp_path / "cluster", "--searchers", 1) as cluster:
        cluster.run("feed", folder)
        cluster.run("feed", save(tmp_path, {"older.csv": rows_of(0, 5, "C")}), check=False)
        assert len(prices(cluster)) == 25
        cluster.run("feed", folder / "1.csv", check=False)
        stored_twice = repeats(cluster)
        with promised():
            assert stored_twice == 0


@known_bug("fixesI-2")
def test_a_folder_that_gains_an_older_file_of_other_symbols_is_not_stored_again(tmp_path):
    with LocalCluster(tmp_path / "cluster", "--searchers", 1) as cluster:
        cluster.run("feed", save(tmp_path / "days", {"1.csv": rows_of(10, 20, "A")}).parent)
        save(tmp_path / "days", {"0.csv": rows_of(0, 10, "C")})
        cluster.run("feed", tmp_path / "days", check=False)
        stored_twice = repeats(cluster)
        with promised():
            assert stored_twice == 0


@known_bug("fixesI-2")
def test_a_folders_last_file_is_not_stored_again_when_it_is_followed(tmp_path):
    folder = save(tmp_path / "days", {"0.csv": rows_of(0, 10, "A"), "1.csv": rows_of(10, 20, "A")})
    with LocalCluster(tmp_path / "cluster", "--searchers", 1) as cluster:
        cluster.run("feed", folder)
        (folder / "1.csv").write_text(rows_of(10, 20, "A") + f"{START + 20},A,99\n")
        follower = cluster.spawn("feed", folder / "1.csv", "--follow")
        wait_for(lambda: follower.poll() is not None or "99" in prices(cluster))
        stored_twice = repeats(cluster)
        with promised():
            assert stored_twice == 0
