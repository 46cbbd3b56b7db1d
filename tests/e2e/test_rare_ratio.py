"""The ratio of an unstated split is taken from the prices only if they decide it."""

import pytest

from e2e.test_splits import RESCALE, WINDOW, split
from e2e.test_unlike_bars import closes, correlation, on_day
from support import LocalCluster, comove
from support.vendor_files import DAILY


@pytest.mark.parametrize("ratio", [12, 16, 35])
def test_an_unstated_split_of_a_rare_ratio_is_refused_until_it_is_announced(tmp_path, ratio):
    export = ["export", "correlations", *on_day(50)]
    path = closes(tmp_path / "a.csv", range(50), 25, ratio)
    right = comove(*export, closes(tmp_path / "right.csv", range(50)), *DAILY, *WINDOW)
    with LocalCluster(tmp_path / "data", "--searchers", 1, *DAILY, *WINDOW) as cluster:
        for done in (comove(*export, path, *DAILY, *WINDOW, *RESCALE, check=False),
                     cluster.run("feed", path, *RESCALE, check=False)):
            assert done.returncode == 1 and f"or by {ratio}; state it" in done.stderr
        split(cluster, 25, f"{ratio}:1")
        for _ in range(2):
            cluster.run("feed", path, *RESCALE)
        assert correlation(cluster.run(*export)) == pytest.approx(correlation(right), abs=1e-3)
