"""A stated split is announced, is in the log, is out of the prices already, or fails its run."""

import shutil
import subprocess
from math import prod
from pathlib import Path

import pytest

from e2e.test_followed_times import follow
from e2e.test_unlike_bars import closes, date
from support import BINARY, LocalCluster, comove
from support.nodes import NodeCluster
from support.planned import PlannedCluster
from support.vendor_files import DAILY

RESCALE = ["--jumps", "rescale"]
TRADED = ["--prices", "traded"]


def prices(path, days, more=""):
    """A splits on day 10, and only `more` may say so."""
    path.write_text(closes(path, days, 10, 1.5).read_text().replace(",1.5\n", ",1\n") + more)
    return path


def adjusted(path, days):
    """It states A's split of day 10, and its closes are headed as adjusted for that."""
    text = closes(path, days).read_text().replace("close", "adj_close")
    path.write_text(text.replace(f",1\n{date(10)},B", f",1.5\n{date(10)},B"))
    return path


@pytest.mark.parametrize("stored, first", [(15, 12), (45, 45)], ids=["overlap", "over-30-days"])
def test_a_late_split_that_the_window_holds_fails_the_run(tmp_path, stored, first):
    with LocalCluster(tmp_path / "data", "--searchers", 1, *DAILY, "--window", 50) as cluster:
        cluster.run("feed", prices(tmp_path / "a.csv", range(stored)), *RESCALE)
        late = prices(tmp_path / "b.csv", range(first, 50), f"{date(10)},A,,1.5\n")
        done = cluster.run("feed", late, "--after", "stored", *TRADED, check=False)
        assert done.returncode == 1 and "came too late" in done.stderr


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
        assert "split" in quotes.splitlines()[0]


def test_a_late_split_in_the_windows_oldest_return_fails_the_run(tmp_path):
    settings = "step = 86400\nwindow = 25\nlist_reach = 25"
    with NodeCluster(tmp_path / "data", settings, gateway=1) as cluster:
        cluster.run("feed", prices(tmp_path / "a.csv", range(35)), *RESCALE)
        late = prices(tmp_path / "b.csv", range(35, 50), f"{date(10)},A,,1.5\n")
        done = cluster.run("feed", late, *TRADED, check=False)
        assert done.returncode == 1 and "came too late" in done.stderr


@pytest.fixture
def cluster(tmp_path):
    with NodeCluster(tmp_path / "data", "step = 86400\nwindow = 20\nlist_reach = 20",
                     gateway=1) as running:
        yield running


@pytest.mark.parametrize("days, flags", [(range(60, 62), []), (range(62), []),
                                         (range(5, 15), ["--after", "stored"])],
                         ids=["next", "grown", "reissued"])
def test_so_does_one_that_only_past_results_hold(cluster, tmp_path, days, flags):
    cluster.run("feed", prices(tmp_path / "a.csv", range(60)), *RESCALE)
    late = prices(tmp_path / "a.csv", days, f"{date(10)},A,,1.5\n")
    done = cluster.run("feed", late, *flags, *TRADED, check=False)
    assert done.returncode == 1 and f'split of "A" at {date(10)}' in done.stderr


@pytest.mark.parametrize("first", [10, 12, 15])
def test_adjusted_prices_may_list_their_past_splits(cluster, tmp_path, first):
    cluster.run("feed", closes(tmp_path / "a.csv", range(15)), *RESCALE)
    path = closes(tmp_path / "b.csv", range(first, 20))
    path.write_text(f"{path.read_text()}{date(10)},A,,1.5\n")
    feed = ["feed", path, "--after", "stored"]
    assert "or --prices adjusted" in cluster.run(*feed, check=False).stderr
    cluster.run(*feed, "--prices", "adjusted")
    assert ":" not in cluster.run("export", "quotes").stdout


def test_a_ratio_that_a_file_corrects_too_late_fails_one_run(cluster, tmp_path):
    for ratio, end, code in (2, 15, 0), (1.5, 16, 1), (1.5, 17, 0):
        path = prices(tmp_path / "a.csv", range(end), f"{date(10)},A,,{ratio}\n")
        done = cluster.run("feed", path, *RESCALE, check=False)
        assert done.returncode == code and ("not 3:2" in done.stderr) == (ratio == 1.5)


def test_a_file_of_splits_alone_names_them(cluster, tmp_path):
    (path := tmp_path / "a.csv").write_text(f"date,symbol,close,split\n{date(10)},A,,1.5\n")
    done = cluster.run("feed", path, *RESCALE, check=False)
    assert done.returncode == 1 and f'"A" at {date(10)}' in done.stderr


def test_a_folders_list_of_splits_is_not_skipped(tmp_path):
    prices(tmp_path / "a.csv", range(15))
    (tmp_path / "splits.csv").write_text(f"symbol,ex_date,split_ratio\nA,{date(10)},3:2\n")
    assert "splits.csv: lists splits" in comove("read", tmp_path, *DAILY, check=False).stderr
    comove("read", tmp_path, *DAILY, "--jumps", "keep")


def test_prices_that_follow_another_ratio_than_the_logs_stop_the_run(cluster, tmp_path):
    cluster.run("split", "A", "2:1", "--at", f"{date(10)}T00:00Z")
    path = closes(tmp_path / "a.csv", range(15), 10, 3, is_stated=False)
    done = cluster.run("feed", path, *RESCALE, check=False)
    assert done.returncode == 1 and "the log has a split" in done.stderr
    cluster.run("split", "A", "3:1", "--at", f"{date(10)}T00:00Z")
    cluster.run("feed", path, *RESCALE)


@pytest.mark.parametrize("row, lost, logged", [("100,1.5", 1, "3:2"), ("100,1.5", 2, "3:2"),
                                               ("60,2.5", 2, "5:2"), (",25", 1, "25:1")])
def test_a_last_row_that_is_cut_inside_its_ratio_waits(cluster, tmp_path, row, lost, logged):
    text = f"date,symbol,close,split\n{date(0)},A,151,1\n{date(1)},A,150,1"
    (path := tmp_path / "a.csv").write_text(text)
    cluster.run("feed", path, *RESCALE)
    text += f"\n{date(2)},A,{row}"
    path.write_text(text[:-lost])
    assert "may be cut short" in cluster.run("feed", path, *RESCALE, check=False).stderr
    path.write_text(text + "\n")
    cluster.run("feed", path, *RESCALE)
    assert logged in cluster.run("export", "quotes").stdout


def test_a_whole_last_row_without_a_split_is_sent_after_a_large_move(cluster, tmp_path):
    (path := tmp_path / "a.csv").write_text(
        f"date,symbol,close,split\n{date(0)},A,100,0.0\n{date(1)},A,82,0.0")
    cluster.run("feed", path)


@pytest.mark.parametrize("ratio", [1.5, 0.6667])
def test_a_late_split_fails_beside_a_withdrawn_one_and_as_old_for_new(cluster, tmp_path, ratio):
    cluster.run("split", "A", "1:1", "--at", f"{date(5)}T00:00Z")
    cluster.run("feed", prices(tmp_path / "a.csv", range(15)), *RESCALE)
    late = prices(tmp_path / "b.csv", range(15, 20), f"{date(10)},A,,{ratio}\n")
    assert "came too late" in cluster.run("feed", late, *TRADED, check=False).stderr


@pytest.mark.parametrize("table", ["date,split_ratio\n{},1.5", "symbol,ex_date,ratio\nA,{},1.5",
                                   "Actions\nticker,execution_date,split_to\nA,{},3"])
def test_a_list_of_splits_is_refused_under_other_headings_too(tmp_path, table):
    prices(tmp_path / "a.csv", range(15))
    (tmp_path / "splits.csv").write_text(table.format(date(10)) + "\n")
    done = comove("read", tmp_path, *DAILY, *RESCALE, check=False)
    assert done.returncode == 1 and "splits.csv" in done.stderr


def test_a_reissued_files_late_split_fails_one_run_of_a_loop(cluster, tmp_path):
    cluster.run("feed", prices(tmp_path / "a.csv", range(20)), *RESCALE)
    late = closes(tmp_path / "b.csv", range(5, 15), 10, 1.5)
    for end, code in (20, 1), (21, 0), (22, 0):
        done = cluster.run("feed", late, "--after", "stored", *RESCALE, check=False)
        assert done.returncode == code and "counts as a move" in done.stderr
        cluster.run("feed", prices(tmp_path / "a.csv", range(end)), *RESCALE)
    assert cluster.run("export", "quotes").stdout.count("\n") == 1 + 2 * 22


@pytest.mark.parametrize("is_stream", [False, True])
@pytest.mark.parametrize("heading", ["close", "adj_close"])
def test_adjusted_closes_go_on_past_a_split_among_the_stored_ones(
    cluster, tmp_path, is_stream, heading
):
    cluster.run("feed", closes(tmp_path / "a.csv", range(12)))
    path = adjusted(tmp_path / "b.csv", range(14))
    path.write_text(text := path.read_text().replace("adj_close", heading))
    source = ["-", "--follow"] if is_stream else [path]
    command = [BINARY, "feed", *source, "--after", "stored", "--cluster", cluster.file]
    done = subprocess.run(command, input=text, capture_output=True, text=True, timeout=120)
    assert done.returncode == 0, done.stderr
    assert cluster.run("export", "quotes").stdout.count("\n") == 29


@pytest.mark.parametrize("stored, is_split", [(prices, True), (closes, False)])
def test_a_split_between_the_log_and_adjusted_closes_counts(cluster, tmp_path, stored, is_split):
    cluster.run("feed", stored(tmp_path / "a.csv", range(10)), *RESCALE)
    cluster.run("feed", adjusted(tmp_path / "b.csv", range(14)), "--after", "stored", *RESCALE)
    assert ("3:2" in cluster.run("export", "quotes").stdout) == is_split


@pytest.mark.parametrize("heading", ["close", "adj_close"])
def test_so_does_one_that_is_dated_after_the_first_new_bar(
    cluster: LocalCluster, tmp_path: Path, heading: str
) -> None:
    cluster.run("feed", prices(tmp_path / "a.csv", range(8)), *RESCALE)
    path = adjusted(tmp_path / "b.csv", range(14))
    path.write_text(path.read_text().replace("adj_close", heading))
    for _ in range(2):
        cluster.run("feed", path, "--after", "stored", *RESCALE)
        assert cluster.run("export", "quotes").stdout.count("3:2") == 1


@pytest.mark.parametrize("stated, rest, logged",
                         [(1.5, 0.97, "3:2"), (1.25, 0.85, "5:4"), (10, 0.5, "")])
def test_a_dividend_does_not_hide_it(cluster, tmp_path, stated, rest, logged):
    """Nor does a further split pass for a dividend."""
    for name, days, factor in ("a.csv", 10, 1), ("b.csv", 11, rest / stated):
        (tmp_path / name).write_text("date,symbol,adj_close,split_ratio\n" + "".join(
            f"{date(day)},A,{(100 + day % 2) * factor:.4f},{stated if day == 10 else 1}\n"
            for day in range(days)
        ))
        done = cluster.run("feed", tmp_path / name, "--after", "stored", check=False)
    assert done.returncode == ("as if only one were adjusted" in done.stderr) == (not logged)
    assert logged in cluster.run("export", "quotes").stdout


@pytest.mark.parametrize("stated, dividend, logged", [
    ({10: 2, 14: 1.5}, 1, "3:1"), ({10: 10, 14: 2}, 1, "20:1"),
    ({13: 1.5}, 0.9, "3:2"), ({13: 0.5}, 0.88, "1:2"), ({13: 10}, 0.9, "10:1")])
def test_the_overlap_gives_the_whole_ratio(
    cluster: LocalCluster, tmp_path: Path, stated: dict[int, float], dividend: float, logged: str
) -> None:
    for name, days, factor in ("a.csv", 10, 1), ("b.csv", 16, dividend / prod(stated.values())):
        (tmp_path / name).write_text("date,symbol,close,split_ratio\n" + "".join(
            f"{date(day)},A,{100 * factor:.4f},{stated.get(day, 1)}\n" for day in range(days)))
        cluster.run("feed", tmp_path / name, "--after", "stored", *RESCALE)
    assert f",{logged}\n" in cluster.run("export", "quotes").stdout


@pytest.mark.parametrize("later, logged", [(1, "3:2"), (2, "")])
def test_the_first_new_bars_ratio_counts_once_though_the_price_falls_by_as_much(
    cluster: LocalCluster, tmp_path: Path, later: int, logged: str
) -> None:
    """With a later split, the file is adjusted for that one alone, and so is of neither kind."""
    old = 300 / (2 if later == 2 else 1.5)
    for name, rows in (("a.csv", ["300,1"] * 2),
                       ("b.csv", [f"{old},1"] * 2 + [f"{old * 0.7},1.5", f"{old * 0.7},{later}"])):
        (tmp_path / name).write_text("date,symbol,close,split_ratio\n" + "".join(
            f"{date(day)},A,{row}\n" for day, row in enumerate(rows)))
        done = cluster.run("feed", tmp_path / name, "--after", "stored", *RESCALE, check=False)
    assert done.returncode == (not logged)
    assert cluster.run("export", "quotes").stdout.count(":") == bool(logged)
    assert logged in cluster.run("export", "quotes").stdout


@pytest.mark.parametrize("heading", ["adj_close", "close"])
@pytest.mark.parametrize("last", [7, 9])
def test_adjusted_closes_that_start_after_the_logs_traded_ones_ask_for_its_last(
    cluster: LocalCluster, tmp_path: Path, heading: str, last: int
) -> None:
    cluster.run("feed", prices(tmp_path / "a.csv", range(last + 1)), *RESCALE)
    path = adjusted(tmp_path / "b.csv", range(last + 1, 14))
    path.write_text(path.read_text().replace("adj_close", heading))
    done = cluster.run("feed", path, *RESCALE, check=False)
    if (heading, last) != ("close", 9):  # Whose first price may be as it traded.
        assert done.returncode == 1 and f"start them at {date(last)}" in done.stderr
        path.write_text(adjusted(path, range(last, 14)).read_text().replace("adj_close", heading))
        cluster.run("feed", path, "--after", "stored")
    assert cluster.run("export", "quotes").stdout.count("3:2") == 1


@pytest.mark.parametrize("first", [7, 8])
def test_such_a_stream_stops_before_its_first_new_price(
    cluster: LocalCluster, tmp_path: Path, first: int
) -> None:
    cluster.run("feed", prices(tmp_path / "a.csv", range(8)), *RESCALE)
    text = adjusted(tmp_path / "b.csv", range(first, 14)).read_text()
    code, said = follow(cluster, text, "", *RESCALE)
    assert code == 1 and ("only one were adjusted" if first == 7 else "start them at") in said
    assert "\n1704758400" not in cluster.run("export", "quotes").stdout  # Day 8.


def test_two_splits_that_adjusted_closes_lack_are_announced_as_one(
    cluster: LocalCluster, tmp_path: Path
) -> None:
    head = "date,symbol,close,split_ratio\n"
    (tmp_path / "a.csv").write_text(f"{head}{date(0)},A,300,1\n{date(1)},A,300,1\n")
    (tmp_path / "b.csv").write_text(f"{head}{date(2)},A,100,2\n{date(3)},A,101,1.5\n")
    cluster.run("feed", tmp_path / "a.csv", *RESCALE)
    cluster.run("feed", tmp_path / "b.csv")
    assert ",3:1\n" in cluster.run("export", "quotes").stdout


@pytest.mark.parametrize("first", [0, 10])
def test_a_true_fall_of_adjusted_closes_on_a_splits_day_is_no_split(
    cluster: LocalCluster, tmp_path: Path, first: int
) -> None:
    head = "date,symbol,adj_close,split_ratio\n"
    rows = [f"{date(day)},A,{100 + day % 2},1\n" for day in range(10)]
    (tmp_path / "a.csv").write_text(head + "".join(rows))
    (tmp_path / "b.csv").write_text(head + "".join(rows[first:]) + f"{date(10)},A,88,1.25\n")
    for name in ("a.csv", "b.csv"):
        done = cluster.run("feed", tmp_path / name, "--after", "stored", *RESCALE, check=False)
    assert done.returncode == ("start them at" in done.stderr) == (first == 10)
    assert "5:4" not in cluster.run("export", "quotes").stdout


def test_a_ratio_beside_an_adjusted_close_needs_no_line_end(
    cluster: LocalCluster, tmp_path: Path
) -> None:
    rows = [f"{date(day)},A,{close},1" for day, close in enumerate([100, 101, 100, 75])]
    (tmp_path / "a.csv").write_text("\n".join(["date,symbol,adj_close,split_ratio", *rows]))
    cluster.run("feed", tmp_path / "a.csv")


@pytest.mark.parametrize("text", [
    "# Closes\n\nPrices are adjusted for splits, and sorted by date.\nMade by us, in 2024.\n",
    "Symbol,Name,Start Date,End Date,Split Adjusted\nA,Acme,2001-07-19,2024-01-31,yes\n",
    "symbol,name,lastSplitFactor,lastSplitDate\nA,Acme,2:1,2001-07-19\n"])
def test_a_file_that_only_speaks_of_splits_is_skipped(tmp_path, text):
    closes(tmp_path / "a.csv", range(15))
    (tmp_path / "about.txt").write_text(text)
    comove("read", tmp_path, *DAILY)


@pytest.mark.parametrize("name", ["a.csv", "z.csv"])
def test_only_adjusted_closes_can_do_without_their_folders_splits(tmp_path, name):
    (tmp_path / "splits.csv").write_text(f"symbol,ex_date,split_ratio\nA,{date(10)},3:2\n")
    path = closes(tmp_path / name, range(15))
    assert "lists splits" in comove("read", tmp_path, *DAILY, check=False).stderr
    path.write_text(path.read_text().replace("close", "adj_close"))
    comove("read", tmp_path, *DAILY)
