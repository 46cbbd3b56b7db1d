"""Books, exposure, rules and alerts from Python."""

import contextlib
import pickle
import socket
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from unittest import mock

import numpy
import pandas
import pytest

import comove
from comove.publishers import Publishers
from support import LocalCluster, wait_for
from support.small_market import LONERS, start_feed

HELD = {"XOM": 1250000.5, "NA": -500000}
FRAME = pandas.DataFrame({"Ticker": [*HELD], "market_value": [*HELD.values()]})


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    flags = ["--searchers", 1, "--window", 60, "--min-moves", 5]
    with LocalCluster(tmp_path_factory.mktemp("books"), *flags) as cluster:
        start_feed(cluster, history_s=80, loners=LONERS)
        wait_for(cluster.latest)
        yield cluster


@pytest.mark.parametrize("positions", [
    {"XOM": Decimal("1250000.5"), "NA": numpy.int64(-500000)},
    pandas.Series(HELD),
    FRAME,
    FRAME.set_index("Ticker"),
    pandas.Series(HELD).to_frame("value"),
    pandas.DataFrame({"symbol": [*HELD], "qty": [1, -4], "price": [1250000.5, 125000]}),
])
def test_a_book_is_put_as_its_user_holds_it(cluster, positions):
    books = comove.Books(cluster.file)
    books.drop("alpha")
    assert books.put("alpha", positions).unmatched == comove.Unmatched(1, 500000, ["NA"])
    assert books.get("alpha").positions == HELD


@pytest.mark.parametrize("positions, words", [
    ({"XOM": float("nan")}, "give 0 for no position"),
    (pandas.Series([1, 2], ["XOM", "XOM"]), "twice"),
    (pandas.Series([1, 2]), "index the values by symbol"),
    (pandas.concat([FRAME, FRAME]), "--add-repeats"),
    (FRAME.assign(market_value=[-1, None]), "line 3"),
])
def test_doubtful_positions_are_not_sent(cluster, positions, words):
    books = comove.Books(cluster.file)
    with pytest.raises((ValueError, TypeError), match=words):
        books.put("doubtful", positions)
    assert "doubtful" not in [book.name for book in books.find()]


def test_a_file_of_books_is_loaded_and_ranked(cluster, tmp_path):
    books, file = comove.Books(cluster.file), tmp_path / "firm.csv"
    file.write_text("Desk;Ticker;MV\nA 1;GS;1.000,5\nA 1;GS;1\nB;JPM;(30)\n;Total;971,5",
                    "utf-16")
    with pytest.warns(UserWarning, match="left out line 5"):
        assert [book.name for book in books.load(file, add_repeats=True)] == ["A-1", "B"]
    result = wait_for(cluster.latest)
    (banks,) = [group["id"] for group in result["groups"] if "GS" in group["members"]]
    exposure = books.exposure(result["version"], banks, by="gross", limit=2)
    assert [(book.name, book.net) for book in exposure.books] == [("A-1", 1001.5), ("B", -30)]
    assert (exposure.total.net, exposure.period) == (971.5, 1)


def test_several_traders_lose_no_change(cluster):
    comove.Books(cluster.file).put("busy", {"KO": 1})

    def trade(trader):
        books = comove.Books(cluster.file)
        for value in range(1, 11):
            books.change("busy", {trader: value, "KO": 0})

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(trade, "ABCD"))
    assert comove.Books(cluster.file).get("busy").positions == dict.fromkeys("ABCD", 10)


def test_a_late_copy_of_a_trade_cannot_undo_the_next(cluster, monkeypatch):
    books, sent, ask = comove.Books(cluster.file), [], Publishers._ask
    books.put("late", {"KO": 1})
    monkeypatch.setattr(Publishers, "_ask", lambda *call: sent.append(call) or ask(*call))
    books.change("late", {"KO": 2})
    books.change("late", {"KO": 3})
    first = next(call for call in sent if call[1] == "PATCH")
    with contextlib.closing(first[0]), pytest.raises(comove.Refused):
        ask(*first)
    assert books.get("late").positions == {"KO": 3}


def test_a_trade_fires_a_rule_whose_alert_is_followed(cluster):
    books, rules = comove.Books(cluster.file), comove.Rules(cluster.file)
    books.put("watched", {"KO": 1})
    rule = rules.put("crowded", "share", book="watched", above=0.5)
    assert rules.find() == [rule] == [rules.get("crowded")]
    with contextlib.closing(rules.follow()) as alerts:
        books.change("watched", {"XOM": 3})
        alert = next(each for each in alerts if each.kind == "share")
    assert (alert.rule, alert.book, alert.value) == ("crowded", "watched", 0.75)
    assert alert in rules.alerts() and alert not in rules.alerts(after=alert.id)
    rules.drop("crowded")
    with pytest.raises(comove.Refused, match="no rule crowded"):
        rules.get("crowded")


def test_one_rule_finds_the_book_that_loses_and_its_loss_can_be_looked_up(cluster):
    books, rules = comove.Books(cluster.file), comove.Rules(cluster.file)
    sides = {"long": 1e12, "short": -1e12}
    for name, value in sides.items():
        books.put(name, {"CVX": value})
    with contextlib.closing(rules.follow()) as alerts:
        rule = rules.put("losing", "pnl", above=1e7, steps=2)
        alert = next(each for each in alerts if each.kind == "pnl")
    rules.drop("losing")
    assert (rule.book, rule.steps, alert.members) == (None, 2, ["CVX"])
    wait_for(lambda: books.pnl(sides).end >= alert.version)
    gains = books.pnl(sides, start=alert.version - 2, end=alert.version, every=60)
    (own,) = [book for book in gains.books if book.name == alert.book]
    assert own.gain == own.names[0].gain == pytest.approx(alert.value, abs=0.01)
    assert own.series[gains.end] == own.gain and gains.count == 2


def test_calls_stay_on_one_connection_to_the_publisher_that_answers(cluster):
    with socket.socket() as dead:
        dead.bind(("127.0.0.1", 0))
        places = comove.Address(*dead.getsockname()), comove.Address("127.0.0.1", cluster.port)
        views = comove.Views(comove.Cluster(publishers=places))
        with mock.patch("socket.create_connection", wraps=socket.create_connection) as dial:
            def finds_without_dialling():
                dial.reset_mock()
                views.find()
                return not dial.called

            wait_for(finds_without_dialling)
        assert pickle.loads(pickle.dumps(views)).find() == views.find()


def test_trades_go_in_batches_and_from_a_stream(cluster):
    books = comove.Books(cluster.file)
    loaded = books.load({"one": HELD, "two": pandas.Series(HELD)})
    assert [book.name for book in loaded] == ["one", "two"]
    traded = books.trade({"one": {"NA": 0}, "two": pandas.Series({"CVX": 2})})
    assert books.get("two").revision == traded.revision

    def trades():
        yield from (("one", f"S{number % 1500}", number) for number in range(4500))
        yield from [("absent", "XOM", 1), ("two", "XOM", numpy.int64(3))]

    with pytest.warns(UserWarning, match="trades in absent"):
        assert books.follow(trades()) == 1
    newest = {f"S{number}": 3000 + number for number in range(1500)}
    assert books.get("one").positions == {"XOM": HELD["XOM"]} | newest
    with pytest.warns(UserWarning, match="give 0"):
        assert books.follow([("two", "JPM", 4), ("two", "JPM", float("nan"))]) == 1
    assert books.get("two").positions == HELD | {"CVX": 2, "XOM": 3, "JPM": 4}
