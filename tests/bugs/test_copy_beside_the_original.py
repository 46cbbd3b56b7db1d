"""A backup from after a `replace` tells its callers where the original's gateways are."""

import shutil
import time

import pytest

from operations.test_procedures import send, stored
from support.bugs import promised
from support.nodes import NodeCluster


# Not strict: a starved copy may take no quote at all.
@pytest.mark.xfail(reason="known bug of a copy beside the original", strict=False)
def test_quotes_for_a_restored_copy_do_not_reach_the_original(tmp_path):
    with NodeCluster(tmp_path / "original") as original:
        send(original, "REAL")
        command = original.spawn("gateways", "replace", "gateway-3", "127.0.0.7")
        assert "now lists the new gateways" in command.stdout.readline()
        original.spawn("node", "--name", "gateway-3", "--data", tmp_path / "new")
        assert command.wait(120) == 0
        original.stop_nodes("gateway-3", "gateway-1")
        copy = NodeCluster(tmp_path / "copy", gateway=1)
        shutil.copytree(original.folder / "gateway-1", copy.folder / "gateway-1")
        original.start_nodes("gateway-1")
        original.wait_for_gateways()

        text = copy.file.read_text()
        copy.file.write_text(text.replace(f"nodes{copy.port}", f"nodes{original.port}"))
        quotes = tmp_path / "drill.csv"
        quotes.write_text(f"ts,symbol,bid,ask\n{time.time_ns()},DRILL,10,10.01\n")
        try:
            copy.spawn("node", "--name", "gateway-1", "--data", copy.folder / "gateway-1")
            copy.run("gateways", "found", "--restore", "--wait", 10, check=False)
            copy.run("feed", quotes, check=False)
        finally:
            copy.stop()
        symbols = stored(original)
        with promised():
            assert symbols == ["REAL"]
