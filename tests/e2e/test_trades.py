"""Trades in batches and from a stream, on real processes."""

import contextlib
import json
import random
import select
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPConnection

import pytest

from support import LocalCluster, json_lines, wait_for
from support.api import ask, get
from support.cluster import frozen
from support.network import dropping, own_network
from support.small_market import start_feed


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("trades"), "--searchers", 1) as running:
        start_feed(running)
        wait_for(running.latest)
        yield running


def put(cluster, *names):
    for name in names:
        assert ask(cluster, "PUT", f"/v1/books/{name}", {"positions": {"OLD": 1}})[0] in (200, 201)


def trade(cluster, books, publisher=0, **place):
    return ask(cluster, "PATCH", "/v1/books", {"books": books} | place, publisher)[:2]


def held(cluster, name, query=""):
    return get(cluster, f"/v1/books/{name}{query}")["positions"]


def test_a_batch_changes_all_its_books_or_none(cluster):
    put(cluster, "a", "b")
    status, answer = trade(cluster, {"a": {"XOM": 5, "OLD": 0}, "b": {"CVX": -2}}, publisher=1)
    assert status == 200
    assert (held(cluster, "a"), held(cluster, "b")) == ({"XOM": 5}, {"OLD": 1, "CVX": -2})
    book = get(cluster, "/v1/books/a")
    assert {key: book[key] for key in answer} == answer
    status, refusal = trade(cluster, {"a": {"XOM": 6}, "absent": {"XOM": 1}})
    assert (status, refusal["book"], held(cluster, "a")) == (404, "absent", {"XOM": 5})


def test_a_repeat_is_made_once_and_a_late_copy_undoes_nothing(cluster):
    put(cluster, "a")
    first = trade(cluster, {"a": {"XOM": 1}}, stream="s", sequence=1)
    assert trade(cluster, {"a": {"XOM": 2}})[0] == 200
    assert trade(cluster, {"a": {"XOM": 1}}, 1, stream="s", sequence=1) == first
    assert trade(cluster, {"a": {"XOM": 9}}, stream="s", sequence=1)[0] == 412
    assert held(cluster, "a")["XOM"] == 2
    assert trade(cluster, {"a": {"XOM": 3}}, stream="s", sequence=5)[0] == 200
    assert trade(cluster, {"a": {"XOM": 1}}, 1, stream="s", sequence=1)[1]["cause"] == "overtaken"
    assert held(cluster, "a")["XOM"] == 3


def test_a_condition_sees_trades(cluster):
    put(cluster, "a")
    before = get(cluster, "/v1/books/a")["revision"]
    after = trade(cluster, {"a": {"XOM": 1}})[1]["revision"]
    body = {"positions": {"CVX": 1}}
    assert ask(cluster, "PATCH", "/v1/books/a", body, If_Match=f'"{before}"')[0] == 412
    assert ask(cluster, "PATCH", "/v1/books/a", body, If_Match=f'"{after}"')[0] == 200
    assert held(cluster, "a") == {"OLD": 1, "XOM": 1, "CVX": 1}


@pytest.mark.parametrize("method", ["PUT", "PATCH", "DELETE"])
@pytest.mark.parametrize("place", [{}, {"sequence": 1}])
def test_a_change_that_was_given_up_undoes_no_later_trade(cluster, method, place):
    put(cluster, "a", "b")
    seen = str(get(cluster, "/v1/views")["revision"])
    place = place and place | {"stream": f"after-{method}"}
    assert trade(cluster, {"a": {"XOM": 2}}, 1, **place)[0] == 200
    body = {"positions": {"XOM": 1}} if method != "DELETE" else None
    status, answer, _ = ask(cluster, method, "/v1/books/a", body, Seen_Revision=seen)
    assert status == 412 and answer["cause"] == "overtaken"
    assert held(cluster, "a") == {"OLD": 1, "XOM": 2}
    assert ask(cluster, method, "/v1/books/b", body, Seen_Revision=seen)[0] in (200, 204)


def test_the_condition_of_a_drop_sees_trades(cluster):
    put(cluster, "a")
    before = get(cluster, "/v1/books/a")["revision"]
    after = trade(cluster, {"a": {"XOM": 1}})[1]["revision"]
    assert ask(cluster, "DELETE", "/v1/books/a", If_Match=f'"{before}"')[0] == 412
    assert ask(cluster, "DELETE", "/v1/books/a", If_Match=f'"{after}"')[0] == 204


def test_no_trade_is_confirmed_in_a_book_that_another_publisher_has_dropped(cluster):
    for _ in range(20):
        put(cluster, "gone")
        assert trade(cluster, {"gone": {"XOM": 1}}, 1)[0] == 200
        assert ask(cluster, "DELETE", "/v1/books/gone")[0] == 204
        assert trade(cluster, {"gone": {"XOM": 2}}, 1)[0] == 404


def test_a_new_book_has_no_trades_of_a_former_one(cluster):
    put(cluster, "again")
    trade(cluster, {"again": {"XOM": 1}})
    cluster.run("books", "drop", "again")
    put(cluster, "again")
    assert held(cluster, "again") == {"OLD": 1}


def test_trades_at_once_share_records_and_every_version_keeps_its_own(cluster):
    names = [f"busy-{number}" for number in range(5)]
    put(cluster, *names)

    def send(number):
        name, positions = random.Random(number).choice(names), {f"S{number}": number + 1}
        if number % 25 == 0:
            status, answer, _ = ask(cluster, "PATCH", f"/v1/books/{name}", {"positions": positions})
        else:
            status, answer = trade(cluster, {name: positions}, number % 2)
        assert status == 200, answer
        return name, answer["revision"], answer["first_version"], positions

    with ThreadPoolExecutor(24) as pool:
        made = list(pool.map(send, range(600)))
    assert len({revision for _, revision, _, _ in made}) < len(made)
    for version in {first for _, _, first, _ in made}:
        for name in names:
            expected = {"OLD": 1}
            for book, _, first, positions in made:
                expected |= positions if book == name and first <= version else {}
            assert held(cluster, name, f"?version={version}") == expected


def test_a_book_cannot_be_traded_past_its_limit_and_its_folds_keep_all(cluster):
    put(cluster, "large")
    for start in range(0, 50_000, 10_000):
        values = {f"N{number}": number + 1 for number in range(start, min(start + 10_000, 49_999))}
        assert trade(cluster, {"large": values})[0] == 200
    status, refusal = trade(cluster, {"large": {"MORE": 1}})
    assert (status, refusal["limit"], refusal["book"]) == (413, "positions", "large")
    assert trade(cluster, {"large": {"MORE": 1, "OLD": 0}})[0] == 200
    assert held(cluster, "large") == {f"N{n}": n + 1 for n in range(49_999)} | {"MORE": 1}


@pytest.mark.parametrize("body, status, words", [
    ({"books": {}}, 400, "books must"),
    ({"books": {"a": {}}}, 400, "no trade"),
    ({"books": {"a": {"XOM": "1"}}}, 400, "must be a number"),
    ({"books": {"a": {"XOM": 1}}, "stream": "s"}, 400, "go together"),
    ({"books": {"a": {"XOM": 1}}, "stream": "s@user:bob", "sequence": 1}, 400, "your own"),
    ({"books": {"a": {"XOM": 1}}, "shares": []}, 400, "shares"),
    ({"books": {"a": {str(n): 1 for n in range(10_001)}}}, 413, "10000 positions"),
])
def test_a_bad_batch_is_refused(cluster, body, status, words):
    answer = ask(cluster, "PATCH", "/v1/books", body)
    assert answer[0] == status and words in answer[1]["reason"]


def test_a_pipe_is_followed_past_what_is_refused(cluster):
    put(cluster, "a", "Credit-EU")
    lines = 'book,symbol,value\na,XOM,1\nabsent,XOM,1\na,CVX,lots\nCrédit (EU),"A,B",-2\r\n'
    lines += "a,XOM,2\na,OLD,0\na,TORN,12"
    command = [cluster.binary, "books", "follow", "--cluster", cluster.file]
    done = subprocess.run(command, input=lines, capture_output=True, text=True, check=False)
    assert done.returncode != 0
    assert all(words in done.stderr for words in ("line 4", "trades in absent", "the last line"))
    assert (held(cluster, "a"), held(cluster, "Credit-EU")) == ({"XOM": 2}, {"OLD": 1, "A,B": -2})


def test_a_stream_under_other_headings_is_refused(cluster, tmp_path):
    put(cluster, "a")
    file = tmp_path / "trades.csv"
    file.write_text("book,symbol,quantity\na,XOM,100\n")
    assert "line 1" in cluster.run("books", "follow", file, "--to-end", check=False).stderr
    assert held(cluster, "a") == {"OLD": 1}
    file.write_text("Book,Ticker,Market Value\na,XOM,100\n")
    cluster.run("books", "follow", file, "--to-end")
    assert held(cluster, "a") == {"OLD": 1, "XOM": 100}


def test_a_file_is_followed_as_it_grows_and_starts_anew(cluster, tmp_path):
    put(cluster, "a")
    file = tmp_path / "trades.csv"
    file.write_text("".join(f"a,XOM,{value}\n" for value in range(20_000)) + "a,CVX,1")
    with cluster.spawn("books", "follow", file, "--json") as following:
        def confirmed():
            return json_lines(following.stdout.readline())[0]["books"]

        try:
            assert confirmed() == {"a": {"XOM": 19_999}}
            with file.open("a") as more:
                more.write("25\n")
            assert confirmed() == {"a": {"CVX": 125}}
            file.write_text("a,JPM,3\n" + "\n" * 5000)
            assert confirmed() == {"a": {"JPM": 3}}
            with file.open("r+") as same:
                same.write("a,JPM,2")
            assert confirmed() == {"a": {"JPM": 2}}
            old = file.rename(tmp_path / "old.csv")
            file.touch()
            time.sleep(0.2)
            with old.open("a") as more:
                more.write("a,JPM,1\n")
            assert confirmed() == {"a": {"JPM": 1}}
            file.write_text("a,JPM,4\n")
            assert confirmed() == {"a": {"JPM": 4}}
        finally:
            following.kill()
    assert held(cluster, "a") == {"OLD": 1, "XOM": 19_999, "CVX": 125, "JPM": 4}


def test_plain_lines_load_many_books_or_none(cluster, tmp_path):
    file = tmp_path / "books.csv"
    lines = "".join(f"many-{number % 100},S{number},{number + 1}\n" for number in range(1000))
    for bad, words in (("many-3,S3,1\n", "S3 twice"), ("many-3,X,nan\n", "line 1001"),
                       ("many-3,X,1", "cut short")):
        file.write_text(lines + bad)
        assert words in cluster.run("books", "load", "--plain", file, check=False).stderr
    assert ask(cluster, "GET", "/v1/books/many-3")[0] == 404
    file.write_text(lines)
    assert len(json_lines(cluster.run("books", "load", "--plain", file, "--json").stdout)) == 100
    assert held(cluster, "many-3") == {f"S{number}": number + 1 for number in range(3, 1000, 100)}


def test_a_rule_on_every_book_fires_anew_for_a_new_book_of_an_old_name(cluster):
    body = {"positions": dict.fromkeys(cluster.latest()["groups"][0]["members"], 1)}
    assert ask(cluster, "PUT", "/v1/rules/all", {"when": "share", "above": 0.5})[0] == 201

    def fired():
        alerts = get(cluster, "/v1/alerts")["alerts"]
        return [it for it in alerts if it["kind"] == "share" and it["book"] == "reborn"]

    for count in (1, 2):
        assert ask(cluster, "PUT", "/v1/books/reborn", body)[0] == 201
        wait_for(lambda count=count: len(fired()) == count)
        assert ask(cluster, "DELETE", "/v1/books/reborn")[0] == 204
    assert ask(cluster, "DELETE", "/v1/rules/all")[0] == 204


def test_a_publisher_reads_more_books_than_one_query_can_name(cluster, tmp_path):
    names = {f"{number:064}" for number in range(300)}
    file = tmp_path / "books.csv"
    file.write_text("".join(f"{name},XOM,1\n" for name in names))
    cluster.run("books", "load", "--plain", file)
    for publisher in (0, 1):
        status, answer, _ = ask(cluster, "GET", "/v1/books", publisher=publisher)
        assert status == 200 and names <= {book["name"] for book in answer["books"]}


def connections_of(node):
    """The bytes that wait in each of its connections, by their own ports."""
    rows = subprocess.check_output(["ss", "-Htnp"], text=True).splitlines()
    return {int(cells[3].rpartition(":")[2]): int(cells[2])
            for cells in map(str.split, rows) if f"pid={node['pid']}," in cells[-1]}


@pytest.mark.parametrize("positions", [{"XOM": 2}, {"OLD": 1}], ids=["new", "as before"])
def test_a_batch_that_was_given_up_undoes_no_later_change(tmp_path, positions):
    late = {"XOM": 1} | {f"FILLER{number}": 1 for number in range(2000)}
    with own_network(), LocalCluster(tmp_path, "--searchers", 1) as cluster:
        put(cluster, "a", "b")
        node = cluster.nodes("publisher")[0]
        other = get(cluster, "/v1/cluster")["publishers"][1].removeprefix("http://")
        ports = ", ".join(str(port) for port in connections_of(node) if port != cluster.port)
        # Our own connections may get the same ports.
        cut = f"tcp sport {{ {ports} }} tcp dport != {{ {cluster.port}, {other.split(':')[1]} }}"
        with contextlib.ExitStack() as trouble:
            trouble.enter_context(dropping(cut))
            with contextlib.closing(HTTPConnection("127.0.0.1", cluster.port)) as first:
                first.request("PATCH", "/v1/books", json.dumps({"books": {"a": late}}))
                wait_for(lambda: max(connections_of(node).values(), default=0) > 10_000
                         or select.select([first.sock], [], [], 0)[0])
                trouble.enter_context(frozen([node]))
                time.sleep(2)  # The caller's patience.

            def replace():
                with contextlib.closing(HTTPConnection(other)) as second:
                    second.request("PUT", "/v1/books/a", json.dumps({"positions": positions}))
                    return second.getresponse().status == 200

            wait_for(replace)
        # A publisher sends the next batch once the last is decided.
        wait_for(lambda: trade(cluster, {"b": {"XOM": 1}})[0] == 200)
        assert held(cluster, "a") == positions
