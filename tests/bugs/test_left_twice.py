"""A restore of a log that a line left before its last move."""

import shutil

from e2e.test_moving_lines import stored_prices, write_rows
from support import LocalCluster, comove
from support.bugs import known_bug, promised


@known_bug("operator3-2", always=False)
def test_feed_does_not_call_stored_what_a_log_has_lost_that_the_line_left_long_ago(tmp_path):
    def feed(rows, cluster_file):
        write_rows(tmp_path / "quotes.csv", rows)
        return comove("feed", tmp_path / "quotes.csv", "--line", "east", "--cluster", cluster_file,
                      check=False)

    flags = "--searchers", 1, "--site", "east", "--site", "west"
    with LocalCluster(tmp_path / "cluster", *flags) as cluster:
        in_main = cluster.file.with_name("in-main.toml")
        in_main.write_text(cluster.file.read_text().replace('["east", "east-*"]', '["east-*"]'))
        in_west = cluster.file.with_name("in-west.toml")
        in_west.write_text(in_main.read_text().replace('["west", "west-*"]', '["east"]'))
        assert feed(5, in_main).returncode == 0
        cluster.stop()
        for folder in cluster.folder.glob("gateway-?"):
            shutil.copytree(folder, tmp_path / "backup" / folder.name)
        cluster.start()
        assert feed(10, in_main).returncode == 0 and feed(15, cluster.file).returncode == 0
        assert feed(20, in_west).returncode == 0
        cluster.stop()
        for backup in (tmp_path / "backup").iterdir():
            shutil.rmtree(cluster.folder / backup.name)
            shutil.copytree(backup, cluster.folder / backup.name)
        cluster.start()
        code = feed(21, in_west).returncode
        stored = set(stored_prices(cluster))
        with promised():
            assert code != 0 or stored == set(range(1, 22))
