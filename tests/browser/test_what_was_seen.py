"""An action covers only what the user saw, and the screen's words about it are true."""

import csv
import itertools
import threading
import time

import pytest
from selenium.webdriver.common.keys import Keys

from support import LocalCluster, wait_for
from support.api import ask, get
from support.small_market import BANKS, ENERGY, start_feed

NAMES = "symbol,name,sector\nC,AT&T Inc.,A\nGS,3M Company,A\nXOM,ExxonMobil Corp,A\n"
NUMBERS = itertools.count()

# Turns each answer into what it would be had KO stopped quoting, and been forgotten.
FORGET_KO = """
const ask = fetch;
window.fetch = async (url, options) => {
  const answer = await ask(url, options);
  if (!String(url).includes("/v1/symbols")) return answer;
  const found = await answer.json();
  return Response.json({ ...found, symbols: found.symbols.filter((one) => one !== "KO") });
};
"""

# A request to write that book gets no answer.
LOSE_WRITE = """
const [ask, name] = [fetch, arguments[0]];
window.mend = () => (window.fetch = ask);
window.fetch = (url, options) => options?.method === "PUT" && String(url).includes(`/${name}?`)
  ? Promise.reject(new Error("lost")) : ask(url, options);
"""


@pytest.fixture(scope="module")
def running(tmp_path_factory):
    folder = tmp_path_factory.mktemp("seen")
    (folder / "names.csv").write_text(NAMES)
    flags = ["--searchers", 1, "--window", 60, "--min-moves", 5, "--names", folder / "names.csv"]
    with LocalCluster(folder, *flags) as cluster, pytest.MonkeyPatch.context() as patch:
        # For the browsers it is about noon, so that no day ends among these tests.
        patch.setenv("TZ", f"Etc/GMT{time.gmtime().tm_hour - 12:+}")
        start_feed(cluster, groups=(ENERGY, BANKS), history_s=80, loners=["KO"])
        wait_for(lambda: (result := cluster.latest()) and not result["late"])
        yield cluster


@pytest.fixture
def cluster(running):
    for kind in ("rules", "books"):
        for each in get(running, f"/v1/{kind}")[kind]:
            ask(running, "DELETE", f"/v1/{kind}/{each['id']}")
    return running


def put(cluster, path, body):
    assert ask(cluster, "PUT", f"/v1/{path}", body)[0] in (200, 201)


def books_in(cluster, rule, state):
    alerts = get(cluster, f"/v1/inbox?kind=share&rule={rule}&state={state}")["alerts"]
    return {alert["book"] for alert in alerts}


def alert(cluster, rule, names, others=0):
    for name in names:
        put(cluster, f"books/{name}", {"positions": {"XOM": 1000, "KO": others}})
    wait_for(lambda: books_in(cluster, rule, "open") >= set(names))


def open_burst(page, cluster, size):
    """Returns the rule, and the books that it has alerted for."""
    rule, names = f"rule-{next(NUMBERS)}", [f"old-{number}" for number in range(size)]
    put(cluster, f"rules/{rule}", {"when": "share", "above": 0.5})
    alert(cluster, rule, names)
    page.open(cluster)
    page.press("i")
    page.select("#inbox-kind", "share")
    page.type("#inbox-rule", rule)
    page.await_text("#inbox .burst", f"{size} alerts")
    return rule, set(names)


@pytest.mark.parametrize("where", ["scrolled down", "second page", "under the pointer"])
def test_an_alert_that_comes_out_of_sight_is_not_acknowledged(page, cluster, where):
    rule, old = open_burst(page, cluster, 55)
    page.click("#inbox .burst")
    wait_for(lambda: len(page.texts("#inbox li")) == 50)
    if where == "second page":
        page.click("#inbox-older")
        wait_for(lambda: len(page.texts("#inbox li")) == 5)
    page.point_at("#inbox li" if where == "under the pointer" else "#inbox h2")
    if where == "scrolled down":
        page.run("document.querySelector('#inbox .entries').scrollTop = 600")
    alert(cluster, rule, ["new"])
    wait_for(lambda: page.run("return document.querySelector('#inbox-fresh')?.hidden === false")
             or "56 alerts here" in page.text("#inbox .summary"))
    page.click("#inbox-all .acknowledge")
    wait_for(lambda: books_in(cluster, rule, "acknowledged"))
    assert books_in(cluster, rule, "acknowledged") == old
    assert books_in(cluster, rule, "open") == {"new"}


def test_a_burst_is_headed_by_its_worst_and_a_snooze_undoes_no_acknowledgement(page, cluster):
    rule, old = open_burst(page, cluster, 3)
    alert(cluster, rule, ["mild"], others=900)
    assert ask(cluster, "PATCH", f"/v1/inbox?rule={rule}&book=old-0",
               {"state": "acknowledged", "through": 2**53})[0] == 200
    page.select("#inbox-state", "")
    page.await_text("#inbox .burst", "4 alerts")
    assert "100.0%" in page.text("#inbox .text") and "mild" not in page.text("#inbox .text")
    page.click("#inbox li .snooze")
    assert wait_for(lambda: books_in(cluster, rule, "snoozed")) == old - {"old-0"} | {"mild"}


def test_a_bursts_row_tells_of_one_alert_throughout(page, cluster):
    rule, _ = open_burst(page, cluster, 2)
    alert(cluster, rule, ["mild"], others=900)
    put(cluster, "books/mild", {"positions": {"KO": 1}})
    wait_for(lambda: not get(cluster, f"/v1/inbox?rule={rule}&book=mild&kind=share")[
        "alerts"][0]["lasts"], 120)
    page.click("#inbox-grouped")
    page.click("#inbox-grouped")
    page.await_text("#inbox .burst", "3 alerts")
    assert "100.0%" in page.text("#inbox li .text") and page.text("#inbox li .end") == "lasts"


def test_an_alert_that_reopens_under_the_pointer_is_not_acknowledged(page, cluster):
    rule, _ = open_burst(page, cluster, 2)

    def mark(state):
        body = {"state": state, "through": 2**53}
        assert ask(cluster, "PATCH", f"/v1/inbox?rule={rule}&book=old-0", body)[0] == 200

    mark("acknowledged")
    page.point_at("#inbox h2")
    page.await_text("#inbox .summary", "1 alert here")
    page.point_at("#inbox li")
    mark("open")
    wait_for(lambda: page.run("return !document.querySelector('#inbox-fresh').hidden"))
    page.click("#inbox-all .acknowledge")
    assert wait_for(lambda: books_in(cluster, rule, "acknowledged")) == {"old-1"}


def test_a_row_that_is_shown_as_left_out_is_never_saved_unasked(page, cluster):
    page.open(cluster)
    page.offer_positions("Ticker,Market Value\nXOM,1250\nCVX,-510\n,\nNAV,25000\n")
    totals = page.text("#columns .totals")
    page.click("#use-and-save")
    assert page.texts("#columns [data-asked=true] .name") == ["No instrument"]
    page.choose("unmatched", "Leave out")
    assert page.text("#columns .totals") == totals
    page.click("#use-and-save")
    page.click("#book-send")
    page.await_text("#saved-books .entries", "book")
    assert get(cluster, "/v1/books/book")["positions"] == {"XOM": 1250, "CVX": -510}


def test_a_save_of_many_books_passes_a_changed_one_and_says_where_it_stopped(page, cluster):
    names = [f"b{number}" for number in range(6)]
    for name in names:
        put(cluster, f"books/{name}", {"positions": {"KO": 1}})
    page.open(cluster)
    page.offer_positions("Book,Symbol,Value\n" + "".join(
        f"{name},XOM,{-7 ** (at + 2)}\n" for at, name in enumerate(names)))
    page.click("#use-and-save")
    page.await_text("#book-saver", "Replaces one of")
    put(cluster, "books/b1", {"positions": {"KO": 2}})
    page.run(LOSE_WRITE, "b4")
    page.click("#book-send")
    page.await_text("#book-saver .error", "b4: no publisher answers. Saved: 4 of 6")
    assert page.texts("#book-saver .fate").count("Saved") == 4
    page.run("mend()")
    page.click("#book-send")
    page.await_text("#saved-books .summary", "6 books")
    assert all("XOM" in get(cluster, f"/v1/books/{name}")["positions"] for name in names)


def test_a_book_is_saved_and_deleted_while_it_is_traded(page, cluster):
    put(cluster, "books/book", {"positions": {"KO": 1}})
    page.open(cluster)
    page.offer_positions("Symbol,Value\nXOM,5\n")
    is_over = threading.Event()

    def trade():
        for value in itertools.takewhile(lambda _: not is_over.is_set(), itertools.count(2)):
            ask(cluster, "PATCH", "/v1/books/book", {"positions": {"KO": value}})

    trader = threading.Thread(target=trade)
    trader.start()
    try:
        page.click("#use-and-save")
        page.click("#book-send")
        page.await_text("#saved-books .summary", "1 book")
        assert get(cluster, "/v1/books/book")["positions"]["XOM"] == 5
        for _ in range(2):
            page.click("#saved-books .drop")
        page.await_text("#saved-books .summary", "0 books")
    finally:
        is_over.set()
        trader.join()


def test_a_book_that_has_changed_is_deleted_and_its_rules_are_named(page, cluster):
    put(cluster, "books/alpha", {"positions": {"KO": 1}})
    put(cluster, "rules/watchful", {"when": "share", "book": "alpha", "above": 0.5})
    page.open(cluster)
    page.press("b")
    page.click("#saved-books .drop")
    put(cluster, "books/alpha", {"positions": {"KO": 2}})
    page.await_text("#saved-books .error", "no longer checked: watchful")
    page.click("#saved-books .drop")
    page.await_text("#saved-books .summary", "0 books")


def test_a_list_that_is_made_in_history_is_shown_and_can_be_dropped_once_changed(page, cluster):
    page.open(cluster)
    page.visit(cluster, f"?at={page.version() - 5}")
    wait_for(lambda: page.state() == "history")
    for button in "#show-lists", "#new-list", "#list-name":
        page.click(button)
    page.press("banks")
    page.type("#list-symbols", " ".join(BANKS))
    page.type("#list-threshold", "0.65")
    for _ in range(2):
        page.click("#list-residual")
    page.click("#list-save")
    page.await_text("#group-rows", "JPM")
    wait_for(lambda: "among 5 listed" in page.text("#facts") and page.state() == "live")
    assert get(cluster, "/v1/views/banks")["threshold"] == 0.65
    page.await_text("#related .empty", "This list has no other name")
    page.click("#edit-list")
    page.click("#list-drop")
    put(cluster, "views/banks", {"symbols": ENERGY})
    page.click("#list-drop")
    wait_for(lambda: ask(cluster, "GET", "/v1/views/banks")[0] == 404)


def test_a_limit_does_not_pass_into_another_unit(page, cluster):
    page.open(cluster)
    for button in "#show-inbox", "#show-rules", "#new-rule":
        page.click(button)
    page.select("#rule-when", "share")
    page.type("#rule-above", "25")
    page.select("#rule-when", "pnl")
    assert page.element("#rule-above").get_attribute("value") == ""


def test_the_reports_file_has_the_figures_of_its_page(page, cluster, tmp_path):
    put(cluster, "books/alpha", {"positions": {"XOM": 1e9}})
    put(cluster, "views/oil", {"symbols": ENERGY})
    made = wait_for(cluster.latest)["version"]
    wait_for(lambda: (result := cluster.latest("oil")) and result["version"] > made + 2)
    page.visit(cluster, "report.html?view=oil")
    page.await_text("#books .title", "1 book")
    page.driver.refresh()
    page.await_text("#books .title", "1 book")
    assert page.element("#view").get_attribute("value") == "oil"
    shown = float(page.text("#books td.gain").replace("−", "-").replace(",", ""))
    read = wait_for(cluster.latest)["version"]
    wait_for(lambda: (result := cluster.latest("oil")) and result["version"] > read + 1)
    page.click("#download")
    (saved,) = wait_for(lambda: list(tmp_path.glob("comove-report-*.csv")))
    rows = wait_for(lambda: list(csv.DictReader(saved.read_text("utf-8-sig").splitlines())))
    (book,) = [row for row in rows if row["section"] == "book"]
    assert float(book["gain"]) == pytest.approx(shown, abs=0.51)


def test_enter_finds_a_stock_by_a_short_name(page, cluster):
    page.open(cluster)
    for typed, symbol in {"AT&T": "C", "3M": "GS", "Exxon": "XOM", "exxon": "XOM"}.items():
        page.press("/", typed, Keys.ENTER)
        assert page.texts("#watched .symbol")[0] == symbol


def test_history_does_not_say_that_a_forgotten_symbol_was_never_seen(page, cluster):
    page.driver.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument",
                                {"source": f"{{{FORGET_KO}}}"})
    page.open(cluster)
    page.press("/", "KO", Keys.ENTER)
    page.await_text("#watched li", "KO not seen in the feed")
    page.press(Keys.ARROW_LEFT)
    page.await_text("#watched li", "KO in no group")
