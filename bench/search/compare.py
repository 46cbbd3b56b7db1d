#!/usr/bin/python3
"""Compares clique solvers by their median CPU time to each graph's best known size.

A solver is a command that takes GRAPH TARGET SECONDS FIRST_SEED RUNS and prints, for each run, a
line such as {"size": 57, "cpu_seconds": 0.004}. build/search_runs is ours.
"""

import argparse
import csv
import json
import math
import shlex
import statistics
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

# A quick solver gets more runs, until it has had MOST_RUNS or ENOUGH_SECONDS.
FEWEST_RUNS = 11
MOST_RUNS = 201
ENOUGH_SECONDS = 30


def is_enough(times: list[float]) -> bool:
    """Whether to stop: there are runs enough, or so many failed that the median has."""
    if times.count(math.inf) > FEWEST_RUNS // 2:
        return True
    return len(times) >= FEWEST_RUNS and len(times) % 2 == 1 and sum(times) > ENOUGH_SECONDS


def time_runs(command: str, graph: Path, target: int, limit: float, seed: int) -> list[float]:
    """The seconds that each run took; infinite if it missed the target."""
    arguments = shlex.split(command) + [str(x) for x in (graph, target, limit, seed, MOST_RUNS)]
    times: list[float] = []
    with subprocess.Popen(arguments, stdout=subprocess.PIPE, text=True) as solver:
        assert solver.stdout
        for line in solver.stdout:
            run = json.loads(line)
            solved = run["size"] >= target and run["cpu_seconds"] <= limit
            times.append(run["cpu_seconds"] if solved else math.inf)
            if is_enough(times):
                solver.terminate()
                return times
    if solver.returncode != 0:
        raise subprocess.CalledProcessError(solver.returncode, arguments)
    return times


def measure(args: argparse.Namespace) -> None:
    """Writes one file of times for each solver and graph that has none yet."""
    with open(args.targets, newline="") as file:
        targets = {row["name"]: int(row["best_known"]) for row in csv.DictReader(file)}

    def measure_one(job: tuple[str, Path]) -> None:
        solver, graph = job
        name, command = solver.split("=", 1)
        stem = graph.name.split(".clq")[0]
        out = args.results / name / f"{stem}.json"
        if not out.exists():
            times = time_runs(command, graph, targets[stem], args.seconds, args.seed)
            out.parent.mkdir(parents=True, exist_ok=True)
            out.write_text(json.dumps([t if t < math.inf else None for t in times]))

    with ThreadPoolExecutor(args.jobs) as pool:
        list(pool.map(measure_one, [(s, g) for g in args.graphs for s in args.solver]))


def median_seconds(path: Path) -> float:
    times: list[float] = [math.inf if t is None else t for t in json.loads(path.read_text())]
    return statistics.median(times)


def figure(value: float) -> str:
    """Three significant digits, without an exponent."""
    return f"{float(f'{value:.3g}'):,g}" if value < math.inf else "-"


def report(args: argparse.Namespace) -> None:
    """Prints a Markdown table. In a ratio, a solver that missed counts as the time limit."""
    solvers = [args.ours, *args.peers]
    first, best = f"{args.peers[0]} / {args.ours}", f"best peer / {args.ours}"
    ratios: dict[str, list[float]] = {first: [], best: []}
    print("| graph |", " | ".join([f"{s}, ms" for s in solvers] + list(ratios)), "|")
    print("|---|" + "--:|" * (len(solvers) + len(ratios)))
    paths: list[Path] = list((args.results / args.ours).glob("*.json"))
    for path in sorted(paths, key=lambda p: p.name.lower()):
        medians = [median_seconds(args.results / s / path.name) for s in solvers]
        cells = [figure(1000 * median) for median in medians]
        for label, peer in ((first, medians[1]), (best, min(medians[1:]))):
            if min(peer, medians[0]) == math.inf:
                cells.append("-")
                continue
            ratios[label].append(min(peer, args.seconds) / min(medians[0], args.seconds))
            bound = "> " if peer == math.inf else "< " if medians[0] == math.inf else ""
            cells.append(bound + figure(ratios[label][-1]))
        print(f"| {path.stem} |", " | ".join(cells), "|")
    means = [f"**{figure(statistics.geometric_mean(r))}**" for r in ratios.values()]
    print("| geometric mean |" + " |" * len(solvers), " | ".join(means), "|")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--results", type=Path, required=True, help="a folder for the times")
    parser.add_argument("--seconds", type=float, default=60, help="the limit for one run")
    commands = parser.add_subparsers(required=True)

    run = commands.add_parser("measure", help=measure.__doc__)
    run.add_argument("graphs", type=Path, nargs="+", help="DIMACS files called NAME.clq")
    run.add_argument("--targets", required=True, help="CSV with the columns name and best_known")
    run.add_argument("--solver", action="append", required=True, metavar="NAME=COMMAND")
    run.add_argument("--seed", type=int, default=1, help="the first seed")
    run.add_argument("--jobs", type=int, default=1)
    run.set_defaults(action=measure)

    table = commands.add_parser("report", help="Prints a Markdown table.")
    table.add_argument("ours")
    table.add_argument("peers", nargs="+")
    table.set_defaults(action=report)

    args = parser.parse_args()
    args.action(args)


if __name__ == "__main__":
    main()
