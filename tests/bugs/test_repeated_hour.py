"""Only a step back shows a follower that the clocks have been put back."""

from e2e.test_followed_times import follow
from support import LocalCluster
from support.bugs import known_bug, promised

FIRST_01_10 = "1699161000"


@known_bug("repeated hour")
def test_a_follower_that_is_silent_for_the_first_hour_does_not_put_the_second_there(tmp_path):
    rows = "".join(f"2023-11-05 {clock},A,100,101\n"
                   for clock in ("00:59:07", "01:10:00", "02:00:03"))
    with LocalCluster(tmp_path / "data", "--searchers", 1, "--step", 3600) as cluster:
        follow(cluster, "time,symbol,bid,ask\n" + rows, "", "--zone", "America/New_York")
        quotes = cluster.run("export", "quotes").stdout
        assert "1699160347" in quotes
        with promised():
            assert FIRST_01_10 not in quotes
