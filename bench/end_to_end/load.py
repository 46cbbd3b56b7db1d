"""Feeds a cluster, plays its screens, and watches what its nodes on this machine use."""

import argparse
import contextlib
import json
import math
import os
import signal
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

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


def sample_usage(nodes: list[Json]) -> dict[str, Counter[str]]:
    """CPU seconds, resident bytes, open files and stored bytes, by role."""
    usage: dict[str, Counter[str]] = {}
    for node in nodes:
        process = Path("/proc", str(node["pid"]))
        with contextlib.suppress(OSError):
            if node["name"].encode() not in (process / "cmdline").read_bytes().split(b"\0"):
                continue  # It runs on another machine.
            stat = (process / "stat").read_text().rpartition(")")[2].split()
            usage.setdefault(node["role"], Counter()).update(
                nodes=1,
                ticks=int(stat[11]) + int(stat[12]),
                memory=int(stat[21]) * os.sysconf("SC_PAGESIZE"),
                files=len(os.listdir(process / "fd")),
                disk=sum(file.stat().st_size for file in Path(node["data"]).iterdir()),
            )
    return usage


def summarise_usage(samples: list[dict[str, Counter[str]]], seconds: float) -> Json:
    first, last = samples[0], samples[-1]
    ticks = seconds * os.sysconf("SC_CLK_TCK")
    return {
        role: {
            "nodes": last[role]["nodes"],
            "cores": round((last[role]["ticks"] - first[role]["ticks"]) / ticks, 2),
            "memory_mb": [sample[role]["memory"] >> 20 for sample in samples if role in sample],
            "open_files": [sample[role]["files"] for sample in samples if role in sample],
            "disk_bytes": last[role]["disk"],
        }
        for role in last
        if role in first
    }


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


def measure(comove: Comove, options: argparse.Namespace, folder: Path) -> Json:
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

        nodes = comove.json("status", "--wait", 60)
        if options.after:
            # In mid-second, so that the time to start `screens` cannot shift the windows.
            time.sleep((0.4 - time.time()) % 1)
            options.warm_up = max(1, market_start + options.after - int(time.time()) - 1)
        if options.until:
            options.seconds = options.until - int(time.time()) - options.warm_up
        screens = ["screens", "--screens", options.screens, "--links", options.links]
        screens += ["--threads", options.screen_threads]
        screens += ["--seconds", options.seconds, "--warm-up", options.warm_up]
        playing = stack.enter_context(ThreadPoolExecutor()).submit(
            comove.json, *screens, "--record", folder / "screens.jsonl"
        )
        wait([playing], options.warm_up)
        samples, start = [sample_usage(nodes)], time.monotonic()
        for _ in range(SAMPLES):
            wait([playing], options.seconds / SAMPLES)
            samples.append(sample_usage(nodes))
        usage = summarise_usage(samples, time.monotonic() - start)
        (report,) = playing.result()

        for feed in feeds:
            feed.send_signal(signal.SIGINT)
        totals = [json.loads(feed.communicate()[0].splitlines()[-1]) for feed in feeds]
    report["market_start"] = market_start
    report["quotes"] = sum(total["acked"] for total in totals)
    report["ack_ms"] = {
        name: max(total[f"ack_{name}_ms"] for total in totals) for name in ACK_QUANTILES
    }
    over_time = latency_over_time(folder / "screens.jsonl", report["from"], report["to"])
    return report | {"latency_over_time_ms": over_time, "usage": usage}
