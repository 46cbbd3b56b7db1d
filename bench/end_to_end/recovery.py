"""Times a cluster's way back to live results, on this machine's cores.

    python3 bench/end_to_end/recovery.py outage --profile stress --instruments 40000 --seconds 60
    python3 bench/end_to_end/recovery.py reconnect --screens 10000 --seconds 30

`outage` kills every gateway for --seconds while the feed goes on. `reconnect` restarts every
publisher under screens that have two TLS connections each, and watches for --seconds.
"""

import argparse
import contextlib
import json
import subprocess
import time
import urllib.request
from pathlib import Path

import usage
from commands import BINARY, Json
from nodes import Nodes

PATIENCE_S = 180
PLAYERS = 4
"""Processes that share the screens, since each may open only so many sockets."""


def fed_cluster(options: argparse.Namespace, stack: contextlib.ExitStack, *flags: object) -> Nodes:
    nodes = Nodes(options, stack, *flags)
    nodes.spawn("gen", "--profile", options.profile, "--seed", options.seed)
    nodes.comove.run("status", "--expect", "ready", "--wait", PATIENCE_S)
    return nodes


def await_live(port: int) -> None:
    """Waits for a whole result that is not late."""
    deadline = time.monotonic() + PATIENCE_S
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError):
            with urllib.request.urlopen(f"http://127.0.0.1:{port}/v1/latest", timeout=3) as answer:
                if not json.load(answer)["late"]:
                    return
        time.sleep(0.1)
    raise SystemExit("never live")


def outage(options: argparse.Namespace, stack: contextlib.ExitStack) -> Json:
    nodes = fed_cluster(options, stack)
    await_live(options.port)
    time.sleep(3)
    others = [node for node in nodes.status() if node["role"] != "gateway"]
    gateways = nodes.kill("gateway")
    time.sleep(options.seconds)
    elections, before, start = nodes.elections(), usage.sample_usage(others), time.monotonic()
    nodes.start(*gateways)
    await_live(options.port)
    seconds = time.monotonic() - start
    used = usage.summarise_usage([before, usage.sample_usage(others)], seconds)
    return {
        "live_after_s": round(seconds, 1),
        "elections": nodes.elections() - elections,
        "cores": {role: each["cores"] for role, each in used.items()},
    }


def reconnect(options: argparse.Namespace, stack: contextlib.ExitStack) -> Json:
    nodes = fed_cluster(options, stack, "--secure", "--screens", options.screens)
    flags = ["--screens", options.screens // PLAYERS, "--links", 2, "--local-clock", "--json"]
    flags += ["--warm-up", options.seconds, "--seconds", options.seconds]
    players = [nodes.spawn("screens", *flags, output=subprocess.PIPE) for _ in range(PLAYERS)]
    time.sleep(options.seconds + 2)
    nodes.start(*nodes.kill("publisher"))
    reports = [json.loads(player.communicate()[0].splitlines()[0]) for player in players]
    counts = "links_made", "failed_dials", "expected", "late", "missing"
    return {name: sum(report[name] for report in reports) for name in counts} | {
        "longest_link_wait_ms": max(report["longest_link_wait_ms"] for report in reports)
    }


def main() -> None:
    jobs = {"outage": outage, "reconnect": reconnect}
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("job", choices=jobs)
    add("--binary", type=Path, default=BINARY)
    add("--profile", default="desk")
    add("--instruments", type=int, default=4000, help="the profile's")
    add("--screens", type=int, default=10_000)
    add("--seconds", type=int, default=30)
    add("--seed", type=int, default=1)
    add("--port", type=int, default=7400)
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        print(json.dumps(jobs[options.job](options, stack)))


if __name__ == "__main__":
    main()
