"""When bars count, and what a step of an hour, a day or a month makes of them."""

import datetime
import re

import pytest

from support import LocalCluster, comove, json_lines
from support.vendor_files import (
    DAILY,
    PRICES,
    RIGHT,
    SHORT,
    START,
    correlations,
    day,
    long,
    results,
    save,
    text,
    wide,
)


def test_an_hourly_bar_counts_once_it_has_closed(tmp_path):
    files = long("time,symbol,close", lambda i, s, p: f"2025-03-14 {9 + i}:30,{s},{p}")
    path = save(tmp_path, files)
    eleven = START - 4 * 3600
    assert results(path, "--step", 3600)[0]["version"] == eleven
    assert results(path, "--step", 1800)[0]["version"] == eleven - 1800
    assert results(path, "--step", 3600, "--bar-seconds", 0)[0]["version"] == eleven - 3600
    assert correlations(path, "--step", 3600) == {("AAA", "BBB"): RIGHT}


def test_an_hourly_row_of_a_wide_table_is_a_bar_too(tmp_path):
    files = wide("time,AAA,BBB", lambda i, a, b: f"2025-03-14 {9 + i}:30,{a},{b}")
    assert results(save(tmp_path, files), "--step", 3600)[0]["version"] == START - 4 * 3600


def test_a_zone_does_not_move_times_that_are_headed_utc(tmp_path):
    files = long("timestamp_utc,symbol,close", lambda i, s, p: f"2025-03-14 15:00:0{i},{s},{p}")
    assert results(save(tmp_path, files), "--zone", "America/New_York")[0]["version"] == START + 1


def crash(times):
    prices = ["100,50,20", "115,52,23", "80,30,14", "88,34,15.4", "96,35,17.2", "104,39,18.5"]
    return {"q.csv": text("time,AAA,BBB,CCC", [f"{t},{row}" for t, row in zip(times, prices)])}


def test_daily_moves_are_not_clamped(tmp_path):
    path = save(tmp_path, crash(map(day, range(6))))
    assert correlations(path, *DAILY)["AAA", "BBB"] == pytest.approx(0.974786, abs=5e-7)
    last = results(path, *SHORT, *DAILY)[-1]
    assert (round(last["groups"][0]["return_bp"]), "clamped" in last) == (-750, False)


def test_faster_moves_are_clamped_and_counted_but_reported_whole(tmp_path):
    path = save(tmp_path, crash(range(START, START + 6)))
    assert correlations(path)["AAA", "BBB"] == pytest.approx(0.898962, abs=5e-7)
    last = results(path, *SHORT)[-1]
    assert (round(last["groups"][0]["return_bp"]), last["clamped"]) == (-750, 8)
    assert "8 CLAMPED" in comove("replay", path, *SHORT).stdout


def bars_on(dates):
    rows = [f"{date},{PRICES['AAA'][i % 6]},{PRICES['BBB'][i % 6]}" for i, date in enumerate(dates)]
    return {"q.csv": text("Date,AAA,BBB", rows)}


def test_weekends_do_not_keep_daily_bars_warming_up(tmp_path):
    dates = [datetime.date(2025, 1, 6) + datetime.timedelta(i) for i in range(42) if i % 7 < 5]
    found = results(save(tmp_path, bars_on(dates)), *DAILY, "--window", 14, "--min-moves", 2)
    assert [result["warming_up"] for result in found] == [True] * 13 + [False] * 17


def test_the_advice_for_monthly_bars_works(tmp_path):
    path = save(tmp_path, bars_on(f"{2024 + i // 12}-{1 + i % 12:02}-01" for i in range(24)))
    advice = re.search(r"use (--step \d+ --max-gap \d+)", comove("replay", path).stderr)[1]
    assert correlations(path, *advice.split()) == {("AAA", "BBB"): RIGHT}
    assert "use " not in comove("replay", path, *SHORT, *advice.split()).stderr


def test_ticks_with_a_thin_start_are_not_told_to_use_a_long_step(tmp_path):
    times = [*range(START, START + 1800, 60), *range(START + 1800, START + 1812)]
    rows = [f"{time},AAA,{PRICES['AAA'][i % 6]}" for i, time in enumerate(times)]
    path = save(tmp_path, {"q.csv": text("ts,symbol,price", rows)})
    assert "use a step" not in comove("replay", path).stderr


def test_a_cluster_gives_daily_bars_the_results_of_their_file(tmp_path):
    path = save(tmp_path, crash(f"{day(i)} 00:00+09:00" for i in range(6)))
    expected = results(path, *SHORT, *DAILY)[-1]
    with LocalCluster(tmp_path / "data", *SHORT, *DAILY) as cluster:
        comove("feed", path, "--cluster", cluster.file)
        replayed = json_lines(comove("replay", "--cluster", cluster.file, "--json").stdout)[-1]
    assert (replayed["version"], replayed["digest"]) == (expected["version"], expected["digest"])
    assert round(replayed["groups"][0]["return_bp"]) == -750
