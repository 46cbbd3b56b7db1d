"""An alert comes for each new cause, and its figure is current."""

import json

from selenium.webdriver.common.keys import Keys

from support import LocalCluster, wait_for
from support.small_market import BANKS, ENERGY, start_feed

# From now on each result lists KO in the group of this rank. Real names change groups slowly.
PLACE_KO = """
const isFirst = window.rank === undefined;
window.rank = arguments[0];
const parse = JSON.parse;
if (isFirst) JSON.parse = (text) => {
  const message = parse(text);
  if (message?.type === "result") message.groups[window.rank].members.push("KO");
  return message;
};
"""

WHOLE_RESULTS = """
window.WebSocket = class extends WebSocket {
  constructor(url, protocols) { super(String(url).replace("lean=true", "lean=false"), protocols); }
};
"""

# Work is counted, not timed, as the machine may be busy. Every look-up of a name folds its case.
COUNT_LOOKUPS = """
const fold = String.prototype.toUpperCase;
window.lookups = 0;
String.prototype.toUpperCase = function () { ++window.lookups; return fold.call(this); };
"""


def load(page, rows):
    page.offer_positions(rows)
    page.use_positions()


def set_limit(page, text, last_key=Keys.TAB):
    page.click("#show-preferences")
    page.type("#alert-share", Keys.CONTROL, "a", Keys.NULL, text, last_key)
    if last_key != Keys.ESCAPE:
        page.press(Keys.ESCAPE)


def limit_of(page):
    return page.element("#alert-share").get_property("value")


def test_a_symbol_that_changes_groups_alerts_for_each(market, page):
    page.driver.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": WHOLE_RESULTS})
    page.open(market)
    page.press("/", "KO", Keys.ENTER)
    page.await_versions(2)
    ids = page.texts("#group-rows .id")
    for rank in (0, 1, 0):
        page.run(PLACE_KO, rank)
        page.await_text("#watched", f"in {ids[rank]}")
    assert page.texts("#alerts .text") == [f"KO joined {ids[1]}", f"KO joined {ids[0]}"]


def test_an_open_alert_has_the_present_figure_or_says_that_it_is_past(market, page):
    page.open(market)
    load(page, "Symbol,Value\nXOM,12\nKO,88")
    set_limit(page, "10")
    page.await_text("#alerts", "#1 holds 12% of the book")
    load(page, "Symbol,Value\nXOM,90\nKO,10")
    wait_for(lambda: page.texts("#alerts .text") == ["#1 holds 90% of the book"])
    load(page, "Symbol,Value\nXOM,1\nKO,99")
    wait_for(lambda: page.texts("#alerts .text") == ["#1 held 90% of the book"])


def test_a_limit_is_kept_as_typed_and_a_bad_one_changes_nothing(market, page):
    page.open(market)
    load(page, "Symbol,Value\nXOM,3\nKO,997")
    set_limit(page, "0.25")
    page.await_text("#alerts", "#1 holds 0.3% of the book")
    page.press("a")
    page.click("#remember")
    page.press(Keys.ESCAPE)
    for bad in ("150", "-3"):
        page.run("document.getElementById('toast').textContent = ''")
        set_limit(page, bad, Keys.ESCAPE)
        page.await_text("#toast", "It stays at 0.25%")
        assert json.loads(page.run("return localStorage['comove-interests-2']"))["share"] == 0.0025
    page.driver.refresh()
    page.await_text("#alerts", "#1 holds 0.3% of the book")
    assert limit_of(page) == "0.25"


def test_alerts_follow_the_zone_and_stay_dismissed_over_a_change_of_view(market, page):
    page.open(market)
    load(page, "Symbol,Value\nXOM,90\nKO,10")
    set_limit(page, "50")
    page.await_text("#alerts", "holds 90%")
    hours = []
    for zone in ("UTC", "Asia/Tokyo"):
        page.select("#time-zone", zone)
        hours.append(int(page.text("#alerts .time")[:2]))
    assert (hours[0] + 9) % 24 == hours[1]
    page.click("#alerts .dismiss")
    for view, threshold in (("strict", "0.99"), ("default", "0.5")):
        page.click(f"#views [data-key={view}]")
        page.await_text("#facts", f"≥ {threshold}")
        page.await_versions(2)
    assert page.texts("#alerts li") == []


def test_a_thousand_accounts_cost_their_rows_and_not_every_name_for_each(page, tmp_path):
    names = [f"N{number}" for number in range(1000)]
    rows = [
        f"Acct {book},{names[(book + 97 * row) % 1000]},{1000 + 37 * row * row + book}"
        for book in range(1000)
        for row in range(10)
    ]
    with LocalCluster(tmp_path / "cluster", "--searchers", 1, "--window", 100) as cluster:
        groups = [names[at:at + 50] for at in range(0, 1000, 50)]
        start_feed(cluster, groups, history_s=110, seconds=900)
        page.open(cluster)
        wait_for(lambda: len(page.texts("#group-rows tr")) >= 10)
        page.offer_positions("\n".join(["Account,Symbol,Value", *rows]))
        page.use_positions()
        set_limit(page, "10")
        page.await_text("#alerts .count", "500 alerts")
        page.run(COUNT_LOOKUPS)
        # A change of book draws everything once.
        lookups = page.run(
            "window.lookups = 0; document.querySelector('.books li:last-child button').click();"
            "return window.lookups"
        )
        assert lookups < 25 * len(rows)


def test_symbols_that_differ_in_case_are_different_instruments(page, tmp_path):
    with LocalCluster(tmp_path / "cluster", "--searchers", 1) as cluster:
        start_feed(cluster, [[*ENERGY, "TPC"], [*BANKS, "TpC"]])
        page.open(cluster)
        load(page, "Symbol,Value\nTPC,100\nTpC,-7\ntpc,30\nxom,2")
        wait_for(lambda: page.texts("#group-rows .net") == ["+102", "−7"])
        page.await_text("#positions .unmatched", "no instrument matches: tpc.")
        ids = page.texts("#group-rows .id")
        for symbol, group, peer in (("TpC", ids[1], "JPM"), ("TPC", ids[0], "XOM")):
            page.press("/", symbol, Keys.ENTER)
            assert page.text("#watched li:first-child .where") == f"in {group}"
            assert page.text("#related .title") == f"With and against {symbol}"
            page.await_text("#related .with li:nth-child(-n + 6)", peer)
        assert page.texts("#group-rows .found") == ["TPC", "TpC"]
