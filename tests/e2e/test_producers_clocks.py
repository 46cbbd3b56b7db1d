"""A producer whose machine has the wrong time keeps to the cluster's, and is named."""

import contextlib
import csv
import os
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from e2e.test_feeding_whole import SLOW_CLOCK
from support import BINARY, LocalCluster, wait_for
from support.python_client import install_python_client

PYTHON_PRODUCER = """
import itertools, sys, time, comove
with comove.Feed(sys.argv[1], "odd") as feed:
    for price in itertools.count(1000):
        feed.send("A", price)
        time.sleep(0.01)
"""


@contextlib.contextmanager
def running(command: list[object], error_s: int, folder: Path, **more: str) -> Iterator[None]:
    shim = folder / "clock.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim], check=True,
                   input=SLOW_CLOCK.replace("-= 600", f"+= {error_s}").encode())
    environment = os.environ | {"LD_PRELOAD": str(shim)} | more
    with subprocess.Popen(list(map(str, command)), env=environment) as producer:
        try:
            yield
        finally:
            producer.kill()


def await_named(cluster: LocalCluster, error_s: int) -> None:
    words = f"line odd is {abs(error_s)}.0 s {'ahead of' if error_s > 0 else 'behind'} the cluster"
    wait_for(lambda: words in cluster.run("status", check=False).stdout)


def lag_ms(cluster: LocalCluster) -> int:
    lines = [line for node in cluster.nodes("gateway") for line in node["lines"] or ()]
    return lines[0]["lag_ms"] if lines else 10**6


@pytest.mark.parametrize("error_s", [-5, 5])
@pytest.mark.parametrize("producer", ["gen", "python"])
def test_screens_get_timely_results(tmp_path: Path, producer: str, error_s: int):
    client = os.environ.get("COMOVE_PYTHON_SITE") or install_python_client(tmp_path / "client")
    with LocalCluster(tmp_path / "cluster") as cluster:
        command = {
            "gen": [BINARY, "gen", "--cluster", cluster.file, "--line", "odd", "--history", 0,
                    "--instruments", 20],
            "python": [sys.executable, "-c", PYTHON_PRODUCER, cluster.file],
        }[producer]
        with running(command, error_s, tmp_path, PYTHONPATH=str(client)):
            cluster.run("status", "--wait", 60, "--expect", "results")
            await_named(cluster, error_s)
            wait_for(lambda: lag_ms(cluster) < 2000)


def test_a_line_that_is_stamped_by_a_fast_source_is_named(tmp_path: Path):
    with LocalCluster(tmp_path / "cluster") as cluster:
        with (file := tmp_path / "live.csv").open("w", buffering=1) as text:
            rows = csv.writer(text, lineterminator="\n")
            rows.writerow(["ts", "symbol", "price"])
            cluster.spawn("feed", file, "--follow", "--line", "odd")

            def is_named() -> bool:
                rows.writerow([time.time_ns() + 30 * 10**9, "A", 1])
                return "s ahead of the cluster" in cluster.run("status", check=False).stdout

            wait_for(is_named)
