"""A second split with a large rise has the records of a repeated announcement with a fall."""

from pathlib import Path

from e2e.test_unlike_bars import date
from support import LocalCluster
from support.bugs import known_bug, promised
from support.vendor_files import DAILY


@known_bug("hidden second split")
def test_a_rise_does_not_hide_a_second_split(tmp_path: Path) -> None:
    closes = [400, 404, 398, 402, 201, 203, 200, 150, 152, 149]
    traded = [f"{date(day)},A,{close}\n" for day, close in enumerate(closes)]
    twin = [f"{date(day)},B,{close / (4 if day < 4 else 2 if day < 7 else 1)}\n"
            for day, close in enumerate(closes)]
    (tmp_path / "a.csv").write_text("".join(["date,symbol,close\n", *traded, *twin]))
    with LocalCluster(tmp_path / "data", "--searchers", 1, *DAILY, "--window", 8,
                      "--min-moves", 2) as cluster:
        for day in 4, 7:
            cluster.run("split", "A", "2:1", "--at", f"{date(day)}T00:00Z")
        cluster.run("feed", tmp_path / "a.csv", "--jumps", "keep")
        version = cluster.latest()["version"]
        pair = cluster.run("export", "correlations", "--version", version).stdout.splitlines()[1]
    with promised():
        assert float(pair.split(",")[2]) > 0.99
