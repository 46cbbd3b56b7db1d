"""Usage: PYTHONPATH=tests python3 bench/alerts/inbox.py [--books N] [--rules N]

Fills one user's inbox with an alert for each book and rule, and times it through each interface.
"""

import argparse
import statistics
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any

from support import LocalCluster, wait_for  # type: ignore[import]
from support.api import ask, get  # type: ignore[import]
from support.small_market import start_feed  # type: ignore[import]

MEMBERS = [f"S{number:03}" for number in range(200)]


def show(what: str, work: Callable[[], Any], runs: int = 7) -> None:
    times = []
    for _ in range(runs):
        start = time.perf_counter()
        work()
        times.append(1000 * (time.perf_counter() - start))
    print(f"{what:48} median {statistics.median(times):6.1f} ms, worst {max(times):6.1f}")


def fill(cluster: LocalCluster, books: int, rules: int) -> None:
    start_feed(cluster, groups=[MEMBERS], history_s=80, seconds=400)
    wait_for(lambda: (result := cluster.latest()) and not result["late"])

    def put_book(number: int) -> None:
        ask(cluster, "PUT", f"/v1/books/b{number}", {"positions": {"S000": 1}})

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(put_book, range(books)))
    for number in range(rules):
        ask(cluster, "PUT", f"/v1/rules/r{number}", {"when": "share", "above": 0.5})
    wait_for(lambda: get(cluster, "/v1/inbox?kind=share&limit=1")["count"] >= books * rules)


def measure(cluster: LocalCluster) -> None:
    for path in ("inbox?state=open&grouped=true&limit=5", "inbox?limit=50", "inbox?book=b1",
                 "inbox?lasts=true&limit=50", "inbox?limit=5000", "alerts?limit=1", "report"):
        show(f"GET /v1/{path}", partial(cluster.get, f"/v1/{path}"))
    ids = iter(alert["id"] for alert in get(cluster, "/v1/inbox")["alerts"])
    show("PATCH of one", lambda: ask(cluster, "PATCH", "/v1/inbox",
                                     {"state": "acknowledged", "ids": [next(ids)]}))
    for command in "alerts list", "alerts acknowledge --all", "report --csv":
        show(f"comove {command}", partial(cluster.run, *command.split()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--books", type=int, default=8000)
    parser.add_argument("--rules", type=int, default=8)
    options = parser.parse_args()
    flags = ["--searchers", 1, "--window", 60, "--min-moves", 5]
    with tempfile.TemporaryDirectory() as folder, LocalCluster(folder, *flags) as cluster:
        fill(cluster, options.books, options.rules)
        print(f"{options.books * options.rules} alerts, each with {len(MEMBERS)} members")
        measure(cluster)


if __name__ == "__main__":
    main()
