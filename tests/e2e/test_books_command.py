"""`comove books`, `rules`, `destinations` and `watch --alerts`."""

import json
import random
import re
import shlex
import threading
from collections import Counter
from http.server import BaseHTTPRequestHandler
from pathlib import Path
from socketserver import TCPServer

import pytest

from support import LocalCluster, comove, json_lines, wait_for
from support.api import get
from support.kafka import MockKafka
from support.small_market import LONERS, start_feed
from support.webhook import Webhook

SAVED = Path(__file__).parents[2] / "web/test/books"
OIL = {"XOM": 1250000.5, "CVX": -500}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    flags = ["--searchers", 1, "--window", 60, "--min-moves", 5]
    with LocalCluster(tmp_path_factory.mktemp("books"), *flags) as running:
        start_feed(running, history_s=80, loners=LONERS)
        wait_for(running.latest)
        yield running


def write(folder, text, encoding="utf-8"):
    (folder / "book.csv").write_bytes(text.encode(encoding))
    return folder / "book.csv"


def read(file, flags=""):
    return json.loads(comove("books", "read", file, *shlex.split(flags)).stdout)["positions"]


@pytest.mark.parametrize("encoding", ["utf-8-sig", "utf-16"])
@pytest.mark.parametrize("text", [
    'Symbol,Value\r\nXOM,"$1,250,000.50"\r\nCVX,($500)\r\nTotal,"1,249,500.50"\r\n',
    "Depot\n\nTicker;Name;MV (EUR)\nXOM;Exxon, Inc.;1.250.000,50 €\nCVX;Chevron;500-",
    '"Code","Symbol","Qty","Last Price"\n"1","XOM","2","625000.25"\n"2","CVX","−5","100"\n',
    "Ticker\tSide\tNotional\nXOM\tLong\t1\u00a0250\u00a0000,5\nCVX\tShort\t500\nCash\t\t7",
    'Symbol,Note,"Market\nValue"\r\nXOM,"a ""b""\n\nc\n",1250000.5\r\nCVX,12" pipe,-500',
    "XOM,1.2500005e6\nCVX,-500",
    ",Market\nSymbol,Value\nXOM,1250000.5\nCVX,-500",
    json.dumps({"positions": OIL}),
])
def test_a_plain_file_needs_no_flag(tmp_path, text, encoding):
    assert read(write(tmp_path, text, encoding)) == OIL


@pytest.mark.parametrize("text, words", [
    ("Symbol,Value\nXOM,1,250", "more cells than headings"),
    ("Symbol;Value\nXOM;1.250", "--decimal-mark"),
    ("Symbol;Value\nXOM;1,5\nCVX;1.5", "line 3"),
    ("Symbol,Value\nXOM,#N/A", "--skip 'XOM'"),
    ("Symbol,Value\nXOM,\nCVX,-1", "line 2"),
    ("Symbol,Value\nXOM,$1\nSAP,€2", "--one-currency"),
    ("Symbol,Side,Value\nXOM,Long,-1", "no side"),
    ("Symbol,Value,Exposure\nXOM,1,-1", "--value-column"),
    ("Symbol,Shares\nXOM,-1", "--times"),
    (",,Book,Market\nSymbol,Qty,Value,Price\nXOM,-2,-100,80", '"Book Value" may be one heading'),
    (",,Cost\nSymbol,Qty,Price\nXOM,-2,50", '"Cost Price" may be one heading'),
    ("Symbol,Value\nXOM,80\nCVX,-65\nGrand Total,1", "--skip 'Grand Total'"),
    ("Symbol,Value\nXOM,80\nCVX,-65\nALL,15", "--skip 'ALL'"),
    ("Symbol,Type,Value\nXOM,Margin,80\nCVX,Short,65\nKO,Loan,-1", "line 3: Type"),
    ("Symbol,Qty,Value\nXOM,8,80\nCVX,-6,65\nKO,-1,-1", "line 3: Qty"),
    ("Symbol,IsShort,Value\nXOM,0,80\nCVX,1,65\nKO,0,-1", "line 3: IsShort"),
    ("Symbol,Value\nXOM,80\nKO,-1\nSold short\nCVX,65", "speaks of shorts"),
    ("Book,Symbol,Value\nA,XOM,#N/A\nB,XOM,1", "--skip 'line=2'"),
    ("Symbol,Kind,Value\nXOM,Put,-5\nXOM,Share,1", "--skip 'Kind=Put'"),
    ("Symbol,Value\n", "no row holds a position"),
    ("", "no column"),
])
def test_what_is_unclear_is_refused(tmp_path, text, words):
    done = comove("books", "read", write(tmp_path, text), check=False)
    assert done.returncode == 1 and words in done.stderr and not done.stdout


def test_no_misleading_sheet_is_read_without_flags():
    taken = [file.name for file in SAVED.iterdir()
             if comove("books", "read", file, check=False).returncode != 1]
    assert taken == ["ticker-as-heading.csv"]
    taken = [file.name for file in SAVED.iterdir()
             if comove("books", "read", "--all", file, check=False).returncode != 1]
    assert taken == ["total-after-cash.csv"]
    done = comove("books", "read", "--all", SAVED / "combined-book-first.csv", check=False)
    assert "--skip 'Consolidated'" in done.stderr


def totals_in(file):
    done = comove("books", "read", "--all", file, check=False)
    return set(re.findall("--skip '(.*?)'", done.stderr))


def test_the_totals_of_desks_and_of_their_firm_are_no_books():
    file = SAVED / "desks-and-firm.csv"
    assert totals_in(file) == {"Desk 1", "Desk 2", "Firm"}
    assert len(totals_in(SAVED / "desks-by-name.csv") - {"Desk 1", "Desk 2", "Firm"}) == 1
    for flags, count in ("--skip 'Desk 1' --skip 'Desk 2' --skip Firm", 4), ("--no-totals", 7):
        done = comove("books", "read", "--all", file, *shlex.split(flags))
        assert len(json.loads(done.stdout)) == count


def test_a_book_that_is_named_as_a_total_is_a_question_though_its_parts_are_not_all_there():
    file = SAVED / "total-of-absent-books.csv"
    assert totals_in(file) == {"EMEA_Consolidated"}
    done = comove("books", "read", "--all", file, "--keep", "EMEA_Consolidated")
    assert len(json.loads(done.stdout)) == 2


@pytest.mark.parametrize("order", [list, reversed, sorted])
@pytest.mark.parametrize("symbols", [30, 2000])
def test_rounded_totals_of_three_levels_are_found_in_any_order(tmp_path, order, symbols):
    draw, books = random.Random(1), {}

    def add(level, path):
        held = Counter()
        if level == 3:
            held.update({n: draw.uniform(-1e6, 1e6) for n in draw.sample(range(symbols), 30)})
        for part in range([2, 3, 15, 0][level]):
            held.update(add(level + 1, f"{path}.{part}"))
        return books.setdefault(["firm", "region", "desk", "trader"][level] + path, held)

    add(0, "")
    rows = [f"{book},S{n},{value:.0f}" for book in order(books) for n, value in books[book].items()]
    file = write(tmp_path, "\n".join(["Book,Symbol,Value", *rows]))
    assert totals_in(file) == {book for book in books if not book.startswith("trader")}


@pytest.mark.parametrize("name, flags, positions", [
    ("summary-and-lots", "--only LevelOfDetail=SUMMARY", {"XOM": 80000, "AAPL": -16900}),
    ("summary-and-lots", "--only LevelOfDetail=LOT --add-repeats", {"XOM": 80000, "AAPL": -16900}),
    ("cut-off-export", "--side-column none --skip 'Account Total'", {"XOM": 72090, "JPM": 18150}),
    ("put", "--only 'Instrument Type=Equity'", {"XOM": 96000, "CVX": -54000}),
    ("unit-in-title", "--scale 1e6", {"A01": 1250000, "B01": -500000}),
    ("total-after-cash", "--only Book=Alpha", {"XOM": 1e6, "CVX": -4e5}),
    ("multiplier-and-rate",
     "--value-column Quantity --times Price --times Multiplier --side-column none",
     {"A01": 2e6, "B01": 25000}),
])
def test_flags_say_how_such_a_sheet_is_meant(name, flags, positions):
    assert read(SAVED / f"{name}.csv", flags) == positions


@pytest.mark.parametrize("name, flags, words", [
    ("cut-off-export", "--side-column none", "no rows add up"),
    ("total-betrays-the-side", "--side-column none", "no rows add up"),
    ("pivot-with-sums-above", "--skip Energy --skip Staples", "no rows add up"),
    ("summary-and-lots", "--add-repeats", "sum of the other rows"),
    ("subtotal-above", "--book-column none --side-column none --add-repeats", "sum of the other"),
    ("rounded-lots-then-summary", "--add-repeats --skip Net", "sum of the other rows"),
    ("total-of-some-absent-books", "--all", "--skip 'London'"),
])
def test_one_answer_does_not_let_a_misleading_sheet_through(name, flags, words):
    done = comove("books", "read", SAVED / f"{name}.csv", *shlex.split(flags), check=False)
    assert done.returncode == 1 and words in done.stderr


def test_a_signed_quantity_gives_the_side(tmp_path):
    file = write(tmp_path, "Symbol,Qty,Value\nXOM,8,80\nCVX,-6,65\nTotal,,15")
    assert read(file, "--side-column Qty") == {"XOM": 80, "CVX": -65}


def test_a_total_is_found_among_its_scattered_parts(tmp_path):
    draw = random.Random(1)
    books = {f"T{n}": {f"S{at}": draw.randint(-10**6, 10**6) for at in draw.sample(range(400), 20)}
             for n in range(60)}
    books["Oslo"] = total = Counter()
    for n in draw.sample(range(60), 30):
        total.update(books[f"T{n}"])
    rows = [f"{book},{symbol},{value}" for book in books for symbol, value in books[book].items()]
    assert totals_in(write(tmp_path, "\n".join(["Book,Symbol,Value", *rows]))) == {"Oslo"}


def test_to_skip_a_book_never_skips_the_stock_of_that_name(tmp_path):
    def books(name, *flags):
        rows = f"Book,Symbol,Value\na,{name},9\nb,{name},7\nb,KO,-1\n{name},{name},16\n{name},KO,-1"
        return comove("books", "read", "--all", write(tmp_path, rows), *flags, check=False)

    for name, words in ("ALL", "ALL"), ("GS", "Book=GS"):
        assert f"--skip '{words}'" in books(name).stderr
        done = books(name, "--skip", words)
        assert json.loads(done.stdout) == {"a": {"positions": {name: 9}},
                                           "b": {"positions": {name: 7, "KO": -1}}}
        assert f"left out 2 rows whose Book is {name}" in done.stderr
    assert "both a book and a symbol" in books("GS", "--skip", "GS").stderr


def test_a_book_gets_the_nearest_name_that_is_allowed(tmp_path):
    file = write(tmp_path, "Book,Symbol,Value\nCrédit (EU),A,1\nÖl & Gas,B,-2")
    assert [*json.loads(comove("books", "read", "--all", file).stdout)] == ["Credit-EU", "Ol-Gas"]
    file = write(tmp_path, "Book,Symbol,Value\n日本 1,A,1")
    assert "not 日本 1" in comove("books", "read", "--all", file, check=False).stderr


def test_a_book_of_the_most_positions_is_put_whole(cluster, tmp_path):
    def put(suffix):
        rows = "".join(f"S{n} {suffix},{-n / 7 - 1}\n" for n in range(50_000))
        return cluster.run("books", "put", "full", write(tmp_path, rows), check=False)

    assert "50000 positions" in put("US Equity").stdout
    assert "too long to store" in put("X" * 28).stderr
    cluster.run("books", "drop", "full")


def test_symbols_in_another_encoding_are_refused_with_the_remedy(cluster, tmp_path):
    file = write(tmp_path, "Symbol,Value\nNESTLÉ,1", "cp1252")
    for words in (("books", "put", "old"), ("views", "create", "old", "--symbols-file")):
        assert "as CSV in UTF-8" in cluster.run(*words, file, check=False).stderr


def test_many_books_are_loaded_over_one_connection(cluster, tmp_path):
    callers, seen = [], []

    class Publisher(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_GET(self):
            callers.append(self.client_address)
            if self.command == "PUT":
                seen.append(self.headers["Seen-Revision"])
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%b" % (len(book), book))

        do_PUT = do_GET

    book = cluster.run("books", "put", "a", write(tmp_path, "XOM,1"), "--json").stdout.encode()
    cluster.run("books", "drop", "a")
    with TCPServer(("127.0.0.1", 0), Publisher) as server:
        threading.Thread(target=server.handle_request, daemon=True).start()
        file = tmp_path / "cluster.toml"
        file.write_text(cluster.file.read_text().replace(f"= {cluster.port}\n",
                                                         f"= {server.server_address[1]}\n"))
        books = write(tmp_path, "Book,Symbol,Value\na,XOM,1\nb,CVX,2")
        comove("books", "load", books, "--cluster", file)
    assert len(callers) == 3 and len(set(callers)) == 1
    assert seen == [str(json.loads(book)["revision"])] * 2


def test_a_list_of_shares_is_split_only_between_shares(cluster, tmp_path):
    shares = ["everyone", "manage:user:bob", "team:CN=Oil,OU=Desks"]
    for kind, *words in (("books", "put", "s", write(tmp_path, "XOM,1"), "--shares"),
                         ("views", "create", "s", "--symbols", "XOM", "--share")):
        made = cluster.run(kind, *words, ", ".join(shares[::-1]), "--json").stdout
        assert sorted(json.loads(made)["shares"]) == shares
        cluster.run(kind, "drop", "s")


def test_books_are_loaded_traded_ranked_and_dropped(cluster, tmp_path):
    def books(*words, **options):
        return cluster.run("books", *words, **options)

    file = write(tmp_path, "Book,Symbol,Value\nOil desk,XOM,3000\nOil desk,XOMM,-1000\nB,JPM,5")
    assert "1 of them, with 25.0% of the gross: XOMM" in books("load", file).stdout
    before = wait_for(cluster.latest)["version"]
    changed = books("change", "B", "JPM=0", "GS=-1,000", "KO=3000", "--json").stdout
    since = json.loads(changed)["first_version"]
    past = json.loads(books("show", "B", "--at", before, "--json").stdout)
    assert past["positions"] == {"JPM": 5}
    assert "GS      -1,000" in books("show", "B").stdout
    wait_for(lambda: wait_for(cluster.latest)["version"] >= since)
    rows = [line.split() for line in books("exposure", "--symbol", "JPM").stdout.splitlines()]
    assert rows[2][:4] == ["B", "-1,000", "1,000", "25.0%"]
    assert rows[-1][:5] + rows[-1][-1:] == ["all", "2", "-1,000", "1,000", "12.5%", "12.5%"]
    assert "no such group" in books("exposure", "--symbol", "KO", check=False).stderr
    assert "like XOM=" in books("change", "B", "XOM=1,5", check=False).stderr
    assert [books("drop", "B").stdout[:7] for _ in range(2)] == ["Dropped", "There i"]
    assert "no book B" in books("change", "B", "XOM=1", check=False).stderr
    assert [book["name"] for book in json_lines(books("list", "--json").stdout)] == ["Oil-desk"]


def test_a_rule_alerts_a_destination_and_the_terminal(cluster, tmp_path):
    with Webhook() as hook:
        cluster.run("destinations", "put", "risk", "--kind", "webhook", "--url", hook.url,
                    "--secret-file", write(tmp_path, "sixteen characters or more\n"))
        cluster.run("rules", "put", "jump", "--when", "move", "--above", 0.1, "--to", "risk",
                    "--symbols", "XOM,NONE")
        alert = wait_for(hook.alerts)[0]
        assert hook.url in cluster.run("destinations", "list").stdout
    assert "move above 0.1" in cluster.run("rules", "list").stdout
    later = cluster.spawn("watch", "--alerts", "--after", alert["id"] // 10**6 + 3600, "--position",
                          position := cluster.folder / "later.json")
    saved = wait_for(lambda: position.exists() and json.loads(position.read_text()).get("alert"))
    later.terminate()
    assert saved == (alert["id"] // 10**6 + 3600) * 10**6
    printed = cluster.run("watch", "--alerts", "--after", alert["id"] - 1, "--count", 1).stdout
    assert printed == f"{alert['time']}  jump in default: {alert['text']}\n"
    cluster.run("rules", "drop", "jump")
    assert "jump" not in cluster.run("rules", "list").stdout


def test_alerts_reach_kafka_with_no_gap_across_a_kill(cluster, tmp_path):
    def raise_alert(rule):
        cluster.run("rules", "put", rule, "--when", "move", "--above", 0)
        return wait_for(
            lambda: [it for it in get(cluster, "/v1/alerts")["alerts"] if it["rule"] == rule])[0]

    with MockKafka() as kafka:
        topic, position = kafka.topic(), tmp_path / "position"

        def has(alert):
            return json.loads(dict(topic.read()).get(b"alerts/%d" % alert["id"], "0")) == alert

        earlier = raise_alert("earlier")
        command = ["watch", "--alerts", "--to", topic.url, "--position", position]
        watcher = cluster.spawn(*command)
        wait_for(lambda: position.exists() and "alert" in json.loads(position.read_text()))
        first = raise_alert("first")
        wait_for(lambda: has(first))
        watcher.kill()
        missed = raise_alert("missed")
        watcher = cluster.spawn(*command)
        wait_for(lambda: has(missed))
        watcher.kill()
        assert not has(earlier)


@pytest.mark.parametrize("text, words", [
    ("symbol,book,value\nXOM,alpha,1\n", "in that order"),
    ("alpha,CVX,1\nalpha,XOM,(5)\n", 'the value "(5)" is not a plain number'),
    ("alpha,CVX,1\n,,\nalpha,XOM,1,250\n", "line 3 of"),
])
def test_a_plain_line_that_is_refused_is_told_why(tmp_path: Path, text: str, words: str) -> None:
    (file := tmp_path / "lines.csv").write_text(text)
    done = comove("books", "read", "--all", "--plain", file, check=False)
    assert done.returncode == 1 and words in done.stderr
