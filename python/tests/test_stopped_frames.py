"""A table that a signal has cut short does not pass for a stored one."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pandas as pd
import pytest

import comove
from support import BINARY, wait_for
from support.nodes import NodeCluster


def test_feed_frames_fails_if_a_signal_stops_its_program(tmp_path):
    program = tmp_path / "comove"
    program.write_text(f'#!/bin/sh\necho $$ > {tmp_path}/pid\nexec {BINARY} "$@"\n')
    program.chmod(0o755)
    # So many versions take far longer to compute than the signal takes to come.
    seconds = np.arange(2_000_000)
    frame = pd.DataFrame({"ts": 1_700_000_000 + seconds, "symbol": "A", "price": 100})
    with NodeCluster(tmp_path / "cluster", "window = 30") as cluster, ThreadPoolExecutor() as pool:
        call = pool.submit(comove.feed_frames, cluster.file, [frame], binary=program)
        wait_for(lambda: any(node.get("version") for node in cluster.nodes("gateway")), 120)
        os.kill(int((tmp_path / "pid").read_text()), signal.SIGTERM)
        with pytest.raises(comove.Error, match="part-way|gave up waiting"):
            call.result()
