"""Ticks beside a column of dates keep their times, and daily bars their dates."""

import datetime
import re
import shlex

import pytest

from support import comove
from support.vendor_files import save, text

OPEN = datetime.datetime(2025, 3, 10, 14, 30)


def ticks(folder, headings, write, days):
    times = [OPEN + datetime.timedelta(day, 60 * i) for day in range(days) for i in range(30)]
    rows = [f"{write(time)},{symbol},{100 + time.minute % 3 / 100}"
            for time in times for symbol in "AB"]
    return save(folder, {"q.csv": text(f"{headings},symbol,price", rows)})


@pytest.mark.parametrize("days", [1, 3])
@pytest.mark.parametrize("headings, write", [
    ("date,trade_time", "{0:%F},{0:%T}".format),
    ("trade_date,Time (ET)", "{0:%Y%m%d},{0:%T}.000".format),
    ("date,minute", "{0:%Y.%m.%d},{0:%H:%M}".format),
    ("date,dt", "{0:%F},{0:%F %T}".format),
    ("timestamp,time", "{0:%F},{0:%T}".format),
    ("date,clock", "{0:%F} 00:00:00,{0:%T}".format),
    ("date,exch_ts", lambda time: f"{time:%F},{time.replace(tzinfo=datetime.UTC).timestamp():.0f}"),
])
def test_the_column_with_the_times_is_named(tmp_path, headings, write, days):
    right = comove("read", ticks(tmp_path, "time", str, days)).stdout
    path = ticks(tmp_path, headings, write, days)
    done = comove("read", path, check=False)
    assert done.returncode == 1
    advice = shlex.split(re.search("--time-column .*", done.stderr)[0])
    assert comove("read", path, *advice).stdout == right


@pytest.mark.parametrize("added, days", [("2025-03-11", 2), ("2026-01-07", 1), ("2000-01-01", 1)])
def test_a_date_that_was_added_to_times_of_day_overrules_no_other(tmp_path, added, days):
    path = ticks(tmp_path, "date,time", f"{{0:%F}},{added} {{0:%T}}".format, days)
    assert '"time" all have one date' in comove("read", path, check=False).stderr
    comove("read", path, "--time-column", "time", "--ignore-column", "date", "--repeats", "last")


def test_a_day_of_ticks_whose_times_are_bare_numbers_is_not_read_at_midnight(tmp_path):
    right = comove("read", ticks(tmp_path, "time", str, 1)).stdout
    path = ticks(tmp_path, "date,hms", "{0:%F},{0:%H%M%S}".format, 1)
    assert '"date" holds only a date' in comove("read", path, check=False).stderr
    assert comove("read", path, "--time-column", "hms").stdout == right


@pytest.mark.parametrize("midnight", ["2025-03-10 00:00:00", "1741564800", "20250310 000000"])
def test_ticks_may_all_be_of_a_days_first_second(tmp_path, midnight):
    rows = [f"{midnight},A,10{tick % 2}" for tick in range(9)]
    comove("read", save(tmp_path, {"q.csv": text("date,symbol,price", rows)}),
           "--row-order", "oldest-first")


def test_whole_times_may_precede_their_trading_date(tmp_path):
    comove("read", ticks(tmp_path, "trade_date,time", "2025-03-13,{0:%F %T}".format, 1))


def test_whole_times_may_fall_in_the_night_after_their_trading_date(tmp_path):
    path = ticks(tmp_path, "date,time", "2025-03-09,{0:%F} 00:{0:%M}".format, 1)
    assert comove("read", path).stdout.count("\n") == 61


def test_rows_that_are_not_wanted_are_no_repeats(tmp_path):
    rows = [f"2025-03-1{day},A,10{day},x{hour},2025-03-1{day} {hour}:00:00"
            for day in range(5) for hour in (17, 18, 19)]
    path = save(tmp_path, {"q.csv": text("date,symbol,close,src,updated", rows)})
    assert comove("read", path, "--step", 86_400, "--where", "src=x17").stdout.count("\n") == 6


def test_daily_bars_may_say_when_they_were_taken(tmp_path):
    rows = [f"2025-03-1{day},16:0{day}:00,{symbol},10{day}" for day in range(5) for symbol in "AB"]
    path = save(tmp_path, {"q.csv": text("date,updated,symbol,close", rows)})
    assert comove("read", path, "--step", 86_400).stdout.count("\n") == 11


@pytest.mark.parametrize("stamp, flags", [
    ("T15:00:00Z", ["--zone", "Asia/Tokyo"]), (" 17:00", ["--next-day-from", 17]),
    (" 20:00", ["--zone", "America/New_York"]), ("T23:59:59-04:00", []), ("T10:00+11:00", [])])
@pytest.mark.parametrize("price, more", [("close", []), ("last", ["--bar-seconds", 86_400])])
def test_daily_bars_have_the_same_date_alone_and_among_others(tmp_path, stamp, flags, price, more):
    def read(days):
        rows = [f"2025-03-{day}{stamp},{symbol},1{day}" for day in days for symbol in "AB"]
        path = save(tmp_path, {"q.csv": text(f"timestamp,symbol,{price}", rows)})
        return comove("read", path, "--step", 86_400, *flags, *more).stdout.splitlines()[1:]
    days = range(17, 22)
    assert [quote for day in days for quote in read([day])] == read(days)


def snapshots(folder, stamps):
    return save(folder, {f"{n}.csv": text("time,symbol,price", [f"{stamp},{s},10{n}" for s in "AB"])
                         for n, stamp in enumerate(stamps)})


def by_day(path, *flags):
    return comove("read", path, "--step", 86_400, *flags, check=False)


def dates_of(done):
    assert done.returncode == 0, done.stderr
    times = [int(row[:10]) for row in done.stdout.splitlines()[1:]]
    return sorted({datetime.datetime.fromtimestamp(time, datetime.UTC).day for time in times})


@pytest.mark.parametrize("stamp", ["2025-02-11 2{}:00-05:00", "2025-02-11 2{}:10Z"])
def test_snapshots_within_a_day_all_count_on_it(tmp_path, stamp):
    done = by_day(snapshots(tmp_path, [stamp.format(hour) for hour in range(3)]))
    assert dates_of(done) == [11] and done.stdout.count("\n") == 7


@pytest.mark.parametrize("stamp, flags", [
    ("20:00-05:00", []), ("10:00+11:00", []), ("20:00", ["--zone", "America/New_York"])])
def test_prices_of_one_time_count_on_the_date_that_they_show(tmp_path, stamp, flags):
    path = snapshots(tmp_path, [f"2025-02-11 {stamp}"])
    assert dates_of(by_day(path, *flags)) == [11]
    assert by_day(path, *flags, "--bar-seconds", 0).stdout == comove("read", path, *flags).stdout


@pytest.mark.parametrize("days", [[16], [20], [21], [16, 17, 18, 19, 20], [17, 18, 19, 20, 21]])
@pytest.mark.parametrize("headings, stamp, zone", [
    ("time,close", "T15:00Z", "Asia/Tokyo"), ("time,price", "T18:30+00:00", "Asia/Kolkata"),
    ("time_utc,close", " 11:00", "Pacific/Auckland")])
def test_an_eastern_midnight_in_utc_is_always_asked_about(tmp_path, days, headings, stamp, zone):
    path = save(tmp_path, {"A.csv": text(headings, [f"2025-03-{day}{stamp},7" for day in days])})
    done = by_day(path, "--skip-bad-rows")
    assert done.returncode == 1 and "A.csv:2: " in done.stderr and "--zone" in done.stderr
    assert dates_of(by_day(path, "--zone", zone)) == [day + 1 for day in days]
    assert dates_of(by_day(path, "--next-day-from", 11)) == [day + 1 for day in days]
    assert dates_of(by_day(path, "--next-day-from", 24)) == days


def test_a_week_with_no_zone_that_starts_on_sunday_evening_is_asked_about(tmp_path):
    rows = [f"2025-03-{day} 18:30,7" for day in range(16, 21)]
    assert "--next-day-from" in by_day(save(tmp_path, {"A.csv": text("time,close", rows)})).stderr


def test_hourly_bars_may_pass_a_change_of_clocks_at_a_step_of_a_day(tmp_path):
    clocks = ["00:00-04", "01:00-04", "01:00-05", "02:00-05"]
    rows = [f"2024-11-03 {clock}:00,10{n}" for n, clock in enumerate(clocks)]
    assert dates_of(by_day(save(tmp_path, {"A.csv": text("time,close", rows)}))) == [3]
