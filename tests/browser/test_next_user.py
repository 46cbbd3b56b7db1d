"""What one user of a browser leaves to the next."""

import json

import pytest
from browser.test_tabs import VERSION_1
from selenium.webdriver.common.keys import Keys

from support import comove, wait_for
from support.cluster import frozen
from support.page import Page
from support.planned import PlannedCluster
from support.small_market import ENERGY, start_feed
from support.users import client_file, create_token


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with PlannedCluster(tmp_path_factory.mktemp("secured")) as cluster:
        start_feed(cluster)
        yield cluster


@pytest.fixture
def page(tmp_path):
    page = Page(tmp_path)
    yield page
    page.driver.quit()


def sign_in(page, token):
    wait_for(lambda: page.texts("body:not(:has(#group-rows tr)) #sign-in[open]"))
    page.press(token, Keys.ENTER)


def visit(page, cluster, token, query=""):
    page.driver.get(f"https://{cluster.nodes('publisher')[0]['host']}:{cluster.port}/{query}")
    sign_in(page, token)
    page.await_text("#members", "XOM")


def remember_positions(page):
    page.offer_positions("Book,Symbol,Value\nSecret,XOM,80000\nOther,CVX,-65000")
    page.use_positions()
    page.press("a")
    page.element("#remember").click()
    page.press(Keys.ESCAPE)


def books_of_the_next_visit(page, cluster, token):
    page.driver.delete_all_cookies()
    visit(page, cluster, token)
    return page.texts(".books .book-name")


def test_a_revoked_users_positions_are_not_shown_to_the_next(cluster, page):
    ann, bob = (create_token(cluster, name, "--user", name) for name in ("ann", "bob"))
    visit(page, cluster, ann)
    remember_positions(page)
    cluster.run("tokens", "revoke", "ann")
    sign_in(page, bob)
    page.await_text("#group-rows", "XOM")
    assert "Secret" not in page.texts(".books .book-name")
    assert page.run("return localStorage.length") == 0


def test_positions_outlast_the_end_of_all_sessions_as_at_a_restore(cluster, page):
    token = create_token(cluster, "gus", "--user", "gus")
    visit(page, cluster, token)
    remember_positions(page)
    cluster.run("tokens", "revoke", "--all-sessions")
    sign_in(page, token)
    page.await_text("#members", "XOM")
    assert "Secret" in page.texts(".books .book-name")


@pytest.mark.parametrize("stored", [None, "comove-interests-1", "comove-interests-2"])
def test_positions_wait_for_their_own_user_alone(cluster, page, stored):
    cat, dan = (create_token(cluster, f"{it}-{stored}", "--user", it) for it in ("cat", "dan"))
    visit(page, cluster, cat)
    if stored:
        page.run("localStorage.setItem(...arguments)", stored, json.dumps(VERSION_1))
    else:
        remember_positions(page)
    assert ("Alpha" if stored else "Secret") in books_of_the_next_visit(page, cluster, cat)
    assert books_of_the_next_visit(page, cluster, dan) == []
    assert page.run("return localStorage.length") == 0


def test_a_session_that_is_no_longer_accepted_leaves_nothing_on_the_page(page, tmp_path):
    """A publisher knows a ticket of the former view token no more than one whose time is up."""
    with PlannedCluster(tmp_path / "cluster") as cluster:
        start_feed(cluster)
        token = create_token(cluster, "fay", "--user", "fay")
        visit(page, cluster, token)
        remember_positions(page)
        cluster.stop()
        (cluster.folder / "credentials" / "view.token").write_text("another" * 4)
        cluster.start()
        start_feed(cluster, history_s=0)
        sign_in(page, token)
        page.await_text(".books", "Secret")


def test_a_key_after_a_sign_out_brings_back_no_private_name(cluster, page, tmp_path):
    token = create_token(cluster, "eve", "--user", "eve", "--rights", "read,create")
    own = client_file(cluster, tmp_path / "eve", token)
    comove("views", "create", "secret", "--symbols", ",".join(ENERGY), "--cluster", own)
    visit(page, cluster, token, "?view=secret")
    with frozen(cluster.nodes("publisher")[:1]):
        page.element("#sign-out").click()
        page.await_text("#facts", "Signed out")
        page.press(Keys.LEFT)
        address = page.run("return location.href")
    assert "secret" not in address
