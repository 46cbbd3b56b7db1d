"""Files as brokers and spreadsheets write them. What was read is checked against the file."""

from pathlib import Path

import pytest
from selenium.webdriver.common.keys import Keys
from selenium.webdriver.support.select import Select

FILES = Path(__file__).parent / "books"
ALL_BOOKS = "#columns .totals tr:nth-child(2) td:nth-child(n + 5)"
IN_ENERGY = "#group-rows tr:first-child :is(.net, .gross)"
OUT = "Leave out"

# The answers that each must wait for, by how they begin, and then its net and gross.
RIGHT = {
    "summary-and-lots": ({"date": "All rows", "totals": OUT}, "+63,100 96,900"),
    "bucket-of-shorts": ({"side": "Bucket"}, "+750,000 1,750,000"),
    "short-as-a-type": ({"side": "Type"}, "+80,300 135,500"),
    "total-for-each-symbol": ({"totals": OUT}, "+300,000 1,700,000"),
    "total-after-cash": ({"totals": OUT, "cash": OUT}, "+1,050,000 2,150,000"),
    "side-by-side": ({"side": "Table"}, "+1,300,000 2,400,000"),
    "several-tables": ({"table": "Line 14: Open Positions"}, "+63,100 96,900"),
    "a-table-for-each-kind": ({"table": "All tables", "unreadable": OUT}, "+48,900 104,100"),
    "combined-book-first": ({"totals": OUT}, "+40,550 139,930"),
    "cut-off-export": ({"disagreeing": OUT, "cash": OUT}, "+90,240 90,240"),
    "desks-and-firm": ({"totals": OUT}, "+39,500 138,880"),
    "french-sides": (
        {"amount": "Valeur", "side": "Sens", "words": "The second"},
        "+58,234 136,394",
    ),
    "german-subtotals": (
        {"symbol": "Kürzel", "amount": "Kurswert", "totals": OUT},
        "+76,270 131,471",
    ),
    "holdings-then-trades": ({"table": "Line 1:", "amount": "Total Value"}, "+90,240 90,240"),
    "longs-beside-shorts": ({"side": "Table"}, "+67,210 131,470"),
    "lots-in-two-accounts": ({"date": "All rows", "totals": OUT}, "+119,601 119,601"),
    "margin-codes": ({"side": "Sub-account", "cash": OUT}, "+62,640 117,840"),
    "pivot-with-sums-above": ({"totals": OUT}, "+76,270 131,470"),
    "rounded-lots-then-summary": ({"totals": OUT}, "+44,489 99,689"),
    "sections-of-shorts": ({"side": "Headings between"}, "+58,110 122,370"),
    "currency-heading": ({"currency": "Apart, by Instrument Ccy"}, "+1,000 1,000"),
    "pence-and-pounds": ({"hundredths": "Divide"}, "+50,000 50,000"),
    "two-dates": ({"date": "One, by Valuation", "day": "2027-01-05"}, "+1,650 1,650"),
    "two-dates-two-books": ({"date": "One, by Date", "day": "2027-01-05"}, "+770 1,430"),
    "unit-in-title": ({"scale": "Millions"}, "+750,000 1,750,000"),
    "unit-in-heading": ({"scale": "Thousands"}, "+750,000 1,750,000"),
    "multiplier-and-rate": ({"factor": "Multiplier", "factor2": "FX"}, "+2,232,500 2,232,500"),
    "ticker-as-heading": ({}, "+1,500 1,500"),
}


@pytest.fixture
def page(page, market):
    page.open(market)
    return page


def offer(page, name, answers):
    page.offer_positions((FILES / f"{name}.csv").read_text("utf-8"))
    for role, answer in answers.items():
        assert not page.element("#use-positions").is_enabled()
        select = Select(page.element(f"[data-asked=true] #choose-{role}"))
        page.choose(role, next(one.text for one in select.options if one.text.startswith(answer)))


def tick(page, place):
    page.element(f"#columns .preview tr:nth-child({place}) .counts").click()


@pytest.mark.parametrize("name", RIGHT)
def test_a_file_asks_about_its_cause_and_then_gives_the_right_money(page, name):
    answers, money = RIGHT[name]
    offer(page, name, answers)
    assert page.text(ALL_BOOKS) == money


def test_shorts_beside_longs_go_to_their_own_symbols_or_are_refused(page):
    offer(page, "side-by-side", {"side": "Table"})
    page.use_positions()
    assert page.texts(IN_ENERGY) == ["+600K", "1.40M"]
    page.offer_positions("Symbol,Qty,Value,Short Name,Short Value\nXOM,1,80,DUK,65\nKO,1,5,,")
    page.choose("amount", "Value")
    page.choose("shorts", "Short Value")
    assert "The shorts have their own “Short Name”" in page.text("#columns .error")
    assert not page.element("#use-positions").is_enabled()


def test_a_total_that_disagrees_shows_both_figures(page):
    offer(page, "total-betrays-the-side", {"side": "The value's sign"})
    question = page.text("[data-asked=true] .question")
    assert "+117,840" in question and "line 5 (Total 62640)" in question
    assert not page.element("#use-positions").is_enabled()


def test_a_cash_line_can_be_left_out_beside_the_ticker_cash(page):
    page.offer_positions("Symbol,Value\nXOM,80\nCASH,7\nCash balance,500")
    tick(page, 2)
    page.choose("cash", OUT)
    assert page.text(ALL_BOOKS) == "+87 87"


def test_any_row_can_be_left_out_or_counted(page):
    rows = [f"S{number},0" for number in range(150)]
    page.offer_positions("\n".join(["Symbol,Value", "XOM,80", "Total SA,7", *rows, "CVX,-65"]))
    assert not page.element("#use-positions").is_enabled()
    tick(page, 2)
    assert page.text(ALL_BOOKS) == "+22 152"
    page.element("#from-line").send_keys("154", Keys.ENTER)
    tick(page, 1)
    assert "line 154 (CVX -65)" in page.text("#columns .skipped")
    page.use_positions()
    assert page.texts(IN_ENERGY) == ["+80", "80"]
    assert "You left out 1 row." in page.text("#positions .reading")


def test_each_unknown_side_has_an_answer_of_its_own(page):
    page.offer_positions("Symbol,Richtung,Value\nXOM,Kauf,80\nCVX,Verkauf,60\nKO,Leerverkauf,5")
    answers = {"side": "Richtung", "mark-0": "Long", "mark-1": "Short", "mark-2": "Short"}
    for role, answer in answers.items():
        assert not page.element("#use-positions").is_enabled()
        page.choose(role, answer)
    assert page.text(ALL_BOOKS) == "+15 145"
