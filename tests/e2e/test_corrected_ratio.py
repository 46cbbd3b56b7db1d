"""A split is announced ahead with one ratio, and the next file states another."""

from e2e.test_unlike_bars import closes, date
from support import LocalCluster
from support.vendor_files import DAILY


def test_a_ratio_that_the_next_file_corrects_stops_its_run(tmp_path):
    first = closes(tmp_path / "a.csv", range(25), 25, 1.5)
    first.write_text(first.read_text() + f"{date(25)},A,,2\n")
    second = closes(tmp_path / "b.csv", range(25, 50), 25, 1.5)
    with LocalCluster(tmp_path / "data", "--searchers", 1, *DAILY, "--window", 50) as cluster:
        cluster.run("feed", first, "--jumps", "rescale")
        done = cluster.run("feed", second, "--jumps", "rescale", check=False)
    assert done.returncode == 1 and "give `comove split` the right ratio" in done.stderr
