"""The C++ client goes by the log's settings, whatever its copy of the cluster file says."""

import re
import subprocess
import time
from pathlib import Path

from support import BINARY, LocalCluster
from support.nodes import NodeCluster

HOUR = 3600


def test_finish_goes_by_the_step_of_the_log(tmp_path):
    with LocalCluster(tmp_path / "cluster", "--searchers", 1, "--step", HOUR) as cluster:
        text, removed = re.subn(r"(?m)^step = .*\n", "", cluster.file.read_text())
        assert removed == 1
        (copy := tmp_path / "copy.toml").write_text(text)
        now = int(time.time())
        done = subprocess.run([BINARY.parent / "tests/history_producer", copy], text=True,
                              input=f"{now - 3 * HOUR} {now - 2 * HOUR} {now - 2}",
                              capture_output=True, timeout=240)
        assert (done.returncode, done.stdout) == (0, "3\n"), done.stderr
        version = (now // HOUR - 1) * HOUR
        assert cluster.get(f"/v1/results/{version}")[0] == 200


def produce(cluster, *cursor, seconds=()):
    return subprocess.run([BINARY.parent / "tests/history_producer", cluster.file, *cursor],
                          input=" ".join(map(str, seconds)), text=True, capture_output=True,
                          timeout=240)


def test_finish_fails_for_history_that_comes_after_its_versions(tmp_path):
    with LocalCluster(tmp_path / "cluster", "--searchers", 1) as cluster:
        for first, code in (1_700_001_000, 0), (1_700_001_029, 0), (1_700_000_000, 1):
            done = produce(cluster, seconds=range(first, first + 30))
            assert done.returncode == code, done.stderr
    assert "version 1700000001 has no result" in done.stderr


def test_finish_fails_if_the_middle_of_its_history_was_sealed_empty(tmp_path):
    with LocalCluster(tmp_path / "cluster", "--searchers", 1) as cluster:
        for seconds, code in ([0, 1000], 0), ([0, 1000, 1001], 0), ([0, 500, 1000, 1002], 1):
            done = produce(cluster, seconds=[1_700_000_000 + n for n in seconds])
            assert done.returncode == code, done.stderr
    assert "version 1700000501 has no result" in done.stderr


def test_finish_waits_for_what_an_earlier_run_stored_if_nothing_is_left(tmp_path):
    with NodeCluster(tmp_path, "window = 30", gateway=1) as cluster:
        cluster.stop_nodes("judge-1")
        subprocess.run([BINARY, "feed", "-", "--follow", "--line", "history", "--cluster",
                        cluster.file], input=b"ts,symbol,price\n1700000000,A,1\n", check=True)
        assert "results have stood still" in produce(cluster).stderr


def test_finish_tells_a_stray_old_quote_from_history_that_comes_late(tmp_path: Path) -> None:
    with LocalCluster(tmp_path / "cluster", "--searchers", 1) as cluster:
        for seconds, code in (([1000], 0), ([1001, 0, 0, 1002], 0), ([1003, 0, 1, 1004], 1),
                              ([1005, 1, 0, 1006], 1), ([1007, 0], 1)):
            done = produce(cluster, seconds=[1_700_000_000 + n for n in seconds])
            assert done.returncode == code, done.stderr
            assert not code or "version 1700000001 has no result" in done.stderr


def test_one_late_version_within_the_history_is_no_stray(tmp_path: Path) -> None:
    with LocalCluster(tmp_path / "cluster", "--searchers", 1) as cluster:
        for seconds, code in ([0, 9], 0), ([0, 10, 5, 11], 1):
            done = produce(cluster, seconds=[1_700_000_000 + n for n in seconds])
            assert done.returncode == code, done.stderr
    assert "version 1700000006 has no result" in done.stderr


def test_flush_waits_for_a_cursor_without_quotes(tmp_path):
    with LocalCluster(tmp_path / "cluster", "--searchers", 1) as cluster:
        assert [produce(cluster, cursor).stdout for cursor in "abcdef"] == ["", *"abcde"]
