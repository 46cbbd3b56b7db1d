"""What the browser stores, and what one tab does to another."""

import json
import statistics
from urllib.parse import urlsplit

import pytest
from selenium.webdriver.common.keys import Keys

from support import wait_for
from support.page import Page
from support.planned import PlannedCluster
from support.small_market import start_feed

IN_ENERGY = "#group-rows tr:first-child :is(.net, .gross)"
BLOCKED = {"profile.default_content_setting_values.cookies": 2}
COUNT_WRITES = """
    const { setItem } = Storage.prototype;
    window.writes = 0;
    Storage.prototype.setItem = function (...item) { ++writes; setItem.apply(this, item); };
"""

# As release 0.3.0 stored it.
VERSION_1 = {
    "watched": ["KO", "JPM"],
    "share": 0.5,
    "desktop": False,
    "holdings": {
        "name": "old.csv",
        "loaded": 1_700_000_000,
        "meaning": "“Value” is read as money, not shares.",
        "positions": [
            {"line": 2, "symbol": "XOM", "value": 600, "book": "Alpha", "currency": ""},
            {"line": 3, "symbol": "XOM", "value": -200, "book": "Alpha", "currency": ""},
            {"line": 4, "symbol": "CVX", "value": -100, "book": "Beta", "currency": ""},
        ],
    },
}


@pytest.fixture(scope="module")
def secured(tmp_path_factory):
    """It is planned for so many screens that one of its hosts has two publishers."""
    with PlannedCluster(tmp_path_factory.mktemp("secured"), "--screens", 15_000) as cluster:
        start_feed(cluster)
        yield cluster


@pytest.fixture
def blocked(tmp_path):
    """A browser that lets no site store anything, cookies included."""
    page = Page(tmp_path, BLOCKED)
    try:
        yield page
        assert page.faults() == []
    finally:
        page.driver.quit()


def load(page, value, name="book.csv"):
    page.offer_positions(f"Symbol,Value\nXOM,{value}", name=name)
    page.use_positions()


def toggle_remember(page):
    page.click("#show-preferences")
    page.click("#remember")
    page.press(Keys.ESCAPE)


def watch(page, symbol):
    page.type("#search", symbol, Keys.ENTER)


def reload(page):
    page.driver.refresh()
    wait_for(lambda: page.texts(IN_ENERGY))


def sign_in(page, cluster, address):
    page.driver.get(address)
    wait_for(page.element("#token").is_displayed)
    page.press(cluster.credential("view.token"), Keys.ENTER)
    page.await_text("#members", "XOM")


def addresses_on_one_host(page):
    publishers = page.run("return fetch('/v1/cluster').then((one) => one.json())")["publishers"]
    host = statistics.mode(urlsplit(address).hostname for address in publishers)
    return [address for address in publishers if urlsplit(address).hostname == host]


def test_a_tab_stores_only_what_was_changed_in_it(market, page):
    page.open(market)
    load(page, 100)
    toggle_remember(page)
    first, second = page.new_tab()
    page.open(market)
    page.go_to_tab(first)
    load(page, 200, "newer.csv")
    watch(page, "PG")

    page.go_to_tab(second)
    page.await_text("#remembered", "newer.csv")
    watch(page, "KO")
    page.click(".books button")
    page.click("#clear-positions")
    reload(page)
    assert page.texts(IN_ENERGY) == ["+200", "200"]
    assert page.texts("#watched .symbol") == ["KO", "PG"]

    page.click("#clear-positions")
    reload(page)
    assert page.texts(IN_ENERGY) == ["–", "–"]


def test_no_tab_stores_anything_once_remember_is_unticked(market, page):
    page.open(market)
    load(page, 100)
    toggle_remember(page)
    first, second = page.new_tab()
    page.open(market)
    toggle_remember(page)
    page.go_to_tab(first)
    wait_for(lambda: not page.element("#remember").is_selected())
    watch(page, "KO")
    load(page, 200)
    assert page.run("return localStorage.length") == 0


def test_remember_ticked_in_an_empty_tab_keeps_the_positions_of_another(market, page):
    page.open(market)
    load(page, 100)
    watch(page, "PG")
    first, _ = page.new_tab()
    page.open(market)
    page.run(COUNT_WRITES)
    toggle_remember(page)
    assert page.run("return writes") == 1, "a second could undo what the first tab has added"
    page.go_to_tab(first)
    wait_for(page.element("#remember").is_selected)
    reload(page)
    assert page.texts(IN_ENERGY) == ["+100", "100"] and page.texts("#watched .symbol") == ["PG"]


def test_remember_is_not_ticked_over_positions_that_a_reload_would_lose(market, page):
    page.open(market)
    load(page, 100, "first.csv")
    first, _ = page.new_tab()
    page.open(market)
    load(page, 200, "second.csv")
    toggle_remember(page)
    page.go_to_tab(first)
    page.await_text("#remembered", "This tab's first.csv is not")
    assert not page.element("#remember").is_selected()
    toggle_remember(page)
    reload(page)
    assert page.texts(IN_ENERGY) == ["+100", "100"]


def test_version_2_of_the_storage_opens_whole(market, page):
    page.open(market)
    kept = {**VERSION_1, "holdings": {**VERSION_1["holdings"], "nets": False}}
    page.run("localStorage.setItem('comove-interests-2', arguments[0])", json.dumps(kept))
    reload(page)
    assert page.texts(IN_ENERGY) == ["+300", "900"]
    assert page.texts("#watched .symbol") == ["KO", "JPM"]
    assert page.element("#remember").is_selected()
    page.await_text("#alerts", "#1 holds 100% of Alpha")
    assert json.loads(page.run("return localStorage['comove-interests-2']")) == kept


def test_a_file_that_release_0_5_0_remembered_keeps_its_figures_and_can_be_read_anew(market, page):
    source = {
        "bytes": "Book,Symbol,Value,Risk\nAlpha,XOM,1,600\nAlpha,XOM,1,-200\nBeta,CVX,1,-100",
        "encoding": "utf-8",
        "picked": {"amount": 3, "side": -1, "date": -1},
        "answers": {"netting": "net"},
        "ticks": {},
    }
    kept = {**VERSION_1, "holdings": {**VERSION_1["holdings"], "nets": True, "source": source}}
    page.open(market)
    page.run("localStorage.setItem('comove-interests-2', arguments[0])", json.dumps(kept))
    reload(page)
    assert page.texts(IN_ENERGY) == ["+300", "500"]
    page.click("#change-columns")
    page.await_text("#columns .doubts", "several rows")
    page.choose("repeats", "Add them")
    page.use_positions()
    assert page.texts(IN_ENERGY) == ["+300", "500"]


def test_a_file_that_is_not_used_leaves_the_positions(market, page):
    page.open(market)
    load(page, 100)
    toggle_remember(page)
    page.pick_file("PK\x03\x04", name="book.xlsx")
    page.await_text("#positions .error", "The figures are still of book.csv")
    page.offer_positions("Symbol,Value\nCVX,7", name="other.csv")
    page.press(Keys.ESCAPE)
    page.click("#change-columns")
    assert page.text("#columns .file") == "book.csv"
    reload(page)
    assert page.texts(IN_ENERGY) == ["+100", "100"]


def test_version_1_of_the_storage_opens_whole_and_is_replaced(market, page):
    page.open(market)
    page.run("localStorage.setItem('comove-interests-1', arguments[0])", json.dumps(VERSION_1))
    for watched in (["KO", "JPM"], ["PG", "KO", "JPM"]):
        reload(page)
        assert page.texts(IN_ENERGY) == ["+300", "500"]
        assert page.texts(".books .book-name") == ["All books", "Alpha", "Beta"]
        assert page.texts("#watched .symbol") == watched
        page.await_text("#alerts", "#1 holds 100% of Alpha")
        watch(page, "PG")
    assert page.run("return Object.keys(localStorage)") == ["comove-interests-2"]

    page.offer_positions("Symbol,Value\nXOM,600\nXOM,-200")
    page.choose("repeats", "Add longs and shorts apart")
    page.use_positions()
    reload(page)
    assert page.texts(IN_ENERGY) == ["+400", "800"]


def test_signing_out_ends_the_tabs_of_every_publisher_on_the_host(secured, page):
    sign_in(page, secured, f"https://{secured.HOSTS[1]}:{secured.port}/")
    addresses = addresses_on_one_host(page)
    page.driver.delete_all_cookies()
    sign_in(page, secured, addresses[0])
    load(page, 100)
    toggle_remember(page)
    tabs = []
    for address in (addresses[1], addresses[0]):
        tabs.append(page.new_tab()[0])
        page.driver.get(address)
        page.await_text("#members", "XOM")
    page.click("#sign-out")
    for tab in tabs:
        page.go_to_tab(tab)
        wait_for(lambda: page.texts("#sign-in[open]"))
        assert page.texts("#group-rows tr, .books li") == []
        assert page.run("return localStorage.length") == 0


def test_the_screen_works_with_site_data_blocked(market, blocked):
    blocked.open(market)
    assert blocked.run("try { localStorage.length } catch ({name}) { return name }")
    schemes = set()
    for _ in range(2):
        blocked.press("t")
        schemes.add(blocked.run("return document.documentElement.style.colorScheme"))
    assert schemes == {"light", "dark"}
    load(blocked, 100)
    toggle_remember(blocked)
    assert not blocked.element("#remember").is_selected()
    assert "does not let this page store" in blocked.text("#remembered")
    assert blocked.texts(IN_ENERGY) == ["+100", "100"]


def test_a_sign_in_lasts_for_its_tab_with_site_data_blocked(secured, blocked):
    sign_in(blocked, secured, f"https://{secured.HOSTS[1]}:{secured.port}/")
    blocked.await_versions(10)
    assert blocked.driver.get_cookies() == [] and blocked.texts("#sign-in[open]") == []
    blocked.click("#sign-out")
    wait_for(lambda: blocked.texts("#sign-in[open]"))


def test_positions_that_were_cleared_or_replaced_never_return(market, page):
    page.open(market)
    load(page, 100)
    toggle_remember(page)
    reload(page)
    page.click("#clear-positions")
    reload(page)
    assert page.texts(IN_ENERGY) == ["–", "–"]

    load(page, 200)
    reload(page)
    rows = [f"{'S' * 5000}{number},{number}.5" for number in range(1200)]
    page.offer_positions("\n".join(["Symbol,Value", *rows]))
    page.choose("unmatched", "Count")
    page.use_positions()
    page.await_text("#toast", "no room")
    reload(page)
    assert page.texts(".books li") == []


def test_a_remembered_file_can_be_read_anew_and_keeps_its_time(market, page):
    page.open(market)
    page.offer_positions("Symbol,Value,Risk\nXOM,£100,7", "cp1252")
    page.choose("side", "The value's sign")
    page.use_positions()
    toggle_remember(page)
    loaded = page.text("#positions .reading").split(". ")[0]
    reload(page)
    page.await_versions(2)
    page.click("#change-columns")
    wait_for(page.element("#columns").is_displayed)
    page.choose("amount", "Risk")
    page.choose("side", "The value's sign")
    page.use_positions()
    reload(page)
    assert page.texts(IN_ENERGY) == ["+7", "7"]
    assert page.text("#positions .reading").startswith(loaded)


def test_signing_out_forgets_what_the_hosts_other_publisher_remembers(secured, page):
    sign_in(page, secured, f"https://{secured.HOSTS[1]}:{secured.port}/")
    addresses = addresses_on_one_host(page)
    page.driver.delete_all_cookies()
    sign_in(page, secured, addresses[0])
    load(page, 100)
    toggle_remember(page)
    page.driver.get(addresses[1])
    page.await_text("#members", "XOM")
    page.click("#sign-out")
    wait_for(lambda: page.texts("#sign-in[open]"))
    page.driver.get(addresses[0])
    wait_for(lambda: page.texts("#sign-in[open]"))
    assert page.run("return localStorage.length") == 0

    sign_in(page, secured, addresses[0])
    load(page, 200)
    toggle_remember(page)
    reload(page)
    assert page.texts(IN_ENERGY) == ["+200", "200"]


def test_a_sign_in_in_another_tab_closes_the_dialog(secured, page):
    address = f"https://{secured.HOSTS[1]}:{secured.port}/"
    page.driver.get(address)
    wait_for(lambda: page.texts("#sign-in[open]"))
    first, _ = page.new_tab()
    sign_in(page, secured, address)
    page.go_to_tab(first)
    page.await_text("#members", "XOM")
    wait_for(lambda: not page.texts("#sign-in[open]"), 20)


def test_a_sign_in_that_gets_no_answer_says_so(secured, page):
    page.driver.get(f"https://{secured.HOSTS[1]}:{secured.port}/")
    wait_for(page.element("#token").is_displayed)
    page.run(
        "window.fetch = (url, { signal }) => new Promise((_, reject) =>"
        "  signal?.addEventListener('abort', () => reject(signal.reason)))"
    )
    page.press(secured.credential("view.token"), Keys.ENTER)
    page.await_text("#sign-in-error", "does not answer")
