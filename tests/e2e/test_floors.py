"""A file goes on from its line's bookmark, or is newer than all that the line has, or feed asks."""

import random
import signal
import subprocess
import time

import pytest

from support import BINARY, LocalCluster, json_lines, wait_for
from support.faithful import SHORT_WINDOW
from support.vendor_files import START, save, text

HEADER = "ts,symbol,price"
AFTER_STORED = ("--after", "stored")


def rows(first, end, symbols="A", start=START, per_second=1):
    """Each price is 100 and the row's number."""
    return [f"{start + n // per_second},{symbol},{100 + n}"
            for n in range(first, end) for symbol in symbols]


def write(folder, lines, name="q.csv"):
    return save(folder, {name: text(HEADER, lines)})


def numbers(cluster):
    exported = cluster.run("export", "quotes").stdout.splitlines()[1:]
    return [round(float(row.split(",")[2])) - 100 for row in exported]


def feed(cluster, *arguments):
    """How many quotes were sent, known to be stored, and left out."""
    (totals,) = json_lines(cluster.run("feed", *arguments, "--json").stdout)
    return tuple(totals.get(key, 0) for key in ("acked", "resumed_after", "left_out"))


def question(cluster, *arguments):
    before = numbers(cluster)
    done = cluster.run("feed", *arguments, check=False, timeout=60)
    assert done.returncode == 1 and "Nothing was sent" in done.stderr
    assert numbers(cluster) == before
    return done.stderr


def pipe(cluster, lines, *flags, check=True):
    return subprocess.run([BINARY, "feed", "-", "--follow", "--cluster", cluster.file, *flags],
                          input=text(HEADER, lines), text=True, stderr=subprocess.PIPE,
                          check=check, timeout=120)


def follow(cluster, file, expected, *flags):
    with cluster.spawn("feed", file, "--follow", *flags) as follower:
        try:
            wait_for(lambda: len(numbers(cluster)) >= len(expected) or follower.poll() is not None)
        finally:
            follower.terminate()
    assert numbers(cluster) == expected


@pytest.fixture
def cluster(tmp_path):
    with LocalCluster(tmp_path / "cluster", "--searchers", 1, *SHORT_WINDOW) as running:
        yield running


@pytest.mark.parametrize("first, symbols", [(9, "A"), (8, "AB"), (5, "ABC")])
def test_an_overlap_is_counted_and_then_left_out(cluster, tmp_path, first, symbols):
    feed(cluster, write(tmp_path, rows(0, 10, symbols[:2])))
    file, width = write(tmp_path, rows(first, 25, symbols)), len(symbols)
    said = question(cluster, file)
    assert f"{(9 - first) * width} lie before that time and {width} at it" in said
    assert feed(cluster, file, *AFTER_STORED) == (15 * width, 0, (10 - first) * width)
    write(tmp_path, rows(first, 26, symbols))
    assert feed(cluster, file) == (width, 15 * width, (10 - first) * width)


def test_a_folders_file_is_not_stored_again_while_its_window_is_open(tmp_path):
    start = int(time.time()) - 20
    for n in range(3):
        write(tmp_path / "days", rows(5 * n, 5 * n + 5, start=start), f"{n}.csv")
    with LocalCluster(tmp_path / "cluster", "--searchers", 1, "--step", 3600) as cluster:
        cluster.run("feed", tmp_path / "days", check=False)
        question(cluster, tmp_path / "days/1.csv")


def test_a_followed_file_is_not_stored_again_after_a_pipe(cluster, tmp_path):
    pipe(cluster, rows(0, 10))
    question(cluster, file := write(tmp_path, rows(0, 11)), "--follow")
    follow(cluster, file, [*range(11)], *AFTER_STORED)


def test_a_followed_pipe_goes_on_past_the_lines_rows_and_asks_at_its_end(cluster):
    pipe(cluster, rows(0, 10))
    done = pipe(cluster, rows(5, 12) + rows(9, 10) + rows(12, 15), check=False)
    assert done.returncode == 1 and "leaving out the quotes up to" in done.stderr
    assert "6 quotes were left out" in done.stderr
    pipe(cluster, rows(15, 20))
    pipe(cluster, rows(0, 25), *AFTER_STORED)
    pipe(cluster, rows(24, 25), "--from-start")
    assert numbers(cluster) == [*range(25), 24]


def test_a_twin_under_a_new_name_asks_about_the_rows_that_it_left_out(cluster):
    pipe(cluster, rows(0, 10, per_second=4), "--twin", "first")
    done = pipe(cluster, rows(10, 16, per_second=4), "--twin", "second", check=False)
    assert done.returncode == 1 and "2 quotes were left out" in done.stderr
    pipe(cluster, rows(0, 10, per_second=4), "--twin", "first")
    assert numbers(cluster) == [*range(10), *range(12, 16)]


def test_a_bookmark_does_not_stand_for_what_a_pipe_has_added(cluster, tmp_path):
    feed(cluster, write(tmp_path, rows(0, 10, per_second=4)))
    pipe(cluster, rows(10, 12, per_second=4), "--from-start")
    question(cluster, file := write(tmp_path, rows(0, 20, per_second=4)))
    cluster.run("feed", file, *AFTER_STORED, check=False)  # A live line's clock may have sealed it.
    assert numbers(cluster) == [*range(20)]


def test_a_file_that_goes_on_within_a_time_needs_a_flag_unless_it_has_grown(cluster, tmp_path):
    for end in 38, 42:
        feed(cluster, write(tmp_path, rows(0, end, per_second=4)))
    file = write(tmp_path, rows(42, 80, per_second=4))
    assert "0 lie before that time and 2 at it" in question(cluster, file)
    feed(cluster, file, "--from-start")
    assert numbers(cluster) == [*range(80)]


def test_a_follower_stops_at_a_row_in_the_time_of_an_earlier_file(cluster, tmp_path):
    feed(cluster, write(tmp_path, rows(0, 10)))
    file = write(tmp_path, rows(11, 13) + rows(10, 11) + rows(9, 10) + rows(13, 15))
    done = cluster.run("feed", file, "--follow", check=False, timeout=60)
    assert done.returncode == 1 and "Nothing more was sent" in done.stderr
    follow(cluster, file, [*range(10), 11, 12, 10, 13, 14], *AFTER_STORED)


@pytest.mark.parametrize("removed", [0, 30_000])
def test_an_edited_file_goes_on_after_what_is_stored(cluster, tmp_path, removed):
    def ticks(first, end):
        return [f"{START + n // 9999}.{n % 9999:04},A,{100 + n}" for n in range(first, end)]

    feed(cluster, write(tmp_path, ticks(0, 50_000)), "--jumps", "keep")
    edited = [*ticks(0, 5), f"{START}.0005,B,7", *ticks(6 + removed, 90_000)]
    flags = write(tmp_path, edited), "--jumps", "keep", "--in-order"
    assert "--after 2" in question(cluster, *flags)
    assert feed(cluster, *flags, *AFTER_STORED) == (40_000, 0, 50_000 - removed)
    assert feed(cluster, *flags) == (0, 40_000, 50_000 - removed)
    assert numbers(cluster) == [*range(90_000)]


def test_a_time_may_be_written_in_several_ways(cluster, tmp_path):
    file = write(tmp_path, [f"{1_700_000_039 + n / 2},A,100" for n in range(6)])
    times = {"1700000040": 3, "1700000040.5": 2, "2023-11-14T22:14:00.5Z": 2,
             "2023-11-14T17:14-05:00": 3}
    for after, sent in times.items():
        done = cluster.run("feed", file, "--after", after, "--json", "--line", len(after),
                           check=False)
        assert json_lines(done.stdout)[0]["acked"] == sent
    for wrong in "yesterday", "2023-11-14T22:14", "1700000040000000000":
        assert "must be `stored`" in cluster.run("feed", file, "--after", wrong, check=False).stderr


def test_a_loop_that_is_killed_again_and_again_stores_each_row_once(cluster, tmp_path):
    """Each file is one time, and overlaps the last, so the floor alone cannot resume it."""
    draw, each = random.Random(1), 40_000
    files = [write(tmp_path, rows(max(0, n - 1) * each, (n + 1) * each, per_second=each),
                   f"{n}.csv") for n in range(3)]
    flags = [*AFTER_STORED, "--jumps", "keep", "--cluster", cluster.file]
    for last, file in enumerate(files):
        for _ in range(5):
            with subprocess.Popen([BINARY, "feed", file, *flags], stderr=subprocess.PIPE) as killed:
                killed.stderr.readline()
                time.sleep(draw.uniform(0, 0.02))
                killed.send_signal(signal.SIGKILL)
        for again in files[:last + 1]:
            subprocess.run([BINARY, "feed", again, *flags], timeout=120)
    assert numbers(cluster) == [*range(3 * each)]


def test_rows_that_a_faster_twin_has_stored_are_not_stored_again(cluster, tmp_path):
    def faster_twin(end):
        numbered = [f"{n},{row}" for n, row in enumerate(rows(0, end), 1)]
        subprocess.run([BINARY, "feed", "-", "--follow", "--numbered", "--twin", "day", "--cluster",
                        cluster.file], input=text(f"seq,{HEADER}", numbered), text=True,
                       check=True, timeout=120)

    # A twin may join or come back behind another, since their numbers tell copies.
    faster_twin(3)
    follow(cluster, write(tmp_path, rows(0, 5)), [*range(5)], "--twin", "day")
    faster_twin(10)
    follow(cluster, write(tmp_path, rows(0, 15)), [*range(15)], "--twin", "day")
    faster_twin(20)
    question(cluster, file := write(tmp_path, rows(0, 20)))
    question(cluster, file, "--follow", "--twin", "another")
    assert feed(cluster, file, *AFTER_STORED) == (0, 15, 5)
