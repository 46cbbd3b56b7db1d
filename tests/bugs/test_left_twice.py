"""Restores of a log that a line has left, which no later start of the line checks."""

import shutil

import pytest

from e2e.test_moving_lines import stored_prices, write_rows
from support import LocalCluster, comove
from support.bugs import known_bug, promised


@known_bug("operator3-2", always=False)
@pytest.mark.parametrize("logs", [("main", "east", "west"), ("east", "west")], ids="-".join)
def test_feed_does_not_call_stored_what_the_lines_first_log_has_lost(tmp_path, logs):
    def feed(rows, log):
        file = cluster.file.with_name(f"in-{log}.toml")
        file.write_text(cluster.file.read_text().replace(f'["{log}", "{log}-*"]', '["nyse"]'))
        write_rows(tmp_path / "quotes.csv", rows)
        return comove("feed", tmp_path / "quotes.csv", "--line", "nyse", "--cluster", file,
                      check=False).returncode

    flags = "--searchers", 1, "--site", "east", "--site", "west"
    with LocalCluster(tmp_path / "cluster", *flags) as cluster:
        assert feed(5, logs[0]) == 0
        cluster.stop()
        for folder in cluster.folder.glob(f"{logs[0]}-gateway-?".removeprefix("main-")):
            shutil.copytree(folder, tmp_path / "backup" / folder.name)
        cluster.start()
        for place, log in enumerate(logs):
            assert feed(10 + 5 * place, log) == 0
        cluster.stop()
        for backup in (tmp_path / "backup").iterdir():
            shutil.rmtree(cluster.folder / backup.name)
            shutil.copytree(backup, cluster.folder / backup.name)
        cluster.start()
        code = feed(21, logs[-1])
        stored = set(stored_prices(cluster))
        with promised():
            assert code != 0 or stored == set(range(1, 22))
