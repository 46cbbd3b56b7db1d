"""Who sees a book, a rule, an alert or a destination, in a secured cluster."""

import pytest

from support.cluster import comove, wait_for
from support.planned import PlannedCluster
from support.small_market import start_feed
from support.users import audited, client_file, user
from support.webhook import Webhook

BOOK = {"positions": {"XOM": 987654}}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with PlannedCluster(tmp_path_factory.mktemp("secured")) as running:
        start_feed(running)
        yield running


def exposed(ask_as):
    result = wait_for(lambda: (got := ask_as("GET", "/v1/latest")[1]).get("groups") and got)
    path = f"/v1/results/{result['version']}/groups/{result['groups'][0]['id']}/exposure"
    answer = ask_as("GET", path)[1]
    assert answer["total"]["book_gross"] == sum(book["book_gross"] for book in answer["books"])
    return [book["id"] for book in answer["books"]]


def alerts(ask_as, kind):
    return [it for it in ask_as("GET", "/v1/alerts")[1]["alerts"] if it["kind"] == kind]


def test_a_private_book_or_rule_is_like_none(cluster):
    ann, bob = user(cluster, "ann"), user(cluster, "bob")
    rule = {"when": "share", "book": "own@user:ann", "above": 0.5}
    assert ann("PUT", "/v1/books/own", BOOK)[0] == ann("PUT", "/v1/rules/own", rule)[0] == 201
    wait_for(lambda: alerts(ann, "share"))

    def answers(name):
        book, its_rule = f"/v1/books/{name}@user:ann", f"/v1/rules/{name}@user:ann"
        asked = [bob(method, path) for method in ("GET", "DELETE") for path in (book, its_rule)]
        asked += [bob(method, book, BOOK) for method in ("PUT", "PATCH")]
        asked += [bob("PUT", its_rule, {"when": "event"})]
        asked += [bob("PUT", "/v1/rules/spy", rule | {"book": f"{name}@user:ann"})]
        assert {status for status, _ in asked} == {204, 404}
        return str(asked).replace(f"{name}@", "")

    assert answers("own") == answers("none")
    assert [bob("GET", f"/v1/{kind}")[1][kind] for kind in ("books", "rules")] == [[], []]
    assert bob("GET", "/v1/alerts")[1] == {"alerts": [], "last": 0, "dropped_through": 0}
    (alert,) = alerts(ann, "share")
    for mark in {"ids": [alert["id"]]}, {"through": alert["id"]}:
        answer = bob("PATCH", "/v1/inbox", mark | {"state": "acknowledged"})
        assert answer == (200, {"count": 0, "open": 0})
    assert [it["state"] for it in ann("GET", "/v1/inbox?kind=share")[1]["alerts"]] == ["open"]
    assert ann("PATCH", "/v1/inbox", {"state": "acknowledged", "ids": [alert["id"]]})[0] == 200
    assert audited(cluster, what="marked 1 alerts as acknowledged")
    assert bob("GET", "/v1/inbox?rule=own@user:ann")[1] == {
        "alerts": [], "count": 0, "open": 0, "next": None, "last": 0, "dropped_through": 0}
    report = f"/v1/report?from={alert['version'] - 3600}"
    assert "own@user:ann" in str(wait_for(lambda: ann("GET", report)[1].get("books")))
    assert "user:ann" not in str(wait_for(lambda: (it := bob("GET", report))[0] == 200 and it))
    assert (exposed(ann), exposed(bob)) == (["own@user:ann"], [])

    officer = user(cluster, "officer", "read,create,read_all_books")
    assert "own@user:ann" in exposed(officer)
    assert officer("PATCH", "/v1/books/own@user:ann", BOOK)[0] == 403
    assert audited(cluster, what="created book own@user:ann")
    assert "XOM" not in cluster.run("audit").stdout

    administrator = user(cluster, "administrator", "read,create,read_all_books,manage_all_views")
    for kind in ("books", "rules"):
        administrator("DELETE", f"/v1/{kind}/own@user:ann")
        assert ann("GET", f"/v1/{kind}/own")[0] == 404


def test_a_rule_stops_reading_a_book_that_is_no_longer_shared(cluster):
    cat, dan = user(cluster, "cat"), user(cluster, "dan")
    lent = cat("PUT", "/v1/books/lent", {"positions": {"KO": 1}, "shares": ["user:dan"]})[1]
    id = lent["id"]
    rule = {"when": "share", "book": id, "above": 0.5}
    assert dan("PUT", "/v1/rules/borrowed", rule)[0] == cat("PUT", "/v1/rules/own", rule)[0] == 201
    assert dan("DELETE", f"/v1/books/{id}")[0] == 403
    assert cat("PATCH", "/v1/books/lent", BOOK | {"shares": []})[0] == 200
    wait_for(lambda: alerts(cat, "share") and alerts(dan, "interrupted"))
    assert not alerts(dan, "share")
    assert dan("GET", f"/v1/books/{id}?version={lent['first_version']}")[0] == 404


def test_a_share_does_not_open_a_books_past(cluster):
    fay, gus = user(cluster, "fay"), user(cluster, "gus")
    then = fay("PUT", "/v1/books/old", BOOK)[1]["first_version"] - 1
    id = fay("PUT", "/v1/books/old", {"positions": {"KO": 1}, "shares": ["user:gus"]})[1]["id"]
    assert fay("GET", f"/v1/books/{id}?version={then}")[1]["positions"] == BOOK["positions"]
    assert gus("GET", f"/v1/books/{id}?version={then}")[1]["positions"] == {"KO": 1}


def test_a_leavers_rule_loses_the_right_to_read_all_books(cluster):
    hal, ida = user(cluster, "hal"), user(cluster, "ida", "read,create,read_all_books")
    id = hal("PUT", "/v1/books/seen", {"positions": {"KO": 1}})[1]["id"]
    rule = {"when": "share", "book": id, "above": 0.5}
    assert ida("PUT", "/v1/rules/watch", rule)[0] == hal("PUT", "/v1/rules/own", rule)[0] == 201
    cluster.run("tokens", "revoke", "--user", "ida")
    ida = user(cluster, "ida")
    assert hal("PATCH", "/v1/books/seen", BOOK)[0] == 200
    wait_for(lambda: alerts(hal, "share") and alerts(ida, "interrupted"))
    assert not alerts(ida, "share")


def test_only_an_operator_names_a_destination_or_sees_its_address(cluster):
    eve, operator = user(cluster, "eve"), user(cluster, "ops", "read,operate")
    with Webhook() as hook:
        destination = {"kind": "alertmanager", "url": hook.url}
        assert eve("PUT", "/v1/destinations/pager", destination)[0] == 403
        assert operator("PUT", "/v1/destinations/pager", destination)[1]["url"] == hook.url
        (shown,) = eve("GET", "/v1/destinations")[1]["destinations"]
        assert shown["name"] == "pager" and "url" not in shown
        assert eve("DELETE", "/v1/destinations/pager")[0] == 403
        assert operator("DELETE", "/v1/destinations/pager")[0] == 204


def test_trades_need_the_right_to_manage_each_book_and_are_audited(cluster):
    owner, other = user(cluster, "tia"), user(cluster, "uma")
    for name, shares in (("hidden", []), ("shown", ["user:uma"]), ("lent", ["manage:user:uma"])):
        assert owner("PUT", f"/v1/books/{name}", BOOK | {"shares": shares})[0] == 201

    def trade(name):
        return other("PATCH", "/v1/books", {"books": {f"{name}@user:tia": {"XOM": 1}}})[0]

    assert [trade(name) for name in ("absent", "hidden", "shown", "lent")] == [404, 404, 403, 200]
    assert owner("GET", "/v1/books/shown")[1]["positions"] == BOOK["positions"]
    assert owner("GET", "/v1/books/lent")[1]["positions"] == {"XOM": 1}
    assert audited(cluster, who="user:uma", what="traded in")["what"] == "traded in lent@user:tia"


def test_the_largest_batch_of_a_user_with_a_long_name_is_made(cluster, tmp_path):
    keeper = user(cluster, "keeper-" + "x" * 60 + "@prime.example.com")
    names = [f"account-{number:06}" for number in range(10_000)]
    file = tmp_path / "books.csv"
    file.write_text("".join(f"{name},XOM,1\n" for name in names))
    own = client_file(cluster, tmp_path / "keeper", keeper.token)
    comove("books", "load", "--plain", file, "--cluster", own)
    assert keeper("PATCH", "/v1/books", {"books": dict.fromkeys(names, {"XOM": 2})})[0] == 200
    assert keeper("GET", f"/v1/books/{names[-1]}")[1]["positions"] == {"XOM": 2}
