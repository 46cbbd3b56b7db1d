"""What one user of a browser leaves to the next."""

import pytest
from selenium.webdriver.common.keys import Keys

from support import comove, wait_for
from support.bugs import known_bug, promised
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


@known_bug("positions-outlast-a-revocation")
def test_a_revoked_users_positions_are_not_shown_to_the_next(cluster, page):
    ann, bob = (create_token(cluster, name, "--user", name) for name in ("ann", "bob"))
    visit(page, cluster, ann)
    page.offer_positions("Book,Symbol,Value\nSecret,XOM,80000\nOther,CVX,-65000")
    page.use_positions()
    page.press("a")
    page.element("#remember").click()
    page.press(Keys.ESCAPE)
    cluster.run("tokens", "revoke", "ann")
    sign_in(page, bob)
    page.await_text("#group-rows", "XOM")
    with promised():
        assert "Secret" not in page.texts(".books .book-name")


@known_bug("key-after-a-sign-out")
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
    with promised():
        assert "secret" not in address
