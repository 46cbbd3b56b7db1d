"""Without a price of both, only the move tells whether the log is adjusted as the input is."""

from pathlib import Path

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
