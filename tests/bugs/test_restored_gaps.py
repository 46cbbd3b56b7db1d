"""A restored log should not say that its lost end had no quotes."""

import json

from operations.test_restoring import answer, back_up, put_back
from support import wait_for
from support.bugs import known_bug, promised
from support.made_market import START, noise, prices_of, write_quotes
from support.planned import PlannedCluster
from support.users import create_token


@known_bug("of the cause of lost versions")
def test_versions_that_a_restore_has_lost_are_told_from_those_without_quotes(tmp_path):
    with PlannedCluster(tmp_path / "cluster") as cluster:
        token = create_token(cluster, "ann", "--user", "ann", "--rights", "read")
        prices = prices_of(noise(60, 10))

        def feed(first):
            cluster.run("feed", write_quotes(tmp_path / f"{first}.csv", prices[first:first + 20]),
                        "--line", "bars")

        def cause(step):
            body = answer(cluster, "GET", f"/v1/results/{START + step}", token).body
            return json.loads(body).get("cause")

        feed(0)
        back_up(cluster)
        feed(20)
        put_back(cluster, 1)
        cluster.found()
        cluster.run("status", "--wait", 60, "--expect", "up")
        cluster.run("tokens", "reinstate", "--all")
        feed(40)
        wait_for(lambda: cause(30) != "not yet")
        assert cause(-30) == "no quotes"
        with promised():
            assert cause(30) == "deleted"
