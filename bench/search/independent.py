#!/usr/bin/python3
"""Measures how much sooner many independent searchers reach a target than one does.

`alone` samples one searcher's run times. `race`, given the same --start on every machine, runs
rounds in which all searchers start together. Both print a line of JSON for each search, and
`report` turns those lines into a table.
"""

import argparse
import json
import math
import subprocess
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass
from pathlib import Path

FARM_SIZES = (1, 8, 64, 500, 1000)
SEEDS_PER_MACHINE = 1_000_000


@dataclass
class Run:
    seed: int
    # The Unix second at which its round began; None if it ran alone.
    start: int | None
    solved: bool
    # The time limit, if it was not solved.
    seconds: float


def solve(args: argparse.Namespace, seed: int, start: int | None = None) -> Run:
    command = [args.comove, "solve", args.graph, "--json", f"--seed={seed}"]
    command += [f"--target={args.target}", f"--seconds={args.seconds}"]
    command += [f"--start-at={start}"] if start else []
    answer = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)
    solved = answer["size"] >= args.target and answer["seconds"] <= args.seconds
    return Run(seed, start, solved, answer["seconds"] if solved else args.seconds)


def run_all(args: argparse.Namespace, seeds: range, start: int | None = None) -> None:
    with ThreadPoolExecutor(args.jobs) as pool:
        for run in pool.map(lambda seed: solve(args, seed, start), seeds):
            print(json.dumps(asdict(run)), flush=True)


def alone(args: argparse.Namespace) -> None:
    first = args.seed + args.machine * SEEDS_PER_MACHINE
    run_all(args, range(first, first + args.runs))


def race(args: argparse.Namespace) -> None:
    for round_number in range(args.rounds):
        first = args.seed + args.machine * SEEDS_PER_MACHINE + round_number * args.jobs
        start = args.start + round_number * (math.ceil(args.seconds) + args.gap)
        run_all(args, range(first, first + args.jobs), start)


def mean_seconds(runs: list[Run]) -> float:
    """Time spent for each success: the mean, if a search cut short was no nearer its end."""
    successes = sum(run.solved for run in runs)
    return sum(run.seconds for run in runs) / successes if successes else math.inf


def first_finishers(runs: list[Run], size: int) -> list[Run]:
    """Splits each round into farms of `size`, and gives the first to finish in each."""
    rounds = defaultdict(list)
    for run in sorted(runs, key=lambda run: run.seed):
        if run.start is not None:
            rounds[run.start].append(run)
    return [
        min(racers[i:i + size], key=lambda run: run.seconds)
        for racers in rounds.values()
        for i in range(0, len(racers) - size + 1, size)
    ]


def print_distribution(runs: list[Run], mean: float) -> None:
    """Speed-up is linear only as far as the run times are exponential, so shows both."""
    print("| solved within, s | share of runs | if exponential |\n|--:|--:|--:|")
    for expected in (0.05, 0.1, 0.25, 0.5, 0.75, 0.9):
        limit = -mean * math.log(1 - expected)
        if all(run.solved or run.seconds >= limit for run in runs):
            share = sum(run.solved and run.seconds <= limit for run in runs) / len(runs)
            print(f"| {limit:.3g} | {share:.0%} | {expected:.0%} |")


def report(args: argparse.Namespace) -> None:
    runs = [Run(**json.loads(line)) for f in args.files for line in f.read_text().splitlines()]
    singles = [run for run in runs if run.start is None]
    mean = mean_seconds(singles)
    if mean == math.inf:
        raise SystemExit("no search that ran alone reached the target; give `alone` more time")
    solved = sum(run.solved for run in singles)
    print(f"One searcher: mean {mean:.3g} s; {solved} of {len(singles)} runs solved.\n")
    print_distribution(singles, mean)

    print("\n| searchers | predicted, s | predicted speed-up | races won | measured, s |", end="")
    print(" speed-up | efficiency |\n|" + "--:|" * 7)
    for size in args.sizes:
        predicted = args.startup + (mean - args.startup) / size
        cells = [str(size), f"{predicted:.3g}", f"{mean / predicted:.1f}"] + ["-"] * 4
        firsts = first_finishers(runs, size)
        if (measured := mean_seconds(firsts)) < math.inf:
            won = f"{sum(run.solved for run in firsts)} of {len(firsts)}"
            speed_up = mean / measured
            cells[3:] = [won, f"{measured:.3g}", f"{speed_up:.1f}", f"{speed_up / size:.0%}"]
        print("|", " | ".join(cells), "|")


def main() -> None:
    searching = argparse.ArgumentParser(add_help=False)
    searching.add_argument("graph")
    searching.add_argument("--target", type=int, required=True)
    searching.add_argument("--seconds", type=float, required=True, help="limit for one search")
    searching.add_argument("--jobs", type=int, default=1, help="searchers on this machine")
    searching.add_argument("--machine", type=int, default=0, help="a different number on each")
    searching.add_argument("--seed", type=int, default=1, help="the first seed of machine 0")
    searching.add_argument("--comove", default="build/comove")

    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    command = commands.add_parser("alone", parents=[searching])
    command.add_argument("--runs", type=int, required=True)
    command.set_defaults(action=alone)

    command = commands.add_parser("race", parents=[searching])
    command.add_argument("--start", type=int, required=True, help="Unix second of the first round")
    command.add_argument("--rounds", type=int, default=1)
    command.add_argument("--gap", type=int, default=3, help="seconds for reading the graph")
    command.set_defaults(action=race)

    command = commands.add_parser("report")
    command.add_argument("files", type=Path, nargs="+")
    command.add_argument("--sizes", type=int, nargs="+", default=FARM_SIZES)
    command.add_argument("--startup", type=float, default=0.001, help="seconds that no farm saves")
    command.set_defaults(action=report)

    args = parser.parse_args()
    args.action(args)


if __name__ == "__main__":
    main()
