"""What `feed` cannot yet tell about its files."""

import time

from support import LocalCluster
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
