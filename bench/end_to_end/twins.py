"""Kills or pauses one of two twin producers, again and again, as a window closes.

    python3 bench/end_to_end/twins.py --fault killed --strikes 20

It starts a cluster on this machine, or uses the empty one that --cluster names. Two generators
carry one line, and are struck in turn while screens play. Afterwards the log is compared with the
same market as a file. It prints a line of JSON, and fails if a quote is missing, late or repeated.
"""

import argparse
import contextlib
import json
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import load
from commands import BINARY, Comove, running

HISTORY_S = 60
WARM_UP_S = 15
AWAY_S = 2
EARLIEST_S, LATEST_S = -0.020, 0.002
"""Strikes are spread evenly over this time from the close, in which a twin's last word is due."""


class Twin:
    def __init__(self, command: list[str], log: Path) -> None:
        self._command, self._log = command, log
        self.start()

    def start(self) -> None:
        with self._log.open("w") as log:
            self.process = subprocess.Popen(self._command, stdout=log, stderr=log)

    def require_live(self) -> None:
        said = self._log.read_text()
        if self.process.poll() is not None:
            sys.exit(f"a twin has failed:\n{said}")
        if "live, after" not in said:
            sys.exit("a twin was not back for the next strike: give a longer --period")

    def strike(self, fault: str) -> None:
        self.process.send_signal(signal.SIGKILL if fault == "killed" else signal.SIGSTOP)
        time.sleep(AWAY_S)
        if fault == "killed":
            self.process.wait()
            self.start()
        else:
            self.process.send_signal(signal.SIGCONT)


@contextlib.contextmanager
def twins(command: list[str], folder: Path) -> Iterator[list[Twin]]:
    both = [Twin(command, folder / f"twin-{place}.log") for place in range(2)]
    try:
        yield both
    finally:
        for twin in both:
            twin.process.kill()
            twin.process.wait()


def fingerprint(command: list[str]) -> dict[str, Any]:
    """Of the times, symbols and prices that a command prints as CSV, in their order."""
    pipeline = ["bash", "-o", "pipefail", "-c", '"$@" | cut -d, -f1-4 | cksum', "-", *command]
    checksum, size = subprocess.check_output(pipeline, text=True).split()
    return {"checksum": checksum, "bytes": int(size)}


def measure(comove: Comove, options: argparse.Namespace, folder: Path) -> dict[str, Any]:
    start, seconds = int(time.time()) + 1, options.strikes * options.period
    market = ["gen", "--profile", options.profile, "--start", start, "--history", HISTORY_S]
    market += ["--seconds", WARM_UP_S + seconds + 10]
    market += ["--rate", options.rate] if options.rate else []
    screens = comove.command("screens", "--json", "--screens", options.screens, "--warm-up", 3)
    with twins(comove.command(*market, "--twin", "bench"), folder) as both:
        time.sleep(start + WARM_UP_S - 5 - time.time())
        with running([*screens, "--seconds", str(seconds + 3)]) as playing:
            for turn in range(options.strikes if options.fault else 0):
                offset_s = EARLIEST_S + (LATEST_S - EARLIEST_S) * turn / options.strikes
                close = start + WARM_UP_S + turn * options.period
                time.sleep(max(0, close + offset_s - time.time()))
                for twin in both:
                    twin.require_live()
                both[turn % 2].strike(options.fault)
            report: dict[str, Any] = json.loads(playing.communicate()[0])
        report["twins_failed"] = sum(twin.process.wait() != 0 for twin in both)

    results = [each for each in comove.json("replay") if each["type"] == "result"]
    report["late_results"] = sum(bool(each.get("late_quotes")) for each in results)
    report["results_with_missing_lines"] = sum(bool(each["missing_lines"]) for each in results)
    report["stored"] = fingerprint(comove.command("export", "quotes"))
    report["made"] = fingerprint([str(word) for word in (comove.binary, *market, "--out", "-")])
    return report


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--binary", type=Path, default=BINARY)
    add("--cluster", type=Path, help="a running cluster with an empty log")
    add("--port", type=int, default=7400, help="for a cluster on this machine")
    add("--searchers", type=int, help="for a cluster on this machine")
    add("--profile", default="desk")
    add("--rate", type=int, help="quotes a second, in place of the profile's")
    add("--fault", choices=("killed", "paused"), help="without one, both twins only run")
    add("--strikes", type=int, default=20)
    add("--period", type=int, default=6, help="seconds from one strike to the next")
    add("--screens", type=int, default=200)
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        comove = Comove(options.binary, options.cluster or folder / "data" / "cluster.toml")
        if not options.cluster:
            stack.enter_context(load.local_cluster(comove, options))
        comove.run("status", "--wait", 60, "--expect", "up")
        report = {"fault": options.fault} | measure(comove, options, folder)
    print(json.dumps(report))
    if report["stored"] != report["made"] or report["late_results"] or report["twins_failed"]:
        sys.exit("the log does not hold each quote once and on time")


if __name__ == "__main__":
    main()
