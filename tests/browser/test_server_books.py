"""The cluster's books, rules and inbox on the screen."""

import json

import pytest
from selenium.webdriver.common.action_chains import ActionChains
from selenium.webdriver.common.keys import Keys

from support import wait_for
from support.api import ask, get
from support.small_market import BANKS, MARKUP

# Turns each answer into what it would be after damage to the log.
LOSE_POSITIONS = """
const ask = fetch;
window.fetch = async (url, options) => {
  const answer = await ask(url, options);
  const { books, ...rest } = await answer.clone().json().catch(() => ({}));
  const lost = books?.map(({ name, id, revision }) => ({ name, id, revision, may_manage: true }));
  return lost ? Response.json({ ...rest, books: [], lost }, answer) : answer;
};
"""

HOLD_ANSWERS = """
const [ask, released] = [fetch, new Promise((resolve) => (window.release = resolve))];
window.fetch = (url, options) => released.then(() => ask(url, { ...options, signal: undefined }));
"""


@pytest.fixture(autouse=True)
def no_books(market):
    wait_for(market.latest)
    for kind in ("rules", "books"):
        for each in get(market, f"/v1/{kind}")[kind]:
            ask(market, "DELETE", f"/v1/{kind}/{each['id']}")


def put_book(market, name, positions):
    assert ask(market, "PUT", f"/v1/books/{name}", {"positions": positions})[0] in (200, 201)


def test_only_a_ticked_book_leaves_the_tab_and_only_when_it_is_sent(page, market):
    def sent():
        requests = [it["request"] for _, it in page.traffic() if "request" in it]
        return json.dumps([[it.get("url"), it.get("postData")] for it in requests])

    page.open(market)
    page.offer_positions("Book,Symbol,Value\nOil desk,xom,1234567\nOil desk,BP LN Equity,-5\n"
                         "Secret,WFC,7654321\n")
    page.choose("unmatched", "Count")
    page.click("#use-and-save")
    page.click("#book-saver tr:nth-child(3) [type=checkbox]")
    assert "1234567" not in sent()
    put_book(market, "Oil-desk", {"KO": 2000})
    page.click("#book-send")
    page.await_text("#book-saver", "Replaces one of 2.00K")
    assert get(market, "/v1/books/Oil-desk")["positions"] == {"KO": 2000}
    page.click("#book-send")
    page.await_text("#saved-books .entries", "1.23M")
    assert "1234567" in (text := sent()) and "7654321" not in text and "Secret" not in text
    assert [book["name"] for book in get(market, "/v1/books")["books"]] == ["Oil-desk"]
    assert get(market, "/v1/books/Oil-desk")["positions"] == {"XOM": 1234567, "BP LN Equity": -5}
    page.await_text("#ranking .ranks", "Oil-desk")


def test_the_open_group_ranks_the_books_and_each_group_has_its_move(page, market):
    put_book(market, "hedged", {"XOM": 9e6, "CVX": -8e6, "NONE": 3e6})
    put_book(market, "long", {"XOM": 5e6})
    page.open(market)
    page.await_text("#ranking .remark", "bp over 1 s")
    assert page.texts(".ranks .name") == ["All 2", "long", "hedged"]
    assert page.texts(".ranks .net") == ["+6.00M", "+5.00M", "+1.00M"]
    assert page.texts(".ranks .share") == ["88%", "100%", "85%"]
    assert page.texts(".ranks .lacking") == ["12%", "–", "15%"]

    result = wait_for(market.latest)
    version, group = result["version"], result["groups"][0]["id"]
    page.visit(market, f"?at={version}&group={group}")
    total = get(market, f"/v1/results/{version}/groups/{group}/exposure")["total"]
    page.await_text(".ranks tr:first-child .gain", f"−{total['gain_per_sd'] / 1000:#.3g}K")
    moves = [float(text.replace("−", "-")) for text in page.texts("#group-rows .jump")]
    assert moves == pytest.approx([it["move_sd"] for it in result["groups"]], abs=0.051)
    page.select("#rank-by", "gross")
    wait_for(lambda: page.texts(".ranks .name") == ["All 2", "hedged", "long"])


def test_ranked_books_hold_still_under_the_pointer_and_are_then_ranked_again(page, market):
    put_book(market, "first", {"XOM": 9e6})
    put_book(market, "second", {"XOM": 5e6})
    page.open(market)
    page.await_text(".ranks", "second")
    page.point_at(".ranks [data-key=first]")
    put_book(market, "first", {"XOM": 1e6})
    page.await_text(".ranks [data-key=first] .net", "+1.00M")
    assert page.texts(".ranks .name") == ["All 2", "first", "second"]
    page.point_at("#clock")
    wait_for(lambda: page.texts(".ranks .name") == ["All 2", "second", "first"])


def test_a_rule_is_made_alerts_and_is_changed_and_deleted(page, market):
    put_book(market, "odd", {MARKUP: 9, "KO": 1})
    page.open(market)
    page.press("b")
    page.click("#saved-books .add-rule")
    page.click("#rule-name")
    page.press("crowded")
    page.type("#rule-above", "57", Keys.ENTER)
    page.await_text("#rules", "A group holds over 57% of odd, in the view default")
    assert get(market, "/v1/rules/crowded")["above"] == pytest.approx(0.57)
    page.press(Keys.ESCAPE)

    wait_for(lambda: page.text("#show-inbox .badge").isdigit())
    page.click("#show-inbox")
    page.await_text("#inbox [data-state=open][data-kind=share] .text", MARKUP)
    page.click("#inbox [data-kind=share] .visit")
    wait_for(lambda: page.state() == "history")
    page.await_text("#members", MARKUP)
    page.await_text("#book .title", "Book odd")
    page.press("i")

    page.click("#show-rules")
    page.click("#rules .edit")
    wait_for(page.element("#rule-when").is_displayed)
    assert page.element("#rule-above").get_attribute("value") == "57"
    page.select("#rule-when", "event")
    page.click("#rule-events [value=grew]")
    page.type("#rule-symbols", "xom jpm")
    page.click("#rule-save")
    page.await_text("#rules", "A group with JPM, XOM or a name of odd broke up or formed")
    for _ in range(2):
        page.click("#rules .drop")
    page.await_text("#rules .summary", "0 rules")


def test_a_book_gives_a_list_view_and_is_deleted(page, market):
    put_book(market, "banks", dict.fromkeys([*BANKS, "KO"], 1))
    page.open(market)
    page.press("b")
    page.click("#saved-books .add-list")
    page.click("#list-save")
    page.await_text("#facts", "among 6 listed")
    wait_for(lambda: page.texts(".ranks .share") == ["83%"])
    assert get(market, "/v1/views/banks")["symbols"] == sorted([*BANKS, "KO"])
    page.click("#show-books")
    for _ in range(2):
        page.click("#saved-books .drop")
    wait_for(lambda: get(market, "/v1/books")["books"] == [])


def test_a_book_whose_positions_are_lost_is_named_and_can_be_deleted(page, market):
    put_book(market, "alpha", {"XOM": 5e6})
    page.open(market)
    page.run(LOSE_POSITIONS)
    page.await_text("#ranking .remark", "positions are lost: alpha.")
    page.click("#show-books")
    page.await_text("#saved-books .entries", "Lost")
    for _ in range(2):
        page.click("#saved-books .drop")
    wait_for(lambda: get(market, "/v1/books")["books"] == [])


@pytest.mark.parametrize("is_in_use", [False, True])
def test_a_saved_book_keeps_the_positions_that_no_instrument_matches(page, market, is_in_use):
    page.open(market)
    page.offer_positions("Symbol,Value\nXOM,100\nKO,50\nBP LN,-850\nCash held,7\nTotal,-693")
    if is_in_use:
        page.use_positions()
        page.press("b")
    page.click("#add-book" if is_in_use else "#use-and-save")
    page.choose("unmatched", "Count")
    page.click("#use-and-save")
    page.await_text("#book-saver .caution", "gross 850 (85%): BP LN")
    page.click("#book-send")
    page.await_text("#saved-books .lacking", "85%")
    assert get(market, "/v1/books/book")["positions"] == {"XOM": 100, "KO": 50, "BP LN": -850}


def test_a_rule_whose_book_is_deleted_says_so(page, market):
    put_book(market, "gone", {"XOM": 5e6})
    rule = {"when": "share", "book": "gone", "above": 0.5}
    assert ask(market, "PUT", "/v1/rules/r", rule)[0] == 201
    assert ask(market, "DELETE", "/v1/books/gone")[0] == 204
    wait_for(lambda: get(market, "/v1/rules/r").get("fault") == "no such book")
    page.open(market)
    page.click("#show-inbox")
    page.click("#show-rules")
    page.await_text("#rules .fault", "its book was deleted")


@pytest.mark.parametrize("dialog, buttons", [
    ("#saved-books", ["#show-books"]), ("#rules", ["#show-preferences", "#go-to-rules"]),
])
def test_a_list_that_arrives_moves_no_control(page, market, dialog, buttons):
    put_book(market, "alpha", {"XOM": 5e6})
    assert ask(market, "PUT", "/v1/rules/alpha", {"when": "move", "above": 50})[0] == 201
    page.open(market)
    page.run(HOLD_ANSWERS)
    for button in buttons:
        page.click(button)
    places = page.places(dialog)
    page.run("release()")
    page.await_text(f"{dialog} .entries", "alpha")
    assert places and page.places(dialog) == places


def test_a_double_click_deletes_nothing_and_escape_closes_after_a_deletion(page, market):
    put_book(market, "alpha", {"XOM": 5e6})
    page.open(market)
    page.press("b")
    page.await_text("#saved-books:not([aria-busy]) .entries", "alpha")
    ActionChains(page.driver).double_click(page.element("#saved-books .drop")).perform()
    assert page.text("#saved-books:not([aria-busy]) .drop") == "Really delete"
    assert get(market, "/v1/books/alpha")["size"] == 1
    page.click("#saved-books .drop")
    page.await_text("#saved-books .summary", "0 books")
    page.press(Keys.ESCAPE)
    assert not page.element("#saved-books").is_displayed()
