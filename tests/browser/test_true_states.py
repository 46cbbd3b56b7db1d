"""The state, its cause and the place on show are true at any step, and after any outage."""

import os
import shutil

import pandas
from selenium.webdriver.common.keys import Keys

from support import LocalCluster, wait_for
from support.cluster import frozen
from support.restoring import snapshot
from support.small_market import BANKS, ENERGY, START, start_feed, write_prices

LONG_STEP = ["--searchers", 1, "--step", 30, "--window", 30]

# Each result seems to be a quarter of an hour old.
DELAY = """
const parse = JSON.parse;
JSON.parse = (text) => {
  const message = parse(text);
  if (message?.type === "result" && "age_ms" in message) message.age_ms += 900_000;
  return message;
};
"""


def start_long_steps(cluster, page):
    """Returns just after the page has got a version."""
    start_feed(cluster, history_s=1200, seconds=1800)
    page.visit(cluster)
    wait_for(lambda: page.state() == "live", 120)
    first = page.version()
    wait_for(lambda: page.version() > first and page.state() == "live", 120)


def test_a_short_outage_ends_before_the_next_version_of_a_long_step(page, tmp_path):
    with LocalCluster(tmp_path / "cluster", *LONG_STEP) as cluster:
        start_long_steps(cluster, page)
        version = page.version()
        with frozen(cluster.nodes("publisher")):
            page.await_text("#notices", "No publisher can be reached")
        wait_for(lambda: page.state() == "live")
        assert page.version() == version
        with frozen(cluster.nodes("publisher")):
            page.await_text("#notices", "No publisher can be reached")


def test_a_delayed_feed_is_late_from_its_first_result(page, tmp_path):
    with LocalCluster(tmp_path / "cluster", *LONG_STEP) as cluster:
        start_long_steps(cluster, page)
        page.driver.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": DELAY})
        page.driver.refresh()
        wait_for(page.version)
        assert page.state() == "late" and "No live feed" not in page.text("#notices")


def test_a_window_is_not_rounded_to_minutes(page, tmp_path):
    with LocalCluster(tmp_path / "cluster", "--searchers", 1, "--window", 90) as cluster:
        start_feed(cluster)
        page.open(cluster)
        assert "over 1 min 30 s" in page.text("#facts")


def test_a_lost_logs_events_and_sizes_leave_a_page_that_saw_no_rewind(page, tmp_path):
    prices = pandas.read_csv(write_prices(tmp_path / "all.csv", [ENERGY, BANKS], seconds=500))
    prices[:350].to_csv(tmp_path / "early.csv", index=False)
    prices[350:].to_csv(tmp_path / "later.csv", index=False)
    with LocalCluster(tmp_path / "cluster", "--searchers", 1) as cluster:
        cluster.run("feed", tmp_path / "early.csv", "--line", "early")
        gateways = cluster.nodes("gateway")
        cluster.stop()
        for gateway in gateways:
            snapshot(gateway["data"], tmp_path / gateway["name"])
        cluster.start()
        cluster.run("feed", tmp_path / "later.csv", "--line", "later")
        page.visit(cluster, f"?at={START + 450}")
        page.await_text("#members", "XOM")
        cluster.stop()
        for gateway in gateways:
            shutil.rmtree(gateway["data"])
            os.rename(tmp_path / gateway["name"], gateway["data"])
        cluster.start()
        page.await_text("#notices", "after the newest version")
        assert page.texts("#group-rows tr, #events li") == []
        assert page.texts("#group[data-empty=false]") == []


def test_a_link_to_a_coming_version_opens_it_when_it_comes(market, page):
    page.open(market)
    coming = page.version() + 8
    page.visit(market, f"?at={coming}")
    wait_for(lambda: page.version() == coming)
    assert page.state() == "history"


def test_history_says_what_it_opens_and_counts_versions_over_a_night(page, tmp_path):
    prices = pandas.read_csv(write_prices(tmp_path / "prices.csv", [ENERGY], seconds=1200))
    prices.loc[600:, "time"] += 50_000
    prices.to_csv(tmp_path / "prices.csv", index=False)
    with LocalCluster(tmp_path / "cluster", "--searchers", 1, "--step", 2) as cluster:
        cluster.run("feed", tmp_path / "prices.csv")
        opened = START + 50_620
        wait_for(lambda: cluster.get(f"/v1/results/{opened + 500}")[0] == 200)
        page.visit(cluster, "?at=0")
        page.await_text("#notices", "the log has no quotes for then")
        page.press(Keys.RIGHT)
        wait_for(page.version)
        page.visit(cluster, f"?at={opened + 1}")
        page.await_text("#notices", "lies between versions")
        assert page.version() == opened

        def press(selector):
            before = page.version()
            page.click(selector)
            wait_for(lambda: page.version() not in (0, before))
            return page.version()

        back = press("[data-steps='-60']")
        assert press("[data-steps='60']") == opened
        assert [press("[data-steps='-1']") for _ in range(60)][-1] == back


def test_the_chart_keeps_its_members_and_those_that_were_sought(page, tmp_path):
    names = [f"N{number}" for number in range(120)]
    prices = pandas.read_csv(write_prices(tmp_path / "prices.csv", [names], seconds=500))
    # Some begin to trade later, and so join the group.
    prices.loc[:199, names[95:]] = None
    prices.to_csv(tmp_path / "prices.csv", index=False)
    with LocalCluster(tmp_path / "cluster", "--searchers", 1, "--window", 100) as cluster:
        cluster.run("feed", tmp_path / "prices.csv")
        wait_for(lambda: cluster.get(f"/v1/results/{START + 450}")[0] == 200)
        page.visit(cluster, f"?at={START + 190}")

        def charted():
            return set(page.run(
                "return [...document.querySelectorAll('#paths .lines path')]"
                ".map((path) => path.dataset.key)"
            ))

        page.await_text("#group .summary", "95 members")
        before = charted()
        for _ in range(3):
            version = page.version()
            page.click("[data-steps='60']")
            wait_for(lambda: page.version() == version + 60)
            wait_for(lambda: page.texts("#group[data-old=false][data-empty=false]"))
        page.await_text("#group .summary", "120 members")
        assert len(before) == 30 and charted() == before

        sought = next(name for name in names[95:] if name not in before)
        page.press("/", sought, Keys.ENTER)
        wait_for(lambda: sought in charted())
        clicked = next(name for name in page.texts("#members .symbol") if name not in charted())
        page.run(f"document.querySelector('#members [data-key={clicked}]').click()")
        wait_for(lambda: clicked in charted())
        assert sought in charted()
        page.select("#chart-limit", "80")
        wait_for(lambda: len(charted()) == 80)


def test_each_of_two_crowds_has_a_button_that_opens_it(page, tmp_path):
    first, second = [f"A{number}" for number in range(16)], [f"B{number}" for number in range(11)]
    others = [f"S{number}" for number in range(300)]
    prices = pandas.read_csv(write_prices(tmp_path / "a.csv", [ENERGY], first + second + others))
    crowded = pandas.read_csv(write_prices(tmp_path / "b.csv", [first, second]))
    for names, row in ((first, 400), (second, 414)):
        prices.loc[row:, names] = crowded.loc[row:, names] - crowded.loc[row] + prices.loc[row]
    prices.to_csv(tmp_path / "prices.csv", index=False, float_format="%.4f")
    with LocalCluster(tmp_path / "cluster", "--searchers", 1, "--view", "new,emerging") as cluster:
        cluster.spawn("feed", tmp_path / "prices.csv", "--live-from", START + 395)
        page.open(cluster)
        wait_for(lambda: page.texts("#crowd[title^=B], #crowd [title^=B]"), 120)
        for letter in "BA":
            # A change of view reads the crowds anew, so the button may be a moment away.
            button = f"document.querySelector('#crowd [title^={letter}]')"
            wait_for(lambda: page.run(f"const one = {button}; one?.click(); return one !== null"))
            wait_for(lambda: {one[0] for one in page.texts("#members .symbol")} - {"S"} == {letter})
