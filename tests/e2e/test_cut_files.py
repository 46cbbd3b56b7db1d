"""More rows may turn a question into an answer, but never one answer into another."""

import collections
import datetime
import shlex

import pytest

from e2e.test_file_advice import ADVISED
from e2e.test_files import READ
from support import comove
from support.vendor_files import DAILY, START, save, text

TOKYO = ["--zone", "Asia/Tokyo"]
NEW_YORK = ["--zone", "America/New_York"]
SUNDAY = datetime.datetime(2025, 3, 16)


def series(form, first, hours, *flags, price="close"):
    times = [SUNDAY + datetime.timedelta(hours=first + later) for later in hours]
    rows = [f"{time:{form}},A,{100 + n % 3}" for n, time in enumerate(times)]
    return {"q.csv": text(f"time,symbol,{price}", rows)}, list(flags)


def advised(files, flags, advice, value):
    flag = "" if advice.startswith("--") else "--symbol-pattern"
    return files, [*flags, *shlex.split(f"{flag} {advice} {value}")]


WEEK = [0, 24, 48, 72, 96, 120, 168]
HOURS = range(0, 42, 6)
FILES = READ | {name: advised(*case) for name, case in ADVISED.items()} | {
    "eastern midnights": series("%FT%TZ", 15, WEEK, *DAILY, *TOKYO),
    "western midnights": series("%FT%TZ", 28, WEEK, *DAILY),
    "evening prices": series("%FT%T-04:00", 44, WEEK, *DAILY, price="price"),
    "afternoon prices in a zone": series("%F %T", 40, WEEK, *DAILY, *NEW_YORK, price="price"),
    "hours in UTC, by the day": series("%FT%TZ", 3, HOURS, *DAILY),
    "hours with an offset, by the day": series("%FT%T+09:00", 0.5, range(7), *DAILY),
    "local midnights, by the second": series("%FT%T+09:00", 24, WEEK),
    "hourly bars, by the second": series("%FT%TZ", 33.5, range(7)),
    "hourly bars off the hour": series("%FT%TZ", 33.5, range(7), "--step", 3600),
    "packed hours": series("%Y%m%d%H", 0, HOURS, "--time-format", "%E4Y%m%d%H", price="price"),
    "epoch seconds that start as dates": (
        {"q.csv": text("time,price", [f"{1_704_071_056 + n},100" for n in range(7)])}, []),
    "plain quotes": (
        {"q.csv": text("ts,symbol,bid,ask", [f"{(START + n) * 10**9},A,50,51" for n in range(4)])},
        DAILY),
}

# A piece of these says something else, and rightly so.
SIDES = {"venues", "one side a row", "one side empty"}
REWRITTEN = ("rescale", "--splits", "--repeats")


def quotes(path, flags):
    done = comove("read", path, *flags, check=False)
    assert done.returncode in (0, 1), done.stderr
    return collections.Counter(done.stdout.splitlines()[1:])


@pytest.mark.parametrize(
    "case", [name for name, (_, flags) in FILES.items() if not set(flags) & set(REWRITTEN)])
def test_a_piece_of_a_file_is_refused_or_gives_the_quotes_of_the_whole(tmp_path, case):
    files, flags = FILES[case]
    name, content = next(iter(files.items()))
    path = save(tmp_path, {name: content})
    whole = quotes(path, flags)
    assert whole
    lines = content.splitlines(keepends=True)
    top = 0 if lines[0][0].isdigit() else 1
    for cut in range(top + 1, len(lines)):
        pieces = [lines[:cut]] + [lines[:top] + lines[cut:]] * (case not in SIDES)
        for piece in pieces:
            path.write_text("".join(piece))
            assert quotes(path, flags) <= whole, piece


def read_bars(tmp_path, minutes, *flags):
    rows = [f"{START - 6 * 3600 + 60 * minute},A,{100 + minute % 7}" for minute in minutes]
    return quotes(save(tmp_path, {"q.csv": text("time,symbol,close", rows)}), flags)


@pytest.mark.parametrize("step", [1, 60, 300, 3600])
@pytest.mark.parametrize("first, length", [(0, 1), (0, 5), (0, 60), (30, 60)])
def test_a_thin_symbol_is_refused_or_counts_as_in_the_whole(tmp_path, step, first, length):
    def read(bars, *flags):
        return read_bars(tmp_path, [first + n * length for n in bars], "--step", step, *flags)

    whole = read(range(20))
    assert len(whole) == 20 and whole == read(range(20), "--bar-seconds", 60 * length)
    for bars in [0, 2], [0, 2, 4], [0, 2, 4, 6, 7], [0, 1, 3, 6, 10], [1, 3, 6, 10, 15]:
        assert read(bars) <= whole, bars
    assert len(read(range(3)) & whole) == 3


@pytest.mark.parametrize("step", [1, 60, 300])
@pytest.mark.parametrize("minutes", [[0, 1], [0, 7, 10], [0, 2, 4, 6, 7], [1, 3, 6, 10, 15]])
def test_a_thin_symbols_minute_bars_need_no_flag(tmp_path, step, minutes):
    told = read_bars(tmp_path, minutes, "--step", step, "--bar-seconds", 60)
    assert len(told) == len(minutes) and read_bars(tmp_path, minutes, "--step", step) == told
