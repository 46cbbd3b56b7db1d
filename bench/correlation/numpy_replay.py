#!/usr/bin/python3
"""The replay that a user would write with numpy and igraph, as a yardstick.

Reads a plain quote file in time order, with times in nanoseconds. Prints one JSON object for each
version with a full window, and then the seconds spent in each stage.
"""

import argparse
import collections
import itertools
import json
import time
from typing import Any, Iterator

import igraph  # type: ignore[import]
import numpy as np
import numpy.typing as npt

Floats = npt.NDArray[np.float64]
WINDOW = 300
MIN_MOVES = 20
GROUPS = 10
MIN_SIZE = 3
MAX_INSTRUMENTS = 65_536
BLOCK_ROWS = 1_000_000
COLUMNS = [("ts", "i8"), ("symbol", "i4"), ("bid", "f8"), ("ask", "f8")]


def closing_mids(path: str) -> Iterator[tuple[int, Floats]]:
    """Each version, with every instrument's last mid before it."""
    numbers: dict[str, int] = collections.defaultdict(itertools.count().__next__)
    mids = np.full(MAX_INSTRUMENTS, np.nan)
    version = None
    with open(path, encoding="utf-8") as file:
        next(file)
        while lines := list(itertools.islice(file, BLOCK_ROWS)):
            rows = np.loadtxt(lines, COLUMNS, delimiter=",", converters={1: numbers.__getitem__})
            rows = rows[(0 < rows["bid"]) & (rows["bid"] <= rows["ask"])]
            for part in np.split(rows, np.flatnonzero(np.diff(rows["ts"] // 10**9)) + 1):
                counts_for = int(part["ts"][0]) // 10**9 + 1
                if version is not None and counts_for != version:
                    yield version, mids[: len(numbers)].copy()
                version = counts_for
                mids[part["symbol"]] = (part["bid"] + part["ask"]) / 2
    if version is not None:
        yield version, mids[: len(numbers)]


def correlation_graph(mids: list[Floats], threshold: float) -> Any:
    prices = np.full((len(mids[-1]), len(mids)), np.nan)
    for column, known in enumerate(mids):
        prices[: len(known), column] = known
    returns = np.nan_to_num(np.diff(np.log(prices)))
    returns = returns[np.count_nonzero(returns, axis=1) >= MIN_MOVES]
    pairs = np.argwhere(np.triu(np.corrcoef(returns) >= threshold, 1))
    return igraph.Graph(n=len(returns), edges=pairs.tolist())


def greedy_clique(graph: Any) -> list[int]:
    """Takes each vertex that fits, from the innermost core outwards."""
    order = np.lexsort((graph.degree(), graph.coreness()))[::-1].tolist()
    candidates = set(order)
    clique = []
    for vertex in order:
        if vertex in candidates:
            clique.append(vertex)
            candidates &= set(graph.neighbors(vertex))
    return clique


def group_sizes(graph: Any, exact: bool) -> list[int]:
    sizes: list[int] = []
    while len(sizes) < GROUPS and graph.ecount() > 0:
        clique = graph.largest_cliques()[0] if exact else greedy_clique(graph)
        if len(clique) < MIN_SIZE:
            break
        sizes.append(len(clique))
        graph.delete_vertices(clique)
    return sizes


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("file")
    parser.add_argument("--threshold", type=float, default=0.4)
    parser.add_argument("--exact", action="store_true", help="use igraph's largest_cliques")
    options = parser.parse_args()
    window: collections.deque[Floats] = collections.deque(maxlen=WINDOW + 1)
    spent: dict[str, float] = collections.defaultdict(float)
    last = time.perf_counter()

    def end_stage(name: str) -> None:
        nonlocal last
        now = time.perf_counter()
        spent[name] += now - last
        last = now

    for version, mids in closing_mids(options.file):
        window.append(mids)
        end_stage("read_s")
        if len(window) > WINDOW:
            graph = correlation_graph(list(window), options.threshold)
            result = {"version": version, "edges": graph.ecount()}
            end_stage("graph_s")
            print(json.dumps(result | {"sizes": group_sizes(graph, options.exact)}), flush=True)
            end_stage("groups_s")
    print(json.dumps({name: round(seconds, 2) for name, seconds in spent.items()}))


if __name__ == "__main__":
    main()
