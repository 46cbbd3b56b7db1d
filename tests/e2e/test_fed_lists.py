"""A fed file gives every list view every version, or `feed` says that it has not."""

import time

from e2e.test_list_view_api import SMALL, get, put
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
