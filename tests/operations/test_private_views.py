"""Who sees a list view, in a secured cluster."""

import json
import socket
import ssl
from urllib.parse import urlsplit

import pytest

from support.cluster import wait_for
from support.planned import PlannedCluster
from support.small_market import BANKS, ENERGY, start_feed
from support.users import ask, create_token, publishers


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with PlannedCluster(tmp_path_factory.mktemp("secured")) as running:
        start_feed(running)
        view = running.credential("view.token")
        wait_for(lambda: ask(running, "GET", "/v1/latest", view).status == 200)
        yield running


def user(cluster, name, rights="read,create"):
    """A function that asks as that user, at each publisher in turn."""
    token = create_token(cluster, name, "--user", name, "--rights", rights)
    addresses = publishers(cluster)
    for address in addresses:
        wait_for(lambda: ask(cluster, "GET", "/v1/views", token, address).status == 200)

    def ask_as(method, path, body=None):
        addresses.append(addresses.pop(0))
        response = ask(cluster, method, path, token, addresses[0], body)
        return response.status, json.loads(response.body or "null")

    ask_as.token = token
    return ask_as


def newest(ask_as, view):
    return wait_for(lambda: (got := ask_as("GET", f"/v1/latest?view={view}"))[0] == 200 and got[1])


def test_a_private_view_is_like_none_and_its_name_is_free(cluster):
    ann, bob = user(cluster, "ann"), user(cluster, "bob")
    theirs = ann("PUT", "/v1/views/desk", {"symbols": ENERGY})[1]["id"]
    version = newest(ann, "desk")["version"]

    def assert_hidden():
        paths = ["/v1/latest", "/v1/range", f"/v1/results/{version}", "/v1/events", "/v1/symbols"]
        requests = [("GET", f"{path}?view={{}}", None) for path in paths]
        requests += [("GET", "/v1/views/{}", None), ("DELETE", "/v1/views/{}", None)]
        requests += [("PUT", "/v1/views/{}", {"symbols": BANKS})]
        for method, path, body in requests:
            real, none = (bob(method, path.format(id), body) for id in (theirs, "none@user:ann"))
            assert real[0] in (204, 404) and str(real).replace("desk", "none") == str(none)
        assert bob("GET", "/v1/views?search=XOM")[1] == {"views": [], "total": 0}

    assert_hidden()
    assert bob("PUT", "/v1/views/desk", {"symbols": BANKS})[0] == 201
    assert newest(bob, "desk")["groups"][0]["members"] == BANKS
    assert newest(ann, "desk")["groups"][0]["members"] == ENERGY
    assert ann("DELETE", "/v1/views/desk")[0] == 204
    assert ann("GET", f"/v1/results/{version}?view=desk")[0] == 200
    assert_hidden()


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

    place = urlsplit(publishers(cluster)[0])
    context = ssl.create_default_context(cafile=cluster.folder / "credentials/authority.pem")
    plain = socket.create_connection((place.hostname, place.port), timeout=30)
    with context.wrap_socket(plain, server_hostname=place.hostname) as stream:
        stream.sendall(
            f"GET /v1/stream?views=default,{made['id']} HTTP/1.1\r\nHost: {place.netloc}\r\n"
            f"Authorization: Bearer {dan.token}\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n"
            "Sec-WebSocket-Version: 13\r\n"
            "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n".encode()
        )
        assert stream.recv(4096).startswith(b"HTTP/1.1 101")
        cat("PUT", path, body | {"shares": []})
        assert dan("GET", f"/v1/latest?view={made['id']}")[0] == 404
        wait_for(lambda: not stream.recv(1 << 20))
