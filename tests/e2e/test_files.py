"""Files as vendors write them give the right correlation, or a refusal whose remedy does."""

import csv
import datetime
import re
import shlex
import subprocess

import pytest

from support import LocalCluster, comove, json_lines

PRICES = {
    "AAA": [100.0, 100.4, 100.1, 100.7, 100.5, 101.0],
    "BBB": [50.0, 50.18, 50.07, 50.33, 50.26, 50.47],
}
RIGHT = pytest.approx(0.999705, abs=5e-7)
START = 1_741_964_400  # 15:00 UTC on 14 March 2025.
SHORT = ["--window", 5, "--min-moves", 2]
DAILY = ["--step", 86_400]


def text(header, rows):
    return "".join(f"{row}\n" for row in [header, *rows] if row)


def long(header, row):
    """One file, from row(i, symbol, price)."""
    return {"q.csv": text(header, [row(i, s, PRICES[s][i]) for i in range(6) for s in PRICES])}


def wide(header, row, order=range(6)):
    """One file, from row(i, AAA's price, BBB's price)."""
    return {"q.csv": text(header, [row(i, PRICES["AAA"][i], PRICES["BBB"][i]) for i in order])}


def each(name, header, row, order=range(6)):
    """A file for each symbol, from row(i, symbol, price)."""
    return {name.format(s): text(header, [row(i, s, PRICES[s][i]) for i in order]) for s in PRICES}


def day(i):
    return f"2025-03-{10 + i}"


def save(folder, files):
    for name, content in files.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_text(content)
    return folder / next(iter(files)) if len(files) == 1 else folder


def results(path, *flags):
    return json_lines(comove("replay", path, "--json", *flags).stdout)


def correlations(path, *flags):
    version = results(path, *SHORT, *flags)[-1]["version"]
    done = comove("export", "correlations", path, "--version", version, *SHORT, *flags)
    return {(a, b): float(value) for a, b, value in list(csv.reader(done.stdout.splitlines()))[1:]}


def venue_rows(i, symbol, price):
    rows = [f"{START + i}.1,{symbol},N,{price - 0.01:.2f},{price + 0.01:.2f}"]
    if symbol == "AAA" and i % 2 == 1:
        rows.append(f"{START + i}.6,AAA,M,{price - 2.5:.2f},{price + 0.5:.2f}")
    return "\n".join(rows)


def side_rows(i, symbol, price):
    time, ticks = 54_000_000 + 1000 * i, round(price * 10_000)
    return f"{time},{ticks - 100},300,0,0,P,1,0\n{time},0,0,{ticks + 100},200,Q,1,0"


def newest_first_rows(i, a, b):
    time, earlier = (START + i) * 1000, PRICES["AAA"][i - 1]
    return f"{time},BBB,{b}\n{time},AAA,{a}\n{time},AAA,{earlier}"


def split_row(i, symbol, price):
    before = symbol == "AAA" and i < 3
    ratio = 4 if (symbol, i) == ("AAA", 3) else 1
    return f"{symbol},{day(i)},{price * 4 if before else price},{ratio}"


def monthly_files(name):
    def row(i, symbol, price):
        return f"{(1_738_108_800 + 86_400 * i) * 1000},1,1,1,{price},7"

    return each(name.replace("#", "01"), "", row, range(3)) | each(
        name.replace("#", "02"), "", row, range(3, 6)
    )


def kline(i, symbol, price):
    time = (START + 60 * i) * 1000
    return f"{time},1,1,1,{price},7,{time + 59_999},8,3,4,5,0"


BACKWARDS = range(5, -1, -1)
BARS = ["--header", "ts,open,high,low,close,volume"]
STOOQ = "<TICKER>,<PER>,<DATE>,<TIME>,<OPEN>,<HIGH>,<LOW>,<CLOSE>,<VOL>,<OPENINT>"
KLINES = "open_time,open,high,low,close,volume,close_time,quote_volume,count,a,b,ignore"
ZONES = {"AAA": "-04:00", "BBB": "+01:00"}
MIDNIGHTS = {"AAA": 1_741_579_200, "BBB": 1_741_561_200}

READ = {
    "local midnights": (
        each("{}.csv", "Date,Close", lambda i, s, p: f"{day(i)} 00:00:00{ZONES[s]},{p}"),
        DAILY,
    ),
    "local midnights in one file": (
        long("Date,Ticker,Close", lambda i, s, p: f"{day(i)}T00:00{ZONES[s]},{s},{p}"),
        DAILY,
    ),
    "local midnights as epoch times": (
        each("{}.csv", "t,o,h,l,c", lambda i, s, p: f"{MIDNIGHTS[s] + 86_400 * i},1,1,1,{p}"),
        DAILY,
    ),
    "adjusted close": (
        long(
            "ticker,date,close,split_ratio,adj_close", lambda i, s, p: f"{split_row(i, s, p)},{p}"
        ),
        DAILY,
    ),
    "venues": (long("ts,symbol,exchange,bid,ask", venue_rows), []),
    "one side a row": (
        each("20250314_{}.csv", "", side_rows),
        "--header time,bid,bs,ask,as,exchange,c,d --time-unit ms --price-decimals 4".split(),
    ),
    "one side empty": (
        long(
            "ts,symbol,bid,ask",
            lambda i, s, p: f"{START + i},{s},{p - 0.01:.2f},\n{START + i},{s},,{p + 0.01:.2f}",
        ),
        [],
    ),
    "newest first": (wide("timestamp,symbol,price", newest_first_rows, BACKWARDS), []),
    "bid and ask bars": (
        each(
            "{}.csv",
            "date,bidopen,bidclose,askopen,askclose,tickqty",
            lambda i, s, p: f"{day(i)},1,{p - 0.01:.2f},2,{p + 0.01:.2f},{90 + i}",
        ),
        DAILY,
    ),
    "a file a month": (monthly_files("{}-1d-2025-#.csv"), DAILY + BARS),
    "a folder a symbol": (monthly_files("{}/2025-#.csv"), DAILY + BARS),
    "dollar signs": (
        each(
            "{}.csv",
            "Date,Close/Last,Volume",
            lambda i, s, p: f"03/{13 + i}/2025,${p:.2f},1000",
            BACKWARDS,
        ),
        DAILY,
    ),
    "stooq's days": (
        long(STOOQ, lambda i, s, p: f"{s},D,202503{10 + i},000000,1,1,1,{p},10,0"),
        DAILY,
    ),
    "stooq's minutes": (
        long(
            STOOQ,
            lambda i, s, p: (
                f"{s},1,20250314,{5 + (57 + i) // 60:02}{(57 + i) % 60:02}00,1,1,1,{p},10,0"
            ),
        ),
        ["--step", 60],
    ),
    "dates that other rows settle": (
        wide("Date,AAA,BBB", lambda i, a, b: f"03/{10 + i}/2025,{a},{b}", BACKWARDS),
        DAILY,
    ),
    "remarks": (wide("Date,AAA,BBB,Remarks", lambda i, a, b: f"{day(i)},{a},{b},checked"), DAILY),
    "day numbers": (wide("Date,AAA,BBB", lambda i, a, b: f"{45_726 + i},{a},{b}"), DAILY),
    "a condition of T": (
        long(
            "DT,EX,SYMBOL,COND,SIZE,PRICE",
            lambda i, s, p: f"2025-03-14 15:00:0{i},N,{s},{'T' if i == 2 else 'F'},5,{p}",
        ),
        [],
    ),
    "local midnights as epoch times in one file": (
        long("t,symbol,close", lambda i, s, p: f"{MIDNIGHTS[s] + 86_400 * i},{s},{p}"),
        DAILY,
    ),
    "the same bar twice": (
        long("date,symbol,close", lambda i, s, p: f"{day(i)},{s},{p}\n{day(i)},{s},{p}"),
        DAILY,
    ),
    "a holiday of three weeks": (
        wide("Date,AAA,BBB", lambda i, a, b: f"2025-03-{1 + i + 21 * (i > 2):02},{a},{b}"),
        DAILY,
    ),
    "any word for no price": (
        wide(
            "Date;AAA;BBB;CCC",
            lambda i, a, b: f"{day(i)};{a};{b};{['ND', 'n.a.', 'Closed', '–', 'ND', 7][i]}",
        ),
        DAILY,
    ),
    "klines": (each("{}-1m-2025-03-14.csv", "", kline), ["--step", 60]),
    "klines with headings": (each("{}-1m-2025-03-14.csv", KLINES, kline), ["--step", 60]),
}


@pytest.mark.parametrize("case", READ)
def test_a_file_is_read_rightly(tmp_path, case):
    files, flags = READ[case]
    assert correlations(save(tmp_path, files), *flags) == {("AAA", "BBB"): RIGHT}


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
        "--jumps rescale",
        "",
    ),
    "a split of two for one, newest first": (
        wide("Date,AAA,BBB", scaled(2, (0, 1, 2)), BACKWARDS),
        DAILY,
        "--jumps rescale",
        "",
    ),
    "a reverse split within the day": (
        wide("ts,AAA,BBB", lambda i, a, b: f"{START + 60 * i},{a * (20 if i > 3 else 1):.2f},{b}"),
        ["--step", 60],
        "--jumps rescale",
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
    remedy = shlex.split(
        f"{'' if advice.startswith('--') else '--symbol-pattern'} {advice} {value}"
    )
    assert correlations(path, *flags, *remedy) == {("AAA", "BBB"): RIGHT}


@pytest.mark.parametrize("price, step", [("close", 86_400), ("price", 1)])
def test_codes_under_an_unknown_heading_do_not_become_one_symbol(tmp_path, price, step):
    codes = {"AAA": "600001.SH", "BBB": "600002.SH"}
    rows = [f"{START + i * step},{codes[s]},{PRICES[s][i]}" for s in PRICES for i in range(6)]
    path = save(tmp_path, {"q.csv": text(f"ts,ts_code,{price}", rows)})
    refusal = comove("replay", path, "--step", step, check=False).stderr
    assert re.search(r"--[a-z-]+ \S+", refusal)[0].startswith('--symbol-column "ts_code"')
    found = correlations(path, "--step", step, "--symbol-column", "ts_code")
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
    assert comove("read", save(tmp_path, files), "--sort-memory", 1).stdout.count("\n") == 200_002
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


def test_a_split_with_no_adjusted_close_is_refused(tmp_path):
    path = save(tmp_path, long("ticker,date,close,split_ratio", split_row))
    assert 'q.csv:8: "AAA" splits here' in comove("replay", path, *DAILY, check=False).stderr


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
