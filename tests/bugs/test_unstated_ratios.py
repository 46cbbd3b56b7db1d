"""A split's ratio is wrong where a file gives no sure sign of it."""

import pytest

from e2e.test_splits import RESCALE
from e2e.test_unlike_bars import date
from support import LocalCluster
from support.bugs import known_bug, promised
from support.vendor_files import DAILY

HEADER = "date,symbol,close,split\n"


@pytest.mark.parametrize("price, rest, ratio", [
    pytest.param(150, "1", "3:2", id="cut from 1.5", marks=known_bug("cut ratio")),
    pytest.param(2600, "\n", "26:1", id="near 25:1", marks=known_bug("nearly round ratio")),
])
def test_a_split_is_logged_rightly_or_refused(tmp_path, price, rest, ratio):
    (tmp_path / "a.csv").write_text(f"{HEADER}{date(0)},A,{price},1\n{date(1)},A,{price},1\n")
    (tmp_path / "b.csv").write_text(f"{HEADER}{date(2)},A,100,{rest}")
    with LocalCluster(tmp_path / "data", "--searchers", 1, *DAILY) as cluster:
        cluster.run("feed", tmp_path / "a.csv", *RESCALE)
        done = cluster.run("feed", tmp_path / "b.csv", *RESCALE, check=False)
        quotes = cluster.run("export", "quotes").stdout
        with promised():
            assert done.returncode == 1 or ratio in quotes
