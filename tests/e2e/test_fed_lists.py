"""A fed file gives every list view every version, or `feed` says that it has not."""

import itertools
import time
from pathlib import Path

from e2e.test_list_view_api import SMALL, ask, get, put
from e2e.test_list_view_lives import feed_day

from support import LocalCluster, wait_for
from support.cluster import frozen
from support.made_market import START, names_of, noise, prices_of, write_quotes

VIEWS = [f"book-{number}" for number in range(10)]


def make_views(cluster):
    cluster.run("views", "list")
    for number, view in enumerate(VIEWS):
        put(cluster, view, names_of(40)[number:])


def test_a_log_that_stands_still_costs_no_list_a_version(tmp_path):
    with LocalCluster(tmp_path / "data", *SMALL) as cluster:
        make_views(cluster)
        feed = cluster.spawn("feed", write_quotes(tmp_path / "q.csv", prices_of(noise(1200, 40))))
        for due in (START + 200, START + 600):
            wait_for(lambda due=due: (get(cluster, "/v1/range")["last"] or 0) >= due)
            with frozen(cluster.nodes("gateway")):
                time.sleep(3)
        assert feed.wait(300) == 0
        for view in VIEWS:
            sizes = get(cluster, f"/v1/sizes?view={view}&from={START + 1}&to={START + 1100}")
            assert sizes["gaps"] == []


def test_the_last_results_of_lists_are_there_when_the_feed_ends(tmp_path):
    with LocalCluster(tmp_path, *SMALL) as cluster:
        make_views(cluster)
        put(cluster, "slow", names_of(40) + [f"X{number}" for number in range(3000)])
        for day in range(3):
            last = feed_day(cluster, day)
            with frozen(cluster.nodes("judge")):
                assert cluster.get(f"/v1/results/{last}?view=slow")[0] == 200


def test_lists_that_come_change_and_go_do_not_fail_a_feed(tmp_path):
    with LocalCluster(tmp_path / "data", *SMALL) as cluster:
        cluster.run("views", "list")
        feed = cluster.spawn("feed", write_quotes(tmp_path / "q.csv", prices_of(noise(1200, 40))))
        turns = itertools.count()
        while feed.poll() is None and (turn := next(turns)) < 200:
            view = VIEWS[turn % 3]
            if turn % 4 == 3:
                assert ask(cluster, "DELETE", f"/v1/views/{view}")[0] == 204
            else:
                put(cluster, view, names_of(40)[turn % 10:])
            time.sleep(turn % 5 * 0.02)
        assert feed.wait(300) == 0


def test_nor_does_one_that_is_dropped_and_made_again_between_two_seals(tmp_path: Path) -> None:
    def sealed() -> int:
        return max(node["version"] or 0 for node in cluster.nodes("gateway"))

    with LocalCluster(tmp_path / "data", *SMALL) as cluster:
        cluster.run("views", "list")
        put(cluster, "book", names_of(40))
        put(cluster, "holds-the-seal", names_of(40))
        with frozen(cluster.nodes("judge")):
            quotes = write_quotes(tmp_path / "q.csv", prices_of(noise(20, 40)))
            feed = cluster.spawn("feed", quotes)
            wait_for(sealed)
            assert ask(cluster, "DELETE", "/v1/views/book")[0] == 204
            put(cluster, "book", names_of(40))
        assert feed.wait(300) == 0
