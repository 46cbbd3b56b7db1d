"""A list's new definition answers the last version of the one before, if that had no result."""

from e2e.test_list_view_api import SMALL, put
from e2e.test_list_view_lives import feed_day, replayed_size, sealed

from support import LocalCluster, wait_for
from support.bugs import known_bug, promised
from support.cluster import frozen
from support.made_market import names_of


@known_bug("changed-list-answered-earlier-versions")
def test_the_replay_of_a_version_is_the_same_before_and_after_its_result(tmp_path):
    names = names_of(20)
    with LocalCluster(tmp_path / "data", *SMALL) as cluster:
        cluster.run("views", "create", "book", "--symbols", ",".join(names[:10]))
        version = feed_day(cluster, 0) + 1
        (tmp_path / "more.csv").write_text(f"time,symbol,price\n{version - 1},MORE,100\n")
        with frozen(cluster.nodes("judge")):
            cluster.spawn("feed", tmp_path / "more.csv")
            wait_for(lambda: sealed(cluster) == version)
            put(cluster, "book", names)
            before = replayed_size(cluster, "book", version, version)
        wait_for(lambda: cluster.get(f"/v1/results/{version}?view=book")[0] == 200)
        with promised():
            assert replayed_size(cluster, "book", version, version) == before
