"""A split is announced ahead with one ratio, and the next file states another."""

import re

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


def test_so_does_one_that_is_corrected_ahead_of_its_price(tmp_path):
    def feed(days, ratio):
        file = closes(tmp_path / f"{days[0]}.csv", days, 25, 3)
        file.write_text(file.read_text() + f"{date(25)},A,,{ratio}\n")
        return cluster.run("feed", file, "--jumps", "rescale", check=False)

    with LocalCluster(tmp_path / "data", "--searchers", 1, *DAILY, "--window", 50) as cluster:
        assert feed(range(15), 2).returncode == feed(range(15, 20), 2).returncode == 0
        done = feed(range(20, 25), 3)
        assert done.returncode == 1 and "2 new shares for one, and this input into 3" in done.stderr
        cluster.run("split", "A", "3:1", "--at", re.search(r"--at (\d+)", done.stderr)[1])
        assert feed(range(20, 25), 3).returncode == 0
