"""A split is a record in the log, and a live window equals that of the same quotes as a file."""

import re
import shutil
import subprocess

import pytest

from e2e.test_unlike_bars import closes, correlation, date, on_day
from support import BINARY, LocalCluster, comove, json_lines, wait_for
from support.planned import PlannedCluster
from support.small_market import ENERGY, LONERS, START, write_prices
from support.vendor_files import DAILY

RESCALE = ["--jumps", "rescale"]
WINDOW = ["--window", 50]


@pytest.fixture
def cluster(tmp_path):
    with LocalCluster(tmp_path / "data", "--searchers", 1, *DAILY, *WINDOW) as running:
        yield running


def pipe(cluster, text, *flags):
    command = [BINARY, "feed", "-", "--follow", "--cluster", cluster.file, *flags]
    done = subprocess.run(command, input=text, text=True, capture_output=True, timeout=120)
    assert done.returncode == 0, done.stderr


def split(cluster, day, ratio, **options):
    return cluster.run("split", "A", ratio, "--at", f"{date(day)}T00:00Z", **options)


def test_a_split_can_be_withdrawn_once_the_table_is_full(tmp_path):
    rows = [f"{START - (90 - day) * 86400},{f'S{number}':x<60},{100 if day % 2 else 200},"
            f"{'' if day == 0 else '2:1' if day % 2 else '1:2'}\n"
            for day in range(60) for number in range(400)]
    (tmp_path / "closes.csv").write_text("ts,symbol,price,split_ratio\n" + "".join(rows))
    with LocalCluster(tmp_path / "data", "--searchers", 1) as cluster:
        cluster.run("split", "A", "10:1", "--at", START + 5000)
        cluster.run("feed", tmp_path / "closes.csv", "--prices", "traded", check=False)
        assert "no room" in cluster.run("split", "B", "2:1", "--at", START, check=False).stderr
        assert cluster.run("split", "A", "1:1", "--at", START + 5000, check=False).returncode == 0


def restore_main_log(cluster, backup):
    cluster.stop()
    for gateway in list(cluster.folder.glob("gateway-*")):
        shutil.rmtree(gateway)
    backup.rename(cluster.folder / "gateway-1")
    cluster.founds = True
    cluster.start()


def check_last_window(cluster, folder, ratio=2):
    """It is that of the whole file, of the export, and nearly that of a market with no split."""
    export = ["export", "correlations", *on_day(50)]
    wait_for(lambda: cluster.run(*export, check=False).returncode == 0)
    (folder / "export.csv").write_text(quotes := cluster.run("export", "quotes").stdout)
    fed = cluster.run(*export)
    whole = closes(folder / "whole.csv", range(50), 25, ratio)
    assert fed.stdout == comove(*export, whole, *DAILY, *WINDOW, *RESCALE).stdout
    assert fed.stdout == comove(*export, folder / "export.csv", *DAILY, *WINDOW).stdout
    right = comove(*export, closes(folder / "right.csv", range(50)), *DAILY, *WINDOW)
    assert correlation(fed) == pytest.approx(correlation(right), abs=1e-4)
    assert quotes.count(",\n") == 100


@pytest.mark.parametrize("ratio", [2, 1.5])
@pytest.mark.parametrize("stored, first", [(25, 25), (20, 20), (20, 0), (30, 0)])
@pytest.mark.parametrize("way", ["file", "followed"])
def test_feed_logs_a_split_wherever_the_files_are_cut(cluster, tmp_path, ratio, stored, first, way):
    cluster.run("feed", closes(tmp_path / "a.csv", range(stored), 25, ratio), *RESCALE)
    if way == "file":
        cluster.run("feed", closes(tmp_path / "a.csv", range(first, 50), 25, ratio), *RESCALE)
    else:
        rest = closes(tmp_path / "a.csv", range(stored, 50), 25, ratio)
        pipe(cluster, rest.read_text(), *RESCALE)
    check_last_window(cluster, tmp_path, ratio)


@pytest.mark.parametrize("first, flags", [(25, []), (20, RESCALE)])
def test_a_split_that_is_announced_twice_counts_once(cluster, tmp_path, first, flags):
    cluster.run("feed", closes(tmp_path / "a.csv", range(first), 25, 2))
    for ratio in ("3:1", "2:1", "4:2"):
        split(cluster, 25, ratio)
    cluster.run("feed", closes(tmp_path / "b.csv", range(first, 50), 25, 2), *flags)
    split(cluster, 25, "2:1")
    check_last_window(cluster, tmp_path)


def test_a_split_that_two_lines_meet_on_different_days_counts_once(tmp_path):
    (table := tmp_path / "splits.csv").write_text(f"symbol,date,ratio\nA,{date(25)},2:1")
    flags = ["--searchers", 1, "--line", "even", "--line", "odd", *DAILY, *WINDOW]
    with LocalCluster(tmp_path / "data", *flags) as cluster:
        feeds = [cluster.spawn("feed", closes(tmp_path / f"{line}.csv", range(first, 50, 2), 25, 2),
                               "--line", line, "--splits", table)
                 for first, line in enumerate(["even", "odd"])]
        assert [feed.wait(120) for feed in feeds] == [0, 0]
        check_last_window(cluster, tmp_path)


def test_a_late_or_malformed_split_is_refused_with_its_reason(cluster, tmp_path):
    cluster.run("feed", closes(tmp_path / "a.csv", range(30)))
    for day, ratio, reason in [(29, "2:1", "too late"), (30, "2", "4:1"), (30, "0:1", "from 1")]:
        done = split(cluster, day, ratio, check=False)
        assert done.returncode == 1 and reason in done.stderr
    assert cluster.run("export", "quotes").stdout.startswith("ts,symbol,bid,ask,version\n")


def test_a_split_at_a_mistyped_time_is_refused(cluster):
    for at in ("20240610", "2204-06-10T00:00Z"):
        assert "1971 to 2099" in cluster.run("split", "A", "2:1", "--at", at, check=False).stderr


def test_a_withdrawn_split_is_not_called_taken_out(cluster, tmp_path):
    for ratio in ("10:1", "1:1"):
        split(cluster, 25, ratio)
    path = closes(tmp_path / "a.csv", range(50), 25, 2)
    done = cluster.run("feed", path, *RESCALE, check=False)
    assert done.returncode == 1 and "has been withdrawn" in done.stderr
    split(cluster, 25, "2:1")
    cluster.run("feed", path, *RESCALE)
    check_last_window(cluster, tmp_path)


@pytest.mark.parametrize("stored", [1, 25])
def test_a_split_follows_the_last_stored_bar_though_that_is_not_sealed(cluster, tmp_path, stored):
    old = closes(tmp_path / "old.csv", range(stored), stored, 2)
    feed = cluster.spawn("feed", old, "--follow")
    wait_for(lambda: cluster.run("export", "quotes").stdout.count("\n") == 1 + 2 * stored)
    feed.terminate()
    feed.wait(60)
    adjusted = closes(tmp_path / "adjusted.csv", range(50))
    said = cluster.run("feed", adjusted, "--after", "stored", check=False).stderr
    assert f"add the row A,{date(stored)},2:1 " in said
    (table := tmp_path / "splits.csv").write_text(f"symbol,date,ratio\nA,{date(stored)},2:1")
    cluster.run("feed", adjusted, "--after", "stored", "--splits", table)
    fed = cluster.run("export", "correlations", *on_day(50))
    right = comove("export", "correlations", *on_day(50), adjusted, *DAILY, *WINDOW)
    assert correlation(fed) == pytest.approx(correlation(right), abs=1e-4)


def test_a_split_that_no_price_follows_holds_for_the_next_file(cluster, tmp_path):
    first = closes(tmp_path / "a.csv", range(26), 25, 1.5)
    first.write_text(re.sub(r",A,[\d.]+,1.5", ",A,,1.5", first.read_text()))
    assert "after its last price" in cluster.run("feed", first, check=False).stderr
    cluster.run("feed", first, *RESCALE)
    cluster.run("feed", closes(tmp_path / "b.csv", range(26, 50)))
    assert correlation(cluster.run("export", "correlations", *on_day(50))) > 0.8


def with_split_row(path, days):
    """A's split on day 25 has a row of its own, which comes last."""
    rows = closes(path, days, 25, 1.5).read_text().replace(",1.5\n", ",1\n")
    path.write_text(f"{rows}{date(25)},A,,1.5\n")
    return path


def without_split_row(path, days):
    path.write_text(with_split_row(path, days).read_text().rsplit("\n", 2)[0] + "\n")
    return path


@pytest.mark.parametrize("way", ["file", "grown", "pipe", "followed"])
def test_a_split_after_the_last_quote_is_announced(cluster, tmp_path, way):
    if way == "grown":
        cluster.run("feed", without_split_row(tmp_path / "a.csv", range(25)), *RESCALE)
    first = with_split_row(tmp_path / "a.csv", range(25))
    if way == "pipe":
        pipe(cluster, first.read_text(), *RESCALE)
    elif way == "followed":
        command = [BINARY, "feed", first, "--follow", "--cluster", cluster.file, *RESCALE]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as feed:
            next(line for line in feed.stderr if "live, after" in line)
            feed.terminate()
            feed.communicate(timeout=60)
    else:
        cluster.run("feed", first, *RESCALE)
    pipe(cluster, closes(tmp_path / "b.csv", range(25, 50)).read_text())
    assert "3:2" in cluster.run("export", "quotes").stdout


@pytest.mark.parametrize("flag", ["--in-order", "--follow"])
def test_a_split_after_the_last_quote_is_refused_in_one_pass_too(cluster, tmp_path, flag):
    done = subprocess.run([BINARY, "feed", "-", flag, "--cluster", cluster.file], text=True,
                          input=with_split_row(tmp_path / "a.csv", range(25)).read_text(),
                          capture_output=True, timeout=120)
    assert done.returncode == 1 and "after its last price" in done.stderr


@pytest.mark.parametrize("end", [26, 30])
def test_a_split_that_a_file_gains_too_late_fails_one_run(cluster, tmp_path, end):
    cluster.run("feed", without_split_row(path := tmp_path / "a.csv", range(26)), *RESCALE)
    done = cluster.run("feed", with_split_row(path, range(end)), *RESCALE, check=False)
    assert done.returncode == 1 and "a split came too late" in done.stderr
    for _ in range(2):
        done = cluster.run("feed", with_split_row(path, range(40)), *RESCALE)
        assert "counts as a move" in done.stderr
    assert cluster.run("export", "quotes").stdout.count("\n") == 81


def test_a_split_that_the_next_file_states_too_late_is_refused(cluster, tmp_path):
    cluster.run("feed", without_split_row(tmp_path / "a.csv", range(26)), *RESCALE)
    path = with_split_row(tmp_path / "b.csv", range(26, 30))
    done = cluster.run("feed", path, *RESCALE, check=False)
    assert done.returncode == 1 and "give --prices traded" in done.stderr
    done = cluster.run("feed", path, "--prices", "traded", check=False)
    assert done.returncode == 1 and "a split came too late" in done.stderr
    cluster.run("feed", path, "--jumps", "keep")


@pytest.mark.parametrize("flags", [[], RESCALE])
def test_a_split_that_a_person_has_announced_stops_no_run(cluster, tmp_path, flags):
    cluster.run("split", "A", "3:2", "--at", f"{date(24)}T22:00Z")
    for end in 25, 26, 40:
        cluster.run("feed", with_split_row(tmp_path / "a.csv", range(end)), *flags)
    cluster.run("feed", with_split_row(tmp_path / "b.csv", range(40, 50)), *flags)
    check_last_window(cluster, tmp_path, 1.5)


@pytest.mark.parametrize("stored", [20, 25])
@pytest.mark.parametrize("stated, true, remedy", [(0.5, 2, "2:1"), (2, 1, "1:1")])
def test_a_split_that_was_stated_ahead_is_held_against_its_price(cluster, tmp_path, stored, stated,
                                                                 true, remedy):
    first = closes(tmp_path / "a.csv", range(stored), 25, true)
    first.write_text(f"{first.read_text()}{date(25)},A,,{stated}\n")
    cluster.run("feed", first, *RESCALE)
    rest = closes(tmp_path / "b.csv", range(stored, 50), 25, true)
    done = cluster.run("feed", rest, *RESCALE, check=False)
    assert done.returncode == 1 and "the log has a split" in done.stderr
    cluster.run("split", "A", remedy, "--at", re.search(r"--at (\d+)", done.stderr)[1])
    cluster.run("feed", rest, *RESCALE)
    assert correlation(cluster.run("export", "correlations", *on_day(50))) > 0.8


def test_a_split_that_the_log_has_a_day_late_stops_the_run_until_it_is_withdrawn(cluster, tmp_path):
    split(cluster, 26, "2:1")
    done = cluster.run("feed", path := closes(tmp_path / "a.csv", range(50), 25, 2), check=False)
    assert done.returncode == 1 and "the log has a split" in done.stderr
    cluster.run("split", "A", "1:1", "--at", re.search(r"--at (\d+)", done.stderr)[1])
    cluster.run("feed", path)
    check_last_window(cluster, tmp_path)


def test_a_split_from_before_the_first_stored_price_is_not_late(cluster, tmp_path):
    cluster.run("feed", with_split_row(tmp_path / "a.csv", range(27, 30)), *RESCALE)
    cluster.run("feed", with_split_row(tmp_path / "b.csv", range(30, 35)), *RESCALE)
    cluster.run("feed", with_split_row(tmp_path / "c.csv", range(40)), *RESCALE,
                "--after", "stored")


def test_a_split_that_cannot_be_checked_without_the_view_token_is_refused(tmp_path):
    with PlannedCluster(tmp_path / "cluster") as cluster:
        (held := tmp_path / "producer/credentials").mkdir(parents=True)
        for name in "authority.pem", "feed.token":
            shutil.copy(cluster.folder / "credentials" / name, held)
        own = ["--cluster", shutil.copy(cluster.file, held.parent), *RESCALE]
        cluster.run("feed", closes(tmp_path / "a.csv", range(24), 25, 1.5))
        path = closes(tmp_path / "b.csv", range(25, 30), 25, 1.5)
        done = comove("feed", path, *own, "--prices", "adjusted", check=False)
        assert done.returncode == 1 and "at its first price" in done.stderr
        comove("feed", closes(tmp_path / "b.csv", range(24, 30), 25, 1.5), *own)


@pytest.mark.parametrize("way", ["file", "followed"])
def test_an_export_brings_its_splits_to_another_cluster(cluster, tmp_path, way):
    with LocalCluster(tmp_path / "first", "--searchers", 1, *DAILY, *WINDOW) as first:
        first.run("feed", closes(tmp_path / "a.csv", range(50), 25, 2), *RESCALE)
        (path := tmp_path / "first.csv").write_text(first.run("export", "quotes").stdout)
    cluster.run("feed", path) if way == "file" else pipe(cluster, path.read_text())
    check_last_window(cluster, tmp_path)
    assert "--jumps keep" in comove("read", path, check=False).stderr
    assert comove("read", path, "--jumps", "keep").stdout.count("\n") == 101


def test_a_name_that_splits_on_a_live_line_stays_in_its_group(tmp_path):
    header, *rows = write_prices(tmp_path / "q.csv", [ENERGY], LONERS, 60).read_text().splitlines()
    for second in range(40, 60):
        time, price, rest = rows[second].split(",", 2)
        rows[second] = f"{time},{float(price) / 4:.6f},{rest}"
    with LocalCluster(tmp_path / "data", "--searchers", 1) as cluster:
        cluster.run("split", ENERGY[0], "4:1", "--at", START + 40)
        pipe(cluster, "\n".join([header, *rows, ""]))
        last = ["replay", "--json", "--from", START + 60]
        (result,) = json_lines(wait_for(lambda: cluster.run(*last, check=False).stdout))
    assert sorted(result["groups"][0]["members"]) == ENERGY


@pytest.mark.parametrize("by_command", [False, True])
def test_a_site_brings_its_splits_back_to_a_restored_main_log(tmp_path, by_command):
    flags = ["--searchers", 1, "--site", "east", *DAILY, *WINDOW]
    with LocalCluster(tmp_path / "data", *flags) as cluster:
        cluster.run("feed", closes(tmp_path / "a.csv", range(25), 25, 2), "--line", "east")
        cluster.stop()
        shutil.copytree(cluster.folder / "gateway-1", tmp_path / "backup")
        cluster.start()
        if by_command:
            split(cluster, 25, "2:1")
        cluster.run("feed", closes(tmp_path / "a.csv", range(50), 25, 2), "--line", "east",
                    "--jumps", "keep" if by_command else "rescale")
        restore_main_log(cluster, tmp_path / "backup")
        check_last_window(cluster, tmp_path)


def test_so_does_a_site_that_was_added_after_the_split(tmp_path, cluster):
    cluster.stop()
    shutil.copytree(cluster.folder / "gateway-1", tmp_path / "backup")
    cluster.start()
    split(cluster, 25, "2:1")
    cluster.stop()
    cluster.run("sites", "add", "east", *["127.0.0.1"] * 3)
    cluster.founds = True
    cluster.start()
    cluster.run("feed", closes(tmp_path / "a.csv", range(50), 25, 2), "--line", "east",
                "--jumps", "keep")
    restore_main_log(cluster, tmp_path / "backup")
    check_last_window(cluster, tmp_path)


def test_an_export_states_no_split_that_only_a_site_has_and_no_result_used(tmp_path):
    flags = ["--searchers", 1, "--site", "east", *DAILY, *WINDOW]
    with LocalCluster(tmp_path / "data", *flags) as cluster:
        cluster.run("feed", closes(tmp_path / "a.csv", range(25), 25, 2))
        cluster.stop()
        shutil.copytree(cluster.folder / "gateway-1", tmp_path / "backup")
        cluster.start()
        split(cluster, 25, "2:1")
        restore_main_log(cluster, tmp_path / "backup")
        cluster.run("feed", closes(tmp_path / "a.csv", range(50), 25, 2), "--jumps", "keep")
        (tmp_path / "export.csv").write_text(cluster.run("export", "quotes").stdout)
        export = ["export", "correlations", *on_day(50)]
        replayed = comove(*export, tmp_path / "export.csv", *DAILY, *WINDOW, "--jumps", "keep")
        assert cluster.run(*export).stdout == replayed.stdout
        assert "2:1" not in (tmp_path / "export.csv").read_text()
