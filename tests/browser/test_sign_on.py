"""Single sign-on at a real provider, directly and behind nginx."""

import contextlib
import json
import subprocess
from pathlib import Path

import pytest
from selenium.webdriver.common.keys import Keys

from support.cluster import comove, reserve_ports, wait_for
from support.page import Page
from support.planned import PlannedCluster
from support.proxy import nginx
from support.small_market import start_feed
from support.users import ask, audited, publishers

PACKAGES = Path.home() / ".cache/comove/provider/node_modules"
SIGN_ON = """
issuer = "https://localhost:{port}"
authority = "authority.pem"
client_id = "comove"
client_secret = "s3cret: +%"
scopes = ["groups"]
[rights]
read = ["team:desks"]
create = ["team:desks"]
"""


class Firm(PlannedCluster):
    """Its provider is on localhost, which a browser takes for another site than 127.0.0.x."""

    def __init__(self, folder):
        super().__init__(folder)
        self.provider_port, self._provider_reservation = reserve_ports()
        self.proxy_ports = reserve_ports()
        self.direct = f"https://{self.HOSTS[1]}:{self.port}/"
        self.proxied = f"https://127.0.0.1:{self.proxy_ports[0]}/comove/"

    def start(self):
        (self.folder / "hosts").write_text("".join(f"{host} 2\n" for host in self.HOSTS))
        flags = ["--secure", "--alias", "localhost", "--port", self.port, "--out", self.file]
        comove("plan", "--hosts", self.folder / "hosts", *flags)
        file = self.folder / "credentials/sign-on.toml"
        file.touch(0o600)
        file.write_text(SIGN_ON.format(port=self.provider_port))
        named = '[credentials]\nsign_on = "credentials/sign-on.toml"'
        self.file.write_text(self.file.read_text().replace("[credentials]", named))
        self.founds = True
        super().start()

    @contextlib.contextmanager
    def provider(self):
        assert PACKAGES.exists(), "scripts/test installs the provider"
        script = Path(__file__).parents[1] / "provider/provider.cjs"
        redirects = [f"{address}v1/signed-on" for address in (self.direct, self.proxied)]
        credentials = self.folder / "credentials"
        command = ["node", script, PACKAGES, credentials, str(self.provider_port), *redirects]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
            try:
                assert any("listening" in line for line in process.stdout)
                yield
            finally:
                process.kill()


@pytest.fixture(scope="module")
def firm(tmp_path_factory):
    with Firm(tmp_path_factory.mktemp("firm")) as cluster:
        start_feed(cluster)
        yield cluster


@pytest.fixture
def other_page(tmp_path):
    page = Page(tmp_path)
    yield page
    page.driver.quit()


def sign_on(page, address, name):
    page.driver.get(address)
    page.click("#sign-on")
    page.type("[name=login]", name)
    page.type("[name=password]", "any", Keys.ENTER)
    wait_for(lambda: page.run("return !!document.querySelector('[name=prompt][value=consent]')"))
    page.click("button")
    wait_for(lambda: page.driver.current_url.startswith(address))
    page.faults()  # Those of the provider's pages.


def fetched(page, path):
    return page.run(f"return fetch('{path}').then((answer) => answer.json())")


def test_two_users_sign_on_and_only_the_revoked_one_goes_dark(firm, page, other_page, tmp_path):
    ann, bob = page, other_page
    credentials = firm.folder / "credentials"
    with nginx(tmp_path, firm.direct, "/comove/", credentials=credentials, ports=firm.proxy_ports):
        with firm.provider():
            sign_on(ann, firm.direct + "?view=default", "ann")
            sign_on(bob, firm.proxied, "bob")
        assert "view=default" in ann.driver.current_url
        for each, name, team in ((ann, "user:ann", "energy"), (bob, "user:bob", "banks")):
            each.await_text("#members", "XOM")
            session = fetched(each, "v1/session")
            assert (session["name"], session["teams"]) == (name, ["desks", team])
            audited(firm, who=name, event="sign_in")

        # The provider is down by now.
        ticket = fetched(ann, "v1/cluster")["ticket"]
        for address in publishers(firm):
            answer = ask(firm, "GET", "/v1/session", ticket, address)
            assert json.loads(answer.body)["name"] == "user:ann"
        for each, name, other, other_name in ((ann, "ann", bob, "bob"), (bob, "bob", ann, "ann")):
            own = fetched(each, "v1/cluster")["ticket"]
            made = ask(firm, "PUT", "/v1/views/book", own, body={"symbols": ["XOM", "CVX"]})
            assert made.status == 201, made.body
            audited(firm, who=f"user:{name}", event="change", what="created view book")
            for path in ("v1/views/", "v1/latest?view=", "v1/results?view="):
                assert fetched(other, f"{path}book@user:{name}")["cause"] == "no such view"
            owners = {view["owner"] for view in fetched(other, "v1/views")["views"]}
            assert owners <= {f"user:{other_name}"}
        for team, count in (("energy", 1), ("banks", 2)):
            body = {"symbols": ["XOM", "CVX"], "shares": [f"team:{team}"]}
            assert ask(firm, "PUT", "/v1/views/book", ticket, body=body).status == 200
            assert fetched(bob, "v1/views")["total"] == count
        bob.driver.refresh()
        bob.await_text("#members", "XOM")

        firm.run("tokens", "revoke", "--user", "ann")
        wait_for(lambda: ann.texts("#sign-in[open]") and not ann.texts("#group-rows tr"))
        bob.await_versions(2)
        bob.click("#sign-out")
        bob.control("#sign-on")
        audited(firm, who="user:bob", event="sign_out")


# Makes the page's first searches fail, and the answer to a drop come only once it is let go.
UNRULY_NETWORK = """
const plain = fetch, until = Date.now() + 1000;
const released = new Promise((resolve) => (window.release = resolve));
window.fetch = async (url, options) => {
  if (String(url).includes("/views?") && Date.now() < until) throw new Error("cut off");
  const answer = await plain(url, options);
  if (options?.method === "DELETE") await released;
  return answer;
};
"""


def test_views_and_books_are_shared_and_taken_back_in_the_dialogs(firm, page, other_page):
    ann, bob = page, other_page
    with firm.provider():
        for each, name in ((ann, "ann"), (bob, "bob")):
            sign_on(each, firm.direct, name)
            each.await_text("#members", "XOM")
            each.run(UNRULY_NETWORK)
    bob.press("f")
    bob.await_text("#lists .summary", "list view")

    ann.press("f")
    ann.click("#new-list")
    for field, text in dict(name="oil", symbols="xom cvx cop", shares="team:x, user:bob").items():
        ann.type(f"#list-{field}", text)
    ann.click("#list-save")
    ann.await_text("#facts", "among 3 listed")
    bob.press("oil", Keys.ENTER)
    bob.await_text("#facts", "among 3 listed")

    ann.click("#edit-list")
    for _ in range(2):
        ann.click("#list-drop")
    wait_for(lambda: ann.texts("#views button") == ["default"])
    ann.run("release()")
    ann.await_text("#views [aria-pressed=true]", "default")

    ann.offer_positions("Symbol,Value\nXOM,5\nCVX,-1\n", name="Pétrole.csv")
    ann.use_positions()
    ann.click("#show-books")
    for shares, seen in (("team:banks", ["Petrole@user:ann"]), ("nobody", [])):
        ann.click("#add-book")
        ann.type("#book-shares", shares)
        ann.click("#book-send")
        ann.control("#saved-books")
        assert [book["id"] for book in fetched(bob, "v1/books")["books"]] == seen


def test_a_user_without_the_right_to_read_is_told_so(firm, page):
    with firm.provider():
        sign_on(page, firm.direct, "carl")
    page.await_text("body", "user:carl lacks the right read")
    audited(firm, who="user:carl", event="refusal")


def test_a_code_is_taken_only_from_the_browser_that_began_the_sign_in(firm):
    with firm.provider():
        begun = [ask(firm, "GET", f"/v1/sign-on?page={firm.direct}") for _ in range(2)]
        cookie = begun[0].headers["Set-Cookie"].split(";")[0]
        own, foreign = (it.headers["Location"].split("state=")[1].split("&")[0] for it in begun)
        for state, reason in ((foreign, "another browser"), (own, "invalid_grant")):
            answer = ask(firm, "GET", f"/v1/signed-on?code=x&state={state}", Cookie=cookie)
            assert answer.status == 403 and reason in answer.body
            assert "Set-Cookie" not in answer.headers
