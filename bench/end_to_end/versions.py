"""Times one build of comove on fixed inputs, so that builds can be run in turn and compared.

    python3 bench/end_to_end/versions.py NAME BINARY --seed 7

It runs the live benchmark at each tier and replays two files, and prints a row of a Markdown table
for each. docs/performance/baseline.md has the columns.
"""

import argparse
import hashlib
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

SCREENS = {"desk": 200, "market": 2_000, "stress": 10_000}
# The flags that make each replayed file. Only the versions after its history are searched.
FILES = {"desk": ["--seconds", "30"], "stress": ["--seconds", "10", "--rate", "0"]}
FILE_START = "1800000000"


def time_live(options: argparse.Namespace, profile: str) -> list[object]:
    command = [sys.executable, Path(__file__).parent, "--binary", options.binary]
    command += ["--generator", options.generator, "--profile", profile, "--seed", options.seed]
    command += ["--screens", SCREENS[profile], "--seconds", options.seconds, "--port", options.port]
    command += ["--warm-up", options.warm_up, "--reference", 0, "--quality", options.quality]
    run = subprocess.run([str(word) for word in command], stdout=subprocess.PIPE, text=True)
    if run.returncode != 0:
        return ["failed"]
    report = json.loads(run.stdout.splitlines()[0])
    latency, roles, quality = report["latency_ms"], report["usage"].values(), report["quality"]
    return [
        *(latency[name] for name in ("p50", "p99", "worst")),
        round(report["ack_ms"]["p50"], 1),
        round(report["ack_ms"]["p99"], 1),
        round(sum(role["cores"] for role in roles), 2),
        sum(max(role["memory_mb"]) for role in roles),
        f"{report['searchers_heard']['least']} of {report['usage']['searcher']['nodes']}",
        sum(report[name] for name in ("late", "skipped", "missing")),
        f"{quality['total_size_share']['least']:.1%}" if "compared" in quality else "",
        f"{quality['planted_shown']} of {quality['planted_due']}",
    ]


def time_replay(options: argparse.Namespace, profile: str) -> list[object]:
    """Wall seconds, processor seconds, peak MB, and a hash of the versions' digests."""
    with tempfile.NamedTemporaryFile(suffix=".csv") as file:
        gen = [options.generator, "gen", "--profile", profile, "--seed", str(options.seed)]
        gen += ["--start", FILE_START, "--out", file.name, *FILES[profile]]
        subprocess.run(gen, check=True, stderr=subprocess.DEVNULL)
        command = [options.binary, "replay", file.name, "--threshold", "0.4", "--json"]
        start = time.monotonic()
        replay = subprocess.Popen([*command, "--from", FILE_START], stdout=subprocess.PIPE)
        assert replay.stdout
        results = [json.loads(line) for line in replay.stdout]
        _, status, usage = os.wait4(replay.pid, 0)
        seconds = time.monotonic() - start
    if status != 0:
        return ["failed"]
    digests = " ".join(result["digest"] for result in results if result["type"] == "result")
    return [
        round(seconds, 2),
        round(usage.ru_utime + usage.ru_stime, 1),
        usage.ru_maxrss >> 10,
        hashlib.sha256(digests.encode()).hexdigest()[:8],
    ]


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("name")
    add("binary", type=Path)
    add("--generator", type=Path, help="the build that makes the quotes, if not BINARY")
    add("--profiles", nargs="+", choices=SCREENS, default=list(SCREENS))
    add("--seed", type=int, default=1)
    add("--seconds", type=int, default=30, help="windows to measure")
    add("--warm-up", type=int, default=10, help="seconds between the first result and measuring")
    add("--quality", type=int, default=3, help="results to compare with a far longer search")
    add("--port", type=int, default=7400)
    options = parser.parse_args()
    options.generator = options.generator or options.binary

    def print_row(job: str, cells: list[object]) -> None:
        print("|", " | ".join(map(str, [job, options.name, *cells])), "|", flush=True)

    for profile in options.profiles:
        print_row(profile, time_live(options, profile))
        if profile in FILES:
            print_row(f"replay {profile}", time_replay(options, profile))


if __name__ == "__main__":
    main()
