"""`watch` and `subscribe_many` outlast a held token, and the loss of one of their views."""

import os
import subprocess
import sys
import time

import pytest

from operations.test_restoring import DESK, answer, back_up, put_back
from operations.test_users import await_status
from support import BINARY, json_lines, wait_for
from support.planned import PlannedCluster
from support.python_client import install_python_client
from support.small_market import ENERGY, start_feed
from support.users import client_file, create_token

SHARED = "desk@user:ann"
SUBSCRIBE = """
import json, logging, sys, comove
logging.basicConfig(level=logging.INFO)
for view, message in comove.subscribe_many(sys.argv[1], sys.argv[2].split(",")):
    print(json.dumps({"for": view, "version": getattr(message, "version", 0)}), flush=True)
    if isinstance(message, comove.Stale):
        print("view", view, "is", message.reason, file=sys.stderr, flush=True)
"""


class Subscriber:
    def __init__(self, request, path, command, environment):
        self.out, self.errors = path.with_suffix(".out"), path.with_suffix(".errors")
        with self.out.open("w") as out, self.errors.open("w") as errors:
            self.process = subprocess.Popen(command, stdout=out, stderr=errors, env=environment)
        request.addfinalizer(self.process.wait)
        request.addfinalizer(self.process.kill)

    def wait(self, condition):
        wait_for(lambda: self.process.poll() is not None or condition())
        assert self.process.poll() is None, self.errors.read_text()

    def await_result(self, view):
        def has_newer():
            messages = json_lines(self.out.read_text().rpartition("\n")[0])
            return any(each["for"] == view and each.get("version", 0) > now for each in messages)

        now = time.time()
        self.wait(has_newer)


@pytest.fixture
def cluster(tmp_path):
    with PlannedCluster(tmp_path / "cluster") as running:
        running.ann, running.bob = (
            create_token(running, name, "--user", name, "--rights", "read,create")
            for name in ("ann", "bob"))
        await_status(running, 200, running.bob)
        share(running, "user:bob")
        wait_for(lambda: answer(running, "GET", DESK, running.bob).status == 200)
        yield running


def share(cluster, *readers):
    body = {"symbols": ENERGY, "shares": readers}
    assert answer(cluster, "PUT", "/v1/views/desk", cluster.ann, body).status < 300


def subscribe(cluster, folder, request):
    file, views = client_file(cluster, folder / "bob", cluster.bob), f"default,{SHARED}"
    client = os.environ | {"PYTHONPATH": install_python_client(folder / "client")}
    both = [Subscriber(request, folder / "watch",
                       [BINARY, "watch", "--json", "--cluster", file, "--view", views],
                       os.environ | {"SPDLOG_LEVEL": "debug"}),
            Subscriber(request, folder / "python",
                       [sys.executable, "-c", SUBSCRIBE, file, views], client)]
    for subscriber in both:
        subscriber.await_result(SHARED)
    return both


def test_the_other_views_go_on_while_one_is_refused(cluster, tmp_path, request):
    start_feed(cluster)
    subscribers = subscribe(cluster, tmp_path, request)
    assert answer(cluster, "DELETE", DESK, cluster.ann).status < 300
    for subscriber in subscribers:
        subscriber.wait(lambda: f"view {SHARED} is refused" in subscriber.errors.read_text())
        subscriber.await_result("default")
    share(cluster, "user:bob")
    for subscriber in subscribers:
        subscriber.await_result(SHARED)
    cluster.run("tokens", "revoke", "bob")
    assert [subscriber.process.wait(120) for subscriber in subscribers] == [1, 1]


def test_they_wait_for_a_token_that_a_restore_holds(cluster, tmp_path, request):
    back_up(cluster)
    feed = start_feed(cluster)
    subscribers = subscribe(cluster, tmp_path, request)
    feed.kill()
    put_back(cluster, 1)
    cluster.found()
    for subscriber in subscribers:
        subscriber.wait(lambda: subscriber.errors.read_text().count(" 401") >= 8)
    cluster.run("tokens", "reinstate", "--all")
    start_feed(cluster)
    for subscriber in subscribers:
        subscriber.await_result("default")
        subscriber.await_result(SHARED)
