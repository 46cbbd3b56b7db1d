"""Books that several change at once, on real processes."""

import contextlib
import itertools
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from e2e.test_trades import held, put, trade
from support import LocalCluster, wait_for
from support.api import ask, get
from support.bugs import exact_timing
from support.small_market import start_feed


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("crowded"), "--searchers", 1) as running:
        start_feed(running)
        wait_for(running.latest)
        yield running


def decided(cluster, *request, **options):
    """A 503 says to send it again."""
    return wait_for(lambda: (got := ask(cluster, *request, **options))[0] != 503 and got)[:2]


@contextlib.contextmanager
def traded(cluster, book, symbol):
    """Four senders trade it without a pause, at both publishers. Gives their statuses."""
    stop, statuses = threading.Event(), []

    def run(sender):
        for value in itertools.takewhile(lambda _: not stop.is_set(), itertools.count(1)):
            statuses.append(trade(cluster, {book: {symbol(sender): value}}, sender % 2)[0])

    with ThreadPoolExecutor(4) as pool:
        senders = [pool.submit(run, sender) for sender in range(4)]
        try:
            wait_for(lambda: len(statuses) > 8)
            yield statuses
        finally:
            stop.set()
        for sender in senders:
            sender.result()


@pytest.mark.parametrize("later", ["trade", "put", "put of the same", "drop and put"])
def test_a_batch_undoes_nothing_after_its_seen_revision(cluster, later):
    put(cluster, "a")
    seen = str(get(cluster, "/v1/views")["revision"])
    if later == "trade":
        assert trade(cluster, {"a": {"OLD": 2}}, 1, stream="second", sequence=1)[0] == 200
    elif later == "put":
        assert ask(cluster, "PUT", "/v1/books/a", {"positions": {"OLD": 2}}, 1)[0] == 200
    else:
        if later == "drop and put":
            assert ask(cluster, "DELETE", "/v1/books/a")[0] == 204
        put(cluster, "a")
    confirmed = held(cluster, "a")
    late = {"books": {"a": {"OLD": 7}}, "stream": later.replace(" ", "-"), "sequence": 1}
    status, answer, _ = ask(cluster, "PATCH", "/v1/books", late, Seen_Revision=seen)
    assert (status, answer.get("cause"), held(cluster, "a")) == (412, "overtaken", confirmed)


def test_trades_starve_no_other_change_of_their_book(cluster, tmp_path):
    put(cluster, "busy")
    large = {f"S{number:05}.{number * 7919:010x}": number + 1 for number in range(45_000)}
    file = tmp_path / "busy.csv"
    file.write_text("symbol,value\n" + "".join(f"{key},{2 * it}\n" for key, it in large.items()))
    with traded(cluster, "busy", lambda sender: f"T{sender}") as statuses:
        assert decided(cluster, "PUT", "/v1/books/busy", {"positions": large})[0] == 200
        assert large.items() <= held(cluster, "busy").items()
        cluster.run("books", "put", "busy", file)
        assert held(cluster, "busy")["S00000.0000000000"] == 2
        wait_for(lambda: "T0" in held(cluster, "busy"))
        cluster.run("books", "drop", "busy")
    assert set(statuses) <= {200, 404, 503}


def test_trades_of_one_position_do_not_starve_a_stream_that_sets_it_too(cluster):
    put(cluster, "contested")
    lines = "".join(f"contested,{symbol},5\n" for symbol in ["HOT", *map(str, range(5000))])
    command = [cluster.binary, "books", "follow", "--cluster", cluster.file]
    with traded(cluster, "contested", lambda _: "HOT") as statuses:
        subprocess.run(command, input=lines, text=True, check=True, timeout=120)
    assert held(cluster, "contested")["4999"] == 5 and set(statuses) <= {200, 503}


def test_batches_at_once_cannot_overfill_a_book(cluster):
    def options(first, size):
        return {f"X{number:08}": 1 for number in range(first, first + size)}

    assert decided(cluster, "PUT", "/v1/books/full", {"positions": options(0, 34_000)})[0] == 201

    def send(sender):
        body = {"books": {"full": options(100_000 * (1 + sender), 8000)},
                "stream": f"filler-{sender}", "sequence": 1}
        return decided(cluster, "PATCH", "/v1/books", body, sender % 2)[0]

    with ThreadPoolExecutor(6) as pool:
        assert sorted(pool.map(send, range(6))) == [200, 200, 413, 413, 413, 413]
    assert len(held(cluster, "full")) == 50_000
    put(cluster, "full")


def test_changes_of_single_books_wait_for_a_batch_that_they_keep_overtaking(cluster):
    put(cluster, "first", "second")
    body = {"books": dict.fromkeys(("first", "second"), {"A": 1}), "stream": "wide", "sequence": 1}

    def patch(name, value):
        return decided(cluster, "PATCH", f"/v1/books/{name}", {"positions": {"B": value}})[0]

    def look():
        return str(get(cluster, "/v1/views")["revision"])

    for value in 1, 2:
        seen = look()
        assert patch("first", value) == 200
        claimed_after = time.monotonic()
        assert ask(cluster, "PATCH", "/v1/books", body, Seen_Revision=seen)[0] == 412
    seen = look()
    with ThreadPoolExecutor(1) as pool:
        patching = pool.submit(patch, "second", 3)
        wait([patching], timeout=0.3)
        status = ask(cluster, "PATCH", "/v1/books", body, Seen_Revision=seen)[0]
        with exact_timing():
            assert time.monotonic() - claimed_after < 2.5, "the claim may have lapsed"
        assert (status, patching.result()) == (200, 200)
    assert held(cluster, "second") == {"OLD": 1, "A": 1, "B": 3}
