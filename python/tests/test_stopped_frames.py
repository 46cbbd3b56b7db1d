"""A table that a signal has cut short does not pass for a stored one."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

import pandas as pd
import pytest

import comove
from support import BINARY, LocalCluster, wait_for
from support.cluster import frozen

NOTE = "the line is left open for the rest"


@pytest.mark.parametrize("level", ["info", "warn"])
def test_feed_frames_fails_if_a_signal_stops_its_program(tmp_path, monkeypatch, level):
    """A stand-in ends as the program then does, since a real signal would race the last quote."""
    assert NOTE.encode() in BINARY.read_bytes()
    monkeypatch.setenv("SPDLOG_LEVEL", level)
    program = tmp_path / "comove"
    program.write_text(f"""#!/bin/sh
        [ "$SPDLOG_LEVEL" = warn ] ||
        echo '[2025-03-10 09:30:00.000] [comove] [info] {NOTE}: run this again' >&2
        echo '{{"sent": 1, "acked": 1, "refused": 0}}'""")
    program.chmod(0o755)
    frame = pd.DataFrame({"ts": [1_700_000_000, 1_700_000_001], "symbol": "A", "price": 100})
    with pytest.raises(comove.Error, match="part-way"):
        comove.feed_frames("cluster.toml", [frame], binary=program)


def test_feed_frames_fails_if_a_signal_stops_the_wait_for_results(tmp_path):
    program = tmp_path / "comove"
    program.write_text(f'#!/bin/sh\necho $$ > {tmp_path}/pid\nexec {BINARY} "$@"')
    program.chmod(0o755)
    frame = pd.DataFrame({"ts": range(1_700_000_000, 1_700_000_020), "symbol": "A", "price": 100})
    with LocalCluster(tmp_path / "cluster") as cluster, ThreadPoolExecutor() as pool:
        with frozen(cluster.nodes("judge")):
            fed = pool.submit(comove.feed_frames, cluster.file, [frame], binary=program)
            wait_for(lambda: cluster.run("export", "quotes").stdout.count("\n") == 21)
            os.kill(int((tmp_path / "pid").read_text()), signal.SIGTERM)
            assert isinstance(fed.exception(60), comove.Error)
