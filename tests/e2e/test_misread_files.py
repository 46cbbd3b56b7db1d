"""What is read as one series must be one. A file gives the right value, or a message that names
the cause, and each remedy that the message offers for that cause gives the right value."""

import dataclasses
import datetime
import itertools
import random
import shlex
import statistics
import subprocess

import pytest

from support import BINARY, LocalCluster, comove

START = 1_741_617_000  # 14:30 UTC on 10 March 2025.
SYMBOLS = ("AAA", "BBB")
STEPS = 40
WINDOW = 30


@dataclasses.dataclass
class Tick:
    number: int
    step: int
    part: float
    symbol: str
    mid: float

    def at(self, form="%FT%T.%fZ", start=START, step=1):
        seconds = start + (self.step + self.part) * step
        return datetime.datetime.fromtimestamp(seconds, datetime.timezone.utc).strftime(form)

    def quote(self, shift=0.0, half=0.01):
        return f"{self.mid + shift - half:.2f},{self.mid + shift + half:.2f}"

    def price(self, shift=0.0):
        return f"{self.mid + shift:.2f}"

    def day(self, shift=0):
        return self.at("%F", START + 86_400 * shift, 86_400)


def walk(a_step, size, second_price):
    chance = random.Random(7)
    mids = dict(zip(SYMBOLS, (100.0, second_price)))
    for number in range(STEPS * a_step):
        common = chance.gauss(0, size)
        for late, symbol in enumerate(SYMBOLS):
            mids[symbol] = round(mids[symbol] + common + chance.gauss(0, size * 0.6), 2)
            part = (number % a_step / a_step + 0.1 + late / 100) * (a_step > 1)
            yield Tick(number, number // a_step, part, symbol, mids[symbol])


TICKS = list(walk(3, 0.025, 150.0))
BARS = list(walk(1, 0.6, 100.5))


def right(ticks):
    closes = {(tick.symbol, tick.step): tick.mid for tick in ticks}
    steps = range(STEPS - WINDOW, STEPS)
    returns = [[closes[s, i] / closes[s, i - 1] - 1 for i in steps] for s in SYMBOLS]
    return pytest.approx(statistics.correlation(*returns), abs=1e-3)


@dataclasses.dataclass
class Case:
    """`row` gives a tick's lines. A name with {} makes a file for each symbol."""

    header: str
    row: object
    cause: str = ""
    remedies: tuple = ()
    flags: str = ""
    name: str = "q.csv"
    ticks: tuple = tuple(TICKS)
    version: int = START + STEPS
    encoding: str = "utf-8"

    def save(self, folder):
        files = {}
        for tick in self.ticks:
            headings = self.header[tick.symbol] if isinstance(self.header, dict) else self.header
            lines = files.setdefault(self.name.format(tick.symbol), [headings] * bool(headings))
            lines.append(self.row(tick))
        for name, lines in files.items():
            (folder / name).parent.mkdir(parents=True, exist_ok=True)
            (folder / name).write_text("\n".join(lines) + "\n", encoding=self.encoding)
        return folder / self.name if len(files) == 1 and "{" not in self.name else folder

    def export(self, path, remedy=""):
        flags = ["--window", WINDOW, "--version", self.version, *shlex.split(self.flags)]
        return comove("export", "correlations", path, *flags, *shlex.split(remedy), check=False)

    def assert_right(self, path, remedy=""):
        done = self.export(path, remedy)
        assert done.returncode == 0, done.stderr
        assert " of 2 symbols" in done.stderr
        assert float(done.stdout.splitlines()[1].split(",")[2]) == right(self.ticks)


def daily(*arguments, flags="", **options):
    version = (START // 86_400 + STEPS) * 86_400
    return Case(*arguments, flags=f"--step 86400 {flags}", ticks=BARS, version=version, **options)


def also(main, extra, when=lambda t: t.number % 4 == 1):
    """Some ticks have a second row."""
    return lambda t: f"{main(t)}\n{extra(t)}" if when(t) else main(t)


def quoted(ending="", shift=0.0, half=0.01):
    return lambda t: f"{t.at()},{t.symbol},{t.quote(shift, half)}{ending}"


def traded(ending="", shift=0.0):
    return lambda t: f"{t.at()},{t.symbol},{t.price(shift)}{ending}"


def once(tick):
    return (tick.symbol, tick.number) == ("AAA", 62)


def coin(tick, salt=""):
    return random.Random(f"{tick.number}{tick.symbol}{salt}").random()


def aggressor(tick):
    """A trade at the bid or the ask, before one at the middle that ends each step."""
    side, shift = ("buy", 0.08) if coin(tick) < 0.5 else ("sell", -0.08)
    return traded(f",{side}", shift * (tick.number % 3 != 2))(tick)


CODES = {"AAA": "0101", "BBB": "9902"}
BY_SYMBOL = sorted(TICKS, key=lambda tick: tick.symbol)
BBB = {tick.number: tick for tick in BARS if tick.symbol == "BBB"}
FALL_BACK = 1_730_613_600  # When New York's clocks went from 02:00 back to 01:00, in 2024.
NEW_YORK = dict(version=FALL_BACK + 3600)
MIDNIGHT = 1_741_651_200


def new_york(tick):
    offset = 4 if tick.step < STEPS // 2 else 5
    return f"{tick.at('%F %T', FALL_BACK - 3600 - offset * 3600, 180)},{tick.symbol},{tick.quote()}"


def wide(ending):
    """Each of AAA's bars makes a row."""
    return lambda t: f"{t.day()},{t.mid},{BBB[t.number].mid}{ending(t)}" * (t.symbol == "AAA")


READ = {
    "trades among the venues' quotes": Case(
        "ts,symbol,bid,ask,venue,last_price",
        also(
            quoted(",V1,"),
            lambda t: f"{quoted(',V2,', -0.2, 0.7)(t)}\n{t.at()},{t.symbol},,,V1,{t.mid}",
        ),
    ),
    "ticks in whole seconds under close": Case(
        "ts,symbol,close,volume", lambda t: f"{t.at('%F %T')},{t.symbol},{t.mid},1"
    ),
    "an hour that comes twice": Case(
        "time,symbol,bid,ask", new_york, flags="--step 180 --zone America/New_York", **NEW_YORK
    ),
    "row numbers in a wide table": daily("Date,AAA,BBB,No", wide(lambda t: f",{1001 + t.number}")),
    "row numbers that count down": daily("Date,AAA,BBB,Nr", wide(lambda t: f",{900 - t.number}.0")),
    "trades that bounce between bid and ask": Case("ts,symbol,price,side", aggressor),
    "the same in one file a symbol": Case(
        "ts,price,side", lambda t: aggressor(t).replace(f",{t.symbol}", ""), name="{}.csv"
    ),
    "a column for the direction of each tick": Case(
        "ts,symbol,price,direction,change",
        lambda t: "\n".join(
            traded(f",{way},{t.mid + shift - 170:.0f}", shift)(t)
            for way, shift in [("Plus", 0.9), ("Plus", 1), ("Minus", 0.1), ("Minus", 0)]
        ),
    ),
    "columns that follow from the price": Case(
        "ts,symbol,price,chg,cents,up",
        lambda t: traded(f",{t.mid - 100:.2f},{round(t.mid * 100)},{t.mid > 100}")(t),
    ),
    "conditions and lots that mean nothing": Case(
        "ts,symbol,price,cond,lot,id",
        lambda t: traded(f",{'@FIT'[int(coin(t) * 4)]},{int(coin(t, 'x') * 9)},{t.number}")(t),
    ),
    "venues that agree": Case(
        "ts,symbol,bid,ask,exchange", also(quoted(",N"), quoted(",M", -0.3, 0.9))
    ),
    "closes stamped seconds apart": daily(
        "Date,symbol,close",
        lambda t: f"{t.day()} {'15:59:58' if t.symbol == 'AAA' else '16:00:00'},{t.symbol},{t.mid}",
    ),
    "parts of the date in a wide table": daily(
        "Date,AAA,BBB,Jahr,Monat,Woche,Tag",
        wide(lambda t: t.at(",%Y,%m,%V,%d", START, 86_400)),
    ),
    "conditions and references in one file a symbol": Case(
        "ts,price,cond,ref",
        lambda t: f"{t.at('%F %T')},{t.mid},{'@FIT'[int(coin(t) * 4)]},x{coin(t)}",
        name="{}.csv",
    ),
    "a contract that rolls, in one file a symbol": Case(
        "ts,price,contract",
        lambda t: f"{t.at()},{t.mid},{t.symbol}{'HM'[t.step > 20]}5",
        name="{}.csv",
    ),
    "companies under their names": daily("Date,Alpha Corp,Beta plc", wide(lambda t: "")),
}

REFUSED = {
    "numbers for symbols": Case(
        "ts,securities_code,bid,ask",
        lambda t: f"{t.at()},{CODES[t.symbol]},{t.quote()}",
        'column "securities_code"',
        ['--symbol-column "securities_code"'],
    ),
    "numbers for symbols, grouped, in a folder": Case(
        "ts,token,ltp,volume",
        lambda t: f"{t.at()},{CODES[t.symbol]},{t.mid},5",
        'column "token"',
        ['--symbol-column "token"'],
        name="day/{0:.0}all.csv",
        ticks=BY_SYMBOL,
    ),
    "symbols of about one price": Case(
        "ts,papier,price",
        lambda t: f"{START + t.step},{t.symbol},{t.mid}",
        'column "papier"',
        ['--symbol-column "papier"'],
        ticks=BARS,
    ),
    "files joined end to end": Case(
        "ts,bid,ask", lambda t: f"{t.at()},{t.quote()}", "times start again", ticks=BY_SYMBOL
    ),
    "a symbol on its first row alone": Case(
        "symbol,ts,price",
        lambda t: f"{t.symbol * (t.number == 0)},{t.at()},{t.mid}",
        "its own time and symbol",
        ticks=BY_SYMBOL,
    ),
    "a time on its first row alone": Case(
        "ts,symbol,price",
        lambda t: f"{t.at() * (t.symbol == 'AAA')},{t.symbol},{t.mid}",
        "its own time and symbol",
    ),
    "a clock of twelve hours with no AM or PM": Case(
        "ts,symbol,price",
        lambda t: f"{t.at('%F %I:%M:%S', START - 5420)},{t.symbol},{t.mid}",
        "from 12 to 1",
    ),
    "closes with and without adjustment": daily(
        "date,symbol,adjusted,close",
        lambda t: f"{t.day()},{t.symbol},True,{t.mid}\n{t.day()},{t.symbol},False,{t.price(4)}",
        'column "adjusted"',
        ['--where "adjusted=True"'],
    ),
    "ticks of two instruments and no column for them": Case(
        "ts,close", lambda t: f"{t.at('%F %T')},{t.mid}", "two different bars"
    ),
    "closes at their own times": daily(
        "Date,code,close",
        lambda t: f"{t.day()} {'15:59:58' if t.symbol == 'AAA' else '16:00:00'},{t.symbol},{t.mid}",
        'column "code"',
        ['--symbol-column "code"'],
    ),
    "venues under an unknown heading": Case(
        "ts,symbol,bid,ask,x",
        also(quoted(",1"), quoted(",2", -0.17, 0.7)),
        'column "x"',
        ['--venue-column "x"'],
    ),
    "dealers in one file a symbol": Case(
        "ts,bid,ask,lp",
        also(lambda t: f"{t.at()},{t.quote()},CITI", lambda t: f"{t.at()},{t.quote(0.3, 0.9)},UBS"),
        'column "lp"',
        ['--venue-column "lp"'],
        name="{}.csv",
    ),
    "two markets as venues": Case(
        "ts,symbol,bid,ask,exchange",
        also(quoted(",spot"), quoted(",perp", 0.3)),
        'column "exchange"',
        ['--where "exchange=spot"'],
    ),
    "two expiries": Case(
        "ts,symbol,price,expiry",
        also(traded(",202503"), traded(",202506", 0.9)),
        'column "expiry"',
        ['--where "expiry=202503"'],
    ),
    "two expiries, after a night's leap": Case(
        "ts,symbol,price,expiry",
        lambda t: f"{START - 86_400},{t.symbol},70,202503\n" * (t.number == 0)
        + also(traded(",202503"), traded(",202506", 0.9))(t),
        'column "expiry"',
    ),
    "two currencies": Case(
        "ts,symbol,bid,ask,ccy",
        also(quoted(",USD"), quoted(",EUR", -8)),
        'column "ccy"',
        ['--where "ccy=USD"'],
    ),
    "strikes with decimals": Case(
        "ts,symbol,price,strike",
        also(traded(",50.0"), traded(",52.5", -2)),
        'column "strike"',
        ['--where "strike=50.0"'],
    ),
    "levels of a book under an unknown heading": Case(
        "ts,symbol,bid,ask,depth",
        also(quoted(",0"), quoted(",1", 0.2, 0.8)),
        'column "depth"',
        ['--venue-column "depth"'],
    ),
    "bids and asks as rows": Case(
        "time,ticker,value,type",
        also(traded(",BID", -0.11), traded(",ASK", 0.11), lambda t: True),
        'column "type"',
        ['--where "type=BID"'],
        flags="--price-column value",
    ),
    "bids and asks as rows, called B and S": Case(
        "time,ticker,bs,price",
        lambda t: f"{t.at()},{t.symbol},B,{t.price(-0.1)}\n{t.at()},{t.symbol},S,{t.price(0.1)}",
        'column "bs"',
        ['--where "bs=B"'],
    ),
    "a print off the market": Case(
        "ts,ticker,price,conditions",
        also(traded(","), traded(',"53,52"', 4.7), once),
        'column "conditions"',
        ['--where "conditions="'],
    ),
    "a block trade with a number for its kind": Case(
        "ts,ticker,price,size,trade_type",
        also(traded(",100,0"), traded(",50000,7", -2), once),
        'column "trade_type"',
        ['--where "trade_type=0"'],
    ),
    "a second column to choose by": Case(
        "ts,symbol,price,board,ccy",
        also(traded(",RG,USD"), lambda t: f"{traded(',NG,USD', 1)(t)}\n{traded(',RG,EUR', 9)(t)}"),
        'column "ccy"',
        ['--where "ccy=USD"'],
        flags="--where board=RG",
    ),
    "trades under an unknown heading among the venues' quotes": Case(
        "ts,symbol,bid,ask,venue,trd",
        also(
            quoted(",V1,"),
            lambda t: f"{quoted(',V2,', -0.3, 0.7)(t)}\n{t.at()},{t.symbol},,,V1,{t.mid}",
        ),
        'column "trd"',
        ['--where "trd="'],
    ),
    "swapped sides": Case(
        "time,Symbol,BidPrice,AskPrice",
        lambda t: quoted(half=-0.01 * (t.number % 7 != 0))(t),
        "is above the ask",
        ['--bid-column "AskPrice" --ask-column "BidPrice"'],
    ),
    "an average price beside a bid": Case(
        "ts,symbol,ap,bp1,sp1",
        lambda t: f"{t.at()},{t.symbol},200,{t.quote()}",
        "found no ask",
        ["--ask-column |sp1"],
        flags="--bid-column bp1",
    ),
    "mostly zeros": Case(
        "ts,symbol,bid,ask,last",
        lambda t: f"{t.at()},{t.symbol},{t.quote() if t.number % 9 == 0 else '0,0'},{t.mid}",
        "most quotes cannot be used",
        ['--price-column "last"'],
    ),
    "a clock as nine digits": Case(
        "time,symbol,bid,ask",
        lambda t: f"{t.at('%H%M%S%f')[:9]},{t.symbol},{t.quote()}",
        "too small for an epoch time",
        ["--clock-digits 9| --date 2025-03-10"],
    ),
    "milliseconds from midnight": Case(
        "time,symbol,bid,ask",
        lambda t: f"{round((52_200 + t.step + t.part) * 1000)},{t.symbol},{t.quote()}",
        "too small for an epoch time",
        ["--time-unit ms| --date 2025-03-10"],
    ),
    "a change of clocks with no zone": Case(
        "time,symbol,bid,ask",
        new_york,
        "turns back an hour",
        ["--zone| America/New_York"],
        flags="--step 180",
        **NEW_YORK,
    ),
    "a change of clocks at one offset": Case(
        "time,symbol,bid,ask", new_york, "turns back an hour", flags="--zone=-04:00"
    ),
    "a night session with no date": Case(
        "time,symbol,bid,ask",
        lambda t: f"{t.at('%T.%f', MIDNIGHT - 20)},{t.symbol},{t.quote()}",
        "as at midnight",
        flags="--date 2025-03-10",
    ),
    "a night session under its trading day": Case(
        "date,time,symbol,price",
        lambda t: f"20250311,{t.at('%T.%f', MIDNIGHT - 20)},{t.symbol},{t.mid}",
        "as at midnight",
    ),
    "row numbers and no known time": Case(
        ",symbol,display_time,display_date,bid,ask",
        lambda t: f"{t.number},{t.symbol},{t.at('%T,%F')},{t.quote()}",
        "numbers the rows",
        ["--time-column| display_time"],
        flags="--date-column display_date",
    ),
    "symbols above folders of dates": Case(
        "ts,bid,ask",
        lambda t: f"{t.at()},{t.quote()}",
        "may be two instruments",
        ["--symbol-pattern '([^/]+)(/[^/]+){3}$'"],
        name="{}/2025/03/2025-03-10--14h_ticks.csv",
    ),
    "a pattern that merges them": Case(
        "ts,bid,ask",
        lambda t: f"{t.at()},{t.quote()}",
        "may be two instruments",
        flags="--symbol-pattern '([^/]+)/[^/]+$'",
        name="{}/2025/03/ticks.csv",
    ),
    "sides and sizes as symbols": Case(
        "time,priceBid,priceAsk,sizeBid,sizeAsk",
        lambda t: f"{t.at()},{t.quote()},{100 + t.number % 7},300",
        "may be fields",
        ['--bid-column "priceBid" --ask-column "priceAsk"'],
        name="{}.csv",
    ),
    "sides as symbols": Case(
        "time,bid1Price,ask1Price",
        lambda t: f"{t.at()},{t.quote()}",
        "may be fields",
        ['--bid-column "bid1Price" --ask-column "ask1Price"'],
        name="{}.csv",
    ),
    "foreign sides, the ask first": Case(
        "time,Brief,Geld",
        lambda t: f"{t.at()},{t.quote(half=-0.1)}",
        "may be fields",
        ['--bid-column "Geld" --ask-column "Brief"'],
        name="{}.csv",
    ),
    "ticks under one heading in two files": Case(
        "time,Kurs",
        lambda t: f"{t.at()},{t.mid}",
        "may be two instruments",
        ["--price-column| Kurs"],
        name="{}.csv",
    ),
    "three fields as symbols": daily(
        "Date,Cierre,Maximo,Minimo",
        lambda t: f"{t.day()},{t.mid},{t.price(coin(t))},{t.price(-coin(t, 'x'))}",
        "may be fields",
        ["--price-column| Cierre"],
        name="{}.csv",
    ),
    "three fields with decimal commas": daily(
        "Date;Cierre;Maximo;Minimo",
        lambda t: f"{t.day()};{t.mid};{t.mid + 0.501:.3f};{t.price(-coin(t))}".replace(".", ","),
        "may be fields",
        ["--price-column| Cierre"],
        name="{}.csv",
    ),
    "a second close minutes later": daily(
        "Date,symbol,close",
        also(
            lambda t: f"{t.day()} 16:00,{t.symbol},{t.mid}",
            lambda t: f"{t.day()} 16:05,{t.symbol},{t.price(5)}",
            lambda t: t.number == 20,
        ),
        "two different bars",
        ["--repeats first"],
    ),
    "a second close hours later": daily(
        "Date,symbol,close",
        also(
            lambda t: f"{t.day()} 16:00,{t.symbol},{t.mid}",
            lambda t: f"{t.day()} 19:40,{t.symbol},{t.price(5)}",
            lambda t: t.number == 20,
        ),
        "two different bars",
        ["--repeats first"],
    ),
    "evening bars off the hour": daily(
        "time,close",
        lambda t: f"{t.day(-1)} 22:05,{t.mid}" if t.symbol == "AAA" else f"{t.day()},{t.mid}",
        "stamped differently",
        ["--next-day-from 21"],
        name="{}.csv",
    ),
    "a file of a folder with an unknown time": Case(
        {"AAA": "end_time,close", "BBB": "time,close"},
        lambda t: f"{t.at('%F %T', START + 1800 + 3600 * (t.symbol == 'AAA'), 3600)},{t.mid}",
        "AAA.csv: has no heading for the time",
        ["--time-column| 1 --bar-seconds 3600"],
        flags="--step 3600",
        name="{}.csv",
        ticks=BARS,
        version=START + 1800 + 3600 * STEPS,
    ),
    "headings in another encoding": Case("时间,代码,买价,卖价", quoted(), "UTF-8", encoding="gbk"),
    "fixed width with no title": Case(
        "", lambda t: f"01{t.at('%Y%m%d')}02{t.symbol:12}010 SA  R$  {t.number:013}", "`cut -c"
    ),
    "times on rows of their own": Case(
        "Bid,Bid_Quantity,Ask,Ask_Quantity",
        lambda t: f"TimeStamp,{t.at('%F %T.%f')}\n{t.price(-0.01)},2,{t.price(0.01)},3",
        "each row of prices needs its time",
    ),
}


@pytest.mark.parametrize("name", READ)
def test_a_file_is_read_with_no_question(tmp_path, name):
    READ[name].assert_right(READ[name].save(tmp_path))


@pytest.mark.parametrize("name", REFUSED)
def test_a_refusal_names_the_cause_and_its_remedy_works(tmp_path, name):
    """What follows a | in a remedy is the user's to add."""
    case = REFUSED[name]
    path = case.save(tmp_path)
    done = case.export(path)
    assert (done.returncode, done.stdout) == (1, "")
    assert case.cause in done.stderr
    for remedy in case.remedies:
        assert remedy.split("|")[0].strip() in done.stderr
        case.assert_right(path, remedy.replace("|", ""))


@pytest.mark.parametrize(
    "name, way_on",
    [
        ("two expiries", '--ignore-column "expiry"'),
        ("two markets as venues", '--ignore-column "exchange"'),
        ("swapped sides", "--skip-bad-rows"),
        ("mostly zeros", "--skip-bad-rows"),
        ("a night session under its trading day", "--row-order oldest-first"),
        ("sides as symbols", "--layout wide"),
    ],
)
def test_the_user_can_insist_on_the_plain_reading(tmp_path, name, way_on):
    case = dataclasses.replace(REFUSED[name], name="q.csv")
    if "symbol" not in case.header.lower():
        case.ticks = BY_SYMBOL[: len(TICKS) // 2]
    path = case.save(tmp_path)
    assert way_on in comove("read", path, check=False).stderr
    assert comove("read", path, *shlex.split(way_on)).stdout.count("\n") > len(case.ticks)


@pytest.mark.parametrize(
    "files",
    [
        {"ticks_20250310.csv": (0, "AB"), "ticks_20250311.csv": (86_400, "AB")},
        {"monday.csv": (0, "AB"), "tuesday.csv": (86_400, "AB")},
        {"xetra.csv": (0, "AB"), "paris.csv": (0, "CD")},
        {"alone.csv": (0, "AB")},
    ],
    ids=["days", "named days", "markets", "one file"],
)
def test_symbols_of_one_price_are_found_in_a_folder(tmp_path, files):
    for name, (late, symbols) in files.items():
        rows = [f"{START + late + i},{symbols[i % 2]},100,101" for i in range(6)]
        (tmp_path / name).write_text("\n".join(["ts,papier,bid,ask", *rows]))
    assert '--symbol-column "papier"' in comove("read", tmp_path, check=False).stderr
    count = len({symbol for _, symbols in files.values() for symbol in symbols})
    assert f"of {count} symbols" in comove("read", tmp_path, "--symbol-column", "papier").stderr
    assert comove("read", tmp_path, "--ignore-column", "papier").returncode == 0


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("live") / "cluster", "--searchers", 1) as running:
        yield running


def follow(cluster, path, *flags):
    command = [BINARY, "feed", "-", "--follow", "--cluster", cluster.file, "--from-start", *flags]
    return subprocess.run(command, input=path.read_text(), capture_output=True, text=True)


@pytest.mark.parametrize(
    "name",
    [
        "numbers for symbols",
        "symbols of about one price",
        "venues under an unknown heading",
        "two markets as venues",
        "two currencies",
        "a print off the market",
        "swapped sides",
        "sides as symbols",
    ],
)
def test_a_followed_pipe_is_refused_as_its_file_is(cluster, tmp_path, name):
    case = dataclasses.replace(REFUSED[name], name="q.csv")
    if "{" in REFUSED[name].name:
        case.ticks = BY_SYMBOL[: len(TICKS) // 2]
    path, remedy = case.save(tmp_path), case.remedies[0]
    done = follow(cluster, path)
    assert done.returncode == 1 and case.cause in done.stderr and remedy in done.stderr
    assert follow(cluster, path, *shlex.split(remedy)).returncode == 0


@pytest.mark.parametrize(
    "name", ["trades that bounce between bid and ask", "conditions and lots that mean nothing"]
)
def test_a_followed_pipe_of_single_series_goes_on(cluster, tmp_path, name):
    assert follow(cluster, READ[name].save(tmp_path)).returncode == 0


@pytest.mark.parametrize("hours, cause", [((1, 12), "from 12 to 1"), ((0, 23), "as at midnight")])
def test_a_clock_that_turns_back_is_seen_with_the_newest_row_first(tmp_path, hours, cause):
    rows = [f"{hour:02}:{minute:02}:07,A,{100 + minute % 3},{104 + minute % 3}\n"
            for hour, last in zip(hours, (9, 59)) for minute in range(last, last - 10, -1)]
    (tmp_path / "q.csv").write_text("".join(["time,symbol,bid,ask\n", *rows]))
    read = ["read", tmp_path / "q.csv", "--date", "2025-03-10"]
    done = comove(*read, check=False)
    assert done.returncode == 1 and cause in done.stderr and "newest-first" in done.stderr
    comove(*read, "--row-order", "newest-first")


def many_rows(count):
    """Enough for several blocks, as (number, price)."""
    chance = random.Random(3)
    moves = (chance.gauss(0, 0.01) for _ in range(count))
    return enumerate(itertools.accumulate(moves, initial=100.0))


def test_one_print_is_found_far_into_a_large_file(tmp_path):
    rows = [f"{START + i / 100:.2f},S{i % 50},{price:.2f}," for i, price in many_rows(200_000)]
    rows[170_000] = f"{START + 1700},S0,300,Z"
    (tmp_path / "q.csv").write_text("\n".join(["ts,symbol,price,cond", *rows]))
    refusal = comove("read", tmp_path / "q.csv", check=False).stderr
    assert 'q.csv:170052: the prices of "S0"' in refusal and '--where "cond="' in refusal


def test_symbols_that_meet_only_once_in_a_large_file_are_found(tmp_path):
    rows = [
        f"{START + i / 10:.1f},{code},{price + code:.2f}"
        for code in (10, 90)
        for i, price in many_rows(150_000)
    ]
    (tmp_path / "q.csv").write_text("\n".join(["ts,code,price", *rows]))
    assert '--symbol-column "code"' in comove("read", tmp_path / "q.csv", check=False).stderr


def test_an_hour_that_comes_twice_may_span_many_blocks(tmp_path):
    times = [FALL_BACK - 3600 + i / 25 for i in range(180_000)]
    local = (datetime.datetime.utcfromtimestamp(FALL_BACK - 18_000 + t % 3600) for t in times)
    (tmp_path / "q.csv").write_text("ts,symbol,price\n" + "".join(f"{t},AAA,7\n" for t in local))
    done = comove("read", tmp_path / "q.csv", "--zone", "America/New_York")
    assert "05:00:00 to 2024-11-03 06:59:59" in done.stderr and "sorted" not in done.stderr
