"""What one user of a browser leaves to the next."""

import json

import pytest
from browser.test_tabs import VERSION_1
from selenium.webdriver.common.keys import Keys

from support import comove, wait_for
from support.cluster import frozen
from support.page import Page
from support.planned import PlannedCluster
from support.small_market import BANKS, ENERGY, start_feed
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
    page.click("#remember")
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
        page.click("#sign-out")
        page.await_text("#facts", "Signed out")
        page.press(Keys.LEFT)
        address = page.run("return location.href")
    assert "secret" not in address


def await_sign_in_form(page):
    wait_for(lambda: page.texts("body:not(:has(#group-rows tr)) #sign-in[open]"))


def kept(page):
    return page.run("return JSON.stringify(localStorage)")


@pytest.mark.parametrize("is_open", [True, False])
@pytest.mark.parametrize("flags", [[], ["--user"]])
def test_a_revocation_erases_what_is_remembered(cluster, page, flags, is_open):
    name = f"hal-{len(flags)}-{is_open}"
    visit(page, cluster, create_token(cluster, name, "--user", name))
    remember_positions(page)
    assert "Secret" in kept(page)
    address = page.driver.current_url
    if not is_open:
        page.driver.get("about:blank")
    cluster.run("tokens", "revoke", *flags, name)
    if not is_open:
        page.driver.get(address)
    await_sign_in_form(page)
    wait_for(lambda: "Secret" not in kept(page))


def test_whoever_cannot_sign_in_can_erase_what_is_remembered(cluster, page):
    visit(page, cluster, create_token(cluster, "ida", "--user", "ida"))
    remember_positions(page)
    page.driver.delete_all_cookies()
    page.driver.refresh()
    await_sign_in_form(page)
    assert "Secret" in kept(page)
    page.click("#erase")
    assert "Secret" not in kept(page) and not page.element("#erase").is_displayed()


def all_of(page):
    return page.run("""const values = [...document.querySelectorAll("input, textarea")];
        return location.href + document.documentElement.outerHTML + values.map((e) => e.value)""")


def test_back_shows_the_next_user_no_private_name(cluster, page, tmp_path):
    jo, kim = (create_token(cluster, it, "--user", it, "--rights", "read,create")
               for it in ("jo", "kim"))
    own = client_file(cluster, tmp_path / "jo", jo)
    comove("views", "create", "merger", "--symbols", ",".join(ENERGY), "--cluster", own)
    visit(page, cluster, jo, "?view=merger")
    page.driver.refresh()
    page.await_text("#views [aria-pressed=true]", "merger")
    page.press("v")
    page.await_text("#views [aria-pressed=true]", "default")
    page.click("#sign-out")
    await_sign_in_form(page)
    page.driver.back()
    await_sign_in_form(page)
    assert "merger" not in all_of(page)
    page.driver.forward()
    sign_in(page, kim)
    page.await_text("#members", "XOM")
    page.driver.back()
    page.await_text("#members", "XOM")
    assert "merger" not in all_of(page)


def test_a_view_that_is_not_on_show_goes_from_the_page_when_it_is_unshared(cluster, page, tmp_path):
    lee, max_ = (create_token(cluster, it, "--user", it, "--rights", "read,create")
                 for it in ("lee", "max"))
    as_lee = ["--cluster", client_file(cluster, tmp_path / "lee", lee)]
    symbols = ",".join([*ENERGY, *BANKS, "TARGET"])
    comove("views", "create", "bid", "--symbols", symbols, "--share", "user:max", *as_lee)
    visit(page, cluster, max_, "?view=bid@user:lee")
    remember_positions(page)
    page.press("a")
    page.type("#alert-share", "10", Keys.TAB, Keys.ESCAPE)
    page.await_text("#alerts", "bid@user:lee")
    page.press("v")
    page.await_text("#views [aria-pressed=true]", "default")
    page.press("f")
    page.await_text("#lists .edit", "Details")
    page.click("#lists .edit")
    wait_for(page.element("#list-editor").is_displayed)
    assert "TARGET" in all_of(page)

    comove("views", "change", "bid", "--unshare", "user:max", *as_lee)
    wait_for(lambda: "user:lee" not in all_of(page))
    assert "TARGET" not in all_of(page) and not page.element("#list-editor").is_displayed()
    page.driver.back()
    page.await_text("#toast", "no longer yours")
    assert "bid" not in page.driver.current_url and "user:lee" not in all_of(page)
