"""A price counts on its own date, and not on another that its row or its path happens to have."""

import datetime
import re
import shlex
from pathlib import Path

import pytest

from support import comove
from support.vendor_files import DAILY, save, text

CLOCKS = [f"10:00:0{second},A,100" for second in range(4)]
HEADER = "time,symbol,price"


def read(folder, files, *flags):
    return comove("read", save(folder, files), *flags, check=False)


def days_of(done):
    assert done.returncode == 0, done.stderr
    rows = done.stdout.splitlines()[1:]
    return {datetime.datetime.fromtimestamp(int(row[:10]), datetime.UTC).day for row in rows}


def test_an_empty_date_is_not_that_of_the_path(tmp_path):
    rows = [f"2025-02-11,{CLOCKS[0]}", *(f",{row}" for row in CLOCKS[1:])]
    done = read(tmp_path, {"2025-03-01/q.csv": text(f"date,{HEADER}", rows)})
    assert done.returncode == 1 and 'q.csv:3: the time "10:00:01" has no date' in done.stderr


def test_a_column_of_dates_is_not_overruled_by_the_path(tmp_path):
    rows = [f"2025-02-{day},{row}" for day in (11, 12) for row in CLOCKS]
    files = {"q_2025-02-11_2025-02-12.csv": text(f"dt,{HEADER}", rows)}
    assert '--date-column "dt"' in read(tmp_path, files).stderr
    assert days_of(read(tmp_path, files, "--date-column", "dt")) == {11, 12}


@pytest.mark.parametrize("spell", ["2025-02-{}", "202502{}", "{}.02.2025"])
def test_days_under_an_unknown_heading_are_not_dated_by_the_path(tmp_path, spell):
    rows = [f"{spell.format(day)},10:00:0{n},A,100" for day in (11, 12) for n in (0, 1)]
    files = {"export_2025-03-01.csv": text(f"Tag,{HEADER}", rows)}
    assert '--date-column "Tag"' in read(tmp_path, files).stderr
    assert days_of(read(tmp_path, files, "--date-column", "Tag")) == {11, 12}


def test_a_value_date_that_rolls_leaves_the_paths_date(tmp_path):
    rows = [f"2025-02-1{3 + (hour >= 17)},{hour}:00:00,A,100" for hour in range(10, 20)]
    files = {"fx_2025-02-11.csv": text(f"value_date,{HEADER}", rows)}
    assert days_of(read(tmp_path, files)) == {11}


@pytest.mark.parametrize("symbols", ["AB", "AA"])
def test_a_column_of_expiries_leaves_the_paths_date(tmp_path, symbols):
    rows = [f"2025-0{month}-21,10:00:0{n},{symbol},100"
            for n in range(4) for month, symbol in zip((3, 6), symbols)]
    assert days_of(read(tmp_path, {"q_2025-02-11.csv": text(f"Expiry,{HEADER}", rows)})) == {11}


@pytest.mark.parametrize("name", [
    "dl_2025-03-01/q_{}-02-2025.csv", "2025-03-01/2025/02/{}/q.csv", "2025-02-{}/F_20250321.csv"])
def test_days_that_a_date_in_their_paths_would_join_are_refused(tmp_path, name):
    done = read(tmp_path, {name.format(day): text(HEADER, CLOCKS) for day in (11, 12)})
    assert done.returncode == 1 and "the path has several" in done.stderr


@pytest.mark.parametrize("name, choice", [
    ("2025-02-{}/FUT_20250321.csv", 0), ("dl_2025-03-01/nyse_2025-02-{}.csv", 1)])
def test_the_advice_for_a_path_with_two_dates_works(tmp_path, name, choice):
    files = {name.format(day): text(HEADER, CLOCKS) for day in (11, 12)}
    advice = re.findall("--date-pattern '.*?'", read(tmp_path, files).stderr)[choice]
    assert days_of(read(tmp_path, files, *shlex.split(advice))) == {11, 12}
    assert read(tmp_path, {name.format(11): text(HEADER, CLOCKS)}).returncode == 1


@pytest.mark.parametrize("days", [[11], [11, 12]])
def test_days_under_an_unknown_heading_are_seen_though_the_clock_runs_on(tmp_path, days):
    rows = [f"2025-02-{day},{day}:00:0{second},A,100" for day in days for second in (0, 1)]
    done = read(tmp_path, {"export_2025-03-01.csv": text(f"Tag,{HEADER}", rows)})
    assert done.returncode == 1 and '--date-column "Tag"' in done.stderr


def test_one_row_of_another_day_is_seen_wherever_it_is(tmp_path):
    rows = [f"2025-02-{11 + (n == 3000)},{CLOCKS[0]}" for n in range(6000)]
    done = read(tmp_path, {"q_2025-02-11.csv": text(f"Tag,{HEADER}", rows)}, "--skip-bad-rows")
    assert done.returncode == 1 and 'csv:3002: "Tag" has another date' in done.stderr


def sheet(header, spell, holidays):
    days = [datetime.date(2024, 1, 1) + datetime.timedelta(day) for day in range(40)]
    others = [day for day in days if day.day not in holidays]
    return {"q.csv": text(header, [f"{spell(one)},{100 + one.day % 3},{spell(other)},50"
                                   for one, other in zip(days, others)])}


@pytest.mark.parametrize("heading", ["", "Date2"])
@pytest.mark.parametrize("spell", [
    str, "{:%Y%m%d}".format, "{:%d/%m/%Y}".format, lambda day: day.toordinal() - 693_594])
def test_a_table_in_which_each_name_has_its_own_dates_is_refused(tmp_path, heading, spell):
    done = read(tmp_path, sheet(f"Date,AAA,{heading},BBB", spell, [15]), *DAILY)
    assert done.returncode == 1 and 'holds other dates than "Date"' in done.stderr


def test_a_table_may_repeat_its_dates_and_have_prices_that_look_like_days(tmp_path):
    assert read(tmp_path, sheet("Date,AAA,,BBB", str, []), *DAILY).returncode == 0
    rows = [f"2024-01-{day:02},{45_000 + day + day % 2 * 9},50" for day in range(1, 31)]
    assert read(tmp_path, {"q.csv": text("Date,BTC,BBB", rows)}, *DAILY).returncode == 0


def test_a_remark_may_be_a_date(tmp_path):
    rows = [f"2024-01-0{day},100,{'2024-03-01' * (day == 2)},50" for day in range(1, 5)]
    assert read(tmp_path, {"q.csv": text("Date,AAA,Notes,BBB", rows)}, *DAILY).returncode == 0


def test_a_date_beside_words_in_a_folders_name_may_be_an_expiry(tmp_path: Path) -> None:
    files = {"ES_2024-12-20/q.csv": text(HEADER, CLOCKS)}
    done = read(tmp_path, files)
    assert done.returncode == 1 and "may be an expiry" in done.stderr
    advice = re.findall("--date-pattern '.*?'", done.stderr)[0]
    assert days_of(read(tmp_path, files, *shlex.split(advice))) == {20}
    assert days_of(read(tmp_path, files, "--date", "2024-12-02")) == {2}


@pytest.mark.parametrize("name", ["2025-02-11/q.csv", "date=2025-02-11/q.csv", "q_20250211.csv"])
def test_any_other_date_in_the_path_is_the_day(tmp_path: Path, name: str) -> None:
    assert days_of(read(tmp_path, {name: text(HEADER, CLOCKS)})) == {11}
