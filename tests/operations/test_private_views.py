"""Who sees a list view, in a secured cluster."""

import asyncio
import contextlib
import json
import re
import ssl
import time
import tomllib
from urllib.parse import quote

import pytest
import websockets

from faults import wire
from support.cluster import comove, frozen, wait_for
from support.planned import PlannedCluster
from support.small_market import BANKS, ENERGY, start_feed
from support.users import (
    ask, audited, await_end, client_file, connect, create_token, open_stream,
    publishers, user,
)

# The numbers are those of proto/comove.
READ, ARCHIVE, QUERY, PAGE, NEXT, WITH_PRIVATE = 3, 8, 5, 6, 3, 70
RULES = 250  # A reader of earlier rules is refused steps and records, and so would see nothing.
KINDS = {"summary": 1, "steps": 2, "results": 3, "newest": 4, "records": 5, "definition": 70,
         "catalog changes": 71}
LEASE_S = 2  # A revocation takes effect within this.


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with PlannedCluster(tmp_path_factory.mktemp("secured")) as running:
        start_feed(running)
        view = running.credential("view.token")
        wait_for(lambda: ask(running, "GET", "/v1/latest", view).status == 200)
        yield running


def newest(ask_as, view):
    return wait_for(lambda: (got := ask_as("GET", f"/v1/latest?view={view}"))[0] == 200 and got[1])


def drain(stream):
    """All that has come by now."""
    read = b""
    stream.setblocking(False)
    with contextlib.suppress(ssl.SSLWantReadError):
        while True:
            read += (more := stream.recv(1 << 20))
            assert more, "the stream has ended"
    return read


def read_until(stream, is_enough):
    read = bytearray()

    def has_enough():
        read.extend(drain(stream))
        return is_enough(read)

    wait_for(has_enough)
    return read


def energy_versions(read):
    """Those of the results that name XOM."""
    results = (text for text in read.split(b'{"type":"result"')[1:] if b"XOM" in text)
    return [int(re.search(rb'"version":(\d+)', text)[1]) for text in results]


def test_a_private_view_is_like_none_and_its_name_is_free(cluster):
    ann, bob = user(cluster, "ann"), user(cluster, "bob")
    theirs = ann("PUT", "/v1/views/desk", {"symbols": ENERGY})[1]["id"]
    version = newest(ann, "desk")["version"]

    def assert_hidden():
        paths = ["/v1/latest", "/v1/range", f"/v1/results/{version}", "/v1/events", "/v1/symbols"]
        requests = [("GET", f"{path}?view={{}}", None) for path in [*paths, "/v1/preview"]]
        requests += [("GET", "/v1/views/{}", None), ("DELETE", "/v1/views/{}", None)]
        requests += [("PUT", "/v1/views/{}", {"symbols": BANKS})]
        for method, path, body in requests:
            real, none = (bob(method, path.format(id), body) for id in (theirs, "none@user:ann"))
            assert real[0] in (204, 404) and str(real).replace("desk", "none") == str(none)
        found = bob("GET", "/v1/views?search=XOM")[1]
        assert found == {"views": [], "total": 0, "revision": found["revision"]}

    assert_hidden()
    assert bob("PUT", "/v1/views/desk", {"symbols": BANKS})[0] == 201
    assert newest(bob, "desk")["groups"][0]["members"] == BANKS
    assert newest(ann, "desk")["groups"][0]["members"] == ENERGY
    assert ann("DELETE", "/v1/views/desk")[0] == 204
    assert ann("GET", f"/v1/results/{version}?view=desk")[0] == 200
    assert_hidden()
    assert audited(cluster, what="deleted view desk@user:ann")["who"] == "user:ann"
    assert audited(cluster, who="user:bob", event="change")["what"] == "created view desk@user:bob"


def first_messages(cluster, token, query):
    """Up to the first result."""
    context = ssl.create_default_context(cafile=cluster.folder / "credentials/authority.pem")
    url = publishers(cluster)[0].replace("https", "wss") + f"/v1/stream?{query}"
    headers = {"Authorization": f"Bearer {token}"}

    async def read():
        messages = []
        async with websockets.connect(url, ssl=context, extra_headers=headers) as stream:
            while not messages or messages[-1]["type"] != "result":
                messages.append(json.loads(await stream.recv()))
        return messages

    return asyncio.run(asyncio.wait_for(read(), 90))


@pytest.mark.parametrize("name", ["changed", "dropped"])
def test_a_share_does_not_open_the_lists_that_the_view_had_before(cluster, name):
    owner, other = user(cluster, f"{name[0]}-giver"), user(cluster, f"{name[0]}-taker")
    path, share = f"/v1/views/{name}", f"user:{name[0]}-taker"
    view = owner("PUT", path, {"symbols": ENERGY})[1]["id"]
    secret = newest(owner, name)
    old, group = secret["version"], secret["groups"][0]["id"]
    if name == "dropped":
        owner("DELETE", path)
    made = owner("PUT", path, {"symbols": BANKS, "shares": [share]})[1]
    first = made["first_version"]

    assert newest(other, view)["groups"][0]["members"] == BANKS
    resumed = first_messages(cluster, other.token, f"view={view}&after={old - 1}")
    assert "XOM" not in str(resumed) and resumed[-1]["version"] >= first
    # The new list answers the version before its first if that had no result yet.
    edge = f"/v1/results/{first - 1}?or_earlier=true&view={view}"
    assert "XOM" not in str(other("GET", edge))
    last = first - (1 if owner("GET", edge)[1]["definition"] == secret["definition"] else 2)
    for request in (f"results/{old}?", f"results/{last}?or_earlier=true&",
                    f"results/{old}?or_later=true&", f"results?from={old}&",
                    f"results/{old}/groups/{group}?", f"related?version={old}&symbol=CVX&",
                    f"symbols?version={old}&"):
        whole, part = (who("GET", f"/v1/{request}view={view}")[1] for who in (owner, other))
        assert "XOM" in str(whole.get("active", whole)), request
        assert "XOM" not in str(part.get("active", part)), request
    assert other("GET", f"/v1/sizes?view={view}")[1]["from"] == first
    assert other("GET", f"/v1/results/{old}?or_later=true&view={view}")[1]["version"] == first
    assert other("GET", f"/v1/events?view={view}&from={old}&to={old}")[1]["events"] == []
    for kind in ("events", "results", "sizes"):
        for to in (old, resumed[-1]["version"]):
            answer = other("GET", f"/v1/{kind}?view={view}&from={old}&to={to}")[1]
            hidden = {"from": old, "to": min(to, first - 1), "cause": "view not in force"}
            assert (answer["from"], answer["gaps"][:1]) == (old, [hidden])
    # These go through the index, which the owner's question has filled.
    for asked in (f"from={old}&symbol=XOM", f"from={old - 5000}"):
        answer = [who("GET", f"/v1/events?view={view}&{asked}")[1] for who in (owner, other)][1]
        assert answer["gaps"][0] == {"from": answer["from"], "to": first - 1,
                                     "cause": "view not in force"}
        assert answer["from"] <= old and "XOM" not in str(answer)
    spells = f"/v1/groups?view={view}&symbol=XOM"
    assert owner("GET", spells)[1]["spells"] and other("GET", spells)[1]["spells"] == []

    owner("PUT", path, {"symbols": BANKS[1:], "shares": [f"manage:{share}"]})
    assert other("GET", f"/v1/range?view={view}")[1]["first"] == first


def test_a_share_lets_read_or_manage_and_its_end_cuts_the_stream(cluster):
    cat, dan, eve = user(cluster, "cat"), user(cluster, "dan"), user(cluster, "eve", "read")
    body = {"symbols": ENERGY}
    assert eve("PUT", "/v1/views/oil", body)[0] == 403
    made = cat("PUT", "/v1/views/oil", body | {"shares": ["user:dan"]})[1]
    path = f"/v1/views/{made['id']}"
    assert [view["may_manage"] for view in dan("GET", "/v1/views")[1]["views"]] == [False]
    assert dan("GET", "/v1/views?mine=true")[1]["views"] == []
    assert newest(dan, made["id"])["view"] == "oil"
    assert (dan("PUT", path, body)[0], dan("DELETE", path)[0]) == (403, 403)

    shared = cat("PUT", path, body | {"shares": ["manage:user:dan"]})[1]
    assert shared["definition"] == made["definition"]
    changed = dan("PUT", path, body | {"robust": True})[1]
    assert (changed["owner"], changed["shares"]) == ("user:cat", ["manage:user:dan"])

    audited(cluster, what="changed view oil@user:cat, shared with manage:user:dan")

    stream = open_stream(cluster, publishers(cluster)[0], dan.token, f"?views=default,{made['id']}")
    cat("PUT", path, body | {"shares": []})
    assert dan("GET", f"/v1/latest?view={made['id']}")[0] == 404
    await_end(stream)


def test_an_administrator_finds_and_drops_a_leavers_views(cluster, tmp_path):
    user(cluster, "ivy")("PUT", "/v1/views/left", {"symbols": ENERGY})
    cluster.run("tokens", "revoke", "--user", "ivy")
    token = create_token(cluster, "admin", "--rights", "read,create,manage_all_views")
    file = client_file(cluster, tmp_path, token)
    assert "user:ivy" in comove("views", "list", "--cluster", file).stdout
    comove("views", "drop", "left@user:ivy", "--cluster", file)
    assert "user:ivy" not in comove("views", "list", "--cluster", file).stdout
    audited(cluster, who="token:admin", what="deleted view left@user:ivy")


def test_the_longest_names_of_a_user_and_a_view_go_together(cluster):
    fay = user(cluster, "fay+oil/gas@example.com".ljust(90, "x"))
    status, made = fay("PUT", "/v1/views/" + "v" * 64, {"symbols": ENERGY})
    assert status == 201
    assert newest(fay, quote(made["id"]))["groups"][0]["members"] == ENERGY
    longer = cluster.run("tokens", "create", "longer", "--user", "x" * 91, check=False)
    assert "1 to 90 bytes" in longer.stderr


def answers(cluster, gateway, token, query):
    """All that a gateway sends for the query, page after page."""
    cluster_id = tomllib.loads(cluster.file.read_text())["id"].encode()
    hello = {1: 1, 2: cluster_id, 3: b"reader", 4: READ, 5: token.encode(), RULES: 99}
    said = b""
    with connect(cluster, gateway["host"], gateway["port"]) as link, link.makefile("rb") as frames:
        link.sendall(wire.frame({wire.HELLO: hello}) + wire.frame({ARCHIVE: {QUERY: query}}))
        while size := int.from_bytes(frames.read(4), "little"):
            said += (frame := frames.read(size))
            archive = dict(wire.fields(dict(wire.fields(frame)).get(ARCHIVE, b"")))
            if PAGE not in archive:
                continue
            if not (rest := dict(wire.fields(archive[PAGE])).get(NEXT)):
                break
            link.sendall(wire.frame({ARCHIVE: {QUERY: query | {3: rest}}}))
    return said


def test_no_query_command_or_metric_reveals_a_private_view(cluster, tmp_path):
    gus = user(cluster, "gustav")
    made = gus("PUT", "/v1/views/takeover", {"symbols": [*ENERGY, "TARGETCO"]})[1]
    newest(gus, "takeover")

    def reveals(said):
        return any(word in str(said) for word in ("takeover", "TARGETCO", "gustav"))

    def revealing(token):
        """The kinds of query that give the view away."""
        ranges = {"definition": (made["definition"],) * 2}
        return {
            name
            for gateway in cluster.nodes("gateway") for name, kind in KINDS.items()
            for first, last in [ranges.get(name, (0, 1 << 40))] for private in (0, 1)
            for query in [{2: kind, 3: first, 4: last, 5: made["id"].encode()}]
            if reveals(answers(cluster, gateway, token, query | {WITH_PRIVATE: private}))
        }

    assert revealing(cluster.credential("node.token")) == set(KINDS) - {"summary", "steps"}
    nosy = create_token(cluster, "nosy", "--rights", "read,create,read_all_books,export,feed")
    file = client_file(cluster, tmp_path, nosy)
    for command in ("export quotes", "export events", "replay --json", "settings", "views list"):
        assert not reveals(comove(*command.split(), "--cluster", file)), command
    assert revealing(nosy) == revealing(cluster.credential("view.token")) == set()
    for command in ("export events", "replay"):
        real, none = (
            comove(*command.split(), "--view", view, "--cluster", file, check=False)
            for view in (made["id"], "none@user:gustav")
        )
        assert real.returncode != 0 and str(real).replace("takeover", "none") == str(none)

    assert not reveals(cluster.nodes())
    for node in cluster.nodes():
        address = f"https://{node['host']}:{node['metrics_port']}"
        metrics = ask(cluster, "GET", "/metrics", cluster.credential("view.token"), address)
        assert metrics.status == 200 and not reveals(metrics.body)


def test_a_publisher_that_is_cut_off_from_the_log_serves_nothing_private(cluster):
    hal = user(cluster, "hal")
    hal("PUT", "/v1/views/own", {"symbols": ENERGY})
    version = newest(hal, "own")["version"]
    paths = ["/v1/views", "/v1/views/own", "/v1/latest?view=own", f"/v1/results/{version}?view=own"]
    for path in paths:
        wait_for(lambda: ask(cluster, "GET", path, hal.token).status == 200)
    stream = open_stream(cluster, publishers(cluster)[0], hal.token, "?view=own")
    read = read_until(stream, energy_versions)
    with frozen(cluster.nodes("gateway")[1:]):
        cut_at = time.monotonic()
        time.sleep(LEASE_S)
        read += read_until(stream, lambda more: b'"no quorum"' in (read + more).split(b"XOM")[-1])
        for path in paths:
            response = ask(cluster, "GET", path, hal.token)
            assert response.status == 503 and "XOM" not in response.body
        later = read_until(stream, lambda more: b"heartbeat" in more)
        assert b"XOM" not in later + drain(stream)
        last_of_cut = max(energy_versions(read)) + time.monotonic() - cut_at
    with stream:
        read_until(stream, lambda more: max(energy_versions(more), default=0) > last_of_cut)
    wait_for(lambda: newest(hal, "own")["version"] > version)
