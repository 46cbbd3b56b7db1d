"""The screen at an address that is not in the cluster file: behind nginx, or under an alias."""

import contextlib
import socket
import subprocess
from pathlib import Path

import pytest
from selenium.webdriver.common.keys import Keys

from support import wait_for
from support.cluster import frozen, reserve_ports
from support.page import Page
from support.planned import PlannedCluster
from support.small_market import start_feed

NGINX = Path.home() / ".cache/comove/nginx/usr/sbin/nginx"
TEMPORARY = ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")


@pytest.fixture(scope="module")
def secured(tmp_path_factory):
    with PlannedCluster(tmp_path_factory.mktemp("secured"), "--alias", "desk.test") as cluster:
        start_feed(cluster)
        yield cluster


@contextlib.contextmanager
def nginx(folder, target, prefix="/", host="$proxy_host", credentials=None):
    """Gives the address of a proxy for `target`, which speaks TLS if it has credentials."""
    assert NGINX.exists(), "scripts/test unpacks nginx"
    port, reservation = reserve_ports()
    listen = f"listen 127.0.0.1:{port};"
    if credentials:
        listen = f"""listen 127.0.0.1:{port} ssl; ssl_certificate {credentials}/node.pem;
          ssl_certificate_key {credentials}/node.key;"""
    (folder / "nginx.conf").write_text(f"""
        daemon off; master_process off; pid nginx.pid; events {{}}
        http {{ access_log off; {" ".join(f"{kind}_temp_path temp;" for kind in TEMPORARY)}
          server {{ {listen} location {prefix} {{
            proxy_pass {target}; proxy_http_version 1.1; proxy_ssl_protocols TLSv1.3;
            proxy_set_header Host {host};
            proxy_set_header Upgrade $http_upgrade; proxy_set_header Connection upgrade;
        }} }} }}""")

    def is_listening():
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", port)) == 0

    command = [NGINX, "-p", folder, "-e", "stderr", "-c", "nginx.conf"]
    with reservation, subprocess.Popen(command) as process:
        try:
            wait_for(is_listening)
            yield f"{'https' if credentials else 'http'}://127.0.0.1:{port}{prefix}"
        finally:
            process.kill()


def sign_in(page, cluster):
    wait_for(page.element("#token").is_displayed)
    page.press(cluster.credential("view.token"), Keys.ENTER)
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
        page.element("#sign-out").click()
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
