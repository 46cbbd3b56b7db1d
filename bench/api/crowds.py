"""Puts a secured cluster on this machine through the trials of a crowd, and prints a line for each.

    steady   screens that connected gradually
    history  the same, while others ask for the longest ranges that the API allows
    at-once  screens that all dial at the same moment
    loss     connected screens, one of whose publishers is killed
"""

import argparse
import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

TRIALS = ("steady", "history", "at-once", "loss")
HISTORY_KINDS = ("results", "csv", "sizes", "events", "detail", "followers")
FIGURES = (
    "latency_ms", "whole_latency_ms", "delivery_ms", "spread_ms", "missing", "stale", "disconnects",
    "failed_dials", "links_made", "longest_link_wait_ms",
)
INSTRUMENTS = {"small": 1000, "desk": 4000, "market": 12_000, "stress": 40_000}


@contextlib.contextmanager
def running(*words: object) -> Iterator["subprocess.Popen[str]"]:
    with subprocess.Popen(
        list(map(str, words)), stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True
    ) as process:
        try:
            yield process
        finally:
            if process.returncode is None:
                process.send_signal(signal.SIGINT)
                process.communicate()


def output(*words: object) -> str:
    with running(*words) as process:
        return process.communicate()[0]


class Bench:
    def __init__(self, options: argparse.Namespace, folder: Path) -> None:
        self._options, self._folder = options, folder

    def command(self, verb: str, *words: object) -> list[object]:
        return [self._options.binary, verb, "--cluster", self._folder / "cluster.toml", *words]

    def publishers(self) -> list[int]:
        status = output(*self.command("status", "--json", "--expect", "ready", "--wait", 300))
        nodes = map(json.loads, status.splitlines())
        return [node["pid"] for node in nodes if node["role"] == "publisher"]

    def run(self, trial: str) -> dict[str, Any]:
        options, pids = self._options, self.publishers()
        warm_up = 0 if trial == "at-once" else options.warm_up
        screens = self.command(
            "screens", "--json", "--links", 2, "--screens", options.screens,
            "--threads", options.threads, "--warm-up", warm_up, "--seconds", options.seconds,
        )
        figures: dict[str, Any] = {"trial": trial}
        with running(*screens) as crowd:
            time.sleep(warm_up)
            if trial == "loss":
                os.kill(pids[0], signal.SIGKILL)
            if trial == "history":
                figures["askers"] = json.loads(self._ask())
            report = json.loads(crowd.communicate()[0])
        if trial == "history":
            time.sleep(options.seconds)
        memory = [memory_mb(pid) for pid in self.publishers()]
        return figures | {name: report.get(name) for name in FIGURES} | {"memory_mb": memory}

    def _ask(self) -> str:
        askers, url = self._options.askers, f"https://127.0.0.1:{self._options.port}"
        return output(
            sys.executable, Path(__file__).with_name("askers.py"),
            url, "--credentials", self._folder / "credentials",
            "--screens", askers, "--browsing", askers, "--back", 20, "--warm-up", 1,
            "--seconds", self._options.seconds, "--kinds", *HISTORY_KINDS,
        )


def memory_mb(pid: int) -> dict[str, int]:
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    status = dict(line.split(":", 1) for line in lines)
    keys = {"now": "VmRSS", "peak": "VmHWM"}
    return {name: int(status[key].split()[0]) // 1000 for name, key in keys.items()}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--binary", default="build/comove")
    parser.add_argument("--trials", nargs="+", choices=TRIALS, default=TRIALS)
    parser.add_argument("--profile", choices=INSTRUMENTS, default="stress")
    parser.add_argument("--rate", type=int, default=200_000, help="quotes a second")
    parser.add_argument("--screens", type=int, default=5000)
    parser.add_argument("--threads", type=int, default=8, help="that play the screens")
    parser.add_argument("--askers", type=int, default=64)
    parser.add_argument("--warm-up", type=int, default=20)
    parser.add_argument("--seconds", type=int, default=30)
    parser.add_argument("--fill", type=int, default=120, help="seconds before the first trial")
    parser.add_argument("--port", type=int, default=7400)
    options = parser.parse_args()

    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        (folder / "hosts").write_text("127.0.0.1 8\n")
        output(
            options.binary, "plan", "--hosts", folder / "hosts", "--secure", "--port", options.port,
            "--threshold", 0.4, "--instruments", INSTRUMENTS[options.profile], "--searchers", 1,
            "--screens", options.screens, "--out", folder / "cluster.toml",
        )
        bench = Bench(options, folder)
        with (
            running(*bench.command("up", "--host", "127.0.0.1", "--data", folder / "data")) as up,
            running(*bench.command("gen", "--profile", options.profile, "--rate", options.rate)),
        ):
            output(*bench.command("gateways", "found", "--wait", 60))
            time.sleep(options.fill)
            if up.poll() is not None:
                sys.exit(f"the cluster did not start; are the ports from {options.port} free?")
            for trial in options.trials:
                print(json.dumps(bench.run(trial)), flush=True)


if __name__ == "__main__":
    main()
