"""Files as vendors write them give the right correlation, with no question."""

import pytest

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
    wide,
)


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


def kline(i, symbol, price):
    time = (START + 60 * i) * 1000
    return f"{time},1,1,1,{price},7,{time + 59_999},8,3,4,5,0"


STOOQ = "<TICKER>,<PER>,<DATE>,<TIME>,<OPEN>,<HIGH>,<LOW>,<CLOSE>,<VOL>,<OPENINT>"
KLINES = "open_time,open,high,low,close,volume,close_time,quote_volume,count,a,b,ignore"
ZONES = {"AAA": "-04:00", "BBB": "+01:00"}
MIDNIGHTS = {"AAA": 1_741_579_200, "BBB": 1_741_561_200}
EVES = [*DAILY, "--next-day-from", 22]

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
        EVES,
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
        EVES,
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
