"""What a cluster's nodes on this machine use.

    python3 bench/end_to_end/usage.py BINARY CLUSTER SECONDS
"""

import contextlib
import json
import os
import sys
import time
from collections import Counter
from pathlib import Path

from commands import Comove, Json

SAMPLES = 10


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


def watch(nodes: list[Json], seconds: float) -> Json:
    samples, start = [sample_usage(nodes)], time.monotonic()
    for _ in range(SAMPLES):
        time.sleep(seconds / SAMPLES)
        samples.append(sample_usage(nodes))
    return summarise_usage(samples, time.monotonic() - start)


if __name__ == "__main__":
    comove = Comove(Path(sys.argv[1]), Path(sys.argv[2]))
    nodes = comove.json("status", "--wait", 60, "--expect", "quotes")
    print(json.dumps(watch(nodes, float(sys.argv[3]))))
