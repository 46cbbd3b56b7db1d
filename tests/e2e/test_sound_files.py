"""Sound files that look a little like misread ones, or like comove's own, are read whole."""

import datetime
import random

import pytest

from support import comove
from support.vendor_files import DAILY, START, save, text

NS = 10**9
PLAIN = "ts,symbol,bid,ask"


def read(folder, header, rows, *flags):
    return comove("read", save(folder, {"q.csv": text(header, rows)}), *flags, check=False)


def assert_whole(done, quotes):
    assert done.returncode == 0, done.stderr
    assert done.stdout.count("\n") - 1 == quotes


def walk(steps):
    draw, price = random.Random(1), 100
    for step in range(steps):
        price += draw.gauss(0, 0.02)
        yield step, price, draw


@pytest.mark.parametrize("gap", ["", "0"])
def test_a_plain_file_in_nanoseconds_may_update_one_side_at_a_time(tmp_path, gap):
    sides = ["50,51"] + [f"50.1,{gap}", f"{gap},50.9"] * 50
    rows = [f"{(START + i) * NS},A,{quote}" for i, quote in enumerate(sides)]
    done = read(tmp_path, PLAIN, rows)
    assert_whole(done, len(rows))
    assert done.stdout.endswith(",A,50.1,50.9\n")


def test_empty_sides_beyond_the_sample_of_a_plain_file_are_asked_about(tmp_path):
    sides = ["50,51"] * 3000 + ["50.1,", ",50.9"] * 500 + ["50,51"] * 3000
    rows = [f"{(START + i) * NS},A,{quote}" for i, quote in enumerate(sides)]
    assert "--missing-side unchanged" in read(tmp_path, PLAIN, rows).stderr


def test_sides_of_zero_among_padded_prices_are_asked_about(tmp_path):
    sides = (["50.10,50.20"] * 3 + ["50.00,0", "0,50.20"]) * 50
    rows = [f"{(START + i) * NS},A,{quote}" for i, quote in enumerate(sides)]
    assert "--missing-side unchanged" in read(tmp_path, PLAIN, rows).stderr


def test_a_plain_file_with_some_sides_of_zero_is_asked_about(tmp_path):
    sides = ["50.1,50.2", "50.1,50.3", "50.1,50.2", "50,0", "0,50.2"] * 50
    rows = [f"{(START + i) * NS},A,{quote}" for i, quote in enumerate(sides)]
    assert "--missing-side" in read(tmp_path, PLAIN, rows).stderr


@pytest.mark.parametrize("whole", [1, 3])
def test_withdrawn_sides_that_comove_wrote_are_read_again_as_they_are(tmp_path, whole):
    sides = (["50.1,50.2"] * whole + ["50,0", "0,50.2"]) * 50
    rows = [f"{(START + i) * NS},A,{quote}" for i, quote in enumerate(sides)]
    written = read(tmp_path, PLAIN, rows, "--missing-side", "withdrawn", "--skip-bad-rows").stdout
    again = read(tmp_path, PLAIN, written.splitlines()[1:], *["--skip-bad-rows"] * (whole == 1))
    assert_whole(again, len(rows))
    assert again.stdout == written


@pytest.mark.parametrize("first", [20250314150000123, START * 10**7])
def test_other_times_of_17_digits_are_no_nanoseconds(tmp_path, first):
    done = read(tmp_path, PLAIN, [f"{first + 1000 * i},A,50,51" for i in range(9)])
    assert (done.returncode, done.stdout) == (1, "")


def minutes(days, each):
    return [START + 86_400 * day + 60 * i for day in range(days) for i in range(each)]


@pytest.mark.parametrize("width, each", [(8, 2), (8, 30), (200, 90), (1500, 9)])
def test_a_wide_table_of_minutes_holds_no_daily_bars(tmp_path, width, each):
    draw = random.Random(1)
    rows = [",".join([str(time), *(f"{draw.gauss(100, 1):.2f}" for _ in range(width))])
            for time in minutes(4, each)]
    header = ",".join(["time", *(f"S{i}" for i in range(width))])
    assert_whole(read(tmp_path, header, rows, *DAILY), width * len(rows))


@pytest.mark.parametrize("symbols, each", [(2, 2), (2, 30), (1600, 3)])
def test_a_long_table_of_minutes_holds_no_daily_bars(tmp_path, symbols, each):
    rows = [f"{time},S{i},{100 + time % 7 / 10}"
            for time in minutes(3, each) for i in range(symbols)]
    assert_whole(read(tmp_path, "time,symbol,close", rows, *DAILY), len(rows))


def test_one_symbols_last_half_hours_are_no_daily_bars(tmp_path):
    times = minutes(4, 30)
    rows = [f"{times[i]},{price:.2f},7" for i, price, _ in walk(len(times))]
    assert_whole(read(tmp_path, "time,close,batch", rows, *DAILY), len(rows))


@pytest.mark.parametrize("odd", ["51,50", "50,0"])
def test_an_export_is_read_however_few_of_its_quotes_are_usable(tmp_path, odd):
    rows = [f"{(START + i) * NS},A,{odd if i % 3 else '50,51'},{START + i + 1}" for i in range(60)]
    assert_whole(read(tmp_path, f"{PLAIN},version", rows), len(rows))


def from_clock(start, seconds):
    first = datetime.datetime.fromisoformat(start)
    return [f"{first + datetime.timedelta(seconds=second)},A,7" for second in seconds]


@pytest.mark.parametrize("start, flags", [
    ("2024-11-03 01:50", ["--zone", "UTC"]),
    ("2024-11-03 01:50", ["--zone", "Asia/Tokyo"]),
    ("2024-11-03 14:50", []),
    ("2024-07-07 01:50", []),
])
def test_a_late_print_at_a_weekend_is_no_change_of_clocks(tmp_path, start, flags):
    rows = from_clock(start, [0, 1, 2, -2400, 3, 4])
    assert_whole(read(tmp_path, "time,symbol,price", rows, *flags), len(rows))


@pytest.mark.parametrize("seconds", [
    [0, 60, 120, -2280, 180, 240], [0, 1, -2400, -2399, -2300, -2200, 1, 2], [0, 1, 2, -2400]])
def test_late_prints_in_an_autumn_weekends_night_are_no_change_of_clocks(tmp_path, seconds):
    rows = from_clock("2024-10-13 01:50", seconds)
    assert_whole(read(tmp_path, "time,symbol,price", rows), len(rows))


@pytest.mark.parametrize("gap, after", [(1, 5), (60, 100), (900, 6), (1800, 3)])
def test_a_clock_that_walks_through_an_hour_again_is_refused(tmp_path, gap, after):
    seconds = [*range(-3 * gap, 0, gap), *range(-3600, after * gap - 3600, gap)]
    done = read(tmp_path, "time,symbol,price", from_clock("2024-11-03 02:00", seconds))
    assert done.returncode == 1 and "q.csv:5: the clock turns back an hour" in done.stderr


@pytest.mark.parametrize("minutes", [[0, 20, -20], [0, 20, -20, -5], [0, 1, -30, 15, 40]])
def test_a_thin_symbols_clock_that_turns_back_is_refused(tmp_path, minutes):
    rows = from_clock("2024-11-03 01:35", [60 * minute for minute in minutes])
    done = read(tmp_path, "time,symbol,price", rows)
    assert done.returncode == 1 and "q.csv:4: the clock turns back an hour" in done.stderr


@pytest.mark.parametrize("start, back", [
    ("2024-11-03 01:55", 2700), ("2024-11-03 01:45", 1800), ("2024-10-27 02:40", 600),
    ("2025-04-06 02:30", 1800)])
def test_a_clock_that_turns_back_after_a_symbols_first_row_is_refused(tmp_path, start, back):
    done = read(tmp_path, "time,symbol,price", from_clock(start, [0, -back]))
    assert done.returncode == 1 and "q.csv:3: the clock turns back an hour" in done.stderr


def test_ticks_may_be_slightly_out_of_order_in_an_hour_that_comes_twice(tmp_path):
    rows = from_clock("2024-11-03 01:30", [0, 5, 2, 60, 20, 90])
    assert_whole(read(tmp_path, "time,symbol,price", rows), len(rows))


def test_a_few_bars_that_come_newest_first_are_no_change_of_clocks(tmp_path):
    rows = [f"2025-03-01 {clock},{symbol},100"
            for symbol in "ABCDE" for clock in ("01:30", "01:00", "00:30")]
    assert_whole(read(tmp_path, "time,symbol,price", rows), len(rows))


def test_an_unsorted_weekend_is_no_change_of_clocks(tmp_path):
    rows = from_clock("2024-11-03 01:50", [0, 9000, -9000, 60, -2400, 9060, 9120, 9180])
    assert_whole(read(tmp_path, "time,symbol,price", rows), len(rows))


@pytest.mark.parametrize("heading, labels", [
    ("aggressor", "01"), ("AggressorSide", "VK"), ("side", "12"),
    ("type", ("At Bid", "At Ask")), ("type", "卖买"),
])
def test_trades_may_bounce_however_their_aggressor_is_written(tmp_path, heading, labels):
    rows = []
    for step, price, draw in walk(600):
        buys = draw.random() < 0.5
        rows.append(f"{START + step},A,{price + (0.1 if buys else -0.1):.2f},{labels[buys]}")
    assert_whole(read(tmp_path, f"time,symbol,price,{heading}", rows), len(rows))


def two_kinds(gap):
    return [f"{START + step},A,{price + gap * (kind := draw.randrange(2)):.2f},{kind}"
            for step, price, draw in walk(600)]


def test_trades_may_bounce_by_two_ticks_under_any_heading(tmp_path):
    assert_whole(read(tmp_path, "time,symbol,price,flag", two_kinds(0.02)), 600)


@pytest.mark.parametrize("heading, gap", [("contract", 0.8), ("flag", 0.2)])
def test_series_that_a_digit_tells_apart_are_asked_about(tmp_path, heading, gap):
    table = f"time,symbol,price,{heading}", two_kinds(gap)
    done = read(tmp_path, *table)
    assert done.returncode == 1 and f'--ignore-column "{heading}"' in done.stderr
    assert_whole(read(tmp_path, *table, "--ignore-column", heading), 600)
