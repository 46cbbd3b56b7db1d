"""Measures the graphs of the generator's profiles with numpy, from the quotes alone."""

import argparse
import json
import subprocess
import tempfile
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

WINDOW = 300
THRESHOLD = 0.4
START = 1_800_000_000
ORIGIN = START - WINDOW
# Larger markets are measured on this many instruments, and the counts scaled up.
SAMPLE = 4000

Matrix = NDArray[np.float32]


def generate(comove: str, flags: list[str]) -> tuple[list[str], Matrix, list[Any]]:
    """Symbols, returns (row i is version ORIGIN + i + 2) and planted groups."""
    with tempfile.TemporaryDirectory() as folder:
        quotes, truth = Path(folder, "quotes.csv"), Path(folder, "truth.json")
        # At rate 0 each instrument quotes once a second, at the prices of any other rate.
        subprocess.run(
            [comove, "gen", *flags, "--rate=0", f"--start={START}", f"--out={quotes}",
             f"--truth={truth}"], check=True, stderr=subprocess.DEVNULL)
        symbols: dict[str, None] = {}
        with quotes.open() as lines:
            next(lines)
            while (symbol := next(lines).split(",")[1]) not in symbols:
                symbols[symbol] = None
        sides = np.loadtxt(quotes, delimiter=",", skiprows=1, usecols=(2, 3))
        groups = [json.loads(line) for line in truth.read_text().splitlines()]
    mids = sides.sum(axis=1).reshape(-1, len(symbols))
    returns = 2 * np.diff(mids, axis=0) / (mids[1:] + mids[:-1])
    return list(symbols), returns.astype(np.float32), groups


def correlations(returns: Matrix, version: int) -> Matrix:
    """With zeros on the diagonal."""
    end = version - ORIGIN - 1
    window = returns[max(0, end - WINDOW):end]
    centred = window - window.mean(axis=0)
    unit = centred / np.maximum(np.linalg.norm(centred, axis=0), 1e-20)
    matrix: Matrix = unit.T @ unit
    np.fill_diagonal(matrix, 0)
    return matrix


def weakest_planted_pair(symbols: list[str], returns: Matrix, groups: list[Any]) -> float:
    column = {symbol: place for place, symbol in enumerate(symbols)}
    weakest = 1.0
    for group in groups:
        members = returns[:, [column[symbol] for symbol in group["members"]]]
        for version in range(group["from"], min(group["to"], ORIGIN + len(returns) + 1) + 1):
            matrix = correlations(members, version)
            np.fill_diagonal(matrix, 1)
            weakest = min(weakest, float(matrix.min()))
    return weakest


def measure(comove: str, profile: str, seed: int, seconds: int, every: int) -> str:
    flags = [f"--profile={profile}", f"--seed={seed}", f"--seconds={seconds}"]
    symbols, returns, groups = generate(comove, flags)
    sample = np.ascontiguousarray(returns[:, :SAMPLE])
    ordered_pairs = sample.shape[1] * (sample.shape[1] - 1)
    scale = len(symbols) * (len(symbols) - 1) / 2 / ordered_pairs
    density, near, flips = [], [], []
    for version in range(START + 1, START + seconds + 1, every):
        matrix = correlations(sample, version)
        edges = matrix >= THRESHOLD
        density.append(np.count_nonzero(edges) / ordered_pairs)
        near.append(np.count_nonzero(abs(matrix - THRESHOLD) < 0.01) * scale)
        before = correlations(sample, version - 1) >= THRESHOLD
        flips.append(np.count_nonzero(edges != before) * scale)
    return (
        f"| {profile} | {seed} | {np.mean(density):.3f} ({min(density):.3f}-{max(density):.3f})"
        f" | {np.mean(near):,.0f} | {np.mean(flips):,.0f} | {max(flips):,.0f}"
        f" | {weakest_planted_pair(symbols, returns, groups):.3f} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("profiles", nargs="+")
    parser.add_argument("--comove", default="build/comove")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--seconds", type=int, default=600)
    parser.add_argument("--every", type=int, default=10, help="seconds between measured versions")
    args = parser.parse_args()
    print("| Profile | Seed | Density | Pairs within 0.01 | Flips/s | Most flips | Weakest pair |")
    print("|---|---|---|---|---|---|---|")
    for profile in args.profiles:
        for seed in args.seeds:
            print(measure(args.comove, profile, seed, args.seconds, args.every), flush=True)


if __name__ == "__main__":
    main()
