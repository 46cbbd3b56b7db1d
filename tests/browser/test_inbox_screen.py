"""Working through the inbox, a book's gain, and the day's report."""

import time

import pytest
from selenium.webdriver.common.keys import Keys

from support import LocalCluster, wait_for
from support.api import ask, get
from support.small_market import MARKUP, start_feed

BOOKS = [f"book-{number}" for number in range(55)]


def put(cluster, path, body):
    assert ask(cluster, "PUT", f"/v1/{path}", body)[0] in (200, 201)


def books_in(cluster, state):
    alerts = get(cluster, f"/v1/inbox?kind=share&state={state}")["alerts"]
    return {alert["book"] for alert in alerts}


def number(text):
    return float(text.replace("−", "-").replace(",", ""))


@pytest.fixture(scope="module")
def running(tmp_path_factory):
    flags = ["--searchers", 1, "--window", 60, "--min-moves", 5]
    folder = tmp_path_factory.mktemp("inbox")
    with LocalCluster(folder, *flags) as cluster, pytest.MonkeyPatch.context() as patch:
        # For the browsers it is about noon, so that no day ends among these tests.
        patch.setenv("TZ", f"Etc/GMT{time.gmtime().tm_hour - 12:+}")
        start_feed(cluster, history_s=80)
        wait_for(lambda: (result := cluster.latest()) and not result["late"])
        for name in BOOKS:
            put(cluster, f"books/{name}", {"positions": {MARKUP: 1234567.89, "XOM": -1000}})
        put(cluster, "rules/all", {"when": "share", "above": 0.5})
        wait_for(lambda: books_in(cluster, "open") == set(BOOKS))
        yield cluster


@pytest.fixture
def cluster(running):
    assert ask(running, "PATCH", "/v1/inbox", {"state": "open", "through": 2**53})[0] == 200
    return running


def open_inbox(page, cluster):
    page.open(cluster)
    page.press("i")
    page.select("#inbox-kind", "share")
    page.await_text("#inbox .burst", "55 alerts for 55 books")


def test_a_burst_is_worked_through_one_by_one_and_together(page, cluster):
    open_inbox(page, cluster)
    assert len(page.texts("#inbox li")) == 1 and MARKUP in page.text("#inbox .text")
    page.click("#inbox .burst")
    wait_for(lambda: len(page.texts("#inbox li")) == 50)
    page.click("#inbox-older")
    wait_for(lambda: len(page.texts("#inbox li")) == 5)
    last = [text.split(" of ")[-1] for text in page.texts("#inbox .text")]
    page.click("#inbox li .acknowledge")
    wait_for(lambda: len(page.texts("#inbox li")) == 4)
    page.click("#inbox li:last-child .snooze")
    page.await_text("#inbox .summary", "53 alerts here")
    assert books_in(cluster, "acknowledged") == {last[0]}
    assert books_in(cluster, "snoozed") == {last[-1]}

    page.click("#inbox-all .acknowledge")
    page.await_text("#inbox .summary", "0 alerts here, and")
    assert books_in(cluster, "acknowledged") == set(BOOKS) - {last[-1]}
    page.select("#inbox-state", "snoozed")
    page.await_text("#inbox .until", "snoozed until")
    page.click("#inbox li .reopen")
    wait_for(lambda: books_in(cluster, "open") == {last[-1]})


def test_what_another_screen_acknowledges_leaves_this_one(page, cluster):
    open_inbox(page, cluster)
    page.type("#inbox-book", "book-7", Keys.ENTER)
    page.await_text("#inbox .summary", "1 alert here")
    cluster.run("alerts", "acknowledge", "--all")
    page.await_text("#inbox .summary", "0 alerts here")
    wait_for(lambda: page.text("#show-inbox .badge") == "")


def test_an_alert_leads_to_its_book_and_group_at_its_version(page, cluster):
    (alert,) = get(cluster, "/v1/inbox?kind=share&book=book-7")["alerts"]
    open_inbox(page, cluster)
    page.type("#inbox-book", "book-7")
    page.await_text("#inbox .summary", "1 alert here")
    page.click("#inbox .visit")
    wait_for(lambda: page.state() == "history" and page.version() == alert["version"])
    page.await_text("#group .title", f"#{alert['group']}")
    page.await_text("#book .by-name", MARKUP)
    assert page.text("#book .title") == "Book book-7"
    assert page.element("#book .totals .gross").get_attribute("title") == "1,235,567.89"
    assert "book=book-7" in page.copy_link()


def test_the_ranking_has_each_books_gain_and_leads_to_its_causes(page, cluster):
    page.open(cluster)
    page.await_versions(3)
    version = page.version()
    page.visit(cluster, f"?at={version}")
    wait_for(lambda: page.texts(".ranks .today")[1:] and page.texts(".ranks .today")[1] != "–")
    name = page.texts(".ranks .name")[1]
    midnight = page.run(f"return new Date({1000 * version - 1}).setHours(0, 0, 0, 0) / 1000")
    (book,) = get(cluster, f"/v1/pnl?book={name}&from={midnight}&to={version}")["books"]
    today = page.element(".ranks tr:nth-child(2) .today").get_attribute("title")
    assert number(today) == pytest.approx(book["gain"], abs=0.0051)
    page.click(".ranks tr:nth-child(2) .name")
    page.await_text("#book .by-name", "XOM")
    assert number(page.text("#book .totals .gain")) == pytest.approx(book["gain"], abs=0.51)
    since = page.run(f"return new Date({1000 * book['from']}).toTimeString().slice(0, 8)")
    assert book["from"] > midnight and page.text("#book .note").startswith(since)
    assert page.texts("#book .by-group .id") == [f"#{group['id']}" for group in book["groups"]]
    page.click("#close-book")
    assert not page.element("#book").is_displayed()


@pytest.mark.parametrize("when, limit, terms, words", [
    ("pnl", "9000000", {"when": "pnl", "above": 9e6, "steps": 30}, "loses over 9,000,000 in 30"),
    ("pnl_deviations", "50", {"when": "pnl", "deviations": 50}, "Any book loses over 50 dev"),
    ("sensitivity", "9000000", {"when": "sensitivity", "above": 9e6}, "any book by over 9,000"),
    ("crowd", "50", {"when": "crowd", "size": 50}, "is new, with 50 or more"),
])
def test_a_rule_with_no_book_is_made_and_edited(page, cluster, when, limit, terms, words):
    page.open(cluster)
    for button in "#show-inbox", "#show-rules", "#new-rule", "#rule-name":
        page.click(button)
    page.press("a-rule")
    page.select("#rule-when", when)
    page.type("#rule-above", limit, Keys.ENTER)
    page.await_text("#rules", words)
    rule = get(cluster, "/v1/rules/a-rule")
    assert rule | terms == rule and "book" not in rule
    page.click("#rules [data-key=a-rule] .edit")
    wait_for(page.element("#rule-when").is_displayed)
    shown = [page.element(f"#rule-{name}").get_attribute("value") for name in ("when", "above")]
    assert shown == [when, limit]
    ask(cluster, "DELETE", "/v1/rules/a-rule")


def test_the_days_report_is_a_page_and_a_file(page, cluster, tmp_path):
    page.open(cluster)
    page.press("i")
    page.click("#show-report")
    page.go_to_tab(wait_for(lambda: page.driver.window_handles[1:])[0])
    page.await_text("#books .title", "55 books")
    for section in "#books", "#alerts", "#groups":
        assert MARKUP in page.text(section)
    page.click("#download")
    (saved,) = wait_for(lambda: list(tmp_path.glob("comove-report-*.csv")))
    wait_for(lambda: saved.read_text().count("\nbook,") == 55)
    name = page.texts("#books .link")[0]
    page.click("#books .link")
    page.await_text("#book .title", f"Book {name}")
