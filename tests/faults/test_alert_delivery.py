"""Trades fire rules while nodes, a webhook and a real Alertmanager fail.

What is owed follows from the confirmed trades and the stored results, and from nothing that the
rules' checker says, except that an alert may be late where its rule has said `interrupted`.
"""

import copy
import json
import math
import os
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest

from support import LocalCluster, wait_for
from support.alertmanager import start_alertmanager
from support.api import ask
from support.cluster import PORTS_PER_CLUSTER, frozen
from support.small_market import BANKS, ENERGY, LONERS, start_feed
from support.webhook import Handler, Webhook

BOOKS = [f"book-{number}" for number in range(100)]
RULE = {"when": "share", "above": 0.3, "to": ["hook", "pager"]}


class Unreliable(Handler):
    """Refuses some posts, and takes some without a word."""

    draw = random.Random(1)

    def do_POST(self):
        self.server.status = 500 if self.draw.random() < 0.25 else 200
        super().do_POST()

    def end_headers(self):
        if self.draw.random() < 0.25:
            self.close_connection = True
        else:
            super().end_headers()


def insist(cluster, *request):
    """The status and the JSON, once it is not 503, which says to try again."""
    return wait_for(lambda: (answer := ask(cluster, *request))[0] != 503 and answer[:2])


def inbox_of(cluster):
    return insist(cluster, "GET", "/v1/alerts?after=0&limit=5000")[1]["alerts"]


def pageable(inbox):
    """Alertmanager is told that an alert is resolved instead of `resumed` or `ended`."""
    return [alert for alert in inbox if alert["kind"] not in ("resumed", "ended")]


def put_all(cluster, kind, bodies):
    def put(name):
        assert insist(cluster, "PUT", f"/v1/{kind}/{name}", bodies[name])[0] < 300

    with ThreadPoolExecutor(16) as pool:
        list(pool.map(put, bodies))


def trade(cluster, done):
    """Each trade takes a group over the limit for good. Gives the version that each is from."""
    def buy(book, symbol):
        def confirmed():
            return cluster.run("books", "change", book, f"{symbol}=9", "--json", check=False).stdout

        return json.loads(wait_for(confirmed))["first_version"]

    trades = [(book, symbol) for book in BOOKS for symbol in ("XOM", "JPM")]
    random.Random(1).shuffle(trades)
    with ThreadPoolExecutor(32) as pool:
        buying = {each: pool.submit(buy, *each) for each in trades if not done.wait(0.15)}
    return {each: bought.result() for each, bought in buying.items()}


def inflict_faults(cluster, start_manager):
    def nodes(role, fits=bool):
        return wait_for(lambda: [it for it in cluster.nodes(role) if it.get("pid") and fits(it)])

    def checker():
        return nodes("publisher", lambda node: "rules" in node["detail"])

    def kill(victims):
        for node in victims:
            os.kill(node["pid"], signal.SIGKILL)
        time.sleep(4)
        cluster.run("status", "--wait", 60, "--expect", "up")

    kill(checker())
    manager = start_manager()
    with frozen(checker()):
        time.sleep(5)
    with frozen([{"pid": manager.pid}]):
        kill(nodes("gateway", lambda node: node["leader"]))
        time.sleep(2)
    kill(nodes("publisher") + nodes("judge")[:1])
    kill(nodes("gateway") + checker())


@pytest.fixture(scope="module")
def record(tmp_path_factory):
    folder = tmp_path_factory.mktemp("delivery")
    flags = ["--searchers", 1, "--window", 60, "--min-moves", 5]
    with Webhook() as hook, Webhook() as pager, LocalCluster(folder, *flags) as cluster:
        hook.RequestHandlerClass = Unreliable
        port = cluster.port + PORTS_PER_CLUSTER - 2
        start_feed(cluster, groups=(ENERGY, BANKS), loners=LONERS, history_s=80)
        first = wait_for(cluster.latest)["version"]
        put_all(cluster, "destinations", {
            "hook": {"kind": "webhook", "url": hook.url, "secret": 16 * "s"},
            "pager": {"kind": "alertmanager", "url": f"http://127.0.0.1:{port}"}})
        put_all(cluster, "books", dict.fromkeys(BOOKS, {"positions": {"KO": 1}}))
        put_all(cluster, "rules", {book: RULE | {"book": book} for book in BOOKS})
        done = threading.Event()
        with ThreadPoolExecutor(1) as pool:
            trading = pool.submit(trade, cluster, done)
            try:
                wait_for(hook.alerts)
                inflict_faults(
                    cluster, lambda: cluster.adopt(start_alertmanager(folder, port, pager.url)))
            finally:
                done.set()

        # A view's results are checked in order, so this rule's alert follows all that are owed.
        last = max(trading.result().values())
        wait_for(lambda: (cluster.latest() or {"version": 0})["version"] > last)
        cluster.run("rules", "put", "end", "--when", "move", "--above", 0)
        wait_for(lambda: any(it["kind"] == "move" for it in inbox_of(cluster)))
        inbox = [alert for alert in inbox_of(cluster) if alert["rule"] != "end"]

        def paged():
            return [it for it in pager.alerts() if int(it["labels"]["id"]) <= inbox[-1]["id"]]

        wait_for(lambda: inbox[-1] in hook.alerts())
        wait_for(lambda: len({it["labels"]["id"] for it in paged()}) >= len(pageable(inbox)))
        results = [insist(cluster, "GET", f"/v1/results/{version}")
                   for version in range(first, wait_for(cluster.latest)["version"] + 1)]
        return SimpleNamespace(
            trades=trading.result(), last=last, inbox=inbox, paged=paged(),
            hooked=[alert for alert in hook.alerts() if alert["id"] <= inbox[-1]["id"]],
            results=[result for status, result in results if status == 200])


def check(record):
    due = {}
    for result in record.results:
        for (book, symbol), since in record.trades.items():
            for group in result["groups"]:
                is_firm = not group.get("rests_on")
                if since <= result["version"] and symbol in group["members"] and is_firm:
                    due.setdefault((book, group["id"]), result["version"])

    raised, doubts = {}, {}
    for alert in record.inbox:
        if alert["kind"] == "interrupted":
            doubts[alert["rule"], alert["version"]] = math.inf
        elif alert["kind"] == "resumed":
            doubts = {key: until for key, until in doubts.items()
                      if key[0] != alert["rule"] or until != math.inf}
            doubts[alert["rule"], alert["since"]] = alert["version"]
        elif alert["kind"] != "ended":
            for group in (alert["group"], *alert["other_groups"]):
                assert (alert["rule"], group) not in raised, f"under two ids: {alert}"
                assert due.get((alert["rule"], group), math.inf) <= alert["version"], "invented"
                raised[alert["rule"], group] = alert["version"]
    for cause, version in due.items():
        assert cause in raised or version > record.last, f"lost: {cause}"
        is_told = any(rule in (cause[0], "") and since <= version < until
                      for (rule, since), until in doubts.items())
        assert raised.get(cause, version) == version or is_told, f"late without a word: {cause}"

    inbox = {alert["id"]: alert for alert in record.inbox}
    assert [alert["id"] for alert in record.inbox] == sorted(inbox)
    assert all(alert == inbox.get(alert["id"]) for alert in record.hooked), "sent unrecorded"
    assert [*dict.fromkeys(alert["id"] for alert in record.hooked)] == [*inbox], "unsent"
    paged = {(int(it["labels"]["id"]), it["annotations"]["summary"]) for it in record.paged}
    assert paged == {(alert["id"], alert["text"]) for alert in pageable(record.inbox)}, "not paged"


def test_no_alert_is_lost_invented_or_sent_under_two_ids(record):
    print(len(record.trades), "trades,", len(record.inbox), "alerts,", len(record.hooked), "sent")
    check(record)
    assert sum(alert["kind"] == "share" for alert in record.inbox) > 50
    assert len(record.hooked) > len(record.inbox), "the webhook's failures had no effect"


@pytest.mark.parametrize("words, spoil", [
    ("lost", lambda record, alert: record.inbox.remove(alert)),
    ("invented", lambda record, alert: alert.update(version=alert["version"] - 100)),
    ("two ids", lambda record, alert: record.inbox.append(alert | {"id": 2**53})),
    ("sent unrecorded", lambda record, alert: record.hooked.append(alert | {"id": 1})),
    ("unsent", lambda record, alert: record.hooked.clear()),
    ("not paged", lambda record, alert: record.paged.clear()),
])
def test_the_check_finds_a_breach(record, words, spoil):
    spoiled = copy.deepcopy(record)
    spoil(spoiled, next(alert for alert in spoiled.inbox if alert["kind"] == "share"))
    with pytest.raises(AssertionError, match=words):
        check(spoiled)
