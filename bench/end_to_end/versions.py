"""Times one build of comove on fixed inputs, so that builds can be run in turn and compared.

    python3 bench/end_to_end/versions.py NAME BINARY --seed 7

It runs the live benchmark at each tier and through a crash, replays two files, and prints a row of
a Markdown table for each. journal/figures/baseline.md has the columns.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

from answers import hash_digests


@dataclass(frozen=True)
class Live:
    profile: str
    screens: int
    first_second: int
    """Of the market, so that every build is timed on the same windows."""
    gen: str = ""


LIVE = {
    "desk": Live("desk", 200, 8),
    "market": Live("market", 2_000, 8),
    "stress": Live("stress", 10_000, 20),
    "crash": Live("stress", 200, 20, "--crash"),
}
# The flags that make each replayed file. Only the versions after its history are searched.
FILES = {
    "replay-desk": "--profile desk --seconds 30",
    "replay-stress": "--profile stress --seconds 10 --rate 0",
}
FILE_START = "1800000000"
JOBS = [*LIVE, *FILES]


def time_live(options: argparse.Namespace, job: Live) -> list[object]:
    command = [sys.executable, Path(__file__).parent, "--binary", options.binary]
    command += ["--generator", options.generator, "--profile", job.profile, "--seed", options.seed]
    command += ["--screens", job.screens, "--seconds", options.seconds, "--port", options.port]
    command += ["--after", job.first_second + options.later, f"--gen={options.gen} {job.gen}"]
    command += ["--reference", 0, "--quality", options.quality]
    run = subprocess.run([str(word) for word in command], stdout=subprocess.PIPE, text=True)
    if run.returncode != 0:
        return ["failed"]
    report = json.loads(run.stdout.splitlines()[0])
    roles, quality = report["usage"].values(), report["quality"]
    groups = report["latency_ms"]
    whole = report.get("whole_latency_ms", groups)  # Before 0.4.0, every result came whole.
    return [
        *(round(times[name], 1) for times in (groups, whole) for name in ("p50", "p99", "worst")),
        round(report["ack_ms"]["p50"], 1),
        round(report["ack_ms"]["p99"], 1),
        round(sum(role["cores"] for role in roles), 2),
        sum(max(role["memory_mb"]) for role in roles),
        f"{report['searchers_heard']['least']} of {report['usage']['searcher']['nodes']}",
        sum(report.get(name, 0) for name in ("late", "skipped", "missing", "graphs_missing")),
        f"{quality['total_size_share']['least']:.1%}" if "compared" in quality else "",
        f"{quality['planted_shown']} of {quality['planted_due']}",
        "-".join(str(report[end] - report["market_start"]) for end in ("from", "to")),
        report["digests"],
    ]


def time_replay(options: argparse.Namespace, flags: str) -> list[object]:
    """Wall seconds, processor seconds, peak MB, and a hash of the versions' digests."""
    with tempfile.NamedTemporaryFile(suffix=".csv") as file:
        gen = [options.generator, "gen", "--seed", str(options.seed), *options.gen.split()]
        gen += ["--start", FILE_START, "--out", file.name, *flags.split()]
        subprocess.run(gen, check=True, stderr=subprocess.DEVNULL)
        command = [options.binary, "replay", file.name, "--threshold", "0.4", "--json"]
        start = time.monotonic()
        replay = subprocess.Popen([*command, "--from", FILE_START], stdout=subprocess.PIPE)
        assert replay.stdout
        messages = [json.loads(line) for line in replay.stdout]
        _, status, usage = os.wait4(replay.pid, 0)
        seconds = time.monotonic() - start
    if status != 0:
        return ["failed"]
    return [
        round(seconds, 2),
        round(usage.ru_utime + usage.ru_stime, 1),
        usage.ru_maxrss >> 10,
        hash_digests({m["version"]: m for m in messages if m["type"] == "result"}),
    ]


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("name")
    add("binary", type=Path)
    add("--generator", type=Path, help="the build that makes the quotes, if not BINARY")
    add("--jobs", nargs="+", choices=JOBS, default=JOBS)
    add("--seed", type=int, default=1)
    add("--gen", default="", help="further flags for the generator, as in --gen='--tails 4'")
    add("--seconds", type=int, default=30, help="windows to measure")
    add("--later", type=int, default=0, help="further seconds for a slow build to catch up")
    add("--quality", type=int, default=3, help="results to compare with a far longer search")
    add("--port", type=int, default=7400)
    options = parser.parse_args()
    options.generator = options.generator or options.binary

    for job in options.jobs:
        cells = time_live(options, LIVE[job]) if job in LIVE else time_replay(options, FILES[job])
        print("|", " | ".join(map(str, [job, options.name, *cells])), "|", flush=True)


if __name__ == "__main__":
    main()
