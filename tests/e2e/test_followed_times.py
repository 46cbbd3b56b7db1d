"""`feed --follow` does not store rows at other times than their file would have."""

import datetime
import subprocess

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


@pytest.mark.parametrize("prices", ["0,0", "100,200", ","])
def test_it_fails_if_no_row_had_a_usable_price(cluster, prices):
    code, said = follow(cluster, f"ts,symbol,bid,ask\n1700000000,A,{prices}\n")
    assert code == 1 and "no quotes that can be used" in said
