"""Browsing a cluster that has been fed a file, and one whose past is being deleted."""

import json
import re

import pandas
from selenium.webdriver.common.keys import Keys

from support import LocalCluster, comove, wait_for
from support.made_market import link, noise, prices_of, write_quotes
from support.small_market import BANKS, ENERGY, START, write_prices

FEBRUARY_11_AT_15_30 = 1644611400

# Rules are not checked on history, so this puts an alert into the inbox.
ADD_ALERT = """
const [ask, alerts] = [fetch, [arguments[0]]];
window.fetch = async (url, options) => String(url).includes("/v1/inbox")
  ? Response.json({ alerts, count: 1, open: 1, next: null, last: 1 }) : ask(url, options);
"""


def browsable(cluster):
    return json.loads(cluster.get("/v1/range")[1])


def test_a_screen_that_waits_for_a_file_ends_on_its_newest_version(page, tmp_path):
    with LocalCluster(tmp_path / "cluster", "--searchers", 1) as cluster:
        page.visit(cluster)
        page.await_text("#notices", "No result yet")
        page.await_text("#range", "No history yet")
        assert page.texts("#events .remarks span") == []
        cluster.run("feed", write_prices(tmp_path / "prices.csv", [ENERGY, BANKS], seconds=400))
        wait_for(lambda: page.version() >= START + 399)
        assert page.state() == "history" and "newest version" in page.text("#notices")
        page.await_text("#range", " Nov 2023")
        page.await_text("#events .remarks", "warming up")
        assert "Not known for" in page.text("#events .remarks")
        assert not page.element("#earlier-events").is_displayed()

        newest = page.version()
        page.press(Keys.LEFT)
        wait_for(lambda: page.version() == newest - 1)
        page.await_text("#members", "XOM")


def test_a_break_up_and_a_first_version_say_what_is_on_show(page, tmp_path):
    returns = noise(420, 60)
    link(returns, slice(0, 20), 0.95, since=150, until=280)
    flags = ["--searchers", 1, "--window", 60, "--min-moves", 10]
    with LocalCluster(tmp_path / "cluster", *flags) as cluster:
        cluster.run("feed", write_quotes(tmp_path / "quotes.csv", prices_of(returns)))
        page.visit(cluster)
        wait_for(lambda: page.texts("#events [data-kind=broke_up]"))
        page.click("#events [data-kind=broke_up] button")
        assert "before the event of" in page.text("#toast")
        page.click("#events [data-kind=formed] button")
        assert page.text("#toast") == ""
        page.visit(cluster, f"?at={browsable(cluster)['first']}")
        page.await_text("#notices", "No price has moved in this window.")

        # An alert of that event opens the group too.
        first = browsable(cluster)["first"]
        events = json.loads(cluster.get(f"/v1/events?from={first}")[1])["events"]
        event = next(each for each in events if each["kind"] == "broke_up")
        page.run(ADD_ALERT, {"id": 1, "burst": 1, "kind": "broke_up", "view": "default", "text": "",
                             "version": event["version"], "group": event["id"], "state": "open"})
        page.press("i")
        page.click("#inbox .visit")
        page.await_text("#members", event["sample"][0])
        assert page.version() == event["listed_at"]


def test_a_click_opens_the_time_when_a_groups_names_were_last_together(page, tmp_path):
    returns = noise(500, 20)
    link(returns, slice(0, 8), 0.95, until=150)
    link(returns, slice(2, 10), 0.95, since=350)
    with LocalCluster(tmp_path / "cluster", "--searchers", 1, "--window", 60) as cluster:
        cluster.run("feed", write_quotes(tmp_path / "q.csv", prices_of(returns)))
        page.visit(cluster)
        first = wait_for(lambda: browsable(cluster).get("first"))
        wait_for(lambda: browsable(cluster)["last"] >= first + 490)
        page.visit(cluster)
        page.await_text("#last-together", "most were last together at")
        assert re.match(r"Before it appeared at \d", page.text("#last-together"))
        page.click("#last-together button")
        wait_for(lambda: first + 150 < page.version() < first + 210)
        page.await_text("#last-together", "no stored result has most together")


def test_a_chart_over_midnight_has_dates(page, tmp_path):
    prices = write_prices(tmp_path / "prices.csv", [ENERGY], seconds=400)
    table = pandas.read_csv(prices)
    table["time"] += int(pandas.Timestamp("2023-11-15T00:00-05:00").timestamp()) - START - 250
    table.to_csv(prices, index=False)
    with LocalCluster(tmp_path / "cluster", "--searchers", 1) as cluster:
        cluster.run("feed", prices)
        page.visit(cluster)
        page.await_text("#members", "XOM")
        page.select("#time-zone", "America/New_York")
        page.await_text("#paths .times", "14 Nov 23:57:")
        assert page.text("#paths .times").count("15 Nov 00:0") == 1


def test_a_member_that_collapses_has_its_true_path_and_leaves_the_groups_move(page, tmp_path):
    prices = write_prices(tmp_path / "prices.csv", [ENERGY], seconds=400)
    table = pandas.read_csv(prices).drop(range(330, 345))
    table.loc[345:, "XOM"] *= 0.26
    table.to_csv(prices, index=False, float_format="%.4f")
    moves = 1e4 * (table.loc[399, ENERGY] / table.loc[99, ENERGY] - 1)
    with LocalCluster(tmp_path / "cluster", "--searchers", 1) as cluster:
        cluster.run("feed", prices, "--jumps", "keep")
        page.visit(cluster)
        page.await_text("#members", "XOM")
        page.point_at("#members [data-key=XOM]")
        page.await_text("#paths .readout", "XOM")
        shown = [page.text("#paths .readout").split()[1], page.text("#group-rows .move")]
    path_end, move = (float(text.replace("−", "-")) for text in shown)
    assert abs(path_end - moves["XOM"]) < 10 and abs(move - moves.median()) < 10


def test_a_group_that_rests_on_one_step_is_marked(page, tmp_path):
    prices = write_prices(tmp_path / "prices.csv", [ENERGY], loners=BANKS, seconds=400)
    table = pandas.read_csv(prices)
    table.loc[350:, BANKS] *= 1.05
    table.to_csv(prices, index=False, float_format="%.4f")
    with LocalCluster(tmp_path / "cluster", "--searchers", 1) as cluster:
        cluster.run("feed", prices)
        page.visit(cluster, f"?at={START + 399}")
        wait_for(lambda: page.texts("#group-rows .rests-on") == ["", "one step"])
        page.press(Keys.DOWN)
        page.await_text("#group .rests-on", "one step")


def test_clamped_returns_and_idle_instruments_are_counted(page, tmp_path):
    prices = write_prices(tmp_path / "prices.csv", [ENERGY], loners=["KO"], seconds=400)
    table = pandas.read_csv(prices).assign(IDLE=5)
    table.loc[350, "KO"] *= 2
    table.to_csv(prices, index=False, float_format="%.4f")
    with LocalCluster(tmp_path / "cluster", "--searchers", 1) as cluster:
        cluster.run("feed", prices)
        page.visit(cluster, f"?at={START + 399}")
        page.await_text("#inputs", "8 instruments, 1 with too few moves, 2 returns clamped")


def test_what_retention_has_deleted_says_so(page, tmp_path):
    with LocalCluster(tmp_path / "cluster", "--searchers", 1, "--window", 60) as cluster:
        cluster.stop()
        text = cluster.file.read_text()
        cluster.file.write_text(text.replace("retention_bytes = 0", "retention_bytes = 70_000_000"))
        cluster.start()
        # A file's quotes are stored well ahead of its results. Feeding it in two parts, of which
        # the second resumes, puts the first part's results into the segment that is deleted.
        market = ["--profile", "small", "--rate", 20_000, "--history", 0, "--start", START]
        for seconds in (300, 1200):
            comove("gen", *market, "--seconds", seconds, "--out", tmp_path / "quotes.csv.zst")
            cluster.run("feed", tmp_path / "quotes.csv.zst")
        wait_for(lambda: browsable(cluster)["deleted_before"])

        page.visit(cluster, f"?at={START + 2}&group=1")
        page.await_text("#notices", "deleted by retention")
        assert (page.state(), page.texts("#group-rows tr")) == ("no result", [])
        page.await_text("#range", "older versions are deleted")

        page.press(Keys.RIGHT)
        wait_for(lambda: page.version() == browsable(cluster)["first"])
        page.press(Keys.ESCAPE, Keys.DOWN)
        page.await_text("#turnover .compared", "deleted by retention")
        assert page.element("#group .uncharted").is_displayed() and page.texts("#members li")
        page.await_text("#related .empty", "deleted by retention")
        page.await_text("#positions .followers-remark", "deleted by retention")

        page.press("l")
        page.await_text("#events .remarks", "deleted by retention")
        assert not page.element("#earlier-events").is_displayed()
        oldest = wait_for(lambda: page.texts("#events li .id"))[-1]
        page.click("#events li:last-child button")
        page.await_text("#group .summary", "member")
        assert page.text("#group .title") == f"Group {oldest}"
        assert page.element("#paths").is_displayed()


def test_the_readmes_route_reaches_the_afternoon_of_11_february(market_data, page, tmp_path):
    with LocalCluster(tmp_path / "data", "--step", 60, "--trading-time") as cluster:
        file = market_data / "us_1min_2022" / "close_wide.csv.gz"
        cluster.run("feed", file)
        first, last = (browsable(cluster)[end] for end in ("first", "last"))
        stored = set()
        for start in range(first, last + 1, 3600 * 60):
            end = min(start + 3599 * 60, last)
            answer = json.loads(cluster.get(f"/v1/sizes?from={start}&to={end}")[1])
            assert {gap["cause"] for gap in answer["gaps"]} == {"no quotes"}
            stored |= {sizes["version"] for sizes in answer["sizes"]}
        bars = pandas.read_csv(file, usecols=[0]).iloc[:, 0]
        assert len(bars) == 1950
        assert stored >= {int(pandas.Timestamp(bar).timestamp()) + 60 for bar in bars}

        page.visit(cluster)
        page.await_text("#notices", "newest version")
        page.select("#time-zone", "America/New_York")
        page.await_text("#notices", "newest version, 14 Feb 2022 16:00:00 EST")
        page.await_text("#range", "History from 8 Feb 2022")

        page.press("g")
        page.type("#time", "02112022033000P", Keys.ENTER)
        wait_for(lambda: page.version() == FEBRUARY_11_AT_15_30)
        assert page.text("#clock .time") == "15:30:00" and int(page.texts(".size")[0]) > 150
        today = wait_for(lambda: page.texts("#events [data-ahead=false] .time"))
        assert "never computed" not in page.text("#events .remarks")
        assert "13:00:00" < today[0] <= "15:30:00"
        page.click("#events [data-ahead=false] button")
        page.await_text("#group .summary", "members")
        assert FEBRUARY_11_AT_15_30 - 3 * 3600 < page.version() <= FEBRUARY_11_AT_15_30
