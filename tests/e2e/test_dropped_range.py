"""The range of a list view that has just been dropped has all of its results."""

from e2e.test_list_view_api import SMALL, ask, put

from support import LocalCluster, wait_for
from support.small_market import ENERGY, start_feed


def test_the_range_ends_with_the_last_result_that_was_shown(tmp_path):
    with LocalCluster(tmp_path, *SMALL) as cluster:
        start_feed(cluster, history_s=80)
        wait_for(cluster.latest)
        for view in "abc":
            put(cluster, view, ENERGY)
            wait_for(lambda: cluster.latest(view))

            def last():
                return ask(cluster, "GET", f"/v1/range?view={view}")[1].get("last")

            before = wait_for(last)
            wait_for(lambda: (cluster.latest(view) or {"version": 0})["version"] > before)
            last()
            assert ask(cluster, "DELETE", f"/v1/views/{view}")[0] == 204
            assert wait_for(last) > before
