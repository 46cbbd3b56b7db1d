"""A day's report of alerts, losses and groups."""

import csv
import io
import json
import time

import pytest

from support import LocalCluster, wait_for
from support.api import ask, get
from support.small_market import ENERGY, FORMULA, HOSTILE, start_feed

BOOKS = {"-2": {FORMULA: 5e6}, "MAR1": {"XOM": -3e6, "JPM": 5e5, "NONE": -5e5}}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    flags = ["--searchers", 1, "--window", 60, "--min-moves", 5]
    with LocalCluster(tmp_path_factory.mktemp("report"), *flags) as running:
        start_feed(running, history_s=80)
        wait_for(lambda: (result := running.latest()) and not result["late"])
        for name, positions in BOOKS.items():
            assert ask(running, "PUT", f"/v1/books/{name}", {"positions": positions})[0] == 201
            for rule in {"when": "share", "above": 0.5}, {"when": "pnl", "steps": 1, "above": 1}:
                path = f"/v1/rules/{rule['when']}{name}"
                assert ask(running, "PUT", path, rule | {"book": name})[0] == 201
        wait_for(lambda: get(running, "/v1/inbox?kind=share,pnl")["count"] >= 4)
        yield running


@pytest.fixture
def span(cluster):
    end = wait_for(cluster.latest)["version"] + 1
    wait_for(lambda: (cluster.latest() or {"version": 0})["version"] > end + 1)
    return f"from={end - 3600}&to={end}"


def test_it_agrees_with_the_inbox_the_gains_and_the_results(cluster, span):
    report = get(cluster, f"/v1/report?{span}")
    gaps = get(cluster, f"/v1/events?{span}")["gaps"]
    skips = any(gap["cause"] == "never computed" for gap in gaps)
    assert (report["view"], len(report["notes"])) == ("default", 1 + skips)
    assert report["notes"][-1].endswith("match no instrument: 1, gross 500,000")
    assert report["alerts"] == get(cluster, f"/v1/inbox?{span}")["alerts"][::-1]
    assert report["books"] == get(cluster, f"/v1/pnl?{span}")["books"]
    assert report["groups"] == get(cluster, f"/v1/results/{report['version']}")["groups"]
    assert next(alert for alert in report["alerts"] if alert["kind"] == "pnl")["lasts"]
    assert {book["id"] for book in report["books"]} == set(BOOKS)


def test_its_table_has_exact_amounts_and_nothing_that_a_spreadsheet_would_run(cluster, span):
    report = get(cluster, f"/v1/report?{span}")
    text = cluster.get(f"/v1/report?{span}&format=csv")[1]
    assert text.startswith("\ufeffsection,")
    rows = list(csv.DictReader(io.StringIO(text[1:])))
    books = {row["book"]: row for row in rows if row["section"] == "book"}
    assert {name: float(row["gain"]) for name, row in books.items()} == {
        f"'{book['id']}": book["gain"] for book in report["books"]}
    assert books["'-2"]["names"] == f"'{FORMULA}"
    assert [row["section"] for row in rows].count("alert") == len(report["alerts"])
    groups = [row["names"] for row in rows if row["section"] == "group"]
    assert ", ".join(ENERGY) in groups and ", ".join(sorted(HOSTILE)) in groups
    words = [cell for row in rows for name, cell in row.items() if name not in ("gain", "value")]
    assert not [cell for cell in words if cell.startswith(tuple("=+-@"))]


def test_the_command_prints_it_in_three_forms(cluster, monkeypatch):
    # In this zone it is about noon, so the day has all that the cluster has seen.
    monkeypatch.setenv("TZ", f"Etc/GMT{time.gmtime().tm_hour - 12:+}")
    report = json.loads(cluster.run("report", "--json").stdout)
    assert len(report["books"]) == 2 and report["to"] - report["from"] > 11 * 3600
    printed = cluster.run("report").stdout
    assert "holds 75.0% of MAR1" in printed and "4,000,000" in printed
    assert cluster.run("report", "--csv").stdout.count("\nbook,") == 2
    assert "a date such as" in cluster.run("report", "--day", "today", check=False).stderr


def test_a_day_before_the_log_is_empty(cluster):
    report = get(cluster, "/v1/report?day=2022-02-11")
    assert (report["from"], report["to"]) == (1644537600, 1644624000)
    assert [report[part] for part in ("alerts", "books", "groups", "events")] == [[]] * 4


@pytest.mark.parametrize("query, status, words", [
    ("day=2022-02-30", 400, "a date"),
    ("day=2099-01-01", 400, "has not begun"),
    ("day=2022-02-11&from=1", 400, "not both"),
    ("from=100&to=100000", 400, "25 hours"),
    ("format=pdf", 400, "format"),
    ("view=none", 404, "no view none"),
    ("view=a%26limit=1", 404, "no view"),
])
def test_a_bad_request_is_refused(cluster, query, status, words):
    answer = ask(cluster, "GET", f"/v1/report?{query}")
    assert answer[0] == status and words in answer[1]["reason"]
