"""What a restore holds can be ended or reinstated by the same commands again."""

import os
import subprocess
import sys
from pathlib import Path

from operations.test_restoring import answer, back_up, put_back
from operations.test_users import await_status
from support import comove, wait_for
from support.planned import PlannedCluster
from support.python_client import install_python_client
from support.small_market import ENERGY
from support.users import client_file, create_token

FEED = """
import sys, comove
with comove.Feed(sys.argv[1], "python", history=True) as feed:
    feed.send("GILT", 100.0, 101.0, time_ns=1_578_322_800 * 10**9)
"""


def test_a_lost_unsharing_and_an_interrupted_reinstatement_can_be_repeated(tmp_path: Path) -> None:
    with PlannedCluster(tmp_path / "cluster") as cluster:
        ann, bob = (create_token(cluster, name, "--user", name, "--rights", "read,create")
                    for name in ("ann", "bob"))
        await_status(cluster, 200, bob)
        body = {"symbols": ENERGY, "shares": ["user:bob"]}
        assert answer(cluster, "PUT", "/v1/views/desk", ann, body).status < 300
        back_up(cluster)
        put_back(cluster, 1)
        cluster.found()
        cluster.run("status", "--wait", 60, "--expect", "up")

        cluster.run("tokens", "reinstate", "ann")
        await_status(cluster, 200, ann)
        file = client_file(cluster, tmp_path / "ann", ann)
        comove("views", "change", "desk", "--unshare", "user:bob", "--cluster", file)
        cluster.run("tokens", "reinstate", "ann", "bob")
        await_status(cluster, 200, bob)
        assert cluster.run("tokens", "reinstate", "--all").stdout == "Nothing is held.\n"
        assert answer(cluster, "GET", "/v1/views/desk@user:ann", bob).status == 404


def test_a_restore_holds_the_shares_of_books_until_they_are_reinstated_or_ended(
    tmp_path: Path,
) -> None:
    with PlannedCluster(tmp_path / "cluster") as cluster:
        ann, bob = (create_token(cluster, name, "--user", name, "--rights", "read,create")
                    for name in ("ann", "bob"))
        names = ("kept", "kept2", "traded", "ended")
        for name in names:
            body = {"positions": {"XOM": 1}, "shares": ["user:bob"]}
            assert answer(cluster, "PUT", f"/v1/books/{name}", ann, body).status == 201
        back_up(cluster)
        put_back(cluster, 1)
        cluster.found()
        cluster.run("status", "--wait", 60, "--expect", "up")
        cluster.run("tokens", "reinstate", "ann", "bob")

        def readable() -> list[str]:
            return [name for name in names
                    if answer(cluster, "GET", f"/v1/books/{name}@user:ann", bob).status == 200]

        assert readable() == []
        assert "the shares of book kept@user:ann, with user:bob" in cluster.run("tokens").stdout
        trade = {"positions": {"CVX": 2}}
        assert answer(cluster, "PATCH", "/v1/books/traded", ann, trade).status == 200
        assert answer(cluster, "PATCH", "/v1/books/ended", ann, {"shares": []}).status == 200
        cluster.run("tokens", "reinstate", "--book", "kept@user:ann")
        assert readable() == ["kept"]
        cluster.run("tokens", "reinstate", "--all")
        assert readable() == ["kept", "kept2", "traded"]


def test_pythons_feed_waits_for_its_token_to_be_reinstated(tmp_path: Path) -> None:
    environment = {**os.environ, "PYTHONPATH": str(install_python_client(tmp_path))}
    with PlannedCluster(tmp_path / "cluster") as cluster:
        token = create_token(cluster, "feeds", "--rights", "feed")
        file = client_file(cluster, tmp_path / "feeds", token)
        back_up(cluster)
        put_back(cluster, 1)
        cluster.found()
        cluster.run("status", "--wait", 60, "--expect", "up")
        with (said := tmp_path / "errors").open("w") as errors:
            command = [sys.executable, "-c", FEED, str(file)]
            producer = cluster.adopt(subprocess.Popen(command, stderr=errors, env=environment))
        wait_for(lambda: "is waiting" in said.read_text() or producer.poll() is not None)
        cluster.run("tokens", "reinstate", "--all")
        assert producer.wait(120) == 0, said.read_text()
        assert cluster.run("export", "quotes").stdout.count("GILT") == 1
