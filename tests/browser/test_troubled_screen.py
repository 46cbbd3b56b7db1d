"""What the screen says when something is wrong."""

import contextlib
import os
import signal
import time

import pytest
from selenium.webdriver.common.keys import Keys

from support import LocalCluster, wait_for
from support.planned import PlannedCluster
from support.small_market import BANKS, ENERGY, start_feed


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
    page.await_text("#notices", "Stale")
    assert page.texts("#group-rows tr") == [], "a new screen is given no old groups"
    page.press(Keys.LEFT)
    wait_for(lambda: page.state() == "history" and page.texts("#group-rows tr"))

    page.press("l")
    feed = start_feed(cluster, history_s=0)
    wait_for(lambda: page.state() == "live")
    feed.kill()
    wait_for(lambda: page.state() == "stale" and time.time() > page.version() + 4)
    start_feed(cluster, history_s=0)
    page.await_text("#notices", "Skipped")


def test_a_thin_window_no_searchers_and_a_missing_line_are_all_announced(page, tmp_path):
    with LocalCluster(tmp_path / "cluster", "--searchers", 0) as cluster:
        start_feed(cluster, [ENERGY], history_s=60)
        page.open(cluster)
        second = start_feed(cluster, [BANKS], history_s=0, line="banks")
        page.await_text("#facts", "11 instruments")
        assert page.texts("#notices .label") == ["No searchers", "Warming up"]
        second.kill()
        page.await_text("#notices", "Sealed without banks")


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
