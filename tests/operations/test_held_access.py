"""What a restore holds can be ended or reinstated by the same commands again."""

from pathlib import Path

from operations.test_restoring import answer, back_up, put_back
from operations.test_users import await_status
from support import comove
from support.planned import PlannedCluster
from support.small_market import ENERGY
from support.users import client_file, create_token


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
