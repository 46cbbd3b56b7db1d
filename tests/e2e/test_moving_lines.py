"""A line that `sites add` takes over goes on from where it was."""

import os
import signal
import subprocess
import time

from support import BINARY, LocalCluster, wait_for
from support.cluster import frozen

START = 1_700_000_000


def write_rows(file, rows):
    file.write_text("ts,symbol,price\n" + "".join(f"{START + n},A,{n + 1}\n" for n in range(rows)))


def add_site(cluster):
    cluster.run("sites", "add", "tokyo", *["127.0.0.1"] * 3)
    cluster.spawn("up", "--host", "127.0.0.1", "--only", "tokyo", "--data", cluster.folder)
    cluster.run("status", "--wait", 60)


def stored_prices(cluster):
    rows = cluster.run("export", "quotes").stdout.splitlines()[1:]
    return sorted(int(row.split(",")[2]) for row in rows)


def test_a_growing_file_is_stored_once_though_its_line_moves_to_a_site(tmp_path):
    file = tmp_path / "quotes.csv"
    with LocalCluster(tmp_path / "cluster", "--searchers", 1) as cluster:
        write_rows(file, 5)
        cluster.run("feed", file, "--line", "tokyo")
        add_site(cluster)
        write_rows(file, 10)
        cluster.run("feed", file, "--line", "tokyo")
        assert stored_prices(cluster) == list(range(1, 11))


def test_a_line_that_leaves_a_site_which_does_not_answer_is_stored_once(tmp_path):
    file = tmp_path / "quotes.csv"
    with LocalCluster(tmp_path / "cluster", "--searchers", 1) as cluster:
        without_site = cluster.file.with_name("without-site.toml")
        without_site.write_text(cluster.file.read_text())
        add_site(cluster)
        write_rows(file, 5)
        cluster.run("feed", file, "--line", "tokyo")
        write_rows(file, 10)
        with frozen([node for node in cluster.nodes("gateway") if node["site"] == "tokyo"]):
            feed = subprocess.Popen(
                [BINARY, "feed", file, "--line", "tokyo", "--cluster", without_site],
                stderr=subprocess.PIPE, text=True)
            is_told = any("comove retire site.tokyo" in line for line in feed.stderr)
        feed.communicate(timeout=120)
        cluster.run("status", "--wait", 60)
        assert stored_prices(cluster) == list(range(1, 11))
        assert is_told and feed.returncode == 0


def test_a_line_that_moves_to_a_site_which_restarted_behind_a_cut_is_stored_once(tmp_path):
    file = tmp_path / "quotes.csv"
    with LocalCluster(tmp_path / "cluster", "--searchers", 1) as cluster:
        write_rows(file, 5)
        cluster.run("feed", file, "--line", "tokyo")
        add_site(cluster)
        cluster.run("gen", "--instruments", 20, "--history", 0, "--seconds", 1, "--line", "tokyo-2")
        write_rows(file, 10)
        gateways = cluster.nodes("gateway")
        with frozen([node for node in gateways if not node["site"]]):
            for node in gateways:
                if node["site"]:
                    os.kill(node["pid"], signal.SIGKILL)
            feed = cluster.spawn("feed", file, "--line", "tokyo", "--follow")
            time.sleep(15)
        cluster.run("status", "--wait", 60)
        wait_for(lambda: ",A,10," in cluster.run("export", "quotes").stdout)
        feed.send_signal(signal.SIGINT)
        assert feed.wait(120) == 0
        assert cluster.run("export", "quotes").stdout.count(",A,") == 10
