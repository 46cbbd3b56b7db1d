#!/usr/bin/python3
"""Times numpy with igraph on the views of `bench_lists --dump FOLDER`, and checks the engine.

It prints one JSON object, and fails if a view's edges differ or a proven first group is not the
largest. Set OPENBLAS_NUM_THREADS=1 for one core, and OPENBLAS_CORETYPE to choose the instruction
set. igraph's exact search has no budget, so each view gets a process with a limit on its time, and
one that passes it counts as taking the limit.
"""

import argparse
import functools
import json
import multiprocessing
import resource
import sys
import time
from collections.abc import Callable
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

import igraph  # type: ignore[import]
import numpy as np
import numpy.typing as npt

Series = npt.NDArray[np.float64]
Links = npt.NDArray[np.bool_]
Market = Callable[[int, bool], Series]
"""The whole market's returns, by horizon and robustness."""
EARLIER = {"window": 300, "threshold": 0.3}
"""An emerging view leaves out the links of this window, which ends where its own starts."""
LIMIT = 1_000_000
MIN_MOVES = 20
GROUPS = 10
MIN_SIZE = 3


def capped(series: Series, times: int) -> Any:
    """At a multiple of the lower median size of a row's moves, rounded up to a power of two."""
    sizes = np.sort(np.abs(series), axis=1)
    middle = series.shape[1] - 1 - np.count_nonzero(series, axis=1) // 2
    median = np.maximum(sizes[np.arange(len(series)), middle], 1)
    cap = times * 2 ** np.ceil(np.log2(median))[:, None]
    return np.clip(series, -cap, cap)


def over_horizon(steps: Series, horizon: int) -> Any:
    if horizon == 1:
        return steps
    sums = np.lib.stride_tricks.sliding_window_view(steps, horizon, axis=1).sum(axis=2)
    return np.clip(sums, -LIMIT, LIMIT)


def find_links(view: dict[str, Any], returns: Series, market: Market, lag: int = 0) -> Any:
    window, horizon, end = view["window"], view.get("horizon", 1), -lag or None
    steps = returns[view["columns"], 1 - window - horizon - lag:end]
    has_moved = np.count_nonzero(steps[:, -window:], axis=1) >= min(MIN_MOVES, 2 * window // 3)
    series = over_horizon(steps, horizon)
    if view["robust"]:
        series = capped(series, 3)
    series = series - series.mean(axis=1, keepdims=True)
    if view["neutral"]:
        common = market(horizon, view["robust"])[-window - lag:end]
        common = common - common.mean()
        series -= np.outer(series @ common / (common @ common), common)
    series *= (has_moved / np.maximum(np.linalg.norm(series, axis=1), 1e-9))[:, None]
    links = series @ series.T >= view["threshold"]
    if lag:
        return links | ~np.outer(has_moved, has_moved)
    if view.get("emerging"):
        links &= ~find_links(view | EARLIER, returns, market, window)
    return np.tril(links, -1)


def search(links: Links, limit_s: int, out: Connection) -> None:
    """Sends each group's size, with the processor time so far."""
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    resource.setrlimit(resource.RLIMIT_CPU, (limit_s, limit_s))
    start = time.process_time()
    graph = igraph.Graph(n=len(links), edges=np.argwhere(links).tolist())
    for _ in range(GROUPS):
        group = graph.largest_cliques()[0] if graph.ecount() > 0 else []
        out.send((len(group) if len(group) >= MIN_SIZE else 0, time.process_time() - start))
        if len(group) < MIN_SIZE:
            break
        graph.delete_vertices(group)


def find_groups(links: Links, limit_s: int) -> tuple[list[int], float]:
    """The sizes of the groups that were found in time, and the seconds taken."""
    ours, theirs = multiprocessing.Pipe(duplex=False)
    process = multiprocessing.Process(target=search, args=(links, limit_s, theirs))
    process.start()
    process.join()
    found = []
    while ours.poll():
        found.append(ours.recv())
    return [size for size, _ in found], found[-1][1] if process.exitcode == 0 else limit_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--search-every", type=int, default=7, help="search one view in so many")
    parser.add_argument("--limit", type=int, default=1, help="seconds for each view's search")
    options = parser.parse_args()
    lines = (options.folder / "views.jsonl").read_text().splitlines()
    views = [json.loads(line) for line in lines]
    stored = np.fromfile(options.folder / "returns.i32", np.int32).reshape(-1, views[0]["market"])
    returns = np.ascontiguousarray(np.clip(stored, -LIMIT, LIMIT).T, np.float64)

    @functools.cache
    def market(horizon: int, is_robust: bool) -> Any:
        series = over_horizon(returns, horizon)
        return capped(series.T, 4).sum(axis=1) if is_robust else series.sum(axis=0)

    graphs_s = 0.0
    searches_s = []
    wrong = []
    compared = unbeaten = 0
    for number, view in enumerate(views):
        start = time.process_time()
        links = find_links(view, returns, market)
        graphs_s += time.process_time() - start
        if links.sum() != view["edges"]:
            wrong.append(f"view {number} has {links.sum()} edges, not {view['edges']}")
        if number % options.search_every != 0:
            continue
        sizes, seconds = find_groups(links, options.limit)
        searches_s.append(seconds)
        compared += bool(sizes)
        unbeaten += sizes[:1] == [view["first"]]
        if sizes and view["proven"] and sizes[0] != view["first"]:
            wrong.append(f"view {number} has a clique of {sizes[0]}, not {view['first']}")
    report = {
        "graphs_ms": round(1000 * graphs_s),
        "searched": len(searches_s),
        "out_of_time": searches_s.count(options.limit),
        "searches_ms_at_least": round(1000 * sum(searches_s) * len(views) / len(searches_s)),
        "first_groups_compared": compared,
        "first_groups_equal": unbeaten,
        "wrong": wrong,
    }
    print(json.dumps(report))
    sys.exit(1 if wrong else 0)


if __name__ == "__main__":
    main()
