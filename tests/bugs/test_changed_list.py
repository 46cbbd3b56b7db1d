"""A list's definition is gone as soon as it is changed, though versions may await its results."""

from e2e.test_list_view_api import SMALL, get, put
from e2e.test_list_view_lives import feed_day, replayed_size, sealed

from support import LocalCluster, wait_for
from support.bugs import known_bug, promised
from support.cluster import frozen
from support.made_market import START, names_of, noise, prices_of, write_quotes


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


@known_bug("changed-list-answered-earlier-versions", always=False)
def test_a_view_that_is_changed_while_a_file_is_fed_gets_every_version(tmp_path):
    """It shows only if the log is slow to take a result just then, as on a saturated machine."""
    names = names_of(40)
    with LocalCluster(tmp_path / "data", *SMALL) as cluster:
        cluster.run("views", "create", "book", "--symbols", ",".join(names))
        path = write_quotes(tmp_path / "quotes.csv", prices_of(noise(600, 40)))
        cluster.spawn("feed", path)

        def reach(version):
            wait_for(lambda: (get(cluster, "/v1/range?view=book")["last"] or 0) >= version)

        for size in range(10, 30):
            reach(START + 15 * size)
            put(cluster, "book", names[:size])
        reach(START + 600)
        sizes = get(cluster, f"/v1/sizes?view=book&from={START + 150}&to={START + 500}")
        with promised():
            assert sizes["gaps"] == []
