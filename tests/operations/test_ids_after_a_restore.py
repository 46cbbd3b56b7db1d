"""A restored log gives no group an id that its lost end gave to another."""

import json
import shutil
from pathlib import Path

from operations.test_restoring import answer, back_up, put_back
from support import wait_for
from support.cluster import frozen
from support.made_market import START, link, names_of, noise, prices_of, write_quotes
from support.planned import PlannedCluster
from support.users import create_token

OLD, LOST, NEW = slice(0, 6), slice(10, 16), slice(20, 26)


def test_a_new_group_gets_an_unused_id_and_an_old_one_keeps_its_own(tmp_path: Path) -> None:
    with PlannedCluster(tmp_path / "cluster") as cluster:
        token = create_token(cluster, "ann", "--user", "ann", "--rights", "read,create")
        body = {"symbols": names_of(30)}
        assert answer(cluster, "PUT", "/v1/views/all", token, body).status < 300

        def ids_after(first: int, *groups: slice) -> list[list[int]]:
            """Feeds 400 steps. Gives the ids of these groups, in the market and in the list."""
            returns = noise(800, 30)
            link(returns, OLD, 0.9)
            link(returns, groups[-1], 0.9, since=400)
            prices = prices_of(returns)[first:first + 400]
            cluster.run("feed", write_quotes(tmp_path / f"{first}.csv", prices), "--line", "bars")

            def ids_in(view: str) -> list[int]:
                path = f"/v1/results/{START + first + 399}?view={view}"
                result = wait_for(
                    lambda: (got := answer(cluster, "GET", path, token)).status == 200 and got)
                ids = {it["members"][0]: it["id"] for it in json.loads(result.body)["groups"]}
                return [ids[names_of(30)[group.start]] for group in groups]

            return [ids_in("default"), ids_in("all")]

        backed_up = ids_after(0, OLD)
        back_up(cluster)
        lost = ids_after(400, OLD, LOST)
        put_back(cluster, 1)
        cluster.found()
        cluster.run("status", "--wait", 60, "--expect", "up")
        cluster.run("tokens", "reinstate", "--all")
        for [old], [_, gone], [kept, new] in zip(backed_up, lost, ids_after(400, OLD, NEW)):
            assert kept == old
            assert new > gone + 1000


def test_a_lost_list_that_is_made_again_before_the_feed_resumes_gets_unused_ids(
        tmp_path: Path) -> None:
    with PlannedCluster(tmp_path / "cluster") as cluster:
        token = create_token(cluster, "ann", "--user", "ann", "--rights", "read,create")
        returns = noise(400, 30)
        link(returns, OLD, 0.9)
        cluster.run("feed", write_quotes(tmp_path / "all.csv", prices_of(returns)))

        def id_in_new_list() -> int:
            body = {"symbols": names_of(30)}
            assert answer(cluster, "PUT", "/v1/views/all", token, body).status < 300
            path = f"/v1/results/{START + 400}?view=all"
            result = wait_for(
                lambda: (got := answer(cluster, "GET", path, token)).status == 200 and got)
            return json.loads(result.body)["groups"][0]["id"]

        back_up(cluster)
        lost = id_in_new_list()
        put_back(cluster, 1)
        cluster.found()
        cluster.run("status", "--wait", 60, "--expect", "up")
        cluster.run("tokens", "reinstate", "--all")
        assert id_in_new_list() > lost + 1000


def test_versions_that_the_backup_had_sealed_and_not_answered_get_unused_ids(
        tmp_path: Path) -> None:
    with PlannedCluster(tmp_path / "cluster", "--window", 10, "--min-moves", 5) as cluster:
        token = create_token(cluster, "ann", "--user", "ann", "--rights", "read")
        returns = noise(20, 30)
        link(returns, OLD, 0.99)
        with frozen(cluster.nodes("judge")):
            cluster.spawn("feed", write_quotes(tmp_path / "all.csv", prices_of(returns)))
            leader = wait_for(lambda: [node for node in cluster.nodes("gateway")
                                       if node["leader"] and node["version"] == START + 20])[0]
            with frozen([leader]):
                shutil.copytree(cluster.folder / leader["host"] / leader["name"],
                                cluster.folder / "backup")

        def ids() -> list[int]:
            path = f"/v1/results/{START + 20}"
            result = wait_for(
                lambda: (got := answer(cluster, "GET", path, token)).status == 200 and got)
            return [group["id"] for group in json.loads(result.body)["groups"]]

        lost = ids()
        put_back(cluster, 1)
        cluster.found()
        cluster.run("status", "--wait", 60, "--expect", "up")
        cluster.run("tokens", "reinstate", "--all")
        assert min(ids()) > max(lost) + 1000
