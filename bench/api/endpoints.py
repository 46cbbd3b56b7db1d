"""Times each HTTP endpoint of a running, unsecured publisher, and prints a Markdown table.

Usage: python3 bench/api/endpoints.py HOST:PORT [VIEW]

"First" is the first answer, and shows the cost of reading the log if the publisher has just
started. Requests for "each version" move on by one version each time, as a screen's do.
"""

import http.client
import json
import statistics
import sys
import time
from collections.abc import Iterator
from urllib.parse import quote

REPEATS = 15
FAR = 6
DAY_S = 86_400
PAGE_STEPS = 3600


def get(connection: http.client.HTTPConnection, target: str) -> bytes:
    connection.request("GET", target)
    response = connection.getresponse()
    body = response.read()
    if response.status != 200:
        raise LookupError(f"{target}: {response.status} {body.decode()}")
    return body


def cases(
    view: str, newest: int, step: int, group: int, symbols: list[str]
) -> Iterator[tuple[str, list[list[str]]]]:
    """Each case's name, and for each repeat the requests that are timed together."""

    def span(path: str, steps: int, to: int = newest) -> str:
        return f"{path}view={view}&from={to - (steps - 1) * step}&to={to}"

    def detail(back: int, limit: int) -> list[str]:
        return [f"/v1/results/{newest - back * step}/groups/{group}?view={view}&limit={limit}"]

    def related(back: int, symbol: str) -> list[str]:
        return [f"/v1/related?view={view}&version={newest - back * step}&symbol={quote(symbol)}"]

    def followers(back: int) -> list[str]:
        version = newest - back * step
        return [f"/v1/results/{version}/followers?view={view}&base={version - 3 * step}"]

    result = f"/v1/results/{newest}?view={view}"
    same = {
        "page": ["/"],
        "cluster": ["/v1/cluster"],
        "instruments": ["/v1/instruments"],
        "symbols": [f"/v1/symbols?view={view}&version={newest}"],
        "range": [f"/v1/range?view={view}"],
        "one result": [result],
        "one result, CSV": [f"{result}&format=csv"],
        "120 results": [span("/v1/results?", 120)],
        "120 results, CSV": [span("/v1/results?format=csv&", 120)],
        "sizes, 300 steps": [span("/v1/sizes?", 300)],
        "sizes, 3,600 steps": [span("/v1/sizes?", PAGE_STEPS)],
        "events, 3 steps": [span("/v1/events?", 3)],
        "events, 3,600 steps": [span("/v1/events?", PAGE_STEPS)],
    }
    yield from ((name, [targets] * REPEATS) for name, targets in same.items())
    pages = range(newest, newest - DAY_S, -PAGE_STEPS * step)
    yield "events, a day", [[span("/v1/events?", PAGE_STEPS, to) for to in pages]] * 3
    yield "group of 30, each version", [detail(back, 30) for back in range(REPEATS, 0, -1)]
    yield "group of 30, same version", [detail(0, 30)] * REPEATS
    yield "group of 200, same version", [detail(0, 200)] * REPEATS
    yield "group of 30, going back", [detail(REPEATS + back, 30) for back in range(1, REPEATS)]
    yield "related, same version", [related(0, symbol) for symbol in symbols[:REPEATS]]
    yield "related, far apart", [related(back, symbols[0]) for back in range(100, 100 * FAR, 100)]
    yield "followers, every third version", [followers(back) for back in range(REPEATS * 3, -1, -3)]


def main() -> None:
    connection = http.client.HTTPConnection(sys.argv[1], timeout=60)
    view = sys.argv[2] if len(sys.argv) > 2 else "default"
    newest = json.loads(get(connection, f"/v1/results?view={view}"))["to"]
    latest = json.loads(get(connection, f"/v1/results/{newest}?view={view}"))
    oldest = min(latest["groups"], key=lambda group: int(group["since"]))
    print(f"{latest['instruments']} instruments, a group of {len(oldest['members'])}\n")
    print("| Request | KB | First, ms | Median, ms |\n|---|--:|--:|--:|")
    subject = latest["version"], latest["step"], oldest["id"], oldest["members"]
    for name, repeats in cases(view, *subject):
        times_ms = []
        try:
            for targets in repeats:
                start = time.perf_counter()
                size = sum(len(get(connection, target)) for target in targets)
                times_ms.append(1000 * (time.perf_counter() - start))
        except LookupError as error:  # The log may be too short for a case.
            print(error, file=sys.stderr)
        if not times_ms:
            continue
        median_ms = statistics.median(times_ms)
        print(f"| {name} | {size / 1000:,.0f} | {times_ms[0]:.1f} | {median_ms:.1f} |")


if __name__ == "__main__":
    main()
