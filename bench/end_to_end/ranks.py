"""Compares a recorded run's groups, rank by rank, with an exact solver or a long search.

    python3 bench/end_to_end/ranks.py FOLDER --cluster FILE --solver 'timeout 20 COMMAND'

FOLDER is what `--keep` left, and the cluster that made it must be running. The solver reads a
DIMACS graph and prints the size of its largest clique as the last line.
"""

import argparse
import json
import os
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import answers
import planted
from commands import BINARY, Comove, Json


def add_options(parser: argparse.ArgumentParser, count: int) -> None:
    add = parser.add_argument
    add("--ranks", type=int, default=count, help="results to check rank by rank")
    add("--solver", default="", help="a command that proves a DIMACS graph's largest clique")
    add("--jobs", type=int, default=len(os.sched_getaffinity(0)), help="results to check at once")


def check_result(comove: Comove, result: Json, plants: list[Json], solver: str) -> list[Json]:
    claim = {
        "groups": [group["members"] for group in result["groups"]],
        "plants": [plant["members"] for plant in plants],
    }
    export = comove.command("export", "graph", "--version", result["version"])
    with tempfile.NamedTemporaryFile("w") as file:
        json.dump(claim, file)
        file.flush()
        check = [str(comove.binary.with_name("groups_check")), file.name, "--solver", solver]
        with subprocess.Popen(export, stdout=subprocess.PIPE) as graph:
            ranks: list[Json] = json.loads(subprocess.check_output(check, stdin=graph.stdout))
    return ranks


def check(
    comove: Comove, results: answers.Results, plants: list[Json], options: argparse.Namespace
) -> Json:
    with ThreadPoolExecutor(options.jobs) as pool:
        lists = pool.map(
            lambda version: check_result(comove, results[version], plants, options.solver),
            answers.spread(results, options.ranks),
        )
        checked = [ranks for ranks in lists if ranks]
    every = [rank for ranks in checked for rank in ranks]
    shares = [sum(r["size"] for r in ranks) / sum(r["best"] for r in ranks) for ranks in checked]
    return {
        "checked": len(checked),
        "largest_matched": sum(ranks[0]["size"] == ranks[0]["best"] for ranks in checked),
        "ranks": len(every),
        "ranks_matched": sum(rank["size"] == rank["best"] for rank in every),
        "ranks_exact": sum(rank["exact"] for rank in every),
        "least_total_share": round(min(shares, default=1), 4),
    }


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("folder", type=Path)
    parser.add_argument("--cluster", type=Path, required=True)
    parser.add_argument("--binary", type=Path, default=BINARY)
    add_options(parser, count=20)
    options = parser.parse_args()
    report = json.loads((options.folder / "report.json").read_text())
    results = answers.read_results(options.folder / "screens.jsonl", report["from"], report["to"])
    plants = planted.read_truth(options.folder / "truth.jsonl")
    print(json.dumps(check(Comove(options.binary, options.cluster), results, plants, options)))


if __name__ == "__main__":
    main()
