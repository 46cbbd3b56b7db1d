"""The next run of `feed` knows which rows the log lacks, and knows each row again."""

import gzip
import os
import signal
import subprocess
import time

import pytest

from e2e.test_floors import AFTER_STORED, HEADER, feed, numbers, pipe, question, rows, write
from support import BINARY, LocalCluster, json_lines, wait_for
from support.faithful import SHORT_WINDOW
from support.vendor_files import START, save, text

TWIN = ("--twin", "day")


@pytest.fixture
def cluster(tmp_path):
    with LocalCluster(tmp_path / "cluster", "--searchers", 1, *SHORT_WINDOW) as running:
        yield running


def follow_until(cluster, file, count, *flags, stop=signal.SIGKILL):
    """Returns what it printed."""
    follower = cluster.spawn("feed", file, "--follow", "--json", *flags)
    wait_for(lambda: len(numbers(cluster)) >= count or follower.poll() is not None)
    follower.send_signal(stop)
    return follower.communicate(timeout=60)[0]


def prices(cluster):
    lines = cluster.run("export", "quotes").stdout.splitlines()[1:]
    return sorted(line.split(",")[2] for line in lines)


@pytest.mark.parametrize("first, second", [((), ()), (TWIN, TWIN), (TWIN, ()), ((), TWIN)])
def test_scattered_refused_rows_are_sent_again_after_a_kill(cluster, tmp_path, first, second):
    now = int(time.time())
    file = write(tmp_path, [f"{now + 5 * (n % 2)},S{n},{100 + n}" for n in range(601)])
    follow_until(cluster, file, 301, *first)
    wait_for(lambda: time.time() > now + 5)
    write(tmp_path, [*file.read_text().split()[1:], f"{now + 5},S601,701"])
    (totals,) = json_lines(follow_until(cluster, file, 602, *second, stop=signal.SIGTERM))
    assert sorted(numbers(cluster)) == [*range(602)]
    assert totals["resumed_after"] + totals["acked"] == 602


@pytest.mark.parametrize("flags", [(), TWIN])
def test_rows_that_are_always_refused_never_count_as_stored(cluster, tmp_path, flags):
    lines = [f"{'2096-01-02' if n % 2 else '2023-11-14'}T10:00:00Z,S{n},100" for n in range(401)]
    follow_until(cluster, write(tmp_path, lines), 201, *flags)
    file = write(tmp_path, [*lines, "2023-11-14T10:00:01Z,A,100"])
    (totals,) = json_lines(follow_until(cluster, file, 202, *flags, stop=signal.SIGTERM))
    assert (totals["resumed_after"], totals["acked"], totals["refused"]) == (201, 1, 200)


@pytest.mark.parametrize("make", [
    pytest.param(lambda file: (file.parent / "latest.csv").symlink_to(file.name), id="link"),
    pytest.param(lambda file: os.link(file, file.parent / "0.csv"), id="hard link"),
    pytest.param(lambda file: file.with_suffix(".csv.gz").write_bytes(
        gzip.compress(file.read_bytes())), id="compressed"),
    pytest.param(lambda file: write(file.parent, rows(10, 14), "0.csv"), id="earlier state"),
])
def test_a_file_that_a_folder_holds_twice_is_stored_once(cluster, tmp_path, make):
    write(tmp_path / "days", rows(0, 10), "1.csv")
    make(write(tmp_path / "days", rows(10, 20), "2.csv"))
    assert feed(cluster, tmp_path / "days") == (20, 0, 0)


def bars(first, end):
    lines = [f"{START + 30 + 30 * n},S{k},100,120,99,{100 + k}.{n:02}5,7"
             for n in range(first, end) for k in range(3)]
    return {"bars.csv": text("time,symbol,open,high,low,close,volume", lines)}


def test_bars_are_known_again_once_their_file_shows_their_length(cluster, tmp_path):
    assert feed(cluster, save(tmp_path, bars(0, 1))) == (3, 0, 0)
    assert feed(cluster, save(tmp_path, bars(0, 11))) == (30, 3, 0)
    assert feed(cluster, save(tmp_path, bars(0, 12))) == (3, 33, 0)
    assert feed(cluster, save(tmp_path, bars(12, 20))) == (24, 0, 0)


def test_bars_that_were_stored_at_their_start_are_under_the_floor(cluster, tmp_path):
    feed(cluster, save(tmp_path, bars(0, 1)))
    cluster.run("feed", write(tmp_path, rows(30, 31)), "--from-start")
    question(cluster, file := save(tmp_path, bars(0, 11)))
    assert feed(cluster, file, *AFTER_STORED) == (30, 0, 3)


def test_a_whole_row_is_not_taken_for_torn_when_another_file_grows(cluster, tmp_path):
    def table(*quotes):
        return text(HEADER, [f"{START + second},A,{100 + n}" for second, n in quotes]).rstrip()

    folder = save(tmp_path / "day",
                  {"a.csv": table((0, 0), (1, 1)), "b.csv": table((0, 2), (2, 3))})
    feed(cluster, folder)
    save(folder, {"a.csv": table((0, 0), (1, 1), (2, 4), (3, 5))})
    done = cluster.run("feed", folder, check=False)
    assert sorted(numbers(cluster)) == [*range(4 if done.returncode else 6)]


@pytest.mark.parametrize("torn", ["A", "B", "ABC"])
def test_a_torn_row_of_any_file_is_sent_again_once_it_is_whole(cluster, tmp_path, torn):
    def folder(end, cut):
        whole = text("ts,price", [f"{START + n},100.{n}5" for n in range(end)])
        return save(tmp_path / "day",
                    {f"{s}.csv": whole[:-2 if s in cut else -1] for s in "ABC"})

    assert feed(cluster, folder(5, torn)) == (15, 0, 0)
    assert feed(cluster, folder(8, "")) == (9 + len(torn), 15 - len(torn), 0)
    assert feed(cluster, folder(8, "")) == (0, 24, 0)
    assert prices(cluster).count("100.45") == 3


@pytest.mark.parametrize("header, row", [("symbol,price,ts", "A,10{n},{time}.125"),
                                         ("ts,price,symbol", "{time},10{n},S{n}X")])
def test_a_row_whose_time_or_symbol_was_cut_is_sent_again(cluster, tmp_path, header, row):
    lines = [row.format(n=n, time=START + n) for n in range(8)]
    feed(cluster, save(tmp_path, {"q.csv": text(header, lines[:5])[:-2]}))
    assert feed(cluster, save(tmp_path, {"q.csv": text(header, lines)})) == (4, 4, 0)


def test_a_follower_waits_for_the_end_of_a_row_that_was_stored_without(cluster, tmp_path):
    feed(cluster, file := save(tmp_path, {"q.csv": text(HEADER, rows(0, 5)).rstrip()}))
    follower = cluster.spawn("feed", file, "--follow")
    with pytest.raises(subprocess.TimeoutExpired):
        follower.wait(1)
    with file.open("a") as grown:
        grown.write("\n" + text("", rows(5, 8)))
    wait_for(lambda: numbers(cluster) == [*range(8)])


@pytest.mark.parametrize("has_bookmark", [False, True])
@pytest.mark.parametrize("after", [START + 14, "stored"])
def test_after_holds_though_it_left_out_every_row(cluster, tmp_path, after, has_bookmark):
    end = 10 if after == "stored" else 15
    if has_bookmark:
        feed(cluster, write(tmp_path, rows(0, 10), "other.csv"))
    else:
        pipe(cluster, rows(0, 10))
    assert feed(cluster, write(tmp_path, rows(5, end)), "--after", after) == (0, 0, end - 5)
    if has_bookmark:
        assert feed(cluster, tmp_path / "other.csv") == (0, 10, 0)
    cluster.run("feed", write(tmp_path, rows(5, 20)), check=has_bookmark)  # A live line seals on.
    assert numbers(cluster) == [*range(10), *range(end, 20)]


@pytest.mark.parametrize("flags", [(), TWIN])
def test_a_followers_after_holds_though_it_left_out_every_row(cluster, tmp_path, flags):
    command = [BINARY, "feed", write(tmp_path, rows(0, 10)), "--follow", "--after", str(START + 9),
               "--cluster", cluster.file, *flags]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as follower:
        next(line for line in follower.stderr if "live, after" in line)
        follower.terminate()
        follower.communicate(timeout=60)
    follow_until(cluster, write(tmp_path, rows(0, 20)), 10, *flags)
    assert numbers(cluster) == [*range(10, 20)]


def numbered(cluster, places, check=True):
    lines = [f"{n + 1},{rows(n, n + 1)[0]}" for n in places]
    command = [BINARY, "feed", "-", "--follow", "--numbered", *TWIN, "--cluster", cluster.file]
    return subprocess.run(command, input=text(f"seq,{HEADER}", lines), text=True, check=check,
                          timeout=120)


def test_twins_that_were_retired_fill_what_their_line_lacks(cluster):
    numbered(cluster, [*range(10), *range(15, 20)])
    cluster.run("retire", "default")
    numbered(cluster, range(25))
    assert sorted(numbers(cluster)) == [*range(25)]


def test_twins_that_leave_out_what_other_input_may_have_brought_say_so(cluster):
    numbered(cluster, [*range(10), *range(15, 20)])
    pipe(cluster, rows(10, 12), "--from-start")
    assert numbered(cluster, range(25), check=False).returncode == 1
    assert sorted(numbers(cluster)) == [*range(12), *range(15, 25)]


def test_a_followed_file_resumes_past_zero_bytes(cluster, tmp_path):
    for end in 20, 30:
        file = write(tmp_path, [*rows(0, 10), "\0" * 500, *rows(10, end)])
        follow_until(cluster, file, end, "--skip-bad-rows")
    assert numbers(cluster) == [*range(30)]


def test_a_file_that_was_sent_from_its_start_again_goes_on_within_its_last_time(cluster, tmp_path):
    for flags in (), ("--from-start",):
        feed(cluster, write(tmp_path, rows(0, 10, per_second=4)), *flags)
    assert feed(cluster, write(tmp_path, rows(0, 20, per_second=4))) == (10, 10, 0)


def test_a_folder_goes_on_after_a_row_that_was_held_back(cluster, tmp_path):
    folder = save(tmp_path / "day", {"a.csv": text(HEADER, rows(0, 5))[:-2],
                                     "b.csv": text(HEADER, rows(0, 8, "B"))})
    assert cluster.run("feed", folder, check=False).returncode == 1
    write(folder, rows(0, 8), "a.csv")
    cluster.run("feed", folder)
    assert sorted(numbers(cluster)) == sorted([*range(8)] * 2)


def test_rows_that_were_held_back_count_for_their_own_window(tmp_path):
    with LocalCluster(tmp_path / "cluster", "--searchers", 1, "--step", 3600) as cluster:
        folder = save(tmp_path / "day", {"a.csv": text(HEADER, rows(0, 5))[:-2],
                                         "b.csv": text(HEADER, rows(0, 8, "B"))})
        assert "left open" in cluster.run("feed", folder, check=False).stderr
        write(folder, rows(0, 8), "a.csv")
        cluster.run("feed", folder)
        lines = cluster.run("export", "quotes").stdout.splitlines()[1:]
    assert [int(line.split(",")[4]) for line in lines] == [START - START % 3600 + 3600] * 16


@pytest.mark.parametrize("whole", [0, 1])
def test_a_folder_goes_on_after_a_row_that_was_cut_before_its_price(cluster, tmp_path, whole):
    folder = write(tmp_path / "day", rows(0, 4, "B"), "b.csv").parent
    if whole:
        write(folder, rows(1, 2), "a.csv")
    feed(cluster, folder)
    write(folder, rows(0, 9, "B"), "b.csv")
    with (folder / "a.csv").open("w") as writer:
        writer.write(text(HEADER, rows(1, 1 + whole)) + f"{START + 5},A,")
        writer.flush()
        done = cluster.run("feed", folder, check=False)
        assert done.returncode == 1 and "may be cut short" in done.stderr.splitlines()[-1]
        writer.write("105\n")
    assert feed(cluster, folder) == (6, 4 + whole, 0)


def test_the_next_file_of_snapshots_follows_one_that_was_taken_late(tmp_path):
    def snapshots(name, seconds):
        lines = [f"{START + second},100.5,50.5,20.5" for second in seconds]
        return save(tmp_path, {name: text("ts,AAA,BBB,CCC", lines)})

    with LocalCluster(tmp_path / "cluster", "--searchers", 1, "--step", 3600) as cluster:
        feed(cluster, snapshots("a.csv", [1, 901, 1801, 2701, 3601, 4502]))
        question(cluster, snapshots("b.csv", [4502, *range(5401, 9002, 900)]))
        assert feed(cluster, snapshots("b.csv", range(5401, 9002, 900))) == (15, 0, 0)


def test_a_file_on_standard_input_is_checked_for_a_writer(cluster, tmp_path):
    with (file := tmp_path / "q.csv").open("w") as writer, file.open() as reader:
        print(text(HEADER, rows(0, 5)).rstrip(), end="", file=writer, flush=True)
        done = subprocess.run([BINARY, "feed", "-", "--cluster", cluster.file], stdin=reader)
    assert done.returncode == 1 and numbers(cluster) == [*range(4)]


@pytest.mark.parametrize("other, flags", [(rows(-5, 0), ()), (rows(-5, 0), AFTER_STORED),
                                          (rows(0, 5) + rows(6, 15), ())])
@pytest.mark.parametrize("is_open", [False, True])
def test_a_run_without_quotes_leaves_its_line_as_it_was(cluster, tmp_path, is_open, other, flags):
    """The end of a line would close its last window, whose rest the next run may bring."""
    file = write(tmp_path, rows(0, 10))
    follow_until(cluster, file, 10) if is_open else feed(cluster, file)
    cluster.run("feed", write(tmp_path, other, "other.csv"), *flags, check=False)
    assert numbers(cluster) == [*range(10)]
    (leader,) = wait_for(lambda: [node for node in cluster.nodes() if node.get("leader")])
    assert bool(leader.get("lines")) == is_open
