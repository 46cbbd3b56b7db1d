"""What a user does with the screen while all is well."""

import csv
import functools
import http.server
import json
import re
import threading
from urllib.parse import parse_qs, urlsplit

from selenium.webdriver.common.keys import Keys

from support import LocalCluster, wait_for
from support.small_market import ENERGY, FORMULA, HOSTILE, MARKUP, start_feed

LAYOUT = """
return [...document.querySelectorAll("#top > *, .panel, #groups th, #group figure")]
  .map((element) => element.getBoundingClientRect().toJSON());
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
    assert page.texts("#matches li > *") == ["KO", "Cola", "in no group"]
    page.press(Keys.ESCAPE, "/", "jp", Keys.ENTER)
    page.await_text("#members [aria-current=true]", "JPM")
    page.await_text("#paths .readout", "JPM")
    assert page.texts("#group-rows .found") == ["", "JPM", ""]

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
    (tmp_path / "book.csv").write_text(f"Symbol,Value\nXOM,{MARKUP}\n")
    page.element("#positions-file").send_keys(str(tmp_path / "book.csv"))
    page.await_text("#positions .error", f"Line 2: “{MARKUP}” is not a number")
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
    symbols = [row["symbol"] for row in csv.DictReader(download.read_text().splitlines())]
    assert symbols[:6] == ENERGY and f"'{FORMULA}" in symbols

    page.press("l")
    wait_for(lambda: page.state() == "live" and page.version() > at + 3)
    page.press("g")
    page.element("#time").send_keys("01012020", Keys.ENTER)
    page.await_text("#notices", "there is no result for 1 Jan 2020")
    assert page.state() == "history" and page.version() <= at


def test_positions_give_exposure_and_cause_no_request(market, page, tmp_path):
    book = "\ufeffMy book\n\nTicker;Value\nxom;1.250.000,00\nCVX;(500.000)\nXOM;250.000\nKO;7,5\n"
    (tmp_path / "book.csv").write_text(book)
    # In history the page asks for nothing by itself, so any request would be the file's doing.
    page.open(market, f"?at={wait_for(market.latest)['version']}", "history")
    page.await_text("#members", "XOM")
    page.await_text("#events .note", "since")
    loading = [p["request"]["url"] for m, p in page.traffic() if m == "Network.requestWillBeSent"]
    assert {urlsplit(url).hostname for url in loading if "//" in url[:8]} == {"127.0.0.1"}

    page.element("#positions-file").send_keys(str(tmp_path / "book.csv"))
    page.await_text("#positions .reading", "read as money, not shares")
    assert page.texts("#group-rows .net") == ["+1.00M", "–", "–"]
    assert page.texts("#group-rows .gross") == ["2.00M", "–", "–"]
    assert page.texts("#members .symbol")[:2] == ["XOM", "CVX"]
    assert [p for m, p in page.traffic() if m == "Network.requestWillBeSent"] == []

    page.press("l", Keys.DOWN)
    page.await_versions(6)
    for method, parameters in page.traffic():
        if method == "Network.webSocketFrameSent":
            assert parameters["response"]["payloadData"] == "time"
        if method == "Network.requestWillBeSent":
            request = parameters["request"]
            asked = set(parse_qs(urlsplit(request["url"]).query))
            assert request["method"] == "GET"
            assert asked <= {"view", "from", "to", "limit", "or_earlier"}
    assert page.run("return localStorage.length + sessionStorage.length + document.cookie") == "0"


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


def test_a_group_of_2000_keeps_a_small_page_and_its_scroll(page, tmp_path):
    with LocalCluster(tmp_path / "cluster", "--searchers", 1) as cluster:
        start_feed(cluster, [[f"S{number:04}" for number in range(2000)]], seconds=420)
        page.open(cluster)
        page.await_text("#group .summary", "2,000 members")
        page.press("/", "s1500", Keys.ENTER)
        page.await_text("#members [aria-current=true]", "S1500")
        page.run("document.getElementById('members').scrollTop -= 2000")
        wait_for(lambda: "S1500" not in page.texts("#members .symbol"))
        in_sight, as_of = page.texts("#members .symbol"), page.text("#group .as-of")
        wait_for(lambda: page.text("#group .as-of") != as_of)
        assert page.texts("#members .symbol") == in_sight
        assert len(page.texts("body *")) < 1000
