"""Feeds a cluster, plays its screens, and watches what its nodes on this machine use."""

import argparse
import contextlib
import json
import math
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import usage
from commands import Comove, Json, running

THRESHOLD = 0.4
SAMPLES = 10
ACK_QUANTILES = ("p50", "p99", "p999", "max")


def local_cluster(
    comove: Comove, options: argparse.Namespace
) -> contextlib.AbstractContextManager[object]:
    command = [comove.binary, "up", "--data", comove.cluster.parent, "--port", options.port]
    command += ["--threshold", THRESHOLD]
    if options.searchers is not None:
        command += ["--searchers", options.searchers]
    return running([str(word) for word in command])


def latency_over_time(record: Path, first: int, last: int) -> Json:
    """The p50, p99 and worst of the arrivals in each of SAMPLES equal parts of the run."""
    arrivals: dict[tuple[int, int], float] = {}
    with record.open() as lines:
        for line in map(json.loads, lines):
            if first <= (version := line.get("version", 0)) <= last:
                millis = (line["arrival_ns"] - version * 10**9) / 1e6
                arrivals.setdefault((version, line["screen"]), round(millis, 1))
    parts: list[list[float]] = [[] for _ in range(SAMPLES)]
    for (version, _), millis in arrivals.items():
        parts[(version - first) * SAMPLES // (last - first + 1)].append(millis)
    ordered = [sorted(part) for part in parts if part]
    return {
        name: [part[math.ceil(share * len(part)) - 1] for part in ordered]
        for name, share in (("p50", 0.5), ("p99", 0.99), ("worst", 1))
    }


def record_of(folder: Path, options: argparse.Namespace, view: str) -> Path:
    return folder / ("screens.jsonl" if view == options.views[0] else f"screens-{view}.jsonl")


def measure(comove: Comove, options: argparse.Namespace, folder: Path) -> dict[str, Json]:
    """A report for each view. The views share the screens equally."""
    with contextlib.ExitStack() as stack:
        gen = ["gen", "--json", "--profile", options.profile, "--seed", options.seed]
        market_start = int(time.time()) + 1
        gen += ["--start", market_start]
        gen += ["--rate", options.rate] if options.rate else []
        gen += options.gen.split()
        producer = Comove(options.generator or comove.binary, comove.cluster)
        feeds = []
        for line in range(1, options.lines + 1):
            part = ["--line", f"line-{line}", "--part", f"{line}/{options.lines}"]
            truth = ["--truth", folder / "truth.jsonl"] if line == 1 else []
            feeds.append(stack.enter_context(running(producer.command(*gen, *part, *truth))))
        comove.run("watch", "--count", 1)

        nodes = comove.json("status", "--wait", 60, "--expect", "results")
        if options.after:
            # In mid-second, so that the time to start `screens` cannot shift the windows.
            time.sleep((0.4 - time.time()) % 1)
            options.warm_up = max(1, market_start + options.after - int(time.time()) - 1)
        if options.until:
            options.seconds = options.until - int(time.time()) - options.warm_up
        screens = ["screens", "--screens", options.screens // len(options.views)]
        screens += ["--links", options.links, "--threads", options.screen_threads]
        screens += ["--seconds", options.seconds, "--warm-up", options.warm_up]
        pool = stack.enter_context(ThreadPoolExecutor(len(options.views)))
        playing = {
            view: pool.submit(
                comove.json, *screens, "--view", view, "--record", record_of(folder, options, view)
            )
            for view in options.views
        }
        time.sleep(options.warm_up)
        used = usage.watch(nodes, options.seconds)
        reports = {view: played.result()[0] for view, played in playing.items()}

        for feed in feeds:
            feed.send_signal(signal.SIGINT)
        totals = [json.loads(feed.communicate()[0].splitlines()[-1]) for feed in feeds]
    for view, report in reports.items():
        report["market_start"] = market_start
        report["quotes"] = sum(total["acked"] for total in totals)
        report["ack_ms"] = {
            name: max(total[f"ack_{name}_ms"] for total in totals) for name in ACK_QUANTILES
        }
        record = record_of(folder, options, view)
        report["latency_over_time_ms"] = latency_over_time(record, report["from"], report["to"])
        report["usage"] = used
    return reports
