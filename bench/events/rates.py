"""How often events are raised for groups that change, and for groups that never do.

Usage: rates.py COMOVE FIRST_SEED MARKETS [WINDOW:HORIZON...]
A market has five groups of eight among 60 names. Heavy tails are Student's t with 3 degrees of
freedom, in each name's own moves and in those that it shares.
"""

import json
import subprocess
import sys
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

START = 1_700_000_000
VIEWS = ["300:1", "100:1", "60:1", "30:1", "300:10", "120:10"]
GROUPS, SIZE, NAMES = 5, 8, 60
STEADY_STEPS, CHANGE_AT = 3000, 600
# The correlation within each group before and after the change, and that between all names.
KINDS: dict[str, tuple[list[float], float | None, float]] = {
    "steady": ([0.45, 0.5, 0.55, 0.6, 0.7], None, 0.0),
    "forms": ([0.0] * GROUPS, 0.75, 0.0),
    "dissolves": ([0.75] * GROUPS, 0.0, 0.0),
    "falls": ([0.75] * GROUPS, 0.3, 0.3),
}
Counts = Counter[tuple[str, bool, str]]


def returns_of(kind: str, is_heavy: bool, seed: int) -> NDArray[np.float64]:
    chance = np.random.default_rng([seed, is_heavy, list(KINDS).index(kind)])
    before, after, market = KINDS[kind]
    steps = STEADY_STEPS if after is None else CHANGE_AT + 400

    def draw(columns: int) -> NDArray[np.float64]:
        shape = steps, columns
        return chance.standard_t(3, shape) / 3**0.5 if is_heavy else chance.standard_normal(shape)

    within = np.tile(before, (steps, 1))
    if after is not None:
        within[CHANGE_AT:] = after
    shares = np.zeros((steps, NAMES))
    shares[:, :GROUPS * SIZE] = (within - market).repeat(SIZE, axis=1)
    shared = draw(NAMES).repeat(SIZE, axis=1)[:, :NAMES]
    own = draw(NAMES)
    return np.asarray(market**0.5 * draw(1) + shares**0.5 * shared
                      + (1 - market - shares) ** 0.5 * own)


def count(job: tuple[str, list[str], str, bool, int]) -> Counts:
    binary, views, kind, is_heavy, seed = job
    prices = 100 * np.exp(1e-4 * returns_of(kind, is_heavy, seed).cumsum(0))
    due = "formed" if kind == "forms" else "broke_up"
    counts: Counts = Counter()
    with tempfile.TemporaryDirectory() as folder:
        path = Path(folder) / "prices.csv"
        np.savetxt(path, np.c_[START + np.arange(len(prices)), prices], ["%d"] + ["%.7f"] * NAMES,
                   ",", header="ts," + ",".join(f"S{n:02}" for n in range(NAMES)), comments="")
        for view in views:
            window, horizon = view.split(":")
            flags = f"--json --events --effort 0.01 --threads 1 --min-moves 10 --window {window}"
            done = subprocess.run([binary, "replay", path, *flags.split(), "--horizon", horizon],
                                  capture_output=True, check=True)
            events = [json.loads(line) for line in done.stdout.splitlines()]
            if kind == "steady":
                counts.update((view, is_heavy, event["kind"]) for event in events)
                continue
            found = {int(event["sample"][0][1:]) // SIZE for event in events
                     if event["kind"] == due and event["version"] > START + CHANGE_AT}
            counts[view, is_heavy, kind] = len(found & set(range(GROUPS)))
    return counts


def main() -> None:
    binary, first, markets, *views = sys.argv[1:]
    views = views or VIEWS
    seeds = range(int(first), int(first) + int(markets))
    jobs = [(binary, views, kind, is_heavy, seed)
            for kind in KINDS for is_heavy in (False, True) for seed in seeds]
    with ProcessPoolExecutor(4) as pool:
        counts: Counts = sum(pool.map(count, jobs), Counter())
    print(f"Normal / heavy tails. {GROUPS * len(seeds)} groups change in each way, and as many "
          f"stay the same for {STEADY_STEPS} steps.")
    print("| Window | Horizon | Forms | Dissolves | Falls | False `formed` | False `grew` "
          "| False `broke_up` |")
    for view in views:
        cells = [f"{counts[view, False, key]} / {counts[view, True, key]}"
                 for key in ("forms", "dissolves", "falls", "formed", "grew", "broke_up")]
        print("|", " | ".join([*view.split(":"), *cells]), "|")


if __name__ == "__main__":
    main()
