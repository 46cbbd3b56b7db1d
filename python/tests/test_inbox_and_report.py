"""The inbox and a day's report from Python."""

import datetime
import io
import time

import pandas
import pytest

import comove
from support import LocalCluster, wait_for
from support.small_market import ENERGY, start_feed

BOOKS = ["a", "b", "c", "d", "e"]


@pytest.fixture(scope="module")
def alerts(tmp_path_factory):
    flags = ["--searchers", 1, "--window", 60, "--min-moves", 5]
    with LocalCluster(tmp_path_factory.mktemp("alerts"), *flags) as cluster:
        start_feed(cluster, history_s=80)
        wait_for(lambda: (result := cluster.latest()) and not result["late"])
        for name in BOOKS:
            comove.Books(cluster.file).put(name, {"XOM": 1e6})
            comove.Rules(cluster.file).put(name, "share", book=name, above=0.5)
        inbox = comove.Alerts(cluster.file)
        wait_for(lambda: len(inbox.find(kind="share")) == len(BOOKS))
        yield inbox


def test_alerts_are_found_in_pages_and_marked(alerts, monkeypatch):
    monkeypatch.setattr(comove.alerts, "PAGE", 2)
    found = alerts.find(kind=["share"], lasts=True, start=time.time() - 3600)
    assert sorted(alert.book for alert in found) == BOOKS and found[0].members == ENERGY
    assert alerts.find(kind="share", limit=3) == found[:3]
    assert alerts.find(kind="share", grouped=True)[0].together["books"] == len(BOOKS)
    assert alerts.acknowledge([*found[:3], 1]) == 3
    assert alerts.snooze(found[3].id, datetime.timedelta(hours=1)) == 1
    assert alerts.reopen(found[0]) == 1
    assert [alert.state for alert in alerts.find(kind="share")] == [
        "open", "acknowledged", "acknowledged", "snoozed", "open"]


def test_a_report_comes_as_lists_and_as_a_table(alerts):
    at_noon = datetime.timezone(datetime.timedelta(hours=12 - time.gmtime().tm_hour))
    report = alerts.report(zone=at_noon)
    assert sorted(pandas.DataFrame(report.books)["name"]) == BOOKS
    assert {alert.book for alert in report.alerts} >= set(BOOKS)
    assert report.groups[0]["members"] == ENERGY
    table = pandas.read_csv(io.StringIO(alerts.report_csv(zone=at_noon)))
    assert sorted(table[table["section"] == "book"]["book"]) == BOOKS
    past = alerts.report("2022-02-11", zone=datetime.timezone.utc)
    assert (past.start, past.alerts) == (1644537600, [])
