"""A restore of a log that a line has since left."""

import shutil

from e2e.test_moving_lines import write_rows
from support import LocalCluster, comove, wait_for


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
