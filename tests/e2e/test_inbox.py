"""An inbox that can be worked through, and what it says of a feed that stops."""

import csv
import os
import signal
import time

import pytest

from support import LocalCluster, json_lines, wait_for
from support.api import ask, get
from support.small_market import BANKS, ENERGY, START, start_feed, write_prices
from support.webhook import Webhook

FLAGS = ["--searchers", 1, "--window", 60, "--min-moves", 5]
BOOKS = [f"book-{number}" for number in range(12)]
DAY = 86_400


def put(cluster, path, body):
    status, answer, _ = ask(cluster, "PUT", f"/v1/{path}", body)
    assert status in (200, 201), answer


def watch_book(cluster, name, symbol, **more):
    put(cluster, f"books/{name}", {"positions": {symbol: 9, "KO": 1}})
    put(cluster, f"rules/{name}", {"when": "share", "book": name, "above": 0.5, **more})


def listed(cluster, query=""):
    return get(cluster, f"/v1/inbox?kind=share&{query}".rstrip("&"))["alerts"]


def ids(alerts):
    return [alert["id"] for alert in alerts]


def mark(cluster, query="", publisher=0, **body):
    status, answer, _ = ask(cluster, "PATCH", f"/v1/inbox{query}", body, publisher)
    assert status == 200, answer
    return answer["count"]


@pytest.fixture(scope="module")
def running(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("inbox"), *FLAGS) as cluster:
        start_feed(cluster, history_s=80)
        wait_for(lambda: (result := cluster.latest()) and not result["late"])
        for name in BOOKS:
            watch_book(cluster, name, "XOM")
        wait_for(lambda: len(listed(cluster)) == len(BOOKS))
        yield cluster


@pytest.fixture
def cluster(running):
    mark(running, state="open", through=2**53)
    return running


def test_alerts_are_filtered_paged_and_grouped(cluster):
    every = listed(cluster)
    assert ids(every) == sorted(ids(every), reverse=True)
    assert {(it["state"], it["burst"]) for it in every} == {("open", every[-1]["id"])}
    pages = [get(cluster, "/v1/inbox?kind=share&limit=5")]
    while before := pages[-1]["next"]:
        pages.append(get(cluster, f"/v1/inbox?kind=share&limit=5&before={before}"))
    assert [page["count"] for page in pages] == [12, 12, 12]
    assert [alert for page in pages for alert in page["alerts"]] == every

    (one,) = listed(cluster, "book=book-3")
    assert listed(cluster, "rule=book-3&view=default") == [one]
    assert listed(cluster, f"book=book-3&from={one['version']}&to={one['version']}") == [one]
    for query in f"from={one['version'] + 1}", f"to={one['version'] - 1}", "state=snoozed":
        assert listed(cluster, f"book=book-3&{query}") == []
    (burst,) = listed(cluster, "grouped=true")
    assert burst.pop("together") == {
        "count": 12, "open": 12, "books": 12, "from": every[-1]["version"]}
    worst = burst.pop("worst")
    assert burst == every[0]
    assert worst["value"] == max(it["value"] for it in every) and worst["id"] in ids(every)


def test_a_snooze_ends_by_itself_and_a_filter_marks_no_later_alert(cluster):
    every = ids(listed(cluster))
    assert mark(cluster, "?kind=share", state="acknowledged", through=every[2]) == 10
    assert ids(listed(cluster, "state=open")) == every[:2]
    late = int(time.time()) + 3600
    assert mark(cluster, state="snoozed", until=late, ids=[every[0], 1]) == 1
    assert mark(cluster, state="snoozed", until=int(time.time()) + 2, ids=[every[5]]) == 1
    wait_for(lambda: ids(listed(cluster, "state=open")) == [every[1], every[5]])
    (snoozed,) = listed(cluster, "state=snoozed")
    assert (snoozed["id"], snoozed["until"]) == (every[0], late)


def test_the_command_line_works_through_the_inbox(cluster):
    def shown(*flags):
        return json_lines(cluster.run("alerts", "list", "--kind", "share", "--json", *flags).stdout)

    every = shown()
    assert every == listed(cluster) and shown("--limit", 3) == every[:3]
    assert "12 in burst" in cluster.run("alerts", "list", "--grouped").stdout
    cluster.run("alerts", "acknowledge", every[0]["id"], every[1]["id"])
    cluster.run("alerts", "snooze", "--book", every[2]["book"], "--minutes", 5)
    assert ids(shown("--state", "acknowledged,snoozed")) == ids(every[:3])
    for refused in ["acknowledge"], ["acknowledge", 1], ["snooze", "--all"]:
        assert cluster.run("alerts", *refused, check=False).returncode != 0
    cluster.run("alerts", "reopen", "--all")
    assert shown() == every


@pytest.mark.parametrize("method, query, body, words", [
    ("GET", "?kind=loss", None, "one of pnl"),
    ("GET", "?state=read", None, "open, acknowledged or snoozed"),
    ("GET", "?limit=5001", None, "limit"),
    ("PATCH", "", {"state": "acknowledged"}, "either ids, or through"),
    ("PATCH", "", {"state": "open", "ids": [1], "colour": 1}, "colour"),
    ("PATCH", "", {"state": "open", "ids": ["1"]}, "whole number"),
    ("PATCH", "", {"state": "open", "ids": [1] * 5001}, "up to 5000"),
    ("PATCH", "", {"state": "snoozed", "ids": [1]}, "needs until"),
    ("PATCH", "", {"state": "snoozed", "ids": [1], "until": 2**40}, "31 days"),
    ("PATCH", "?limit=1", {"state": "open", "through": 1}, "only with GET"),
])
def test_a_bad_request_is_refused(cluster, method, query, body, words):
    status, answer, _ = ask(cluster, method, f"/v1/inbox{query}", body)
    assert status == 400 and words in answer["reason"]


def test_marks_outlast_the_publisher_that_took_them_and_the_leader(cluster):
    every = ids(listed(cluster))
    for _ in range(2):
        assert mark(cluster, publisher=1, state="acknowledged", ids=every[::2]) == 6
    leader = next(node for node in cluster.nodes("gateway") if node["leader"])
    for node in leader, *cluster.nodes("publisher"):
        os.kill(node["pid"], signal.SIGKILL)
    shown = cluster.run("alerts", "list", "--state", "acknowledged", "--json").stdout
    assert ids(json_lines(shown)) == every[::2]


def test_a_lasting_breach_is_one_alert_with_all_its_members_and_an_end(running):
    with Webhook() as hook:
        wait_for(lambda: (result := running.latest()) and not result["late"])
        put(running, "destinations/hook", {"kind": "webhook", "url": hook.url, "secret": "s" * 16})
        put(running, "books/moving", {"positions": {"XOM": 9}})
        rule = {"when": "sensitivity", "book": "moving", "above": 0, "to": ["hook"]}
        put(running, "rules/moving", rule)
        (alert,) = wait_for(lambda: get(running, "/v1/inbox?rule=moving&lasts=true")["alerts"])
        assert alert["members"] == ENERGY and "ended" not in alert
        put(running, "books/moving", {"positions": {"JPM": 9}})
        time.sleep(2)
        flat = ask(running, "PUT", "/v1/books/moving", {"positions": {"NONE": 1}})[1]
        (end,) = wait_for(lambda: [it for it in hook.alerts() if it["kind"] == "ended"])
    assert (end["rule"], end["book"], end["since"]) == ("moving", "moving", alert["version"])
    assert end["version"] >= flat["first_version"]
    assert get(running, "/v1/inbox?rule=moving")["alerts"] == [
        alert | {"lasts": False, "ended": end["version"]}]


def feed_with_past(cluster, longer_s, later_s):
    """Two earlier days, which go on for that much longer than today's 20 live seconds, and whose
    hours are that much later."""
    path = write_prices(cluster.folder / "days.csv", (ENERGY, BANKS), seconds=100 + longer_s)
    with open(path, newline="") as file:
        header, *rows = csv.reader(file)
    days = [[[int(row[0]) - ago * DAY + (later_s if ago else 0), *row[1:]]
             for row in (rows if ago else rows[:100])]
            for ago in (2, 1, 0)]
    with open(path, "w", newline="") as file:
        csv.writer(file).writerows([header, *days[0], *days[1], *days[2]])
    return cluster.spawn("feed", path, "--live-from", START + 80)


@pytest.mark.parametrize(("longer_s", "later_s"), [(0, 0), (0, 3600), (2, 0), (180, 0)])
def test_a_feed_that_stops_is_one_notice_unless_it_usually_stops_then(tmp_path, longer_s, later_s):
    with LocalCluster(tmp_path, *FLAGS) as cluster, Webhook() as hook:
        feed = feed_with_past(cluster, longer_s, later_s)
        wait_for(lambda: (result := cluster.latest()) and not result["late"])
        put(cluster, "destinations/hook", {"kind": "webhook", "url": hook.url, "secret": "s" * 16})
        for name in BOOKS:
            watch_book(cluster, name, "PG", to=["hook"])
        assert feed.wait(120) == 0
        wait_for(lambda: all("fault" in rule for rule in get(cluster, "/v1/rules")["rules"]))
        page = wait_for(lambda: (it := get(cluster, "/v1/inbox")) and (
            it["alerts"] or "closed_until" in it) and it)
        if longer_s:
            (notice,) = page["alerts"]
            assert (notice["kind"], notice["rule"], notice["lasts"]) == ("interrupted", "", True)
            assert "closed_until" not in page
            assert ids(wait_for(hook.alerts)) == [notice["id"]]
        else:
            assert page["alerts"] == []
            last = get(cluster, "/v1/range")["last"]
            assert (page["closed_until"] - last) % DAY == DAY - 99
