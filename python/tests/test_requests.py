"""What the package asks of a publisher and of the comove program, seen by stand-ins."""

import contextlib
import http.server
import json
import threading
from collections.abc import Callable, Iterator
from unittest import mock

import pytest

import comove
from comove import follower
from comove.program import run_program
from comove.publishers import Publishers

Answer = tuple[int, dict[str, str], dict[str, object]]


@contextlib.contextmanager
def publisher(
    answer: Callable[[http.server.BaseHTTPRequestHandler], Answer]
) -> Iterator[comove.Cluster]:
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            status, headers, body = answer(self)
            self.send_response(status)
            for name, value in headers.items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(json.dumps(body).encode())

        do_DELETE = do_GET

    with http.server.HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield comove.Cluster(publishers=(comove.Address("127.0.0.1", server.server_port),))
        server.shutdown()


@pytest.mark.parametrize("kind", [comove.Books, comove.Rules, comove.Views])
def test_a_change_says_what_it_has_seen_and_looks_again_if_overtaken(kind: type) -> None:
    seen: list[str] = []

    def answer(request: http.server.BaseHTTPRequestHandler) -> Answer:
        if request.command == "GET":
            return 200, {}, {"revision": 7 + len(seen)}
        seen.append(request.headers["Seen-Revision"])
        return (412, {}, {"cause": "overtaken"}) if len(seen) == 1 else (200, {}, {})

    with publisher(answer) as cluster:
        kind(cluster).drop("alpha")
    assert seen == ["7", "8"]


def test_a_follower_waits_for_a_held_token_but_not_for_a_revoked_one() -> None:
    answers: list[Answer] = [*[(401, {"Retry-After": "1"}, {})] * 2, (200, {}, {"step": 1}),
                             (401, {}, {})]
    with publisher(lambda _: answers.pop(0)) as cluster, \
            contextlib.closing(Publishers(cluster)) as publishers, \
            mock.patch("comove.publishers.PATIENCE_S", 0):
        history = follower._History(publishers, "")
        assert history.get("cluster") == {"step": 1}
        with pytest.raises(comove.Refused):
            history.get("cluster")


def test_any_collection_repeats_its_flag() -> None:
    flags = {"ignore_column": {"a": 0, "b": 0}.keys(), "where": {"x=1"}, "zone": "UTC"}
    said = run_program("echo", [], flags).stdout.decode()
    assert said == "--ignore-column=a --ignore-column=b --where=x=1 --zone=UTC\n"
