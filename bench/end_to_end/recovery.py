"""Times a cluster's way back to live results, on this machine's cores.

    python3 bench/end_to_end/recovery.py outage --profile stress --instruments 40000 --seconds 60
    python3 bench/end_to_end/recovery.py backfill --seconds 1500
    python3 bench/end_to_end/recovery.py start --profile world --instruments 100000 --lines 4

`outage` kills every gateway for --seconds while the feed goes on. `backfill` feeds a file of that
many versions, each of which gets a result. `start` feeds an empty cluster with history
and then live quotes, and watches for --seconds once it is live.
"""

import argparse
import contextlib
import json
import subprocess
import time
import urllib.request
from pathlib import Path

import answers
import usage
from commands import BINARY, Json
from nodes import Nodes

PATIENCE_S = 180


def fed_cluster(options: argparse.Namespace, stack: contextlib.ExitStack) -> Nodes:
    lines = [f"--line=part-{part + 1}" for part in range(options.lines)]
    nodes = Nodes(options, stack, *lines)
    market = "--profile", options.profile, "--seed", options.seed, "--start", int(time.time()) + 1
    for part, line in enumerate(lines):
        nodes.spawn("gen", *market, line, f"--part={part + 1}/{options.lines}")
    nodes.comove.run("status", "--wait", PATIENCE_S, "--expect", "results")
    nodes.comove.run("status", "--expect", "ready", "--wait", PATIENCE_S)
    return nodes


def get(port: int, path: str) -> Json:
    with urllib.request.urlopen(f"http://127.0.0.1:{port}/v1/{path}", timeout=3) as answer:
        return dict(json.load(answer))


def await_live(port: int) -> None:
    """Waits for a whole result that is not late."""
    deadline = time.monotonic() + PATIENCE_S
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError):
            if not get(port, "latest")["late"]:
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


def backfill(options: argparse.Namespace, stack: contextlib.ExitStack) -> Json:
    nodes = Nodes(options, stack)
    file = nodes.folder / "quotes.csv"
    gen = [options.binary, "gen", "--profile", options.profile, "--seed", options.seed]
    gen += ["--tails", 4, "--history", options.seconds - 1, "--seconds", 1, "--out", file]
    last = int(time.time()) - 3600
    gen += ["--start", last]
    subprocess.run([str(word) for word in gen], check=True, capture_output=True)
    running = nodes.comove.json("status", "--wait", PATIENCE_S, "--expect", "up")
    before, start = usage.sample_usage(running), time.monotonic()
    nodes.comove.run("feed", file)
    seconds = time.monotonic() - start
    used = usage.summarise_usage([before, usage.sample_usage(running)], seconds)
    # The first windows are short, and the last may still be open.
    sample = range(last - 5, last - options.seconds + 300, -7)[: options.quality]
    results = {version: get(options.port, f"results/{version}") for version in sample}
    return {
        "versions_per_s": round(options.seconds / seconds, 1),
        "quality": answers.quality(nodes.comove, "default", results, [], options.quality),
        "cores": {role: each["cores"] for role, each in used.items()},
    }


def cold_start(options: argparse.Namespace, stack: contextlib.ExitStack) -> Json:
    start = time.time()
    nodes = fed_cluster(options, stack)
    await_live(options.port)
    running = nodes.status()
    live, before = time.time(), usage.sample_usage(running)
    report = nodes.comove.json("screens", "--screens", 200, "--seconds", options.seconds)[0]
    used = usage.summarise_usage([before, usage.sample_usage(running)], time.time() - live)
    kept = "latency_ms", "whole_latency_ms", "late", "skipped", "missing", "graphs_missing"
    return {name: report[name] for name in kept} | {
        "live_after_s": round(live - start, 1),
        "elections": nodes.elections() - 1,
        "cores": {role: each["cores"] for role, each in used.items()},
    }


def main() -> None:
    jobs = {"outage": outage, "backfill": backfill, "start": cold_start}
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("job", choices=jobs)
    add("--binary", type=Path, default=BINARY)
    add("--profile", default="desk")
    add("--instruments", type=int, default=4000, help="the profile's")
    add("--lines", type=int, default=1, help="feed lines that share the market")
    add("--seconds", type=int, default=30)
    add("--quality", type=int, default=0, help="results to compare with a far longer search")
    add("--seed", type=int, default=1)
    add("--port", type=int, default=7400)
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        print(json.dumps(jobs[options.job](options, stack)))


if __name__ == "__main__":
    main()
