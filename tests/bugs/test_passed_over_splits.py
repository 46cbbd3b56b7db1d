"""Rows that state a split of 3:2, which `feed` neither announces nor refuses."""

import shutil

import pytest

from e2e.test_unlike_bars import closes, date
from support import LocalCluster, comove
from support.bugs import known_bug, promised
from support.nodes import NodeCluster
from support.planned import PlannedCluster
from support.vendor_files import DAILY

RESCALE = ["--jumps", "rescale"]


def prices(path, days, more=""):
    """A splits on day 10, and only `more` may say so."""
    path.write_text(closes(path, days, 10, 1.5).read_text().replace(",1.5\n", ",1\n") + more)
    return path


@known_bug("passed-over-splits")
@pytest.mark.parametrize("stored, first", [(15, 12), (45, 45)], ids=["overlap", "over-30-days"])
def test_a_late_split_that_the_window_holds_fails_the_run(tmp_path, stored, first):
    with LocalCluster(tmp_path / "data", "--searchers", 1, *DAILY, "--window", 50) as cluster:
        cluster.run("feed", prices(tmp_path / "a.csv", range(stored)), *RESCALE)
        late = prices(tmp_path / "b.csv", range(first, 50), f"{date(10)},A,,1.5\n")
        done = cluster.run("feed", late, "--after", "stored", *RESCALE, check=False)
        assert done.returncode == 0 or "split" in done.stderr
        with promised():
            assert done.returncode == 1


@known_bug("passed-over-splits")
def test_without_the_view_token_a_halted_symbols_split_is_logged_or_refused(tmp_path):
    with PlannedCluster(tmp_path / "cluster") as cluster:
        (held := tmp_path / "producer/credentials").mkdir(parents=True)
        for name in "authority.pem", "feed.token":
            shutil.copy(cluster.folder / "credentials" / name, held)
        own = ["--cluster", shutil.copy(cluster.file, held.parent), *RESCALE]
        comove("feed", prices(tmp_path / "a.csv", range(8)), *own)
        halted = prices(tmp_path / "b.csv", range(8, 11))
        rows = [row for row in halted.read_text().splitlines() if ",A," not in row]
        halted.write_text("\n".join([*rows, f"{date(10)},A,,1.5\n"]))
        done = comove("feed", halted, *own, check=False)
        if done.returncode != 0:
            assert "split" in done.stderr
            return
        comove("feed", prices(tmp_path / "c.csv", range(11, 14)), *own)
        quotes = cluster.run("export", "quotes").stdout
        with promised():
            assert "split" in quotes.splitlines()[0]


@known_bug("passed-over-splits")
def test_a_late_split_in_the_windows_oldest_return_fails_the_run(tmp_path):
    settings = "step = 86400\nwindow = 25\nlist_reach = 25"
    with NodeCluster(tmp_path / "data", settings, gateway=1) as cluster:
        cluster.run("feed", prices(tmp_path / "a.csv", range(35)), *RESCALE)
        late = prices(tmp_path / "b.csv", range(35, 50), f"{date(10)},A,,1.5\n")
        done = cluster.run("feed", late, *RESCALE, check=False)
        assert done.returncode == 0 or "split" in done.stderr
        with promised():
            assert done.returncode == 1
