"""Checks the results that the first screen received, and measures their quality."""

import hashlib
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import planted
from commands import Comove, Json

Results = dict[int, Json]

TESTS = Path(__file__).parents[2] / "tests"
# A replay's first version gets 8 times the work of a later one, so this is 100 times that work.
EFFORT = 12.5


def read_results(record: Path, first: int, last: int) -> Results:
    """Each version's groups, joined with what its graph added later."""
    results: Results = {}
    with record.open() as lines:
        for message in (json.loads(line)["message"] for line in lines if '"message":' in line):
            if "groups" in message:
                results[message["version"]] = message
            elif message["type"] == "graph" and message["version"] in results:
                results[message["version"]] |= message
    return {version: result for version, result in results.items() if first <= version <= last}


def searchers_heard(results: Results) -> Json:
    counts = [result["searchers"] for result in results.values()]
    share = round(sum(count > 0 for count in counts) / len(counts), 3)
    return {"least": min(counts), "median": statistics.median(counts), "in_versions": share}


def stages_by_version(results: Results) -> Json:
    """For each stage, the milliseconds after the close at which each version passed it."""
    times = [results[version].get("stages_ms", {}) for version in sorted(results)]
    stages = "sealed", "chosen", "decided", "graph", "whole"
    return {stage: [each.get(stage) for each in times] for stage in stages}


def hash_digests(results: Results) -> str:
    """Equal for two runs that made the same graphs in the same order."""
    digests = " ".join(results[version].get("digest", "none") for version in sorted(results))
    return hashlib.sha256(digests.encode()).hexdigest()[:8]


def turnover(results: Results) -> float:
    """The share of the listed instruments that were not listed in the version before."""
    listed = [{m for g in results[v]["groups"] for m in g["members"]} for v in sorted(results)]
    entered = sum(len(now - before) for before, now in zip(listed, listed[1:]))
    return round(entered / max(1, sum(map(len, listed[1:]))), 4)


def spread(results: Results, count: int) -> list[int]:
    """Up to `count` versions, evenly spaced and ending with the last."""
    return sorted(results, reverse=True)[:: max(1, len(results) // max(1, count))][:count]


def replay(comove: Comove, *flags: object) -> Results:
    return {m["version"]: m for m in comove.json("replay", *flags) if m["type"] == "result"}


def compare_with_replay(comove: Comove, view: str, results: Results, count: int) -> Json:
    """The digests of the last `count` windows."""
    if count == 0:
        return {"windows": 0, "other_digests": []}
    start = time.monotonic()
    versions = sorted(results)[-count:]
    span = ["--view", view, "--from", versions[0], "--to", versions[-1]]
    replayed = replay(comove, *span, "--effort", 0.01)
    digests = {v: results[v]["digest"] for v in versions if "digest" in results[v]}
    other = [v for v, digest in digests.items() if replayed.get(v, {}).get("digest") != digest]
    seconds = round(time.monotonic() - start, 1)
    return {"windows": len(digests), "other_digests": other, "seconds": seconds}


def check_with_reference(comove: Comove, results: Results, count: int) -> int:
    """Raises if the second implementation disagrees with a sampled result."""
    whole = {version: result for version, result in results.items() if "digest" in result}
    sample = [whole[version] for version in spread(whole, count)]
    if not sample:
        return 0
    with tempfile.NamedTemporaryFile("w") as file:
        json.dump(sample, file)
        file.flush()
        with subprocess.Popen(comove.command("export", "quotes"), stdout=subprocess.PIPE) as export:
            check = [sys.executable, "-m", "reference", file.name]
            subprocess.run(check, stdin=export.stdout, cwd=TESTS, check=True)
    return len(sample)


def sizes(result: Json) -> list[int]:
    return [len(group["members"]) for group in result["groups"]] or [0]


def quality(comove: Comove, view: str, results: Results, plants: list[Json], count: int) -> Json:
    report = planted.count_shown(results, plants)

    def search_long(version: int) -> tuple[list[int], list[int]]:
        span = ["--view", view, "--from", version, "--to", version, "--stored-returns"]
        long = replay(comove, *span, "--effort", EFFORT, "--threads", 1)[version]
        return sizes(results[version]), sizes(long)

    with ThreadPoolExecutor(max(1, len(os.sched_getaffinity(0)) // 2)) as pool:
        pairs = list(pool.map(search_long, spread(results, count)))
    if pairs:
        shares = [min(1, sum(live) / max(1, sum(long))) for live, long in pairs]
        report["compared"] = len(pairs)
        report["largest_matched"] = sum(live[0] >= long[0] for live, long in pairs)
        report["total_size_share"] = {
            "mean": round(statistics.mean(shares), 4),
            "least": round(min(shares), 4),
        }
    return report
