"""A backup from after a `replace` keeps its callers from the original's gateways."""

import shutil
import subprocess
import time

import pytest

from operations.test_procedures import send, stored
from support import wait_for
from support.nodes import NodeCluster


@pytest.mark.parametrize("gateways", [1, 3, 5])
def test_quotes_for_a_restored_copy_do_not_reach_the_original(tmp_path, gateways):
    with NodeCluster(tmp_path / "original") as original:
        send(original, "REAL")
        command = original.spawn("gateways", "replace", "gateway-3", "127.0.0.7")
        assert "now lists the new gateways" in command.stdout.readline()
        original.spawn("node", "--name", "gateway-3", "--data", tmp_path / "new")
        assert command.wait(120) == 0
        original.stop_nodes("gateway-3", "gateway-1")
        copy = NodeCluster(tmp_path / "copy", gateway=gateways)
        shutil.copytree(original.folder / "gateway-1", copy.folder / "gateway-1")
        original.start_nodes("gateway-1")
        original.wait_for_gateways()

        text = copy.file.read_text()
        copy.file.write_text(text.replace(f"nodes{copy.port}", f"nodes{original.port}"))
        copy.founds = False
        try:
            copy.start_nodes(*copy.names())
            refused = copy.run("gateways", "found", "--wait", 60, check=False)
            assert "still keeps the log" in refused.stderr
            assert not any(node["ready"] for node in copy.nodes("gateway"))
            quotes = tmp_path / "drill.csv"
            quotes.write_text(f"ts,symbol,bid,ask\n{time.time_ns()},DRILL,10,10.01\n")
            feed = copy.spawn("feed", quotes)
            with pytest.raises(subprocess.TimeoutExpired):
                feed.wait(3)
            assert stored(original) == ["REAL"]

            feed.kill()
            copy.restore("--drill")
            send(copy, "AFTER")
            send(original, "LATER")
            assert stored(original) == ["REAL", "LATER"]
            assert stored(copy) == ["REAL", "AFTER"]
            wait_for(lambda: all(node["state"] != "no gateway" for node in copy.nodes()))
        finally:
            copy.stop()
