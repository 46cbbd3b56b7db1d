"""Nothing compares the log with input that is adjusted for a split, but for a price of both."""

from pathlib import Path

import pytest

from e2e.test_followed_times import follow
from e2e.test_late_splits import RESCALE, adjusted, prices
from support import LocalCluster
from support.bugs import known_bug, promised
from support.vendor_files import DAILY


@known_bug("adjusted sequel")
@pytest.mark.parametrize("is_stream", [False, True])
def test_a_log_of_traded_prices_gets_no_fall_from_adjusted_ones(
    tmp_path: Path, is_stream: bool
) -> None:
    with LocalCluster(tmp_path / "data", "--searchers", 1, *DAILY) as cluster:
        cluster.run("feed", prices(tmp_path / "a.csv", range(8)), *RESCALE)
        path = adjusted(tmp_path / "b.csv", range(7 if is_stream else 8, 14))
        if is_stream:
            code = follow(cluster, path.read_text(), "", *RESCALE)[0]
        else:
            code = cluster.run("feed", path, *RESCALE, check=False).returncode
        quotes = cluster.run("export", "quotes").stdout
        with promised():
            assert code == 1 or "3:2" in quotes
