"""Each version of a list is answered by the definition that it had when it was sealed."""

from e2e.test_list_view_api import SMALL, get, put
from e2e.test_list_view_lives import cause, feed_day, replayed_size, sealed

from support import LocalCluster, wait_for
from support.cluster import frozen
from support.made_market import START, names_of, noise, prices_of, write_quotes


def seal(cluster, version):
    path = cluster.folder / "more.csv"
    path.write_text(f"time,symbol,price\n{version - 1},MORE,100\n")
    cluster.spawn("feed", path)
    wait_for(lambda: sealed(cluster) == version)


def test_the_replay_of_a_version_is_the_same_before_and_after_its_result(tmp_path):
    names = names_of(20)
    with LocalCluster(tmp_path / "data", *SMALL) as cluster:
        cluster.run("views", "create", "book", "--symbols", ",".join(names[:10]))
        version = feed_day(cluster, 0) + 1
        with frozen(cluster.nodes("judge")):
            seal(cluster, version)
            put(cluster, "book", names)
            before = replayed_size(cluster, "book", version, version)
        wait_for(lambda: cluster.get(f"/v1/results/{version}?view=book")[0] == 200)
        assert replayed_size(cluster, "book", version, version) == before == 10
        assert get(cluster, f"/v1/results/{version}?view=book")["instruments"] == 10


def test_a_version_that_a_drop_has_settled_is_not_promised_after_the_return(tmp_path):
    with LocalCluster(tmp_path, *SMALL) as cluster:
        cluster.run("views", "create", "book", "--symbols", ",".join(names_of(10)))
        version = feed_day(cluster, 0) + 1
        with frozen(cluster.nodes("judge")):
            seal(cluster, version)
            cluster.run("views", "drop", "book")
            put(cluster, "book", names_of(20))
            assert cause(cluster, "book", version) == "never computed"
            assert cause(cluster, "book", version + 1) == "not yet"


def test_a_view_that_is_changed_while_a_file_is_fed_gets_every_version(tmp_path):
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
        assert sizes["gaps"] == []
