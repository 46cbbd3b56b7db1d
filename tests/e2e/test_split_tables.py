"""Splits come from a table, a column or a person. Prices only confirm them, or stop the job."""

from pathlib import Path

import pytest

from e2e.test_followed_times import follow
from e2e.test_splits import RESCALE, WINDOW, check_last_window, cluster, pipe, split
from e2e.test_unlike_bars import closes, date
from support import LocalCluster, comove
from support.vendor_files import DAILY

__all__ = ["cluster"]


def save(path: Path, heading: str, first_day: int, *cells: str) -> Path:
    rows = [f"{date(day)},A,{row}" for day, row in enumerate(cells, first_day)]
    path.write_text("\n".join([f"date,symbol,{heading},split", *rows, ""]))
    return path


@pytest.mark.parametrize("ratio", [2, 26])
@pytest.mark.parametrize("way", ["command", "table", "followed"])
def test_an_unstated_split_stops_the_job_until_a_person_gives_its_ratio(
    cluster: LocalCluster, tmp_path: Path, ratio: int, way: str
) -> None:
    path = closes(tmp_path / "a.csv", range(50), 25, ratio, is_stated=False)
    for done in (comove("replay", path, *DAILY, *WINDOW, check=False),
                 cluster.run("feed", path, *RESCALE, check=False)):
        assert done.returncode == 1 and f"add the row A,{date(25)}," in done.stderr
    headings, row = comove("splits", "propose", path, *DAILY).stdout.splitlines()
    symbol, day, _, *prices = row.split(",")
    table = tmp_path / "splits.csv"
    table.write_text("\n".join([headings, ",".join([symbol, day, f"{ratio}:1", *prices])]))
    assert comove("splits", "propose", path, *DAILY, "--splits", table).stdout == headings + "\n"
    if way == "followed":
        pipe(cluster, path.read_text(), "--splits", table)
    elif way == "command":
        split(cluster, 25, f"{ratio}:1")
    for _ in range(0 if way == "followed" else 2):
        cluster.run("feed", path, *["--splits", table] * (way == "table"))
    check_last_window(cluster, tmp_path, ratio)


def test_a_vendors_table_serves_file_after_file(cluster: LocalCluster, tmp_path: Path) -> None:
    table = tmp_path / "splits.csv"
    table.write_text("ticker,execution_date,split_from,split_to\nA,2001-06-11,1,4\n"
                     f"A,{date(25)},1,2\nA,2031-01-02,1,3\nOTHER,{date(10)},1,2\n")
    for first in range(0, 50, 10):
        path = closes(tmp_path / "a.csv", range(first, first + 10), 25, 2, is_stated=False)
        cluster.run("feed", path, "--splits", table)
    assert cluster.run("export", "quotes").stdout.count(":") == 1
    check_last_window(cluster, tmp_path)


def test_a_rise_does_not_hide_a_second_split(tmp_path: Path) -> None:
    prices = [400, 404, 398, 402, 201, 203, 200, 150, 152, 149]
    traded = [f"{date(day)},A,{close}\n" for day, close in enumerate(prices)]
    twin = [f"{date(day)},B,{close / (4 if day < 4 else 2 if day < 7 else 1)}\n"
            for day, close in enumerate(prices)]
    (tmp_path / "a.csv").write_text("".join(["date,symbol,close\n", *traded, *twin]))
    settings = [*DAILY, "--window", 8, "--min-moves", 2]
    with LocalCluster(tmp_path / "data", "--searchers", 1, *settings) as own:
        for day in 4, 7:
            split(own, day, "2:1")
        own.run("feed", tmp_path / "a.csv", "--jumps", "keep")
        export = ["export", "correlations", "--version", own.latest()["version"]]
        pairs, quotes = own.run(*export).stdout, own.run("export", "quotes").stdout
    assert float(pairs.split(",")[-1]) > 0.99
    (path := tmp_path / "export.csv").write_text(quotes)
    assert comove(*export, path, *settings).stdout == pairs
    # So an export marks a split that an older format has judged by the prices.
    path.write_text(quotes.replace("2:1", "2:1?"))
    assert comove(*export, path, *settings).stdout != pairs


@pytest.mark.parametrize("first, second", [("close", "adj_close"), ("adj_close", "close")])
def test_a_line_has_one_kind_of_price(
    cluster: LocalCluster, tmp_path: Path, first: str, second: str
) -> None:
    def rows(heading: str, day: int) -> Path:
        last = "50,2" if heading == "close" else "99,1"
        return save(tmp_path / "a.csv", heading, day, "100,1", last)

    cluster.run("feed", rows(first, 0))
    cluster.run("feed", save(tmp_path / "a.csv", "close", 2, "75,1"))
    stored = cluster.run("export", "quotes").stdout
    done = cluster.run("feed", rows(second, 3), check=False)
    assert done.returncode == 1 and "the line has" in done.stderr
    code, said = follow(cluster, rows(second, 3).read_text(), "", "--jumps", "keep", "--prices",
                        "traded" if second == "close" else "adjusted")
    assert code == 1 and "the line has" in said
    assert cluster.run("export", "quotes").stdout == stored


@pytest.mark.parametrize("twin", [[], ["--twin", "pair"]])
@pytest.mark.parametrize("first, second", [("traded", "adjusted"), ("adjusted", "traded")])
def test_a_pipe_gives_its_line_a_kind_of_price(
    cluster: LocalCluster, tmp_path: Path, first: str, second: str, twin: list[str]
) -> None:
    path = tmp_path / "a.csv"
    pipe(cluster, save(path, "close", 0, "100,1", "101,1").read_text(), "--prices", first, *twin)
    pipe(cluster, save(path, "close", 2, "102,1").read_text())
    done = cluster.run("feed", save(path, "close", 3, "68,1"), "--prices", second, check=False)
    assert done.returncode == 1 and f"the line has {first} prices" in done.stderr
    code, said = follow(cluster, f"date,symbol,close\n{date(3)},A,68\n", "", "--prices", second)
    assert code == 1 and f"the line has {first} prices" in said
    cluster.run("feed", save(path, "close", 3, "103,1"), "--prices", first)
    rows = cluster.run("export", "quotes").stdout.split()[1:]
    assert [row.split(",")[2] for row in rows] == ["100", "101", "102", "103"]


@pytest.mark.parametrize("price", [100, 120])
def test_adjusted_prices_that_skip_the_logs_last_one_store_no_false_move(
    cluster: LocalCluster, tmp_path: Path, price: int
) -> None:
    cluster.run("feed", save(tmp_path / "a.csv", "adj_close", 0, "150,1", "150,1"))
    stored = cluster.run("export", "quotes").stdout
    path = save(tmp_path / "b.csv", "adj_close", 2, f"{price},1", f"{price + 1},1.5")
    done = cluster.run("feed", path, check=False)
    for code, said in (done.returncode, done.stderr), follow(cluster, path.read_text(), ""):
        assert code == 1 and f"start them at {date(1)}" in said
    assert cluster.run("export", "quotes").stdout == stored
    save(path, "adj_close", 1, "100,1", f"{price},1", f"{price + 1},1.5")
    cluster.run("feed", path, "--after", "stored")
    assert "3:2" in cluster.run("export", "quotes").stdout


def test_a_ratio_that_is_cut_in_a_symbols_only_row_waits(
    cluster: LocalCluster, tmp_path: Path
) -> None:
    cluster.run("feed", save(tmp_path / "a.csv", "close", 0, "150,1", "150,1"))
    whole = (path := save(tmp_path / "b.csv", "close", 2, "100,1.5")).read_text()
    path.write_text(whole.removesuffix(".5\n"))
    assert "may be cut short" in cluster.run("feed", path, check=False).stderr
    path.write_text(whole.strip())
    cluster.run("feed", path)
    assert "3:2" in cluster.run("export", "quotes").stdout
