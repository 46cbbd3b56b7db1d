"""Times the file reader on 30 million quotes in several forms, beside pandas.

It needs 4 GB in the temporary folder, and the programs gzip, zstd and sort.
"""

import argparse
import os
import re
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import pandas as pd

QUOTES = 30_000_000


def make_files(build: Path, folder: Path) -> None:
    subprocess.run(
        [build / "comove", "gen", "--seconds=96", "--out", folder / "plain.csv"], check=True)
    by_symbol = "(head -1 plain.csv; tail -n +2 plain.csv | LC_ALL=C sort -s -t, -k2,2) >symbol.csv"
    jobs = [subprocess.Popen(command, shell=True, cwd=folder)
            for command in ("gzip -k plain.csv", "zstd -q plain.csv", by_symbol)]
    if any([job.wait() for job in jobs]):
        raise SystemExit("could not prepare the files")


def read_with_comove(build: Path, path: Path, flags: list[str]) -> str:
    """The checksum of the quotes in order."""
    output = subprocess.check_output([build / "bench_files", "read", path, *flags], text=True)
    match = re.match(rf"{QUOTES} quotes, checksum (\w+)", output)
    if not match:
        raise SystemExit(f"{path}: {output}")
    return match[1]


def read_with_pandas(path: Path) -> None:
    table = pd.read_csv(path, dtype={"symbol": "category"}, keep_default_na=False)
    if not table["ts"].is_monotonic_increasing:
        table = table.sort_values("ts", kind="stable")
    assert len(table) == QUOTES


def report(name: str, read: Callable[[], object], runs: int) -> object:
    """Prints a row of the table, and returns what the last run did."""
    rates, before = [], sum(os.times()[:4])
    for _ in range(runs):
        start = time.perf_counter()
        result = read()
        rates.append(QUOTES / (time.perf_counter() - start) / 1e6)
    cpu = (sum(os.times()[:4]) - before) / runs
    print(f"| {name} | {statistics.median(rates):.1f} ({min(rates):.1f}-{max(rates):.1f})"
          f" | {cpu:.1f} |", flush=True)
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default=Path("build"))
    parser.add_argument("--runs", type=int, default=3)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        make_files(args.build, folder)
        print("| Reader and file | M quotes/s, median (range) | CPU seconds |\n|---|---|---|")
        checksums = set()
        for case in ("plain.csv", "plain.csv --in-order", "plain.csv --sort-memory=64",
                     "plain.csv --threads=1", "plain.csv.gz", "plain.csv.zst", "symbol.csv",
                     "symbol.csv --sort-memory=64"):
            file, *flags = case.split()
            read = partial(read_with_comove, args.build, folder / file, flags)
            checksums.add(report(f"comove, `{case}`", read, args.runs))
        if len(checksums) != 1:
            raise SystemExit("the forms gave different quotes")
        for file in ("plain.csv", "plain.csv.gz", "symbol.csv"):
            report(f"pandas, `{file}`", partial(read_with_pandas, folder / file), args.runs)


if __name__ == "__main__":
    main()
