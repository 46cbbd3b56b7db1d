"""Named tokens, sign-outs and the audit trail, in a secured cluster."""

import json
import os
import re
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

import pytest

from e2e.test_feeding_whole import SLOW_CLOCK
from support.cluster import comove, json_lines, wait_for
from support.planned import PlannedCluster
from support.small_market import start_feed
from support.users import (
    ask, audited, await_end, client_file, create_token, open_stream, publishers,
)

ROUTES = Path(__file__).parents[2] / "src/server/http/routes.cpp"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with PlannedCluster(tmp_path_factory.mktemp("secured")) as running:
        start_feed(running)
        view = running.credential("view.token")
        wait_for(lambda: ask(running, "GET", "/v1/latest", view).status == 200)
        yield running


def await_status(cluster, status, secret=None, **headers):
    """Waits until every publisher answers so."""
    for address in publishers(cluster):
        wait_for(
            lambda: ask(cluster, "GET", "/v1/cluster", secret, address, **headers).status == status
        )


def sign_in(cluster, token):
    """The cookie and its ticket."""
    cookie = ask(cluster, "POST", "/v1/session", token).headers["Set-Cookie"].split(";")[0]
    return cookie, json.loads(ask(cluster, "GET", "/v1/cluster", Cookie=cookie).body)["ticket"]


def test_every_request_with_every_kind_of_credential(cluster):
    paths = re.findall(r'Route::k\w+, \w+,\s+"(/v1/[^"]*)"', ROUTES.read_text())
    paths = set(paths) - {"/v1/session", "/v1/sign-on", "/v1/signed-on"}
    assert len(paths) >= 15
    reader, revoked = create_token(cluster, "walker"), create_token(cluster, "gone")
    others = create_token(cluster, "blind", "--rights", "create,read_all_books,export,feed,operate")
    view = cluster.credential("view.token")
    tickets = {token: sign_in(cluster, token)[1] for token in (view, reader, revoked)}
    cluster.run("tokens", "revoke", "gone")
    await_status(cluster, 401, revoked)
    assert "revoked" in ask(cluster, "GET", "/v1/latest", revoked).body
    strangers = [None, "comove_" + "0" * 48, revoked, tickets[revoked], tickets[view][:-1]]
    strangers += map(cluster.credential, ("feed.token", "node.token"))

    def walk(path):
        for method in ("GET", "HEAD", "PUT", "PATCH", "POST", "DELETE"):
            if ask(cluster, method, path).status == 405:
                continue
            assert {ask(cluster, method, path, it).status for it in strangers} == {401}, path
            operates = path == "/v1/destinations/1" and method in ("PUT", "DELETE")
            expected = {"PUT": 400, "DELETE": 204}[method] if operates else 403
            assert ask(cluster, method, path, others).status == expected, path
            for secret in (view, reader, tickets[view], tickets[reader]):
                status = ask(cluster, method, path, secret).status
                only_reads = method in ("GET", "HEAD") or path == "/v1/symbol-list"
                assert status != 401 and (status == 403) != only_reads, path

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(walk, (path.replace("*", "1") for path in paths)))


def test_a_sign_out_ends_the_cookie_the_ticket_and_the_streams_of_that_session_alone(cluster):
    cookie, ticket = sign_in(cluster, cluster.credential("view.token"))
    _, other = sign_in(cluster, cluster.credential("view.token"))
    streams = [open_stream(cluster, address, ticket) for address in publishers(cluster)]
    assert ask(cluster, "DELETE", "/v1/session", Cookie=cookie).status == 204
    assert ask(cluster, "GET", "/v1/cluster", Cookie=cookie).status == 401
    await_status(cluster, 401, ticket)
    for stream in streams:
        await_end(stream)
    await_status(cluster, 200, other)
    assert json.loads(ask(cluster, "GET", "/v1/session", ticket).body)["ended"]
    audited(cluster, who="file:view", event="sign_out")


def test_a_leavers_page_cannot_borrow_another_users_cookie(cluster):
    cookie, _ = sign_in(cluster, cluster.credential("view.token"))
    _, ticket = sign_in(cluster, create_token(cluster, "leaver", "--user", "eve"))
    assert "token leaver" in cluster.run("tokens", "revoke", "--user", "eve").stdout
    await_status(cluster, 401, ticket, Cookie=cookie, Origin="https://eve.test")


def test_a_token_is_stored_nowhere_and_its_revocation_ends_all_that_it_opened(cluster, tmp_path):
    token = create_token(cluster, "risk", "--rights", "read,export")
    assert "risk: acts as token:risk" in cluster.run("tokens").stdout
    assert "already" in cluster.run("tokens", "create", "risk", check=False).stderr
    file = client_file(cluster, tmp_path, token)
    assert "XOM" in comove("export", "quotes", "--cluster", file).stdout
    audited(cluster, who="token:risk", event="export")
    for stored in cluster.folder.glob("127.*/gateway-*/**/*"):
        assert not stored.is_file() or token.encode() not in stored.read_bytes()

    _, ticket = sign_in(cluster, token)
    streams = [open_stream(cluster, publishers(cluster)[-1], it) for it in (token, ticket)]
    cluster.run("tokens", "revoke", "risk")
    for stream in streams:
        await_end(stream)
    await_status(cluster, 401, token)
    await_status(cluster, 401, ticket)
    assert "revoked" in comove("export", "quotes", "--cluster", file, check=False).stderr
    audited(cluster, who="node", event="change", what="revoked token risk")


def test_a_user_is_revoked_by_either_spelling_and_a_misspelling_is_an_error(cluster):
    token = create_token(cluster, "ivy", "--user", "ivy@example.com")
    sign_in(cluster, token)
    audited(cluster, who="user:ivy@example.com")
    wrong = cluster.run("tokens", "revoke", "--user", "ivy", check=False)
    assert wrong.returncode != 0 and "check its spelling" in wrong.stderr
    cluster.run("tokens", "revoke", "--user", "user:ivy@example.com")
    await_status(cluster, 401, token)
    cluster.run("tokens", "revoke", "--user", "ivy@example.com")


@pytest.mark.parametrize("flag, value, reason", [
    ("--user", "Doe, Jane", "no comma"), ("--teams", "a, b", "space"), ("--days", 0, "more than 0"),
    ("--rights", "Read", "the rights are"), ("--lines", "a", "add --rights feed"),
])
def test_a_mistaken_token_is_not_made(cluster, flag, value, reason):
    assert reason in cluster.run("tokens", "create", "wrong", flag, value, check=False).stderr


def test_a_split_and_a_csv_file_are_in_the_trail(cluster, tmp_path):
    token = create_token(cluster, "clerk", "--rights", "read,feed")
    file = client_file(cluster, tmp_path, token)
    comove("split", "KO", "2:1", "--at", int(time.time()) + 3600, "--cluster", file)
    audited(cluster, who="token:clerk", event="change", what="split of KO")
    wait_for(lambda: ask(cluster, "GET", "/v1/results?format=csv", token).status == 200)
    audited(cluster, who="token:clerk", event="export", what="GET /v1/results")


def test_wrong_tokens_and_sessions_are_in_the_trail_whatever_their_path(tmp_path):
    with PlannedCluster(tmp_path / "cluster") as cluster:
        first, second = publishers(cluster)[:2]
        ask(cluster, "POST", "/v1/session", "wrong", first, Origin="https://desk.test")
        audited(cluster, event="refusal", what="POST /v1/session")
        ask(cluster, "GET", "/v1/session", "wrong", second)
        audited(cluster, event="refusal", what="GET /v1/session")
        judge = cluster.nodes("judge")[0]
        ask(cluster, "GET", "/metrics", "wrong", f"https://{judge['host']}:{judge['metrics_port']}")
        audited(cluster, event="refusal", what="GET /metrics", node=judge["name"])
        token = create_token(cluster, "robot")
        wait_for(lambda: json.loads(ask(cluster, "GET", "/v1/cluster", token).body).get("ticket"))
        audited(cluster, event="sign_in", who="token:robot")

        for _ in range(9):
            assert ask(cluster, "GET", "/v1/latest", "wrong", first).status == 401
        cluster.stop()
        cluster.start()
        publisher = audited(cluster, what="POST /v1/session")["node"]
        wait_for(lambda: 10 == sum(
            line.get("count", 1) for line in json_lines(cluster.run("audit").stdout)
            if (line["event"], line["node"]) == ("refusal", publisher)))


def test_wrong_clocks_neither_undo_a_revocation_nor_lock_an_owner_out(tmp_path):
    def clock(shift):
        shim = tmp_path / ("slow.so" if shift.startswith("-") else "fast.so")
        subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim],
                       input=SLOW_CLOCK.replace("-= 600", shift).encode(), check=True)
        return mock.patch.dict(os.environ, LD_PRELOAD=str(shim))

    with PlannedCluster(tmp_path / "cluster") as cluster:
        token = create_token(cluster, "ann", "--rights", "read,create")
        _, ticket = sign_in(cluster, token)
        with clock("-= 30 * 86400"):
            cluster.run("tokens", "revoke", "--all-sessions")
        create_token(cluster, "later")
        await_status(cluster, 401, ticket)

        cluster.stop_machine(cluster.HOSTS[1])
        with clock("+= 3600"):
            cluster.start_machine(cluster.HOSTS[1])
        cluster.run("status", "--wait", 60, "--expect", "up")
        for address, symbols in zip(publishers(cluster), (["A", "B", "C"], ["A", "B"])):
            request = (cluster, "PUT", "/v1/views/own", token, address, {"symbols": symbols})
            assert wait_for(lambda: (got := ask(*request)).status != 503 and got).status < 300


def test_a_token_expires(cluster):
    token = create_token(cluster, "brief", "--days", 1e-6)
    await_status(cluster, 401, token)
    assert "brief" not in cluster.run("tokens").stdout


def test_a_producers_token_feeds_only_its_lines(cluster, tmp_path):
    token = create_token(cluster, "bonds", "--rights", "feed", "--lines", "bonds")
    file = client_file(cluster, tmp_path, token)
    quotes = tmp_path / "quotes.csv"
    quotes.write_text("time,symbol,bid,ask\n2020-01-06T15:00:00Z,BUND,100,101\n")
    refused = comove("feed", quotes, "--line", "stocks", "--cluster", file, check=False)
    assert refused.returncode != 0 and "right feed for that line" in refused.stderr
    audited(cluster, who="token:bonds", event="refusal")
    (tmp_path / "credentials/view.token").unlink()
    late = comove("feed", quotes, "--line", "bonds", "--cluster", file, check=False)
    assert cluster.run("export", "quotes").stdout.count("BUND") == 1, late.stderr
    refused = comove("retire", "prices", "--cluster", file, check=False)
    assert refused.returncode != 0 and "right feed for that line" in refused.stderr
    comove("retire", "bonds", "--cluster", file)
    audited(cluster, who="token:bonds", event="change", what="retire line bonds")
    await_status(cluster, 403, token)


def test_only_an_operator_changes_the_settings_or_reads_the_trail(cluster, tmp_path):
    reader = client_file(cluster, tmp_path / "reader", create_token(cluster, "reader"))
    stricter = reader.read_text().replace("threshold = 0.5", "threshold = 0.61")
    reader.write_text(stricter)
    needs = {"audit": "right operate", "settings --apply": "right operate", "tokens": "node token",
             "export quotes": "right export", "replay": "right export"}
    with ThreadPoolExecutor(len(needs)) as pool:
        runs = pool.map(lambda it: comove(*it.split(), "--cluster", reader, check=False), needs)
    for refused, need in zip(runs, needs.values()):
        assert refused.returncode != 0 and need in refused.stderr, refused

    token = create_token(cluster, "ops", "--rights", "read,operate", "--user", "olga")
    operator = client_file(cluster, tmp_path / "operator", token)
    operator.write_text(stricter)
    comove("settings", "--apply", "--cluster", operator)
    line = audited(cluster, who="user:olga", token="ops", event="change", what="threshold = 0.61")
    assert line in json_lines(comove("audit", "--cluster", operator).stdout)


def test_a_named_token_gets_every_nodes_status_until_it_is_revoked(cluster, tmp_path):
    file = client_file(cluster, tmp_path, create_token(cluster, "probe", "--rights", "operate"))
    comove("status", "--cluster", file, "--wait", 60, "--expect", "up")
    cluster.run("tokens", "revoke", "probe")
    wait_for(lambda: "revoked" in comove("status", "--cluster", file, check=False).stderr)


def test_a_revocation_outlasts_failovers_and_a_restore(tmp_path):
    with PlannedCluster(tmp_path / "cluster") as cluster:
        early, late = create_token(cluster, "early"), create_token(cluster, "late")
        cluster.run("tokens", "revoke", "early")
        leader = wait_for(lambda: [node for node in cluster.nodes("gateway") if node["leader"]])[0]
        os.kill(leader["pid"], signal.SIGKILL)
        cluster.run("status", "--wait", 60, "--expect", "up")
        await_status(cluster, 200, create_token(cluster, "newer"))
        await_status(cluster, 401, early)
        cluster.stop()
        for host in cluster.HOSTS:
            shutil.copytree(cluster.folder / host, tmp_path / host)
        cluster.start()
        await_status(cluster, 200, late)
        await_status(cluster, 401, early)
        cluster.run("tokens", "revoke", "late")
        cookie, ticket = sign_in(cluster, cluster.credential("view.token"))
        assert ask(cluster, "DELETE", "/v1/session", Cookie=cookie).status == 204
        cluster.stop()

        for host in cluster.HOSTS:
            shutil.rmtree(cluster.folder / host)
            shutil.copytree(tmp_path / host, cluster.folder / host)
        cluster.restore()
        said = cluster.run("gateways", "found")
        assert re.findall(r"token (\w+), which", said.stdout) == ["late", "newer"]
        audited(cluster, what="revoked token early")
        audited(cluster, what="restored the log")
        for secret in (late, early, ticket):
            await_status(cluster, 401, secret)
