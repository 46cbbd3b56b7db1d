"""Runs `comove feed kafka://...` for tests."""

import subprocess
import time
from typing import Protocol

from support import wait_for
from support.nodes import NodeCluster

START_NS = 1_700_000_000 * 10**9


class Source(Protocol):
    url: str


def quote(bid: object, second: int | None = None, symbol: str = "A") -> dict[str, object]:
    ts = time.time_ns() if second is None else START_NS + second * 10**9
    return {"ts": ts, "symbol": symbol, "bid": bid, "ask": bid}


def quotes(*numbers: int) -> list[dict[str, object]]:
    return [quote(number, number) for number in numbers]


def relay(cluster: NodeCluster, url: str, *flags: object) -> "subprocess.Popen[str]":
    return cluster._launch("feed", url, "--json", "--cluster", cluster.file, *flags,
                           stdout=subprocess.PIPE, stderr=subprocess.PIPE)


def bids(cluster: NodeCluster) -> list[int]:
    return [int(float(row[2])) for row in cluster.stored()]


def relay_until(cluster: NodeCluster, topic: Source, wanted: list[int], *flags: object) -> str:
    """Returns what it printed as errors."""
    process = relay(cluster, topic.url, *flags)
    wait_for(lambda: process.poll() is not None or len(bids(cluster)) >= len(wanted))
    process.terminate()
    output, errors = process.communicate(timeout=60)
    refuses = '"refused":0' not in output
    assert (process.returncode, bids(cluster)) == (int(refuses), wanted), errors
    assert not refuses or "--skip-bad-rows" in flags
    return errors


def failure_of(cluster: NodeCluster, topic: Source, *flags: object) -> str:
    done = cluster.run("feed", topic.url, *flags, check=False, timeout=60)
    assert done.returncode == 1
    return done.stderr
