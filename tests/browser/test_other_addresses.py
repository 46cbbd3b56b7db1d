"""The screen at an address that is not in the cluster file: behind nginx, or under an alias."""

import pytest
from selenium.webdriver.common.keys import Keys

from support import comove, wait_for
from support.cluster import frozen
from support.page import Page
from support.planned import PlannedCluster
from support.proxy import nginx
from support.small_market import ENERGY, start_feed
from support.users import client_file, create_token


@pytest.fixture(scope="module")
def secured(tmp_path_factory):
    with PlannedCluster(tmp_path_factory.mktemp("secured"), "--alias", "desk.test") as cluster:
        start_feed(cluster)
        yield cluster


def sign_in(page, cluster, token=None):
    wait_for(page.element("#token").is_displayed)
    page.press(token or cluster.credential("view.token"), Keys.ENTER)
    page.await_text("#members", "XOM")


@pytest.mark.parametrize("prefix, host", [("/", "$proxy_host"), ("/comove/", "$host")])
def test_the_screen_is_live_through_the_proxy_alone(market, page, tmp_path, prefix, host):
    wait_for(market.latest)
    with nginx(tmp_path, f"http://127.0.0.1:{market.port}/", prefix, host) as address:
        with frozen(market.nodes("publisher")[1:]):
            page.driver.get(address)
            page.await_text("#members", "XOM")
            wait_for(lambda: page.state() == "live")


def test_a_secured_cluster_can_be_signed_in_to_and_out_of_behind_a_proxy(secured, page, tmp_path):
    target = f"https://{secured.nodes('publisher')[0]['host']}:{secured.port}/"
    with nginx(tmp_path, target, credentials=secured.folder / "credentials") as address:
        page.driver.get(address)
        sign_in(page, secured)
        assert page.driver.get_cookies()
        page.click("#sign-out")
        wait_for(lambda: page.run("return document.getElementById('sign-in')?.open"))
        assert not page.driver.get_cookies()


def test_a_page_under_an_alias_outlives_its_own_publisher(secured, tmp_path):
    first = secured.nodes("publisher")[0]
    page = Page(tmp_path, flags=[f"--host-resolver-rules=MAP desk.test {first['host']}"])
    try:
        page.driver.get(f"https://desk.test:{secured.port}/")
        sign_in(page, secured)
        wait_for(lambda: page.state() == "live")
        with frozen([first]):
            page.await_versions(2)
            page.press(Keys.DOWN, Keys.LEFT)
            page.await_text("#members", "JPM")
        assert page.faults() == []
    finally:
        page.driver.quit()


@pytest.mark.parametrize("ending", ["sign-out", "revocation"])
def test_a_session_ends_on_the_page_while_its_own_publisher_is_paused(secured, page, ending):
    first = secured.nodes("publisher")[0]
    token = create_token(secured, ending)
    page.driver.get(f"https://{first['host']}:{secured.port}/")
    sign_in(page, secured, token)
    with frozen([first]):
        if ending == "sign-out":
            page.click("#sign-out")
        else:
            revoked = secured.run("tokens", "revoke", ending, check=False)
            assert revoked.returncode and f"but {first['name']} may not" in revoked.stderr
        page.await_text("#facts", "Signed out")
        assert "XOM" not in page.text("body")
    wait_for(lambda: page.texts("#sign-in[open]"))
    assert ending == "revocation" or not page.driver.get_cookies()


@pytest.mark.parametrize("ending", ["unshared", "signed-out"])
def test_nothing_of_a_private_view_stays_on_the_page(secured, page, tmp_path, ending):
    ann, bob = (create_token(secured, f"{name}-{ending}", "--user", name, "--rights", "read,create")
                for name in ("ann", "bob"))
    as_ann = ["--cluster", client_file(secured, tmp_path / "ann", ann)]
    name = f"secret-{ending}"
    comove("views", "create", name, "--symbols", ",".join(ENERGY), "--share", "user:bob", *as_ann)
    host = secured.nodes("publisher")[0]["host"]
    page.driver.get(f"https://{host}:{secured.port}/?view={name}@user:ann")
    sign_in(page, secured, bob)
    page.await_text("#views [aria-pressed=true]", name)
    if ending == "unshared":
        comove("views", "change", name, "--unshare", "user:bob", *as_ann)
    else:
        page.click("#sign-out")
        wait_for(lambda: page.run("return document.getElementById('sign-in')?.open"))
        sign_in(page, secured)
    page.await_text("#views [aria-pressed=true]", "default")
    assert name not in page.run("return location.href + document.documentElement.outerHTML")
