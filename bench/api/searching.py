"""Feeds days of made seconds to a new cluster, and times a day's events and a search of them all.

Usage: python3 bench/api/searching.py PROGRAM FOLDER DAYS...

It reports after each number of days, also for a list view, and again at the end with the first
publisher's folder gone. Every ten minutes the 60 names form three other crowds.
"""

import contextlib
import json
import shutil
import statistics
import subprocess
import sys
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np

START = 1_700_006_400
DAY_S = 86_400
SPELL_S = 600
NAMES = [f"S{number:02}" for number in range(60)]


def write_day(path: Path, day: int) -> None:
    chance = np.random.default_rng(day)
    returns = chance.normal(size=(DAY_S, len(NAMES)))
    for first in range(0, DAY_S, SPELL_S):
        for crowd in chance.permutation(len(NAMES))[:36].reshape(3, -1):
            returns[first:first + SPELL_S, crowd] += chance.normal(0, 1.5, (SPELL_S, 1))
    prices = 100 * np.exp(1e-4 * (returns - returns.mean(0)).cumsum(0))
    np.savetxt(path, np.column_stack([START + day * DAY_S + np.arange(DAY_S), prices]),
               ["%d", *["%.5f"] * len(NAMES)], ",", header=",".join(["time", *NAMES]), comments="")


def get(target: str) -> Any:
    with urllib.request.urlopen(f"http://127.0.0.1:7400/v1/{target}") as answer:
        return json.load(answer)


def count(target: str, to: int | None) -> int:
    found = 0
    while to is not None:
        page = get(f"{target}&to={to}")
        found += len(page.get("events") or page.get("spells", []))
        to = page.get("earlier")
    return found


def report(days: int) -> None:
    to = START + days * DAY_S - 1
    events = f"events?from={to - DAY_S}"
    spells = "groups?symbol=S01&symbol=S02&limit=10000"
    for target in spells, f"{spells}&view=mine", events, f"{events}&symbol=S01":
        times = []
        for repeat in range(6):
            begun = time.perf_counter()
            found = count(target, to - repeat)  # Equal requests would share an answer.
            times.append(1000 * (time.perf_counter() - begun))
        print(f"{days} days, {target}: {found} found, first {times[0]:.0f} ms, "
              f"then {statistics.median(times[1:]):.0f} ms", flush=True)


@contextlib.contextmanager
def running(program: str, folder: Path) -> Iterator[list[str]]:
    """Gives the flags that lead to the cluster."""
    flags = ["--data", str(folder), "--searchers", "1", "--window", "60"]
    with subprocess.Popen([program, "up", *flags], stdout=subprocess.DEVNULL) as cluster:
        try:
            file = folder / "cluster.toml"
            while not file.exists() and cluster.poll() is None:
                time.sleep(0.1)
            subprocess.run([program, "status", "--wait", "60", "--cluster", file],
                           stdout=subprocess.DEVNULL, check=True)
            yield ["--cluster", str(file)]
        finally:
            cluster.terminate()


def main(program: str, folder: Path, stops: list[int]) -> None:
    with running(program, folder) as cluster:
        subprocess.run([program, "views", "create", "mine", "--symbols", ",".join(NAMES[:40]),
                        *cluster], check=True)
        for day in range(max(stops)):
            write_day(folder / "day.csv", day)
            with open(folder / "day.csv") as rows:
                subprocess.run([program, "feed", "-", *cluster], stdin=rows, check=True)
            if day + 1 in stops:
                report(day + 1)
    shutil.rmtree(folder / "publisher-1")
    with running(program, folder):
        print("With a new publisher:")
        report(max(stops))


if __name__ == "__main__":
    main(sys.argv[1], Path(sys.argv[2]), [int(days) for days in sys.argv[3:]])
