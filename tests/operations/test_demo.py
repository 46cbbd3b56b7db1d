"""`scripts/demo`, in a checkout of its own that is already built."""

import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest

from support import BINARY, comove, json_lines, wait_for
from support.cluster import reserve_ports


@pytest.fixture
def demo(tmp_path):
    """The running script, which leads a process group as it would in a terminal."""
    for name, program in (("scripts/build", shutil.which("true")), ("build/comove", BINARY)):
        (tmp_path / name).parent.mkdir()
        (tmp_path / name).symlink_to(program)
    script = shutil.copy(Path(__file__).parents[2] / "scripts/demo", tmp_path / "scripts")
    port, reservation = reserve_ports()
    command = [script, "--port", str(port), "--searchers", "1"]
    with reservation, subprocess.Popen(command, start_new_session=True) as process:
        yield process
        process.terminate()


def test_the_demo_shows_groups_and_leaves_nothing_however_often_it_is_interrupted(demo, tmp_path):
    started = int(time.time())
    [file] = wait_for(lambda: list(tmp_path.glob("demo-data/*/cluster.toml")))
    comove("status", "--cluster", file, "--wait", 60, "--expect", "results")

    def live_results():
        """The demo's history has results too, and its first windows are empty."""
        messages = json_lines(comove("watch", "--cluster", file, "--json", "--count", 1).stdout)
        return [m for m in messages if m["type"] == "result" and m["version"] >= started]

    [result] = wait_for(live_results)
    assert result["groups"]
    wait_for(lambda: comove("views", "list", "--cluster", file, "--json").stdout.count("\n") == 3)

    nodes = json_lines(comove("status", "--cluster", file, "--json").stdout)

    def interrupt():
        os.killpg(demo.pid, signal.SIGINT)
        return demo.poll() is not None

    wait_for(interrupt)
    assert not list((tmp_path / "demo-data").iterdir())
    assert not [node for node in nodes if Path(f"/proc/{node['pid']}").exists()]
