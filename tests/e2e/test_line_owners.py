"""A line belongs to one log for life, so no cluster file makes `feed` store its rows again."""

import contextlib
import shutil
import subprocess
import time
from pathlib import Path

from support import BINARY, LocalCluster, comove, wait_for
from support.cluster import end, frozen

START = 1_700_000_000


def write_rows(file, rows, first=0):
    lines = (f"{START + n},A,{n + 1}\n" for n in range(first, rows))
    file.write_text("ts,symbol,price\n" + "".join(lines))
    return file


def add_site(cluster):
    """Returns the cluster file as it was before."""
    before = cluster.file.with_name("without-site.toml")
    before.write_text(cluster.file.read_text())
    cluster.run("sites", "add", "tokyo", *["127.0.0.1"] * 3)
    cluster.spawn("up", "--host", "127.0.0.1", "--only", "tokyo", "--data", cluster.folder)
    cluster.found()
    cluster.run("status", "--wait", 60, "--expect", "up")
    return before


def stored_prices(cluster, may_fail_for=None):
    done = cluster.run("export", "quotes", check=may_fail_for is None)
    assert done.returncode == 0 or may_fail_for in done.stderr, done.stderr
    rows = done.stdout.splitlines()[1:]
    return sorted(int(row.split(",")[2]) for row in rows if ",A," in row)


def gateways(cluster, at_site):
    return [node for node in cluster.nodes("gateway") if bool(node["site"]) == at_site]


def test_a_feed_goes_to_a_new_site_under_a_new_name(tmp_path):
    file = tmp_path / "quotes.csv"
    with LocalCluster(tmp_path / "cluster", "--searchers", 1) as cluster:
        cluster.run("feed", write_rows(file, 5), "--line", "tokyo")
        before = add_site(cluster)
        refused = cluster.run("feed", write_rows(file, 10), "--line", "tokyo", check=False)
        assert refused.returncode == 1 and "belongs to another log" in refused.stderr
        comove("feed", file, "--line", "tokyo", "--cluster", before)
        assert "reached 2023-11-14T22:13:29.000000000Z" in cluster.run("retire", "tokyo").stdout
        cluster.run("feed", write_rows(file, 15, first=10), "--line", "tokyo-2")
        assert stored_prices(cluster) == list(range(1, 16))


def test_retire_finds_a_dead_line_that_the_file_now_gives_to_a_site(tmp_path):
    with LocalCluster(tmp_path / "cluster", "--searchers", 1) as cluster:
        producer = cluster.spawn("gen", "--instruments", 5, "--history", 0, "--line", "tokyo-9")
        wait_for(lambda: "tokyo-9" in cluster.run("status", check=False).stdout)
        producer.kill()
        add_site(cluster)
        cluster.run("retire", "tokyo-9")
        wait_for(lambda: "tokyo-9" not in cluster.run("status", check=False).stdout)
        unknown = cluster.run("retire", "tokyo-8", check=False)
        assert unknown.returncode == 1 and 'there is no line "tokyo-8"' in unknown.stderr


def test_a_line_that_opened_behind_a_cut_is_refused_by_the_main_log(tmp_path):
    file = write_rows(tmp_path / "quotes.csv", 5)
    with LocalCluster(tmp_path / "cluster", "--searchers", 1) as cluster:
        before = add_site(cluster)
        cluster.run("gen", "--instruments", 20, "--history", 0, "--seconds", 1, "--line", "tokyo-2")
        main, site = gateways(cluster, False), gateways(cluster, True)
        with contextlib.ExitStack() as later:
            with frozen(main):
                time.sleep(3)  # The site hangs up, so nothing of the line waits in a connection.
                cluster.run("gen", "--instruments", 5, "--history", 0, "--seconds", 1,
                            "--line", "tokyo")
                later.enter_context(frozen(site))
            refused = comove("feed", file, "--line", "tokyo", "--cluster", before, check=False)
        assert refused.returncode == 1 and "belongs to site tokyo" in refused.stderr
        cluster.run("status", "--wait", 60, "--expect", "up")
        assert stored_prices(cluster) == []


def test_a_site_that_is_retired_and_returns_has_its_rows_stored_once(tmp_path):
    file = tmp_path / "quotes.csv"
    with LocalCluster(tmp_path / "cluster", "--searchers", 1) as cluster:
        before = add_site(cluster)
        cluster.run("feed", write_rows(file, 5), "--line", "tokyo")
        write_rows(file, 10)
        with frozen(gateways(cluster, True)):
            cluster.run("retire", "site.tokyo")
            refused = comove("feed", file, "--line", "tokyo", "--cluster", before, check=False)
        assert refused.returncode == 1 and "belongs to site tokyo" in refused.stderr
        cluster.run("status", "--wait", 60, "--expect", "up")
        cluster.run("feed", file, "--line", "tokyo")
        assert stored_prices(cluster) == list(range(1, 11))


def test_a_retired_site_that_takes_every_line_keeps_them_until_it_is_called_gone(tmp_path):
    file = write_rows(tmp_path / "quotes.csv", 5)
    with LocalCluster(tmp_path / "cluster", "--searchers", 1, "--site", "east=*") as cluster:
        cluster.run("gen", "--instruments", 5, "--history", 0, "--seconds", 1, "--line", "first")
        to_main = cluster.file.with_name("to-main.toml")
        to_main.write_text(cluster.file.read_text().replace(', "*"', ""))
        main, site = gateways(cluster, False), gateways(cluster, True)
        with contextlib.ExitStack() as later:
            with frozen(main):
                time.sleep(3)  # The site hangs up, so nothing of the line waits in a connection.
                command = [BINARY, "feed", file, "--line", "nyse", "--follow", "--cluster",
                           cluster.file]
                first = cluster.adopt(subprocess.Popen(command, stderr=subprocess.PIPE, text=True))
                assert any("live, after" in line for line in first.stderr)
                first.terminate()
                first.wait(60)
                later.enter_context(frozen(site))
            cluster.run("retire", "site.east")
            refused = comove("feed", file, "--line", "nyse", "--cluster", to_main, check=False)
            assert refused.returncode == 1 and "belongs to site east" in refused.stderr
            cluster.run("retire", "site.east", "--gone")
            comove("gen", "--instruments", 5, "--history", 0, "--seconds", 1, "--line", "new",
                   "--cluster", to_main)
        cluster.run("status", "--wait", 60, "--expect", "up")
        assert stored_prices(cluster) == list(range(1, 6))


def test_retire_leaves_a_declared_line_to_its_site(tmp_path):
    with LocalCluster(tmp_path / "cluster", "--searchers", 1, "--line", "tokyo") as cluster:
        cluster.run("sites", "add", "tokyo", *["127.0.0.1"] * 3)
        early = cluster.run("retire", "tokyo", check=False)
        assert early.returncode == 1 and "has never run in this log" in early.stderr
        cluster.spawn("up", "--host", "127.0.0.1", "--only", "tokyo", "--data", cluster.folder)
        cluster.found()
        cluster.run("feed", write_rows(tmp_path / "quotes.csv", 5), "--line", "tokyo")
        assert stored_prices(cluster) == list(range(1, 6))


def test_a_main_log_from_before_a_site_leaves_that_its_line(tmp_path: Path) -> None:
    file = write_rows(tmp_path / "quotes.csv", 5)
    with LocalCluster(tmp_path / "cluster", "--searchers", 1) as cluster:
        cluster.run("status", "--wait", 60, "--expect", "up")
        cluster.stop()
        shutil.copytree(cluster.folder / "gateway-1", tmp_path / "backup")
        cluster.start()
        before = add_site(cluster)
        cluster.run("feed", file, "--line", "tokyo")
        with frozen(gateways(cluster, True)):
            end(cluster.supervisor)
            for folder in cluster.folder.glob("gateway-?"):
                shutil.rmtree(folder)
            shutil.copytree(tmp_path / "backup", cluster.folder / "gateway-1")
            cluster.spawn("up", "--host", "127.0.0.1", "--data", cluster.folder)
            cluster.found("--main")
            again = comove("feed", file, "--line", "tokyo", "--cluster", before, check=False)
        cluster.run("status", "--wait", 60, "--expect", "up")
        assert stored_prices(cluster) == list(range(1, 6))
        assert "belongs to site tokyo" in again.stderr
