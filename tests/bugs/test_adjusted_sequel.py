"""Without a price of both, only the move tells whether the log is adjusted as the input is."""

from pathlib import Path

from e2e.test_followed_times import follow
from e2e.test_late_splits import RESCALE
from e2e.test_unlike_bars import date
from support import LocalCluster
from support.bugs import known_bug, promised
from support.vendor_files import DAILY

HEADER = "date,symbol,adj_close,split_ratio\n"


@known_bug("adjusted sequel")
def test_a_rise_of_a_fifth_does_not_hide_the_adjustment(tmp_path: Path) -> None:
    (tmp_path / "a.csv").write_text(f"{HEADER}{date(0)},A,150,1\n{date(1)},A,150,1\n")
    (tmp_path / "b.csv").write_text(f"{HEADER}{date(2)},A,120,1\n{date(3)},A,121,1.5\n")
    with LocalCluster(tmp_path / "data", "--searchers", 1, *DAILY) as cluster:
        cluster.run("feed", tmp_path / "a.csv", *RESCALE)
        code = cluster.run("feed", tmp_path / "b.csv", *RESCALE, check=False).returncode
        quotes = cluster.run("export", "quotes").stdout
        with promised():
            assert code == 1 or "3:2" in quotes


@known_bug("adjusted sequel")
def test_a_follower_stores_no_false_fall_before_the_splits_row(tmp_path: Path) -> None:
    (tmp_path / "a.csv").write_text(f"{HEADER}{date(0)},A,150,1\n{date(1)},A,150,1\n")
    with LocalCluster(tmp_path / "data", "--searchers", 1, *DAILY) as cluster:
        cluster.run("feed", tmp_path / "a.csv", *RESCALE)
        code, _ = follow(cluster, f"{HEADER}{date(2)},A,100,1\n{date(3)},A,101,1.5\n", "", *RESCALE)
        assert code == 1
        quotes = cluster.run("export", "quotes").stdout
        with promised():
            assert ",A,100," not in quotes or "3:2" in quotes
