"""Gateways that use all their threads, through kills and pauses.

The simulator cannot see threads, so CI runs this under the sanitizers too. Each step waits for
progress and not for a time, so it holds on a slow build.
"""

import contextlib
import os
import re
import signal
import ssl
import subprocess
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from support import BINARY, comove, json_lines, wait_for
from support.planned import PlannedCluster

LINES = ["a", "b"]
MARKET = ["--instruments", 300, "--rate", 20_000, "--churn", 20, "--history", 0, "--seconds", 18]
PATIENCE_S = 120


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    monkeypatch.setenv("COMOVE_BUSY_MB_S", "0")
    declared = [word for line in LINES for word in ("--line", line)]
    with PlannedCluster(tmp_path / "cluster", "--searchers", 0, *declared) as running:
        yield running


def threaded_links(cluster, node):
    tls = ssl.create_default_context(cadata=cluster.credential("authority.pem"))
    request = urllib.request.Request(
        f"https://{node['host']}:{node['metrics_port']}/metrics",
        headers={"Authorization": f"Bearer {cluster.credential('view.token')}"},
    )
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls)
    )
    with contextlib.suppress(OSError), opener.open(request, timeout=30) as response:
        found = re.search(r"^comove_threaded_links\S* (\d+)", response.read().decode(), re.M)
        return int(found[1]) if found else 0
    return 0


def threaded_gateways(cluster):
    """The leader and then the followers, if all are ready and have links on threads."""
    gateways = sorted(cluster.nodes("gateway"), key=lambda node: not node.get("leader"))
    ready = gateways[0].get("leader") and all(node["state"] == "ready" for node in gateways)
    return ready and all(threaded_links(cluster, node) > 0 for node in gateways) and gateways


def thread_names(gateways):
    names = set()
    for node in gateways:
        for task in Path("/proc", str(node["pid"]), "task").iterdir():
            with contextlib.suppress(OSError):
                names.add((task / "comm").read_text().strip())
    return names


def kill(cluster, node):
    os.kill(node["pid"], signal.SIGKILL)


def stop(cluster, node):
    os.kill(node["pid"], signal.SIGTERM)


def pause_until_another_leads(cluster, node):
    os.kill(node["pid"], signal.SIGSTOP)
    try:
        wait_for(lambda: any(each.get("leader") for each in cluster.nodes("gateway")), PATIENCE_S)
    finally:
        os.kill(node["pid"], signal.SIGCONT)


LEADER, FOLLOWER = 0, 1
FAULTS = [
    (kill, LEADER), (pause_until_another_leads, LEADER), (kill, FOLLOWER), (stop, LEADER),
    (pause_until_another_leads, FOLLOWER),
]


def write(feed, rows):
    feed.stdin.write("".join(rows))
    feed.stdin.flush()


def test_every_quote_is_stored_once_through_faults(cluster):
    parts = [
        comove("gen", *MARKET, "--part", f"{number}/{len(LINES)}", "--out", "-").stdout
        for number in range(1, len(LINES) + 1)
    ]
    tapes = [part.splitlines(keepends=True) for part in parts]
    command = [BINARY, "feed", "-", "--follow", "--json", "--cluster", cluster.file, "--line"]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    threads = set()
    with contextlib.ExitStack() as stack:
        writers = stack.enter_context(ThreadPoolExecutor(len(LINES)))
        feeds = [stack.enter_context(subprocess.Popen([*command, line], **pipes)) for line in LINES]
        for feed in feeds:
            stack.callback(feed.kill)
        share = max(map(len, tapes)) // len(FAULTS) + 1
        for turn, (fault, victim) in enumerate(FAULTS):
            gateways = wait_for(lambda: threaded_gateways(cluster), PATIENCE_S)
            threads |= thread_names(gateways)
            shares = [tape[turn * share:(turn + 1) * share] for tape in tapes]
            # The fault strikes with the first half on its way, and the second right behind it.
            list(writers.map(write, feeds, [rows[:share // 2] for rows in shares]))
            rest = writers.map(write, feeds, [rows[share // 2:] for rows in shares])
            fault(cluster, gateways[victim])
            list(rest)
        totals = [json_lines(feed.communicate(timeout=PATIENCE_S)[0])[0] for feed in feeds]

    assert [total["acked"] for total in totals] == [len(tape) - 1 for tape in tapes]
    threads |= thread_names(wait_for(lambda: threaded_gateways(cluster), PATIENCE_S))
    assert {"links", "pack", "unpack", "book", "checkpoint"} <= threads

    def as_values(rows):
        fields = (row.split(",") for row in rows)
        return sorted((time, name, float(bid), float(ask)) for time, name, bid, ask, *_ in fields)

    stored = cluster.run("export", "quotes").stdout.splitlines()[1:]
    assert as_values(stored) == as_values(row for tape in tapes for row in tape[1:])
