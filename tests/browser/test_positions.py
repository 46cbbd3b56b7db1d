"""Loading a book. web/test/positions.test.js has many more sheets than are tried here."""

import re
from urllib.parse import urlsplit

import pytest
from selenium.webdriver.common.keys import Keys

from support import wait_for

RIGHT = ["", "2", "80,000", "65,000", "+15,000", "145,000"]
TOTALS = "#columns .totals tr:last-child td"
IN_ENERGY = "#group-rows tr:first-child :is(.net, .gross)"

SIGN = {"side": "The value's sign"}

# Each is long 80,000 and short 65,000: its text, its encoding and the answers that it needs.
SHEETS = [
    ("Ticker,% Market Value,Market Value\nXOM,4,80000\nCVX,-3,-65000", "utf-8-sig", SIGN),
    ("Symbol\tSide\tValue\nXOM\tLong\t80000\nCVX\tShort\t65000", "utf-16", {}),
    ("Symbol,Buy/Sell,Value\nXOM,Buy,£80000\nCVX,Sell,£65000", "cp1252", {}),
    ("Symbol;Qty;Value\nXOM;8;80\xa0000 €\nCVX;-6;65\xa0000 €", "cp1252", {"side": "Qty"}),
    ("Symbol,Value ($000)\nXOM,80\nXOM Total,80\nCVX,-65\nTotal Long,80\n,15", "utf-8", {}),
    ("Symbol,Value (M)\nXOM,80\nCVX,-65", "utf-8", {"scale": "Thousands"}),
    ("Symbol,Value\nXOM,80000\nCVX,–65000", "cp1252", {"encoding": "Windows, Western European"}),
    ("Symbol,Shares,Price\nXOM,800,£100\nCVX,-500,£130", "cp1252", {}),
    (
        "Symbol,Long Market Value,Short Market Value\nXOM,80000,0\nCVX,0,65000",
        "utf-8",
        {"amount": "Long Market Value", "shorts": "Short Market Value"},
    ),
    (
        "Symbol,Name,Cost\nKO,Cola,1\n\nTicker,Value\nXOM,80000\nCVX,-65000",
        "utf-8",
        {"table": "Line 4: Ticker, Value"},
    ),
]


@pytest.fixture
def page(page, market):
    page.open(market)
    return page


def give_answers(page, answers):
    """The dialog must wait for each."""
    for role, answer in answers.items():
        assert not page.element("#use-positions").is_enabled()
        assert page.texts(f"[data-asked=true] [id='choose-{role}']"), role
        page.choose(role, answer)


def test_sheets_give_the_right_money_or_wait_for_a_choice(page):
    for text, encoding, answers in SHEETS:
        page.offer_positions(text, encoding)
        give_answers(page, answers)
        wait_for(lambda: page.texts(TOTALS) == RIGHT)
        page.use_positions()
        assert page.texts(IN_ENERGY) == ["+15.0K", "145K"]
        page.click("#clear-positions")


def test_signs_that_only_windows_1252_tells_apart_are_not_taken_for_one(page):
    for text in ("Symbol,Value\nXOM,£80\nCVX,€65", "Symbol,Shares,Price\nXOM,8,£10\nCVX,5,€13"):
        page.offer_positions(text, "cp1252")
        assert not page.element("#use-positions").is_enabled()
        page.choose("encoding", "Windows, Western European")
        page.await_text("[data-asked=true] .question", "in one currency?")
        assert not page.element("#use-positions").is_enabled()
        page.press(Keys.ESCAPE)
    page.offer_positions("Symbol,Value\nXOM,–80\nCVX,–65", "cp1252")
    assert not page.element("#use-positions").is_enabled()
    page.choose("encoding", "Windows, Western European")
    wait_for(lambda: page.texts(TOTALS) == ["", "2", "0", "145", "−145", "145"])


def test_a_new_layout_is_confirmed_once_and_never_by_enter_alone(page):
    page.offer_positions("Symbol,Value\nXOM,80")
    assert page.text("#use-positions") == "Confirm columns and use"
    assert page.run("return document.activeElement.id") == "choose-symbol"
    page.press(Keys.ESCAPE)

    page.offer_positions("Symbol,Richtung,Value\nXOM,Kauf,80\nCVX,Verkauf,-60\nCOP,Verkauf,5")
    give_answers(page, {"side": "Richtung", "side:Kauf": "Long", "side:Verkauf": "Short"})
    page.use_positions()
    assert page.texts(IN_ENERGY) == ["+15", "145"]
    page.press("a")
    page.click("#remember")
    page.driver.refresh()
    page.await_text("#group-rows", "XOM")
    page.offer_positions("Symbol,Richtung,Value\nXOM,Verkauf,7")
    assert page.text("#use-positions") == "Use these positions"
    page.press(Keys.ENTER)
    assert page.texts(IN_ENERGY) == ["−7", "7"]
    page.offer_positions("Symbol,Richtung,Value\nXOM,Leerverkauf,7")
    give_answers(page, {"side:Leerverkauf": "Short"})


def test_a_layout_that_was_confirmed_without_shorts_asks_about_the_first(page):
    longs = "Side,Symbol,Market Value\nLong,XOM,110000\n,CVX,230000"
    page.offer_positions(longs)
    give_answers(page, {"side:": "Long"})
    page.use_positions()
    page.offer_positions(f"{longs}\nShort,COP,50000\n,APA,470000")
    assert "For the first time, “Side” is “Short”" in page.text("#columns .layout")
    assert not page.element("#use-positions").is_enabled()
    page.choose("fill", "As above, but for symbols")
    page.use_positions()
    assert page.texts(".books .book-net") == ["−180K"]

    longs = "Symbol,IsShort,Market Value\nXOM,0,110000"
    page.offer_positions(longs)
    give_answers(page, {"shorts": "No column of their own", **SIGN})
    page.use_positions()
    page.offer_positions(f"{longs}\nCVX,1,50000")
    give_answers(page, {"shorts": "No column of their own", "side": "IsShort",
                        "side:0": "Long", "side:1": "Short"})
    page.use_positions()
    assert page.texts(".books .book-net") == ["+60.0K"]


def test_enter_accepts_a_known_layout_that_was_opened_before_the_feeds_symbols_came(page):
    page.offer_positions("Symbol,Value\nXOM,80\nCVX,-5")
    page.use_positions()
    page.press("a")
    page.click("#remember")
    page.driver.execute_cdp_cmd("Network.enable", {})
    page.driver.execute_cdp_cmd("Network.setBlockedURLs", {"urls": ["*/v1/symbols*"]})
    try:
        page.driver.refresh()
        page.await_text("#group-rows", "XOM")
        page.pick_file("Symbol,Value\nXOM,-7", "utf-8", "book.csv")
        page.await_text("#columns .doubts", "not known yet")
    finally:
        page.driver.execute_cdp_cmd("Network.setBlockedURLs", {"urls": []})
    wait_for(page.element("#use-positions").is_enabled)
    page.press(Keys.ENTER)
    assert page.texts(IN_ENERGY) == ["−7", "7"]


def test_the_preview_follows_a_change_of_column_and_cancel_changes_nothing(page):
    page.offer_positions("Symbol,Value,Risk\nXOM,100,7\nTotal,100,7")
    read_as = "#columns .preview td:nth-child(2)"
    assert page.texts(read_as) == ["+100", "no instrument"]
    assert page.texts(IN_ENERGY) == ["–", "–"]
    give_answers(page, SIGN)
    page.use_positions()
    page.click("#change-columns")
    page.choose("amount", "Risk")
    assert page.texts(read_as) == ["+7", "no instrument"]
    page.press(Keys.ESCAPE)
    assert page.texts(IN_ENERGY) == ["+100", "100"]


def test_positions_in_no_instrument_are_named_and_count_only_on_request(page):
    page.offer_positions("Symbol,Value\nXOM US Equity,80000\nBRK B,-65000\npg,5000\nCVX,50000")
    page.use_positions()
    assert page.texts(".books .book-gross") == ["55.0K"]
    assert "Not counted, as no instrument matches: XOM US Equity" in page.text(".unmatched")
    page.click("#change-columns")
    page.choose("unmatched", "Count")
    page.use_positions()
    words = "2 symbols, net +15,000, gross 145,000 (73%): XOM US EQUITY, BRK B."
    assert words in page.text("#positions .unmatched")


def test_any_row_can_be_left_out_or_counted(page):
    def tick(place):
        page.click(f"#columns .preview tr:nth-child({place}) .counts")

    rows = [f"S{number},0" for number in range(150)]
    page.offer_positions("\n".join(["Symbol,Value", "XOM,80", "Total SA,7", *rows, "CVX,-65"]))
    tick(2)
    assert page.texts(TOTALS)[-2:] == ["+22", "152"]
    page.type("#from-line", "154", Keys.ENTER)
    tick(1)
    page.use_positions()
    assert page.texts(IN_ENERGY) == ["+80", "80"]


def test_books_are_kept_apart(page):
    page.offer_positions("Book,Symbol,Value\nAlpha,XOM,80000\nBeta,XOM,-65000")
    page.use_positions()
    assert page.texts(".books .book-name") == ["All books", "Alpha", "Beta"]
    assert page.texts(".books .book-net") == ["+15.0K", "+80.0K", "−65.0K"]
    assert page.texts(IN_ENERGY) == ["+15.0K", "145K"]
    page.click(".books li:last-child button")
    assert page.texts(IN_ENERGY) == ["−65.0K", "65.0K"]


def test_sums_and_repeats_wait_for_the_user(page):
    page.offer_positions("Symbol,Value\nXOM,400\nXOM,600\nXOM,-200")
    assert "Equal to a sum of its symbol's rows: line 2 (XOM +400)" in page.text("#columns .doubts")
    give_answers(page, {"sums": "Leave out", "repeats": "Add longs and shorts apart"})
    page.use_positions()
    assert page.texts(IN_ENERGY) == ["+400", "800"]
    assert "not netted within a book. Left out: 1 row." in page.text("#positions .reading")
    page.click("#change-columns")
    page.choose("repeats", "Add them")
    page.use_positions()
    assert page.texts(IN_ENERGY) == ["+400", "400"]


def requests_of(page):
    """What the page has asked since the last call, with the versions taken out."""
    asked = set()
    for method, parameters in page.traffic():
        if method == "Network.webSocketFrameSent":
            assert parameters["response"]["payloadData"] == "time, moves"
        request = parameters.get("request", {"method": "GET", "url": parameters.get("url", "")})
        if method.endswith(("WillBeSent", "webSocketCreated")) and "//" in request["url"][:8]:
            url = urlsplit(request["url"])
            assert request["method"] in ("GET", "OPTIONS") and url.hostname == "127.0.0.1"
            asked.add(re.sub(r"(&base=)?\b\d{10}\b", "", f"{url.path}?{url.query}"))
    return {request for request in asked if request.startswith("/v1/")}


def test_positions_are_not_stored_and_change_no_request(page):
    def browse():
        page.await_versions(4)
        for key in (Keys.DOWN, Keys.LEFT, Keys.UP):
            page.press(key)
            wait_for(lambda: all(page.texts(":is(#group, #related) .as-of")))
        return requests_of(page)

    without = browse()
    assert any("followers" in request for request in without)
    assert any("lean=true" in request for request in without)

    page.press("l")
    wait_for(lambda: page.state() == "live")
    page.offer_positions("My book\n\nTicker;Value\nxom;1.250.000,00\nCVX;(500.000)\nXOM;250.000\n")
    page.choose("repeats", "Add them")
    page.use_positions()
    assert "read as money, not shares" in page.text("#positions .reading")
    assert page.texts("#group-rows .net") == ["+1.00M", "–", "–"]
    assert page.texts("#group-rows .gross") == ["2.00M", "–", "–"]
    wait_for(lambda: page.texts("#members .symbol")[:2] == ["XOM", "CVX"])
    # These two are asked on a timer, which may not have fired the first time.
    timed = r"/v1/(symbols|cluster)\?(&?(cluster=[0-9a-f]*|view=default|version=))*"
    assert {request for request in browse() - without if not re.fullmatch(timed, request)} == set()
    assert page.run("return localStorage.length + sessionStorage.length + document.cookie") == "0"


def test_a_crowded_book_alerts_and_is_remembered_only_on_request(page):
    page.driver.execute_cdp_cmd("Browser.grantPermissions", {"permissions": ["notifications"]})
    page.run(
        "window.told = [];"
        "window.Notification = class extends Notification {"
        "  constructor(title, options) { super(title, options); told.push(title); } };"
    )
    page.offer_positions("Book,Symbol,Value\nAlpha,XOM,80\nAlpha,KO,20\nBeta,JPM,-5\nBeta,KO,95")
    page.use_positions()
    page.press("/", "ko", Keys.ENTER, "a")
    page.click("#alert-desktop")
    page.type("#alert-share", "50", Keys.TAB)
    page.click("#remember")
    page.press(Keys.ESCAPE)
    page.await_versions(3)
    assert page.texts("#alerts .text") == page.run("return told") == ["#1 holds 80% of Alpha"]
    page.click("#alerts .dismiss")
    page.await_versions(2)
    assert page.texts("#alerts li") == []

    page.driver.refresh()
    page.await_text("#alerts", "#1 holds 80% of Alpha")
    assert page.texts("#watched .symbol") == ["KO"] and page.texts(IN_ENERGY) == ["+80", "80"]
    page.press("a")
    page.click("#remember")
    assert page.run("return localStorage.length") == 0


def test_a_dismissed_alert_returns_for_new_positions_and_for_a_new_limit(page):
    def set_limit(percent):
        page.click("#show-preferences")
        page.element("#alert-share").clear()
        page.type("#alert-share", percent, Keys.TAB)
        page.press(Keys.ESCAPE)

    def dismiss(text):
        page.await_text("#alerts", text)
        page.click("#alerts .dismiss")
        page.await_versions(2)
        assert page.texts("#alerts li") == []

    page.offer_positions("Symbol,Value\nXOM,45\nKO,55")
    page.use_positions()
    set_limit("40")
    dismiss("#1 holds 45% of the book")
    page.offer_positions("Symbol,Value\nXOM,95\nKO,5")
    page.use_positions()
    dismiss("#1 holds 95% of the book")
    set_limit("90")
    dismiss("#1 holds 95% of the book")
