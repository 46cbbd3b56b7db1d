"""What the screen says when something is wrong."""

import contextlib
import json
import os
import re
import shutil
import signal
import time
from pathlib import Path

import pytest
from selenium.webdriver.common.keys import Keys

from support import LocalCluster, wait_for
from support.page import Page
from support.planned import PlannedCluster
from support.restoring import snapshot
from support.small_market import BANKS, ENERGY, START, start_feed, write_prices


@pytest.fixture
def cluster(tmp_path):
    with LocalCluster(tmp_path / "cluster", "--searchers", 1) as cluster:
        yield cluster


@contextlib.contextmanager
def paused(*pids):
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


def change_settings(cluster, old, new):
    text, count = re.subn(old, new, cluster.file.read_text(), count=1)
    assert count == 1
    cluster.file.write_text(text)
    cluster.run("settings", "--apply")


def pids(cluster, role):
    return [node["pid"] for node in cluster.nodes(role)]


def test_killing_the_publisher_that_served_the_page_costs_nothing(cluster, page):
    start_feed(cluster)
    page.open(cluster)
    page.await_versions(2)
    frames = page.record_frames()
    # With the supervisor paused, the publisher stays dead.
    with paused(cluster.supervisor.pid):
        os.kill(pids(cluster, "publisher")[0], signal.SIGKILL)
        page.await_versions(5)
        assert cluster.latest() is None
        versions = [frame["version"] for frame in frames()]
        assert versions == list(range(versions[0], versions[-1] + 1))
        assert {frame["state"] for frame in frames()} == {"live"}

        page.press(Keys.DOWN, Keys.LEFT)
        page.await_text("#members", "JPM")
        assert page.state() == "history"


def test_silent_publishers_make_it_stale_and_what_they_owe_arrives_late(cluster, page):
    start_feed(cluster)
    page.open(cluster)
    frames = page.record_frames()
    with paused(*pids(cluster, "publisher")):
        page.await_text("#notices", "No publisher can be reached")
        assert page.text("#state") == "STALE" and page.driver.title.startswith("STALE")
        last = page.version()
        wait_for(lambda: time.time() > last + 4)
    wait_for(lambda: page.state() == "live")
    first = next(frame for frame in frames() if frame["version"] > last)
    assert (first["version"], first["state"], first["notices"]) == (last + 1, "late", ["Late"])


def test_a_stopped_feed_is_stale_and_its_gap_is_announced(cluster, page):
    feed = start_feed(cluster)
    page.open(cluster)
    feed.kill()
    page.await_text("#notices", "the feed or the pipeline has stopped")
    assert page.state() == "stale"
    assert float(page.element("#groups table").value_of_css_property("opacity")) < 0.5

    page.driver.refresh()
    page.await_text("#notices", "This is the newest version")
    newest = json.loads(cluster.get("/v1/range")[1])["last"]
    wait_for(lambda: page.version() == newest)
    assert page.state() == "history" and len(page.texts("#group-rows tr")) == 3
    assert "History from" in page.text("#range") and "at=" not in page.driver.current_url

    feed = start_feed(cluster, history_s=0)
    wait_for(lambda: page.state() == "live")
    feed.kill()
    wait_for(lambda: page.state() == "stale" and time.time() > page.version() + 4)
    start_feed(cluster, history_s=0)
    page.await_text("#notices", "Skipped")


def test_a_second_gap_is_announced_beside_the_first(cluster, page):
    feed = start_feed(cluster)
    page.open(cluster)
    starts = []
    for _ in range(2):
        feed.kill()
        wait_for(lambda: page.state() == "stale" and time.time() > page.version() + 4)
        feed = start_feed(cluster, history_s=0)
        wait_for(lambda: page.state() == "live")
        notice = page.text("#notices [data-key=Skipped]")
        starts.append(set(re.findall(r"from [^.]*\d:\d\d:", notice)))
    assert set() < starts[0] < starts[1]


def test_without_correlators_the_graph_is_missing_and_no_searcher_is_blamed(cluster, page):
    start_feed(cluster)
    page.open(cluster)
    page.await_text("#facts", "1 searcher")
    page.driver.refresh()
    page.await_text("#facts", "31 edges at")
    frames = page.record_frames()
    with paused(*pids(cluster, "correlator")):
        page.await_text("#notices", "Graph missing")
        assert page.text("#facts").endswith("no graph")
        page.await_versions(4)
        assert page.texts("#notices .label") == ["Graph missing"]
        assert not any("No searchers" in frame["notices"] for frame in frames())
    page.await_text("#facts", "31 edges at")
    assert "Graph missing" not in page.text("#notices")


def test_prices_that_stand_still_after_a_restart_are_announced_at_once(cluster, page, tmp_path):
    start_feed(cluster)
    page.open(cluster)
    cluster.stop()
    cluster.start()
    # The line's producer is back, but its source is not.
    (tmp_path / "mute.csv").write_text("time,symbol,price\n")
    cluster.spawn("feed", tmp_path / "mute.csv", "--follow", "--line", "prices")
    page.await_text("#notices", "No price has moved for")
    start_feed(cluster, history_s=0, line="spare")
    wait_for(lambda: page.state() == "live" and "Still prices" not in page.text("#notices"))


def test_a_thin_window_no_searchers_and_a_missing_line_are_all_announced(page, tmp_path):
    with LocalCluster(tmp_path / "cluster", "--searchers", 0) as cluster:
        start_feed(cluster, [ENERGY], history_s=60)
        page.open(cluster)
        second = start_feed(cluster, [BANKS], history_s=0, line="banks")
        page.await_text("#inputs", "11 instruments")
        wait_for(lambda: page.texts("#notices .label") == ["No searchers", "Warming up"])
        second.kill()
        page.await_text("#notices", "Sealed without banks")
        assert page.texts("#lines li:first-child :is(.name, .trouble)") == ["banks", "missing"]


def test_each_lines_lag_and_late_quotes_are_shown(cluster, page):
    start_feed(cluster)
    page.open(cluster)
    assert re.fullmatch(r"-?[\d.]+ m?s behind", page.text("#lines [data-key=prices] .lag"))
    cluster.spawn("gen", "--profile", "small", "--line", "slow", "--history", 0, "--lag", 6000)
    page.await_text("#lines [data-key=slow] .trouble", "late quote")
    page.await_text("#notices [data-key='Late quotes']", "on slow")
    assert float(page.text("#lines [data-key=slow] .lag").removesuffix(" s behind")) >= 5


def test_a_silent_source_is_named_and_then_stale(page, tmp_path):
    with LocalCluster(tmp_path / "cluster", "--searchers", 1) as cluster:
        change_settings(cluster, r"max_gap = \d+", "max_gap = 3")
        feed = start_feed(cluster)
        page.open(cluster)
        (tmp_path / "mute.csv").write_text(f"time,symbol,price\n{time.time():.3f},KO,60\n")
        cluster.spawn("feed", tmp_path / "mute.csv", "--follow", "--line", "mute")
        page.await_text("#lines [data-key=mute] .trouble", "silent")
        page.await_text("#notices", "No usable quotes from mute")
        feed.kill()
        page.await_text("#notices", "No quotes: the producers run")
        assert page.state() == "stale"


def test_a_paused_publisher_leaves_nothing_old_under_a_new_selection(cluster, page):
    start_feed(cluster)
    page.open(cluster)
    page.await_versions(3)
    page.await_text("#members", "XOM")
    banks = cluster.group_label("JPM")
    with paused(*pids(cluster, "publisher")):
        page.press(Keys.DOWN)
        assert page.texts("#group :is(.title, .summary)") == [f"Group {banks}", "Reading…"]
        assert not page.element("#members").is_displayed()
        page.await_text("#notices", "No publisher")
        asked = page.version() - 2
        page.press(Keys.LEFT, Keys.LEFT)
        wait_for(lambda: page.texts("#group-rows tr") == [])
        assert "Reading" in page.text("#notices") and f"at={asked}&" in page.copy_link()
    wait_for(lambda: page.version() == asked)

    # With one of them paused, the other is asked long before the first request gives up.
    for publisher in pids(cluster, "publisher"):
        with paused(publisher):
            asked = page.version() - 1
            page.press(Keys.LEFT)
            wait_for(lambda: page.version() == asked, seconds=9)


def test_a_symbol_is_found_and_announced_once_it_joins(page, tmp_path):
    """The window is short, since a group raises no alert until its members have filled it."""
    with LocalCluster(tmp_path / "cluster", "--searchers", 1, "--window", 30) as cluster:
        start_feed(cluster, [ENERGY])
        page.open(cluster)
        page.press("/", "gs", Keys.ENTER)
        page.await_versions(1)
        page.press("/", "jp")
        assert page.texts("#matches .symbol") == ["JP"]
        start_feed(cluster, [BANKS], history_s=0, line="banks")
        page.await_text("#matches [data-key=JPM]", "in #")
        page.await_text("#alerts", "GS joined #")
        assert page.texts("#group-rows .found") == ["", "GS"]
        page.click("#alerts .visit")
        page.await_text("#members", "JPM")


def test_a_past_result_is_described_by_the_settings_that_it_had(page: Page, tmp_path: Path) -> None:
    with LocalCluster(tmp_path / "cluster", "--searchers", 1) as cluster:
        start_feed(cluster)
        page.open(cluster)
        version = page.version()
        change_settings(cluster, "market_neutral = false", "market_neutral = true")
        page.await_text("#facts", "market's move taken out")
        page.visit(cluster, f"?at={version}")
        page.await_text("#facts", f"version {version}")
        assert page.text("#facts").startswith("Names that moved together over 5 min  ·")


def test_changed_settings_reach_an_open_screen(page, tmp_path):
    with LocalCluster(tmp_path / "cluster", "--searchers", 1, "--view", "extra") as cluster:
        start_feed(cluster)
        page.open(cluster, "?view=extra")
        change_settings(cluster, "window = 300", "window = 120")
        page.await_text("#facts", "over 2 min")
        change_settings(cluster, 'name = "extra"', 'name = "other"')
        page.await_text("#notices", "This view has been removed")
        assert page.texts("#views button") == ["default", "other"]


def test_a_new_cluster_at_the_same_address_is_not_mixed_with_the_old(cluster, page):
    start_feed(cluster)
    page.open(cluster)
    link = page.copy_link()
    page.offer_positions("Symbol,Value\nJPM,5\n")
    page.use_positions()
    page.type("#search", "XOM", Keys.ENTER)
    cluster.stop()
    shutil.rmtree(cluster.folder)
    cluster.start()
    page.await_text("#toast", "Another cluster now answers")
    assert page.texts("#group-rows tr, #events li, #lines li") == []
    assert page.element("#search").get_property("value") == ""
    start_feed(cluster, [BANKS], history_s=30)
    wait_for(lambda: page.state() == "live" and page.texts("#group-rows .net") == ["+5"])
    assert page.element("#group-rows .spark-area").get_attribute("d").startswith("M0,1000V1000H")
    page.driver.get(link)
    page.await_text("#notices", "This link is to another cluster")


def test_history_that_a_restore_has_lost_leaves_the_screen(cluster, page, tmp_path):
    cluster.run("feed", write_prices(tmp_path / "prices.csv", [ENERGY], seconds=350))
    gateways = cluster.nodes("gateway")
    with paused(*pids(cluster, "gateway")):
        for gateway in gateways:
            snapshot(gateway["data"], tmp_path / gateway["name"])
    cluster.run("feed", write_prices(tmp_path / "prices.csv", [ENERGY], seconds=500))
    page.visit(cluster, f"?at={START + 450}")
    page.await_text("#members", "XOM")

    # The publishers run on, and so can tell the page.
    with paused(cluster.supervisor.pid):
        for gateway in gateways:
            os.kill(gateway["pid"], signal.SIGKILL)
        for gateway in gateways:
            os.rename(gateway["data"], tmp_path / f"lost-{gateway['name']}")
            os.rename(tmp_path / gateway["name"], gateway["data"])
    page.await_text("#notices", "after the newest version")
    assert page.texts("#group-rows tr, #related li") == []
    page.press("l")
    wait_for(lambda: START + 340 < page.version() <= START + 350)


def test_a_secured_cluster_asks_for_the_token_and_survives_the_pages_host(page, tmp_path):
    with PlannedCluster(tmp_path / "cluster") as cluster:
        start_feed(cluster)
        host = cluster.HOSTS[1]  # The plan puts publishers on the last two.
        page.driver.get(f"https://{host}:{cluster.port}/")
        wait_for(page.element("#token").is_displayed)
        page.press("wrong", Keys.ENTER)
        page.await_text("#sign-in-error", "not this cluster's")
        page.press(cluster.credential("view.token"), Keys.ENTER)
        page.await_text("#members", "XOM")
        cluster.stop_machine(host)
        page.await_versions(3)
        page.press(Keys.DOWN)
        page.await_text("#members", "JPM")


def test_a_changed_token_is_asked_for_and_signing_out_ends_the_session(page, tmp_path):
    with PlannedCluster(tmp_path / "cluster") as cluster:
        start_feed(cluster)
        page.driver.get(f"https://{cluster.HOSTS[1]}:{cluster.port}/")
        wait_for(page.element("#token").is_displayed)
        page.press(cluster.credential("view.token"), Keys.ENTER)
        page.await_text("#members", "XOM")

        token = "a^b%20c{|}" * 4
        cluster.stop()
        (cluster.folder / "credentials" / "view.token").write_text(token)
        cluster.start()
        page.await_text("#sign-in-error", "token has changed")
        page.await_text("#notices", "token is no longer accepted")
        start_feed(cluster, history_s=0)
        useless = page.driver.get_cookies()
        page.press(token, Keys.ENTER)
        wait_for(lambda: page.state() == "live")

        page.click("#sign-out")
        wait_for(lambda: page.texts("#sign-in[open]"))
        assert page.texts("#group-rows tr") == [] and page.driver.get_cookies() == useless
