"""Loading a book. web/test/positions.test.js has many more sheets than are tried here."""

import re
from urllib.parse import urlsplit

import pytest
from selenium.webdriver.common.keys import Keys

from support import wait_for

RIGHT = ["", "2", "80,000", "65,000", "+15,000", "145,000"]
TOTALS = "#columns .totals tr:last-child td"
IN_ENERGY = "#group-rows tr:first-child :is(.net, .gross)"

# Each is long 80,000 and short 65,000: its text, its encoding and the answers that it needs.
SHEETS = [
    ("Ticker,Market Value,Exposure (%)\nXOM,80000,4\nCVX,-65000,-3", "utf-8", {}),
    ("Ticker,% Market Value,Market Value\nXOM,4,80000\nCVX,-3,-65000", "utf-8-sig", {}),
    ("Symbol\tPosition\tValue\nXOM\tLong\t80000\nCVX\tShort\t65000", "utf-16", {}),
    ("Symbol,Buy/Sell,Value\nXOM,Buy,£80000\nCVX,Sell,£65000", "cp1252", {}),
    ("Symbol;Qty;Value;Name\nXOM;8;80\xa0000 €;é\nCVX;-6;65\xa0000 €;ü", "cp1252", {}),
    ("Symbol,Price,Amount (USD)\nXOM,100,80000\nCVX,130,-65000", "utf-8", {}),
    ("Symbol,Value ($000)\nXOM,80\nXOM Total,80\nCVX,-65\nTotal Long,80\n,15", "utf-8", {}),
    (
        "Symbol,Market Value (Local),Market Value (USD)\nXOM,80000,80000\nCVX,-9750000,-65000",
        "utf-8",
        {"amount": "Market Value (USD)"},
    ),
    ("Symbol,Value (M)\nXOM,80\nCVX,-65", "utf-8", {"scale": "Thousands"}),
    ("Symbol,Type,Value\nXOM,Long,80000\nCVX,Short,65000", "utf-8", {"side": "Type"}),
    ("Symbol,Value\nXOM,80000\nCVX,–65000", "cp1252", {"encoding": "Windows, Western European"}),
    ("Symbol,Shares,Price\nXOM,800,£100\nCVX,-500,£130", "cp1252", {}),
    (
        "Symbol,Long Market Value,Short Market Value\nXOM,80000,0\nCVX,0,65000",
        "utf-8",
        {"amount": "Long Market Value", "shorts": "Short Market Value"},
    ),
    ("Symbol,Name,Value\nXOM,,80000\n,Cash,5000\nCVX,,-65000", "utf-8", {"cash": "Leave out"}),
    (
        "Symbol,Qty,Price\nXOM,800,100\nSWEEP,5000,\nCVX,-650,100",
        "utf-8",
        {"unreadable": "Leave out"},
    ),
    ("Book,Symbol,Value\nLong-Short,XOM,80000\nLong-Short,CVX,-65000", "utf-8", {}),
]

# Each has the books A, long 80,000, and B, short 65,000.
BOOKS = [
    ("Portfolio Code,Symbol,Value\nA,XOM,80000\nB,XOM,-65000", {"book": "Portfolio Code"}),
    ("Symbol,Value\nA\nXOM,80000\nB\nXOM,-65000", {"book": "Headings between the rows"}),
    (
        "Book,Symbol,Value\nA,CVX,1\n,XOM,79999\nB,CVX,-1\n,XOM,-64999",
        {"empty-book": "As the row above"},
    ),
]


@pytest.fixture
def page(page, market):
    page.open(market)
    return page


def give_answers(page, answers):
    """The dialog must wait for each."""
    for role, answer in answers.items():
        assert not page.element("#use-positions").is_enabled() and page.texts(TOTALS) == []
        assert page.texts(f"[data-asked=true] #choose-{role}"), role
        page.choose(role, answer)


def test_sheets_give_the_right_money_or_wait_for_a_choice(page):
    for text, encoding, answers in SHEETS:
        page.offer_positions(text, encoding)
        give_answers(page, answers)
        wait_for(lambda: page.texts(TOTALS))
        assert page.texts(TOTALS) == RIGHT, text
        page.use_positions()
        assert page.texts(IN_ENERGY) == ["+15.0K", "145K"]
        page.element("#clear-positions").click()


def test_signs_that_only_windows_1252_tells_apart_are_not_taken_for_one(page):
    for text in ("Symbol,Value\nXOM,£80\nCVX,€65", "Symbol,Shares,Price\nXOM,8,£10\nCVX,5,€13"):
        page.offer_positions(text, "cp1252")
        assert not page.element("#use-positions").is_enabled()
        page.choose("encoding", "Windows, Western European")
        page.await_text("[data-asked=true] .question", "mixes £ and €")
        assert not page.element("#use-positions").is_enabled()
        page.press(Keys.ESCAPE)
    page.offer_positions("Symbol,Value\nXOM,–80\nCVX,–65", "cp1252")
    assert not page.element("#use-positions").is_enabled()
    page.choose("encoding", "Windows, Western European")
    wait_for(lambda: page.texts(TOTALS) == ["", "2", "0", "145", "−145", "145"])


def test_the_preview_follows_a_change_of_column_and_cancel_changes_nothing(page):
    page.offer_positions("Symbol,Value,Risk\nXOM,100,7\nTotal,100,7")
    read_as = "#columns .preview td:nth-child(2)"
    assert page.texts(read_as) == ["+100", "left out"]
    assert "line 3 (Total 100 7)" in page.text("#columns .left-out")
    assert page.texts(IN_ENERGY) == ["–", "–"]
    page.press(Keys.ENTER)
    page.element("#change-columns").click()
    page.choose("amount", "Risk")
    assert page.texts(read_as) == ["+7", "left out"]
    page.press(Keys.ESCAPE)
    assert page.texts(IN_ENERGY) == ["+100", "100"]


def test_positions_in_no_instrument_are_named_and_totalled(page):
    page.offer_positions("Symbol,Value\nXOM US Equity,80000\nBRK B,-65000\npg,5000\nCVX,50000")
    words = "2 symbols, net +15,000, gross 145,000 (73%): XOM US EQUITY, BRK B."
    page.await_text("#columns .unmatched", words)
    page.use_positions()
    assert words in page.text("#positions .unmatched")


def test_books_are_kept_apart(page):
    page.offer_positions("Book,Symbol,Value\nAlpha,XOM,80000\nBeta,XOM,-65000")
    page.use_positions()
    assert page.texts(".books .book-name") == ["All books", "Alpha", "Beta"]
    assert page.texts(".books .book-net") == ["+15.0K", "+80.0K", "−65.0K"]
    assert page.texts(IN_ENERGY) == ["+15.0K", "145K"]
    page.element(".books li:last-child button").click()
    assert page.texts(IN_ENERGY) == ["−65.0K", "65.0K"]


@pytest.mark.parametrize("text, answers", BOOKS)
def test_books_under_any_heading_or_none_are_asked_about(page, text, answers):
    page.offer_positions(text)
    give_answers(page, answers)
    page.use_positions()
    assert page.texts(".books .book-name") == ["All books", "A", "B"]
    assert page.texts(".books .book-gross") == ["145K", "80.0K", "65.0K"]


def test_a_book_may_be_named_like_a_total(page):
    names = ["Long-Short", "Long Value", "US Equity Total"]
    rows = [f"{name},XOM,{number}000" for number, name in enumerate(["Macro", *names], 2)]
    page.offer_positions("\n".join(["Book,Symbol,Value", *rows]))
    page.use_positions()
    assert page.texts(".books .book-name")[2:] == names
    assert page.texts(IN_ENERGY) == ["+14.0K", "14.0K"]


def test_netting_and_rows_that_are_left_out_are_the_users_choice(page):
    page.offer_positions("Symbol,Value\nXOM,600\nXOM,-200\nCash,50")
    give_answers(page, {"cash": "Leave out"})
    assert "gross is 400 if such rows are netted, and 800 if not" in page.text("#columns .doubts")
    give_answers(page, {"netting": "Count both in the gross"})
    assert "line 4 (Cash 50)" in page.text("#columns .skipped")
    page.use_positions()
    assert page.texts(IN_ENERGY) == ["+400", "800"]
    assert "not netted within a book. You left out 1 row." in page.text("#positions .reading")
    page.element("#change-columns").click()
    page.choose("netting", "Net them")
    page.use_positions()
    assert page.texts(IN_ENERGY) == ["+400", "400"]


def requests_of(page):
    """What the page has asked since the last call, with the versions taken out."""
    asked = set()
    for method, parameters in page.traffic():
        if method == "Network.webSocketFrameSent":
            assert parameters["response"]["payloadData"] == "time"
        request = parameters.get("request", {"method": "GET", "url": parameters.get("url", "")})
        if method.endswith(("WillBeSent", "webSocketCreated")) and "//" in request["url"][:8]:
            url = urlsplit(request["url"])
            assert (request["method"], url.hostname) == ("GET", "127.0.0.1")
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
    page.element("#alert-desktop").click()
    page.element("#alert-share").send_keys("50", Keys.TAB)
    page.element("#remember").click()
    page.press(Keys.ESCAPE)
    page.await_versions(3)
    assert page.texts("#alerts .text") == page.run("return told") == ["#1 holds 80% of Alpha"]
    page.element("#alerts .dismiss").click()
    page.await_versions(2)
    assert page.texts("#alerts li") == []

    page.driver.refresh()
    page.await_text("#alerts", "#1 holds 80% of Alpha")
    assert page.texts("#watched .symbol") == ["KO"] and page.texts(IN_ENERGY) == ["+80", "80"]
    page.press("a")
    page.element("#remember").click()
    assert page.run("return localStorage.length") == 0


def test_a_dismissed_alert_returns_for_new_positions_and_for_a_new_limit(page):
    def set_limit(percent):
        page.element("#show-preferences").click()
        page.element("#alert-share").clear()
        page.element("#alert-share").send_keys(percent, Keys.TAB)
        page.press(Keys.ESCAPE)

    def dismiss(text):
        page.await_text("#alerts", text)
        page.element("#alerts .dismiss").click()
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
