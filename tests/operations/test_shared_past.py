"""How far back a share reaches, and what `tokens revoke` and the least rights allow."""

import re

import pytest

from support import comove, json_lines
from support.cluster import frozen, wait_for
from support.made_market import link, names_of, noise, prices_of, write_quotes
from support.planned import PlannedCluster
from support.small_market import ENERGY, start_feed
from support.users import ask, create_token, open_stream, publishers, user
from support.webhook import Webhook


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with PlannedCluster(tmp_path_factory.mktemp("secured")) as running:
        start_feed(running)
        yield running


@pytest.fixture(scope="module")
def people(cluster):
    return user(cluster, "ann"), user(cluster, "bob")


def pass_versions(ask_as, count=2):
    """Returns the newest version, once so many have been sealed."""
    def newest():
        return ask_as("GET", "/v1/pnl?limit=0")[1]["to"]

    first = wait_for(newest)
    return wait_for(lambda: (last := newest()) >= first + count and last)


def gains(ask_as, book, query=""):
    return ask_as("GET", f"/v1/pnl?book={book}@user:ann{query}")[1]["books"]


def test_a_book_counts_from_its_share_while_results_are_behind(cluster, people):
    ann, bob = people
    ann("PUT", "/v1/books/late", {"positions": {"XOM": 1000, "JPM": 5e6}})
    pass_versions(ann)
    with frozen(cluster.nodes("correlator")):
        pass_versions(ann, 3)
        ann("PATCH", "/v1/books/late", {"positions": {"JPM": 0}})
        shared = ann("PATCH", "/v1/books/late", {"shares": ["user:bob"]})[1]
        pass_versions(ann)
        (book,) = gains(bob, "late", f"&from={shared['first_version'] - 100}")
    assert book["from"] == shared["first_version"] - 1
    assert "JPM" not in str(book["names"])


def test_an_empty_range_shows_nothing_from_before_the_share(people):
    ann, bob = people
    ann("PUT", "/v1/books/empty", {"positions": {"XOM": 777777}})
    pass_versions(ann)
    shared = ann("PUT", "/v1/books/empty", {"positions": {"JPM": 1000}, "shares": ["user:bob"]})[1]
    pass_versions(ann, 3)
    start = shared["first_version"] - 1
    assert [it["gross"] for it in gains(bob, "empty", f"&from={start}&to={start}")] == [1000]


def test_the_right_to_manage_keeps_the_date_of_a_share(people):
    ann, bob = people
    ann("PUT", "/v1/books/lent", {"positions": {"XOM": 1e9}})
    ann("PATCH", "/v1/books/lent", {"shares": ["user:bob"]})
    last = pass_versions(ann, 3)
    query = f"&from={last - 100}&to={last}"
    before = gains(bob, "lent", query)
    ann("PATCH", "/v1/books/lent", {"shares": ["manage:user:bob"]})
    assert before and gains(bob, "lent", query) == before


def test_a_view_counts_from_its_share_and_not_from_its_list(cluster, people):
    ann, bob = people

    def results(ask_as, last):
        path = f"/v1/results?view=oil@user:ann&from={last - 30}&to={last}"
        return [it["version"] for it in ask_as("GET", path)[1]["results"]]

    ann("PUT", "/v1/views/oil", {"symbols": ENERGY})
    private = pass_versions(ann, 3)
    wait_for(lambda: results(ann, private))
    ann("PUT", "/v1/views/oil", {"symbols": ENERGY, "shares": ["user:bob"]})
    shared = pass_versions(ann, 3)
    seen = wait_for(lambda: results(bob, shared))
    assert min(seen) > private
    path = f"/v1/results/{max(seen)}?view=oil@user:ann"
    (group,) = ann("GET", path)[1]["groups"]
    assert group["since"] <= private
    detail = f"/v1/results/{max(seen)}/groups/{group['id']}?view=oil@user:ann"
    assert bob("GET", detail)[1]["since"] == bob("GET", path)[1]["groups"][0]["since"] == min(seen)
    assert ann("GET", detail)[1]["since"] == group["since"]
    rows = ask(cluster, "GET", path + "&format=csv", bob.token).body
    assert f",{min(seen)}," in rows and f",{group['since']}," not in rows
    streamed = b""
    with open_stream(cluster, publishers(cluster)[0], bob.token, "?view=oil@user:ann") as stream:
        while not (since := re.search(rb'"since":(\d+),', streamed)):
            streamed += stream.recv(1 << 16)
    assert int(since[1]) == min(seen)
    ann("PUT", "/v1/views/oil", {"symbols": ENERGY, "shares": ["manage:user:bob", "user:cy"]})
    assert min(results(bob, shared)) == min(seen)


def test_each_right_allows_what_its_table_says(cluster):
    operator = create_token(cluster, "operator", "--rights", "operate")
    feeder = create_token(cluster, "feeder", "--rights", "feed")

    def status(method, path, token, body=None):
        return wait_for(lambda: (got := ask(cluster, method, path, token, body=body).status) != 503
                        and got)

    with Webhook() as hook:
        body = {"kind": "alertmanager", "url": hook.url}
        assert status("PUT", "/v1/destinations/pager", operator, body) == 201
        assert status("PUT", "/v1/destinations/pager", feeder, body) == 403
    for path in "/v1/destinations", "/v1/destinations/pager":
        assert [status("GET", path, it) for it in (operator, feeder, None)] == [403, 403, 401]
    refused = cluster.run("tokens", "create", "maker", "--rights", "create", check=False)
    assert refused.returncode and "read" in refused.stderr


def test_revoke_fails_while_a_node_may_not_have_heard(cluster):
    for name in "first", "second":
        create_token(cluster, name, "--user", "dan", "--rights", "read,feed")
    assert "Revoked" in cluster.run("tokens", "revoke", "first").stdout
    deaf = cluster.nodes("publisher")[-1]
    with frozen([deaf]):
        done = cluster.run("tokens", "revoke", "--user", "dan", check=False)
    assert done.returncode and deaf["name"] in done.stderr and "Revoked" not in done.stdout
    assert "second" not in cluster.run("tokens").stdout


def test_revoking_again_asks_the_nodes_again(cluster):
    create_token(cluster, "twice")
    deaf = cluster.nodes("publisher")[-1]
    with frozen([deaf]):
        for _ in range(2):
            done = cluster.run("tokens", "revoke", "twice", check=False)
            assert done.returncode and deaf["name"] in done.stderr
    cluster.run("status", "--wait", 60, "--expect", "up")
    assert "Revoked token twice" in cluster.run("tokens", "revoke", "twice").stdout
    assert "no token" in cluster.run("tokens", "revoke", "twic", check=False).stderr


def test_revoke_names_a_node_whose_port_rejects_it(cluster):
    create_token(cluster, "walled")
    walled = cluster.nodes("gateway")[-1]
    file = cluster.file.with_name("walled.toml")
    file.write_text(cluster.file.read_text().replace(walled["host"], cluster.VOID))
    done = comove("tokens", "revoke", "walled", "--cluster", file, check=False)
    assert done.returncode and walled["name"] in done.stderr


def test_a_reader_is_not_told_of_a_group_as_it_was_before_the_share(tmp_path):
    returns = noise(600, 30)
    link(returns, slice(0, 12), 0.95, until=200)
    prices = prices_of(returns)
    quotes = write_quotes(tmp_path / "quotes.csv", prices)
    flags = "--window", 60, "--min-moves", 5, "--trading-time"
    events = json_lines(comove("replay", quotes, "--events", "--json", *flags).stdout)
    (cut,) = [it["version"] - 6 for it in events if it["kind"] == "broke_up"]
    with PlannedCluster(tmp_path / "cluster", *flags) as own:
        ann, bob = user(own, "ann"), user(own, "bob")
        ann("PUT", "/v1/views/all", {"symbols": names_of(30)})
        own.run("feed", write_quotes(tmp_path / "past.csv", prices.loc[:cut - 1]))
        wait_for(lambda: ann("GET", f"/v1/results/{cut - 1}?view=all")[0] == 200)
        ann("PUT", "/v1/views/all", {"symbols": names_of(30), "shares": ["user:bob"]})
        rule = {"when": "event", "events": ["broke_up"], "view": "all@user:ann"}
        assert [it("PUT", "/v1/rules/mine", rule)[0] for it in (bob, ann)] == [201, 201]
        own.spawn("feed", write_quotes(tmp_path / "live.csv", prices.loc[cut:]), "--live-from", cut)

        def break_ups(ask_as, what, query=""):
            found = ask_as("GET", f"/v1/{what}{query}")[1][what]
            return [it for it in found if it["kind"] == "broke_up"]

        version = wait_for(lambda: break_ups(ann, "alerts"))[0]["version"]
        wait_for(lambda: bob("GET", f"/v1/results/{version + 2}?view=all@user:ann")[0] == 200)
        query = f"?view=all@user:ann&from={version}&to={version}"
        assert break_ups(ann, "events", query)
        assert break_ups(bob, "events", query) == break_ups(bob, "alerts") == []
