"""Gateways that are added must leave the market the memory that the cluster file declares."""

import pytest

from operations.test_founding import plan
from operations.test_procedures import await_gateways

COMMANDS = {
    "sites": ("sites", "add", "east", *["127.0.0.1"] * 5),
    "gateways": ("gateways", "add", "127.0.0.1", "127.0.0.1", "--wait", 1),
}


@pytest.mark.parametrize("name", COMMANDS)
def test_a_host_without_the_memory_for_them_is_refused(tmp_path, name):
    cluster, _ = plan(tmp_path, "--searchers", 0)
    try:
        cluster.spawn("up", "--host", "127.0.0.1", "--data", tmp_path / "data")
        cluster.found()
        await_gateways(cluster)
        declared = cluster.file.read_text() + '[[machines]]\nhosts = ["127.0.0.1"]\nmemory_gb = 1\n'
        cluster.file.write_text(declared)
        refused = cluster.run(*COMMANDS[name], "--port", cluster.port + 60, check=False)
        assert refused.returncode == 1 and "memory_gb is 1" in refused.stderr
        assert cluster.file.read_text() == declared
    finally:
        cluster.__exit__()
