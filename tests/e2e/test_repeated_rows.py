"""`feed` stores no rows again that come in another input, and asks about those that look so."""

import shutil
import subprocess
import time

import pytest

from support import BINARY, LocalCluster, comove, wait_for
from support.faithful import SHORT_WINDOW
from support.planned import PlannedCluster
from support.vendor_files import START, save, text


def rows(first, end, symbols="AB", start=START):
    return [f"{start + n},{symbol},{100 + n % 7}" for n in range(first, end) for symbol in symbols]


def write(folder, name, lines):
    return save(folder, {name: text("ts,symbol,price", lines)})


def stored(cluster):
    return cluster.run("export", "quotes").stdout.count("\n") - 1


def require_refused(cluster, *arguments):
    before = stored(cluster)
    done = cluster.run("feed", *arguments, check=False, timeout=60)
    assert done.returncode == 1 and "Nothing was sent" in done.stderr
    assert stored(cluster) == before


@pytest.fixture
def cluster(tmp_path):
    with LocalCluster(tmp_path / "cluster", "--searchers", 1, *SHORT_WINDOW) as running:
        yield running


def feed_days(cluster, tmp_path, **shape):
    for day in range(3):
        write(tmp_path / "days", f"{day}.csv", rows(5 * day, 5 * day + 5, **shape))
    cluster.run("feed", tmp_path / "days")
    return tmp_path / "days"


def test_a_folders_files_of_the_last_minute_are_refused(cluster, tmp_path):
    days = feed_days(cluster, tmp_path, start=int(time.time()) - 20)
    for name in "1.csv", "2.csv":
        require_refused(cluster, days / name)


def test_a_folders_files_are_refused_after_an_older_file(cluster, tmp_path):
    days = feed_days(cluster, tmp_path)
    cluster.run("feed", write(tmp_path, "older.csv", rows(0, 3, "C")), "--from-start")
    assert stored(cluster) == 33
    for name in "1.csv", "2.csv":
        require_refused(cluster, days / name)


@pytest.mark.parametrize("symbols", ["AB", [f"S{n}" for n in range(5000)]], ids=["few", "many"])
def test_a_folders_files_are_not_followed(cluster, tmp_path, symbols):
    days = feed_days(cluster, tmp_path, symbols=symbols)
    require_refused(cluster, days / "1.csv", "--follow")
    require_refused(cluster, write(days, "2.csv", rows(10, 40, symbols)), "--follow")


def pipe(cluster, file):
    subprocess.run([BINARY, "feed", "-", "--follow", "--cluster", cluster.file],
                   input=file.read_bytes(), check=True, timeout=120)


def test_a_file_is_refused_whose_rows_came_through_a_pipe(cluster, tmp_path):
    pipe(cluster, file := write(tmp_path, "day.csv", rows(0, 40)))
    wait_for(cluster.latest)
    require_refused(cluster, file)


def test_a_folder_that_gains_an_older_file_of_other_symbols_is_refused(cluster, tmp_path):
    days = feed_days(cluster, tmp_path)
    write(days, "older.csv", rows(-10, 0, "C"))
    require_refused(cluster, days)


@pytest.mark.parametrize("flags", [[], ["--in-order"]])
@pytest.mark.parametrize("stem", "ST")
def test_a_folder_with_a_file_that_was_left_out_stores_no_later_one_again(
        cluster, tmp_path, stem, flags):
    for day, own in enumerate(f"S{stem}S"):
        symbols = [f"{own}{n}" for n in range(2000)]
        write(tmp_path / "days", f"{day}.csv", rows(5 * day, 5 * day + 5, symbols))
    for name in "0.csv", "2.csv", "", "":
        cluster.run("feed", tmp_path / "days" / name, *flags, check=False)
    assert stored(cluster) == 20_000


@pytest.mark.parametrize("overlap", [
    rows(5, 10), rows(7, 10), [*rows(5, 9), f"{START + 9},B,99"]])
def test_a_mostly_new_file_that_starts_with_the_last_rows_is_refused(cluster, tmp_path, overlap):
    cluster.run("feed", write(tmp_path, "0.csv", rows(0, 10)))
    require_refused(cluster, write(tmp_path, "1.csv", overlap + rows(10, 60)))
    cluster.run("feed", write(tmp_path, "1.csv", rows(10, 60)))
    assert stored(cluster) == 120


def test_five_rows_of_one_symbol_are_enough_to_show_an_overlap(cluster, tmp_path):
    cluster.run("feed", write(tmp_path, "0.csv", rows(0, 10, "A")))
    require_refused(cluster, write(tmp_path, "1.csv", rows(5, 25, "A")))


@pytest.mark.parametrize("flags", [[], ["--follow"]])
@pytest.mark.parametrize("opening", [
    pytest.param([f"{START + 9},C,100"], id="cut between like trades"),
    pytest.param([f"{START + 8},B,100", f"{START + 9},C,100"], id="snapshot"),
    pytest.param([f"{START + 8},B,100", f"{START + 9},C,100", f"{START + 9},B,99"],
                 id="snapshot within a second"),
    pytest.param([f"{START + 7},B,100", f"{START + 8},B,100"], id="stragglers like stored trades"),
    pytest.param([f"{START + 7},B,100", f"{START + 9},B,99"], id="stragglers"),
])
def test_a_file_that_only_looks_like_a_repeat_needs_a_flag(cluster, tmp_path, opening, flags):
    first = [*rows(0, 8, "ABC"), f"{START + 8},B,100", f"{START + 9},C,100"]
    cluster.run("feed", write(tmp_path, "0.csv", first))
    second = opening + rows(10, 20, "ABC")
    require_refused(cluster, file := write(tmp_path, "1.csv", second), *flags)
    cluster.spawn("feed", file, "--from-start", *flags)
    wait_for(lambda: stored(cluster) == len(first) + len(second))


@pytest.mark.parametrize("flags", [[], ["--follow"]])
def test_a_file_that_starts_with_a_snapshot_of_each_venue_needs_a_flag(cluster, tmp_path, flags):
    def venues(first, end):
        lines = [f"{START + n},A,{'KMNPZ'[n % 5]},100,101" for n in range(first, end)]
        return save(tmp_path, {"q.csv": text("ts,symbol,exchange,bid,ask", lines)})

    cluster.run("feed", venues(0, 10))
    require_refused(cluster, venues(5, 30), *flags)
    cluster.spawn("feed", venues(5, 30), "--from-start", *flags)
    wait_for(lambda: stored(cluster) == 35)


def test_a_file_that_is_read_in_order_and_holds_a_carried_one_is_refused(cluster, tmp_path):
    symbols = [f"S{n}" for n in range(500)]
    for first, end in (0, 5), (250, 270):
        cluster.run("feed", write(tmp_path, "q.csv", rows(first, end, symbols)))
    joined = write(tmp_path, "q.csv", rows(0, 270, symbols))
    require_refused(cluster, joined, "--in-order")


def test_the_feed_token_is_enough_to_know_how_far_a_line_has_come(tmp_path):
    with PlannedCluster(tmp_path / "cluster") as cluster:
        (held := tmp_path / "producer/credentials").mkdir(parents=True)
        for name in "authority.pem", "feed.token":
            shutil.copy(cluster.folder / "credentials" / name, held)
        own = shutil.copy(cluster.file, held.parent)

        def is_refused(lines, *flags):
            file = write(tmp_path, "q.csv", lines)
            done = comove("feed", file, "--cluster", own, *flags, check=False)
            return "Nothing was sent" in done.stderr

        cluster.run("feed", write(tmp_path, "q.csv", rows(0, 30)))
        assert is_refused(rows(25, 90))
        assert is_refused(rows(0, 20, "C"))
        assert not is_refused(rows(0, 20, "C"), "--from-start")
        assert is_refused(rows(22, 27))
        assert stored(cluster) == 80
        pipe(cluster, write(tmp_path, "q.csv", rows(30, 60, "D")))
        assert is_refused(rows(25, 50, "D"))

        # Two exchanges that take turns need a line each.
        start = int(time.time()) - 15
        for first, end, symbol in (0, 5, "X"), (0, 4, "Y"), (5, 10, "X"), (5, 9, "Y"):
            assert not is_refused(rows(first, end, symbol, start), "--line", symbol)
