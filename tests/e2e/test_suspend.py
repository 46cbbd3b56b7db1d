"""A machine that was suspended does not take old results for timely ones."""

import json
import subprocess
import sys

import pytest

from support import LocalCluster
from support.python_client import install_python_client
from support.suspend import Suspender, start_market

SUBSCRIBER = """
import json, sys, comove
for each in comove.subscribe(sys.argv[1]):
    if isinstance(each, comove.Result):
        print(json.dumps({"version": each.version, "late": each.late}), flush=True)
"""


@pytest.mark.parametrize("clocks", [Suspender.MONOTONIC, Suspender.ALL_BUT_WALL])
def test_a_publisher_is_stale_when_it_wakes(tmp_path, monkeypatch, clocks):
    suspender = Suspender(tmp_path, monkeypatch, clocks)
    with LocalCluster(tmp_path / "cluster", "--searchers", 1) as cluster:
        latest = suspender.latest_on_waking(cluster)
    assert latest is None or latest["late"]


@pytest.mark.parametrize("client", ["watch", "python"])
@pytest.mark.parametrize("clocks", [Suspender.MONOTONIC, Suspender.ALL_BUT_WALL])
def test_a_client_marks_what_came_as_it_slept(tmp_path, monkeypatch, client, clocks):
    if client == "python":
        monkeypatch.setenv("PYTHONPATH", str(install_python_client(tmp_path)))
    suspender = Suspender(tmp_path, monkeypatch, clocks)
    with LocalCluster(tmp_path / "cluster", "--searchers", 1) as cluster:
        start_market(cluster)
        reader = cluster.spawn("watch", "--json") if client == "watch" else cluster.adopt(
            subprocess.Popen([sys.executable, "-c", SUBSCRIBER, cluster.file],
                             stdout=subprocess.PIPE, text=True))
        results = (each for each in map(json.loads, reader.stdout) if "late" in each)
        next(results)
        with suspender.woken(reader.pid, []) as asleep_at:
            first = next(each for each in results if each["version"] > asleep_at + 1)
        assert first["late"] or first["version"] > asleep_at + Suspender.SECONDS - 2
