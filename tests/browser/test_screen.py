"""What a user does with the screen while all is well."""

import codecs
import csv
import functools
import http.server
import json
import re
import threading

import pytest
from selenium.webdriver.common.action_chains import ActionChains
from selenium.webdriver.common.keys import Keys

from support import LocalCluster, wait_for
from support.small_market import ENERGY, FORMULA, HOSTILE, MARKUP, start_feed

LAYOUT = """
return [...document.querySelectorAll("#top > *, .panel, #groups th, #group figure")]
  .map((element) => element.getBoundingClientRect().toJSON());
"""

CUT_LABELS = """
return [...document.querySelectorAll("#heat .labels span")].filter((label) => {
  const text = document.createRange();
  text.selectNodeContents(label);
  return text.getBoundingClientRect().left < label.getBoundingClientRect().left - 0.5;
}).map((label) => label.textContent);
"""

# Where the bold path ends and how much the axis spans, in basis points, and the heading.
MEAN_END = """
const levels = [...document.querySelectorAll("#paths .levels span")].map((l) => +l.dataset.key);
const down = document.querySelector("#paths .mean").getAttribute("d").split(",").at(-1) / 1000;
const span = levels[0] - levels.at(-1);
return [levels[0] - down * span, span, document.querySelector("#group .summary").textContent];
"""


def test_groups_update_in_place_and_open_by_keyboard(market, page):
    page.open(market)
    assert page.texts("#group-rows .size") == ["6", "5", "4"]
    assert page.texts("#group-rows .sector-name")[:2] == ["Energy", ""]
    wait_for(lambda: page.texts("#members .symbol") == ENERGY)
    assert sorted(page.texts("#heat .labels span")) == ENERGY
    assert len(page.texts("#paths .lines path")) == len(ENERGY)
    assert page.texts("#turnover .count") == ["0", "0"]

    page.press(Keys.DOWN)
    page.await_text("#members", "JPM")
    row, layout = page.element("#group-rows tr[aria-current=true] .id"), page.run(LAYOUT)
    page.await_versions(4)
    assert page.driver.switch_to.active_element == row
    assert page.run(LAYOUT) == layout
    page.press(Keys.ESCAPE)
    assert not page.element("#group").is_displayed()


def test_search_and_views(market, page):
    page.open(market)
    page.press("/", "cola")
    assert page.texts("#matches li:first-child > *") == ["KO", "Cola", "in no group"]
    page.press(Keys.ESCAPE, "/", "jp", Keys.DOWN, Keys.ENTER)
    page.await_text("#members [aria-current=true]", "JPM")
    page.await_text("#paths .readout", "JPM")
    assert page.texts("#group-rows .found") == ["", "JPM", ""]

    # PG is in no group and not in the names file.
    page.press("/", "pg", Keys.ENTER)
    page.await_text("#watched li:first-child", "PG in no group")
    assert not page.element("#group").is_displayed()
    page.press("/", "nope", Keys.ENTER)
    page.await_text("#watched li:first-child", "NOPE not seen in the feed")
    page.click("#watched [data-key=JPM] .find")

    page.press("v")
    page.await_text("#facts", "0.99")
    assert page.element("#no-groups").is_displayed()
    page.driver.back()
    page.await_text("#members", "JPM")


def test_hostile_symbols_names_and_sectors_stay_text(market, page, tmp_path):
    page.open(market)
    page.press("/", MARKUP, Keys.ENTER)
    wait_for(lambda: page.texts("#members .symbol") == sorted(HOSTILE))
    assert "<script>alert(2)</script>" in page.text("#members .name")
    assert page.texts("#group-rows .sector-name")[2] == MARKUP
    page.offer_positions(f"Symbol,Value,{MARKUP}\nXOM,{MARKUP}\n")
    page.await_text("#columns .doubts", f"Line 2 is unreadable: “{MARKUP}” is not a number")
    assert page.texts("body img, body script") == []


def test_history_is_marked_holds_still_links_and_downloads(market, page, tmp_path):
    page.open(market)
    page.await_versions(3)
    page.press(Keys.LEFT)
    at = int(wait_for(lambda: re.search(r"at=(\d+)", page.driver.current_url))[1])
    wait_for(lambda: page.version() == at)
    page.press(Keys.LEFT, Keys.LEFT, Keys.RIGHT)
    wait_for(lambda: f"at={at - 1}&" in page.driver.current_url and page.version() == at - 1)
    wait_for(lambda: market.latest()["version"] > at + 3)
    assert (page.version(), page.text("#state")) == (at - 1, "HISTORY")
    assert page.driver.title.startswith("HISTORY") and "Not live" in page.text("#notices")

    page.open(market, f"?at={at}&group=2", "history")
    page.await_text("#members", "JPM")
    stored = json.loads(market.get(f"/v1/results/{at}")[1])["groups"]
    moves = [float(text.replace("−", "-")) for text in page.texts("#group-rows .move")]
    assert all(abs(a - b["return_bp"]) < 0.06 for a, b in zip(moves, stored, strict=True))
    page.press("d")
    download = tmp_path / f"comove-default-{at}.csv"
    wait_for(lambda: download.exists() and download.stat().st_size)
    assert download.read_bytes().startswith(codecs.BOM_UTF8)
    symbols = [row["symbol"] for row in csv.DictReader(download.read_text().splitlines())]
    assert symbols[:6] == ENERGY and f"'{FORMULA}" in symbols

    page.press("l")
    wait_for(lambda: page.state() == "live" and page.version() > at + 3)
    page.press("g")
    page.type("#time", "01012020", Keys.ENTER)
    page.await_text("#notices", "there is no result for 1 Jan 2020")
    assert page.state() == "history" and page.version() <= at
    # Which versions of the feed's history get a result is a race, and there may be no gap.
    gaps = json.loads(market.get(f"/v1/events?from={page.version()}&to={at}")[1])["gaps"]
    page.await_text("#events .remarks", "Not known" if gaps else "No group has formed")
    assert not page.element("#earlier-events").is_displayed()


@pytest.mark.parametrize(
    "query, words",
    [
        ("?view=typo", "no view “typo”"),
        ("?view=typo&at=1700000000", "no view “typo”"),
        ("?at=15:30", "time, “15:30”, is not a version"),
        ("?at=1700000000000", "is not a version"),
        ("?group=x", "group, “x”, is not a number"),
        ("?cluster=0&group=1", "another cluster"),
        ("?at=1700000000&group=1", "the log has no quotes for then"),
        ("?at=4000000000", "after the newest version"),
    ],
)
def test_a_link_that_cannot_be_followed_opens_nothing_else(market, page, query, words):
    wait_for(market.latest)
    page.visit(market, query)
    page.await_text("#notices", words)
    assert (page.text("#state"), page.texts("#group-rows tr")) == ("NO RESULT", [])
    page.press("/", "xom")
    page.await_text("#matches li:first-child .where", "no result to look in")
    page.press(Keys.ESCAPE, "l")
    if "typo" in query:
        page.click("#views button")
    wait_for(lambda: page.state() == "live")


def test_everything_fits_in_1280_pixels(market, page):
    page.driver.set_window_size(1280, 800)
    page.open(market)
    page.offer_positions("Symbol,Value\nXOM,1\n")
    page.use_positions()
    page.press("/", MARKUP, Keys.ENTER)
    page.await_text("#heat .labels", "__proto__")
    page.run("document.getElementById('sign-out').hidden = false")
    assert page.element("#top").size["height"] < 50
    assert page.element("#groups .col-members").size["width"] > 200
    assert page.run(CUT_LABELS) == []


def test_the_heat_maps_readout_is_of_the_pair_under_the_pointer(market, page):
    page.open(market)
    page.await_text("#heat .labels", "XOM")
    ActionChains(page.driver).move_to_element(page.element("#heat .cells")).perform()
    assert wait_for(lambda: page.text("#heat .readout")).split()[0] in ENERGY
    page.press(Keys.DOWN)
    page.await_text("#heat .labels", "JPM")
    assert not set(page.text("#heat .readout").split()) & set(ENERGY)


def test_a_page_from_another_origin_cannot_read(market, page, tmp_path):
    try_reading = """
    const [host, done] = arguments;
    const socket = new WebSocket(`ws://${host}/v1/stream`);
    Promise.all([
      new Promise((end) => { socket.onmessage = socket.onclose = ({type}) => end(type); }),
      fetch(`http://${host}/v1/cluster`).then(() => "read", () => "refused"),
    ]).then(done);
    """
    host = f"127.0.0.1:{market.port}"
    page.open(market)
    assert page.driver.execute_async_script(try_reading, host) == ["message", "read"]

    handler = functools.partial(http.server.SimpleHTTPRequestHandler, directory=tmp_path)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as site:
        threading.Thread(target=site.serve_forever, daemon=True).start()
        page.driver.get(f"http://127.0.0.1:{site.server_port}/")
        site.shutdown()
    assert page.driver.execute_async_script(try_reading, host) == ["close", "refused"]
    assert "CORS" in str(page.faults())


def test_enter_never_takes_a_short_symbol_for_part_of_another_stock(market, page):
    page.open(market)
    meant = {"ol": "OL", "COLA": "COLA", "xo": "XO", "xom": "XOM", "cola": "KO", "cvx oil": "CVX"}
    for typed, watched in meant.items():
        page.press("/", typed, Keys.ENTER)
        assert page.texts("#watched .symbol")[0] == watched


def test_the_page_fits_a_phone_and_a_laptop_shows_joiners_and_leavers(market, page):
    page.open(market)
    page.await_text("#members", "XOM")
    page.set_viewport(1366, 650)
    panel = page.element("#group").rect
    for side in ("joined", "left"):
        box = page.element(f"#turnover .{side}").rect
        assert box["height"] > 40 and box["y"] + box["height"] <= panel["y"] + panel["height"]
    page.set_viewport(360, 740)
    for selector in ("html", "main", "#groups"):
        box = page.element(selector)
        assert box.get_property("scrollWidth") <= box.get_property("clientWidth") <= 360, selector


def test_a_group_of_2000_keeps_a_small_page_and_its_scroll(page, tmp_path):
    with LocalCluster(tmp_path / "cluster", "--searchers", 1) as cluster:
        start_feed(cluster, [[f"S{number:04}" for number in range(2000)]], seconds=600)
        page.open(cluster)
        page.await_text("#group .summary", "2,000 members")
        end, span, heading = page.run(MEAN_END)
        assert abs(end - float(heading.split()[-2].replace("−", "-"))) < 0.1 + span / 1000
        page.press("/", "s1500", Keys.ENTER)
        page.await_text("#members [aria-current=true]", "S1500")
        wait_for(lambda: re.fullmatch(r"S1500 .?[\d,.]+ bp", page.text("#paths .readout")))
        assert page.texts("#heat [aria-current=true][data-named=true]") == ["S1500"]
        assert len(page.texts("#paths .lines path")) == 30
        page.run("document.getElementById('members').scrollTop -= 2000")
        wait_for(lambda: "S1500" not in page.texts("#members .symbol"))
        in_sight, as_of = page.texts("#members .symbol"), page.text("#group .as-of")
        wait_for(lambda: page.text("#group .as-of") != as_of)
        assert page.texts("#members .symbol") == in_sight
        assert len(page.texts("main *")) < 1000
