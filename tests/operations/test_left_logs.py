"""A restore of a log that a line has since left."""

import shutil
import subprocess

from e2e.test_moving_lines import write_rows
from support import BINARY, LocalCluster, comove, wait_for


def test_feed_does_not_call_stored_what_the_lines_old_log_has_lost_in_a_restore(tmp_path):
    def feed(rows, cluster_file):
        write_rows(tmp_path / "quotes.csv", rows)
        return comove("feed", tmp_path / "quotes.csv", "--line", "east", "--cluster", cluster_file,
                      check=False)

    with LocalCluster(tmp_path / "cluster", "--searchers", 1, "--site", "east") as cluster:
        in_main = cluster.file.with_name("in-main.toml")
        in_main.write_text(cluster.file.read_text().replace('["east", "east-*"]', '["east-*"]'))
        assert feed(5, in_main).returncode == 0
        cluster.stop()
        for folder in cluster.folder.glob("gateway-?"):
            shutil.copytree(folder, tmp_path / "backup" / folder.name)
        cluster.start()
        assert feed(10, in_main).returncode == 0 and feed(15, cluster.file).returncode == 0
        cluster.stop()
        for backup in (tmp_path / "backup").iterdir():
            shutil.rmtree(cluster.folder / backup.name)
            shutil.copytree(backup, cluster.folder / backup.name)
        cluster.start()

        def is_checked():
            again = feed(16, cluster.file)
            return again if "another log does not answer" not in again.stderr else None

        again = wait_for(is_checked)
        assert again.returncode == 1 and "an earlier run sent may not be stored" in again.stderr


def test_twins_that_are_refused_in_another_log_are_told_of_no_loss(tmp_path):
    def send_as_twin(number, cluster_file):
        flags = ["--follow", "--numbered", "--twin", "day", "--line", "east"]
        return subprocess.run([BINARY, "feed", "-", *flags, "--cluster", cluster_file],
                              input=f"seq,time,symbol,price\n{number},1600000000,B,1\n",
                              text=True, capture_output=True, timeout=120)

    with LocalCluster(tmp_path / "cluster", "--searchers", 1, "--site", "east") as cluster:
        in_main = cluster.file.with_name("in-main.toml")
        in_main.write_text(cluster.file.read_text().replace('["east", "east-*"]', '["east-*"]'))
        assert send_as_twin(1, in_main).returncode == 0
        for rows, file in (5, in_main), (10, cluster.file):
            write_rows(tmp_path / "quotes.csv", rows)
            comove("feed", tmp_path / "quotes.csv", "--line", "east", "--cluster", file)
        refused = send_as_twin(2, cluster.file)
        assert refused.returncode == 1 and "in another log" in refused.stderr
        assert "has since lost" not in refused.stderr
