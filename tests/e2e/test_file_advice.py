"""A file with two readings is refused, and the remedy in the message gives the right value."""

import re
import shlex
import subprocess

import pytest

from support import comove
from support.vendor_files import (
    BACKWARDS,
    BARS,
    DAILY,
    PRICES,
    RIGHT,
    START,
    correlations,
    day,
    each,
    long,
    monthly_files,
    save,
    split_row,
    text,
    wide,
)


def scaled(factor, rows):
    """AAA is written in another unit in those rows."""
    return lambda i, a, b: f"{day(i)},{a * factor if i in rows else a:.6f},{b}"


def series_rows(i, symbol, price):
    block_trade = f"\n{day(i)},AAA,BL,{price + 3},5" if (symbol, i) == ("AAA", 3) else ""
    return f"{day(i)},{symbol},EQ,{price},{900 + i}{block_trade}"


def evening_row(i, symbol, price):
    """AAA's days start at 22:00 on the eve, on every day of the week."""
    return f"2025-03-{11 + i} 22:00,{price}" if symbol == "AAA" else f"{day(i + 2)},{price}"


def hours(heading, seconds):
    """BBB's hourly bars are stamped with their start, and AAA's `seconds` after that."""
    return {
        f"{symbol}.csv": text(
            f"{name},close", [f"{START + 3600 * i + late},{PRICES[symbol][i]}" for i in range(6)]
        )
        for symbol, name, late in (("AAA", heading, seconds), ("BBB", "time", 0))
    }


HOURLY = ["--step", 3600]

# The files, their flags, the advice as the message gives it, and what the user adds to it.
ADVISED = {
    "a column of words": (
        wide("Date,AAA,BBB,Checker", lambda i, a, b: f"{day(i)},{a},{b},Ann"),
        DAILY,
        '--ignore-column "Checker"',
        "",
    ),
    "a clock without its zeros": (
        long("date,time,symbol,price", lambda i, s, p: f"20250314,{93_000 + i},{s},{p}"),
        [],
        "--clock-digits",
        "6",
    ),
    "day numbers under ts": (
        wide("ts,AAA,BBB", lambda i, a, b: f"{45_726 + i}.5,{a},{b}"),
        DAILY,
        "--time-unit days",
        "",
    ),
    "dates that no row settles": (
        wide("Date,AAA,BBB", lambda i, a, b: f"0{1 + i}/03/2025,{a},{b}"),
        DAILY,
        "--date-order dmy",
        "",
    ),
    "no headings": (
        long("", lambda i, s, p: f"{START + i},{s},{p}"),
        [],
        "--header",
        "time,symbol,price",
    ),
    "a foreign time": (
        long("zeit,symbol,price", lambda i, s, p: f"{START + i},{s},{p}"),
        [],
        "--time-column",
        "zeit",
    ),
    "a value a file": (
        each("{}.csv", "Date,Kurs", lambda i, s, p: f"{day(i)},{p}"),
        DAILY,
        "--price-column",
        "Kurs",
    ),
    "fields": (
        each("{}.csv", "Date,X.Open,X.Close", lambda i, s, p: f"{day(i)},1,{p}"),
        DAILY,
        "--price-column",
        "X.Close",
    ),
    "foreign bars": (
        each(
            "{}.csv",
            "Date,Erster,Hoch,Tief,Schluss",
            lambda i, s, p: f"{day(i)},{p},{p + 1},{p - 1},{p}",
        ),
        DAILY,
        "--price-column",
        "Schluss",
    ),
    "one name in two folders": (
        each("{}/data.csv", "Date,Close", lambda i, s, p: f"{day(i)},{p}"),
        DAILY,
        "'([^/]+)/[^/]+$'",
        "",
    ),
    "pieces of one symbol": (
        monthly_files("{}_part#.csv"),
        DAILY + BARS,
        "'([^/_ .-]+)[^/]*$'",
        "",
    ),
    "two closes for one date": (
        wide("Date,AAA,BBB", lambda i, a, b: f"{day(i)},{a},{b}\n{day(i)},{a + i % 2},{b}"),
        DAILY,
        "--repeats first",
        "",
    ),
    "a close that is corrected": (
        long("date,symbol,close", lambda i, s, p: f"{day(i)},{s},{p + i % 2}\n{day(i)},{s},{p}"),
        DAILY,
        "--repeats",
        "last",
    ),
    "two series of one symbol": (
        long("date,symbol,series,close,volume", series_rows),
        DAILY,
        '--where "series=EQ"',
        "",
    ),
    "evening bars beside dates": (
        each("{}.csv", "time,close", evening_row),
        DAILY,
        "--next-day-from 21",
        "",
    ),
    "evening bars beside dates in one file": (
        long("symbol,time,close", lambda i, s, p: f"{s},{evening_row(i, s, p)}"),
        DAILY,
        "--next-day-from 21",
        "",
    ),
    "the hour of the close beside dates": (
        each("{}.csv", "time,close", lambda i, s, p: f"{day(i)}{' 21:00' * (s == 'AAA')},{p}"),
        DAILY,
        "--next-day-from 24",
        "",
    ),
    "ends beside starts": (hours("close_time", 3600), HOURLY, "--bar-seconds 3600", ""),
    "other ends": (hours("bar_end", 3600), [*HOURLY, "--time-column", 1], "--bar-seconds 3600", ""),
    "last instants beside starts": (hours("time", 3599.999), HOURLY, "--bar-seconds 3600", ""),
    "ends of days beside dates": (
        {
            "AAA.csv": wide("close_time,close", lambda i, a, b: f"{day(i + 1)} 00:00,{a}")["q.csv"],
            "BBB.csv": wide("date,close", lambda i, a, b: f"{day(i)},{b}")["q.csv"],
        },
        DAILY,
        "--bar-seconds 86400",
        "",
    ),
    "pounds among pence": (
        wide("Date,AAA,BBB", scaled(0.01, (2, 3))),
        DAILY,
        "--splits",
        "",
    ),
    "a split of two for one, newest first": (
        wide("Date,AAA,BBB", scaled(2, (0, 1, 2)), BACKWARDS),
        DAILY,
        "--splits",
        "",
    ),
    "a reverse split within the day": (
        wide("ts,AAA,BBB", lambda i, a, b: f"{START + 60 * i},{a * (20 if i > 3 else 1):.2f},{b}"),
        ["--step", 60],
        "--splits",
        "",
    ),
    "many foreign fields": (
        each(
            "{}.csv",
            "日期,代码,开盘,收盘,最高,最低,成交量,成交额,振幅,换手率,市盈率",
            lambda i, s, p: f"{day(i)},7,{PRICES[s][i - 1]},{p},{p + 1.1},{p - 1.1},9,8,1,2,3",
        ),
        [*DAILY, "--time-column", "日期"],
        "--price-column",
        "收盘",
    ),
    "a volume taken for a symbol": (
        each("{}.csv", "Date,KURS,UMSATZ", lambda i, s, p: f"{day(i)},{p},{100 + 900 * (i % 2)}"),
        DAILY,
        "--price-column",
        "KURS",
    ),
    "a column of references": (
        wide("Ref,Date,AAA,BBB", lambda i, a, b: f"00{i}/A/2025,{day(i)},{a},{b}"),
        DAILY,
        '--ignore-column "Ref"',
        "",
    ),
    "a column with no price at all": (
        wide("Date,AAA,BBB,CCC", lambda i, a, b: f"{day(i)},{a},{b},ND"),
        DAILY,
        "--layout wide",
        "",
    ),
    "zero quotes beside a close": (
        long("ts,symbol,close,bid,ask", lambda i, s, p: f"{day(i)},{s},{p},0,0"),
        DAILY,
        '--price-column "close"',
        "",
    ),
    "cells between spaces": (
        wide("Date  AAA  BBB", lambda i, a, b: f"{day(i)}  {a}  {b}"),
        DAILY,
        "--separator space",
        "",
    ),
    "spaces and no headings": (
        long("", lambda i, s, p: f"{START + i} {s} {p}"),
        ["--separator", "space"],
        "--header",
        "time,symbol,price",
    ),
    "only huge prices": (
        wide("ts,AAA,BBB", lambda i, a, b: f"{START + i},{a}e8,{b}e8"),
        [],
        "--price-decimals 3",
        "",
    ),
    "only tiny prices": (
        wide(
            "ts,AAA,BBB", lambda i, a, b: f"{START + i},{a}1e-10,{b}1e-10".replace("1e", "00001e")
        ),
        [],
        "--price-decimals -6",
        "",
    ),
    "only wide spreads": (
        long("ts,symbol,bid,ask", lambda i, s, p: f"{START + i},{s},{p * 0.92:.4f},{p * 1.08:.4f}"),
        [],
        "--max-spread",
        "0.2",
    ),
}


@pytest.mark.parametrize("case", ADVISED)
def test_the_advice_of_a_refusal_works(tmp_path, case):
    files, flags, advice, value = ADVISED[case]
    path = save(tmp_path, files)
    done = comove("replay", path, *flags, check=False)
    assert done.returncode == 1 and not done.stdout
    assert advice in done.stderr and "--skip-bad-rows" not in done.stderr
    if advice == "--splits":
        value = tmp_path.with_suffix(".csv")
        value.write_text(comove("splits", "propose", path, *flags).stdout)
    remedy = shlex.split(
        f"{'' if advice.startswith('--') else '--symbol-pattern'} {advice} {value}"
    )
    assert correlations(path, *flags, *remedy) == {("AAA", "BBB"): RIGHT}


@pytest.mark.parametrize("price, step", [("close", 86_400), ("price", 1)])
def test_codes_under_an_unknown_heading_do_not_become_one_symbol(tmp_path, price, step):
    codes = {"AAA": "600001.SH", "BBB": "600002.SH"}
    rows = [f"{START + i * step},{codes[s]},{PRICES[s][i]}" for s in PRICES for i in range(6)]
    path = save(tmp_path, {"q.csv": text(f"ts,ts_code,{price}", rows)})
    flags = ["--step", step, "--next-day-from", 24]
    refusal = comove("replay", path, *flags, check=False).stderr
    assert re.search(r"--[a-z-]+ \S+", refusal)[0].startswith('--symbol-column "ts_code"')
    found = correlations(path, *flags, "--symbol-column", "ts_code")
    assert found == {("600001.SH", "600002.SH"): RIGHT}


@pytest.mark.parametrize("fields", ["ERSTER,TIEF,HOCH,SCHLUSS", "开盘,最低,最高,收盘,甲,乙,丙,丁,戊"])
def test_the_fields_of_one_instrument_are_not_symbols(tmp_path, fields):
    more = ",7" * (fields.count(",") - 3)
    opens = [100.2, *PRICES["AAA"]]
    files = wide(f"Date,{fields}", lambda i, a, b: f"{day(i)},{opens[i]},{a - 1},{a + 1},{a}{more}")
    assert "may be fields" in comove("replay", save(tmp_path, files), *DAILY, check=False).stderr


def test_symbols_that_move_as_one_are_not_fields(tmp_path):
    def row(i, a, b):
        return f"{day(i)}," + ",".join(f"{a + shift / 10:.1f}" for shift in (1, 3, 0, 2, *range(8)))

    files = wide("Date," + ",".join(f"Fund {letter}" for letter in "ABCDEFGHIJKL"), row)
    assert "of 12 symbols" in comove("read", save(tmp_path, files), *DAILY).stderr


def test_two_bars_are_found_in_any_two_files_however_little_memory_there_is(tmp_path):
    rows = [f"{START + 60 * i},S{n},{100 + i % 7}" for i in range(400) for n in range(500)]
    files = {"a.csv": text("ts,symbol,close", rows), "b.csv": text("ts,symbol,close", [rows[-1]])}
    assert comove("read", save(tmp_path, files), "--sort-memory", 1).stdout.count("\n") == 200_001
    files["b.csv"] = files["b.csv"].strip() + ".5"
    done = comove("read", save(tmp_path, files), "--sort-memory", 1, check=False)
    assert re.search(r'a.csv:200001 and \S+b.csv:2: "S499" has two different bars', done.stderr)
    assert not done.stdout


def test_a_jump_that_is_kept_or_makes_no_return_is_only_named(tmp_path):
    path = save(tmp_path, wide("Date,AAA,BBB", scaled(0.1, (5,))))
    for flags in ([*DAILY, "--jumps", "keep"], ["--step", 60]):
        done = comove("read", path, *flags)
        assert '"AAA" jumps from 100.5 to 10.1 at 2025-03-15' in done.stderr
        assert ",AAA,10.1,10.1\n" in done.stdout


def test_the_advice_for_cells_of_fixed_width_works(tmp_path):
    files = long(
        "00HISTORY 2025",
        lambda i, s, p: f"01202503{10 + i}{s:12}010{s} SA   R$  {round(p * 100):013}",
    )
    path = save(tmp_path, files)
    refusal = comove("replay", path, check=False).stderr
    assert "--separator" not in refusal
    cut = re.search("`(cut -c )\\S+( .*)`.*(--header \\S+)", refusal)
    with open(tmp_path / "cut.csv", "w") as table:
        subprocess.run([*f"{cut[1]}3-10,11-22,39-51{cut[2]}".split(), path], stdout=table)
    flags = [*DAILY, *cut[3].split()]
    assert "--skip-bad-rows" in comove("replay", table.name, *flags, check=False).stderr
    assert correlations(table.name, *flags, "--skip-bad-rows") == {("AAA", "BBB"): RIGHT}


@pytest.mark.parametrize(
    "quote, cause",
    [
        (lambda p: f"{p * 15e6:.0f},{p * 15e6:.0f}", "a billion or more"),
        (lambda p: f"{p * 2.49e-11:.15f},{p * 2.49e-11:.15f}", "too small"),
        (lambda p: f"{p * 0.92:.4f},{p * 1.08:.4f}", "spread wider"),
    ],
)
def test_prices_that_cannot_be_used_are_counted_and_named(tmp_path, quote, cause):
    files = wide(
        "ts,symbol,bid,ask", lambda i, a, b: f"{START + i},AAA,{quote(a)}\n{START + i},BBB,{b},{b}"
    )
    report = comove("replay", save(tmp_path, files)).stderr
    assert re.search(f"6 quotes with .*{cause}.*, of AAA;", report)
    assert "no usable quote is left of AAA\n" in report


def test_a_split_with_no_adjusted_close_is_taken_out(tmp_path):
    path = save(tmp_path, long("ticker,date,close,split_ratio", split_row))
    assert correlations(path, *DAILY) == {("AAA", "BBB"): RIGHT}
