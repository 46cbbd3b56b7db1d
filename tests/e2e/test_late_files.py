"""Sealed results never change, so a producer whose quotes come too late for them is told."""

import pytest

from support import LocalCluster
from support.faithful import SHORT_WINDOW

START = 1_700_000_000


@pytest.mark.parametrize("line", ["home-2", "east"])
def test_a_second_file_for_the_same_minute_fails(tmp_path, line):
    for symbol in "AB":
        rows = "".join(f"{(START + n) * 10**9},{symbol},{n + 1},{n + 1}\n" for n in range(60))
        (tmp_path / f"{symbol}.csv").write_text("ts,symbol,bid,ask\n" + rows)
    with LocalCluster(tmp_path / "cluster", *SHORT_WINDOW, "--site", "east") as cluster:
        cluster.run("feed", tmp_path / "A.csv", "--line", "home", "--jumps", "keep")
        second = cluster.run("feed", tmp_path / "B.csv", "--line", line, "--jumps", "keep",
                             check=False)
    assert second.returncode == 1
    assert "60 quotes came after their versions were sealed" in second.stderr
