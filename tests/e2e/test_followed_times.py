"""`feed --follow` does not store rows at other times than their file would have."""

import datetime
import subprocess
from pathlib import Path

import pytest

from support import BINARY, LocalCluster, wait_for

NEW_YORK = ["--zone", "America/New_York"]


@pytest.fixture
def cluster(tmp_path):
    with LocalCluster(tmp_path / "cluster", "--searchers", 1, "--step", 3600) as running:
        yield running


def follow(cluster, first, rest="", *flags):
    """`rest` is written once a quote is stored."""
    command = [BINARY, "feed", "-", "--follow", "--from-start", "--cluster", cluster.file, *flags]
    feed = cluster.adopt(
        subprocess.Popen(command, stdin=subprocess.PIPE, stderr=subprocess.PIPE, text=True))
    print(first, end="", file=feed.stdin, flush=True)
    if rest:
        wait_for(lambda: cluster.run("export", "quotes").stdout.count("\n") > 1)
    said = feed.communicate(rest, timeout=120)[1]
    return feed.returncode, said


def test_a_wide_tables_bars_ask_for_their_length(cluster):
    def table(gap):
        return "time,AAA,BBB\n" + "".join(
            f"{1_700_004_600 + gap * n},{100 + n % 3},{50 + n % 2}\n" for n in range(10))

    code, said = follow(cluster, table(3600))
    assert code == 1 and "--bar-seconds 3600" in said
    assert follow(cluster, table(3600), "", "--bar-seconds", "3600")[0] == 0
    assert follow(cluster, table(420))[0] == 0


@pytest.mark.parametrize("is_parted", [False, True])
@pytest.mark.parametrize("hour, form, flags", [(0, "%H:%M:%S", ["--date", "2023-11-14"]),
                                               (13, "%Y-%m-%d %I:%M:%S", [])])
def test_a_clock_that_starts_again_stops_it(cluster, hour, form, flags, is_parted):
    turn = datetime.datetime(2023, 11, 15, hour)
    before, after = ("".join(f"{turn + datetime.timedelta(seconds=n):{form}},A,100,101\n"
                             for n in seconds) for seconds in (range(-5, 0), range(5)))
    parts = (before, after) if is_parted else (before + after, "")
    code, said = follow(cluster, "time,symbol,bid,ask\n" + parts[0], parts[1], *flags)
    assert code == 1 and "the clock turns back" in said
    assert cluster.run("export", "quotes").stdout.count("\n") == 6


def night(*clocks: str) -> str:
    return "time,symbol,bid,ask\n" + "".join(f"2023-11-05 {clock},A,100,101\n" for clock in clocks)


def stored_seconds(cluster: LocalCluster) -> list[int]:
    """From the first 01:00 of that night."""
    rows = cluster.run("export", "quotes").stdout.splitlines()[1:]
    return [int(row[:10]) - 1_699_160_400 for row in rows]


def test_it_does_not_start_in_an_hour_that_comes_twice(cluster):
    def start_at(clock):
        return follow(cluster, night(clock, "01:30:00", "01:05:00"), "", *NEW_YORK)

    code, said = start_at("01:20:00")
    assert code == 1 and "comes twice" in said
    assert start_at("00:59:00")[0] == 0
    assert stored_seconds(cluster) == [-60, 1800, 3900]


@pytest.mark.parametrize("later", [[], ["02:00:03"]])
def test_a_source_that_is_silent_for_the_first_hour_has_nothing_put_there(
    cluster: LocalCluster, later: list[str]
) -> None:
    code, said = follow(cluster, night("00:59:07", "01:10:00", *later), "", *NEW_YORK)
    assert stored_seconds(cluster) == [-53]
    assert code == 1 and "input:3: the rows from here on were left out" in said


def test_it_goes_on_past_an_hour_that_an_earlier_run_has_settled(cluster: LocalCluster) -> None:
    follow(cluster, night("00:59:07-04:00", "01:10:00-04:00"))
    command = [BINARY, "feed", "-", "--follow", "--after", "stored", "--cluster", cluster.file]
    subprocess.run([*command, *NEW_YORK], input=night("00:59:07", "01:10:00", "02:00:03"),
                   text=True, timeout=120, check=True)
    assert stored_seconds(cluster) == [-53, 600, 7203]


def follow_file(cluster: LocalCluster, path: Path, clocks: list[str], *flags: str) -> None:
    """A bad last row ends the run, once all before it is stored."""
    path.write_text(night(*clocks) + "the end\n")
    done = cluster.run("feed", path, "--follow", *NEW_YORK, *flags, check=False)
    assert "is it cut short?" in done.stderr


def test_a_twin_returns_over_the_first_pass_that_it_stored(
    cluster: LocalCluster, tmp_path: Path
) -> None:
    path, twin = tmp_path / "night.csv", ["--twin", "night"]
    follow_file(cluster, path, ["00:59:07-04:00", "01:10:00-04:00"], *twin)
    path.write_text(night("00:59:07", "01:10:00", "01:20:00", "02:00:03"))
    done = cluster.run("feed", path, "--follow", *NEW_YORK, *twin, check=False)
    assert "csv:4: the rows from here on were left out" in done.stderr
    follow_file(cluster, path, ["00:59:07", "01:10:00", "02:00:03"], *twin)
    assert stored_seconds(cluster) == [-53, 600, 7203]


def test_so_does_one_whose_rows_have_numbers(cluster: LocalCluster) -> None:
    command = [BINARY, "feed", "-", "--follow", "--numbered", "--twin", "night", *NEW_YORK]
    for clocks in (["00:59:07-04:00", "01:10:00-04:00"], ["00:59:07", "01:10:00", "02:00:03"]):
        rows = "".join(f"{10 * n or 'seq'},{row}\n"
                       for n, row in enumerate(night(*clocks).splitlines()))
        subprocess.run([*command, "--cluster", cluster.file], input=rows, text=True, timeout=120,
                       check=True)
    assert stored_seconds(cluster) == [-53, 600, 7203]


@pytest.mark.parametrize("twin", [[], ["--twin", "night"]])
def test_a_time_that_got_a_file_past_the_hour_holds_for_that_file_alone(
    cluster: LocalCluster, tmp_path: Path, twin: list[str]
) -> None:
    path, clocks = tmp_path / "night.csv", ["00:59:07", "01:10:00", "02:00:03"]
    path.write_text(night("00:59:07-04:00", "01:10:00-04:00"))
    cluster.run("feed", path, "--after", "2023-11-05T07:00Z")
    path.write_text(night("00:58:00", "01:11:00", "02:00:03"))
    done = cluster.run("feed", path, "--follow", *NEW_YORK, check=False)
    assert "comes twice" in done.stderr and stored_seconds(cluster) == []
    follow_file(cluster, path, clocks, *twin)
    follow_file(cluster, path, [*clocks, "02:00:04"], *twin)
    assert stored_seconds(cluster) == [7203, 7204]


@pytest.mark.parametrize("prices", ["0,0", "100,200", ","])
def test_it_fails_if_no_row_had_a_usable_price(cluster, prices):
    code, said = follow(cluster, f"ts,symbol,bid,ask\n1700000000,A,{prices}\n")
    assert code == 1 and "no quotes that can be used" in said
