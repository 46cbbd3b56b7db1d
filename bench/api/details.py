"""Asks an unsecured publisher for a group's detail in every view at once, while timing a plain
result beside them. Start the publisher afresh first, so that it holds no window.

Usage: python3 bench/api/details.py HOST:PORT PUBLISHER_PID
"""

import http.client
import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from endpoints import get


def timed(target: str) -> tuple[float, Any]:
    start = time.perf_counter()
    body = get(http.client.HTTPConnection(sys.argv[1], timeout=300), target)
    return time.perf_counter() - start, json.loads(body)


def main() -> None:
    targets = []
    for back, view in enumerate(each["name"] for each in timed("/v1/cluster")[1]["views"]):
        result = timed(f"/v1/results?view={view}")[1]["results"][-1 - back]
        version, group = result["version"], result["groups"][0]["id"]
        targets.append(f"/v1/results/{version}/groups/{group}?view={view}")
    with ThreadPoolExecutor(len(targets)) as screens:
        details = [screens.submit(timed, target) for target in targets]
        others = []
        while not all(detail.done() for detail in details):
            others.append(timed(f"/v1/results/{version}?view={view}")[0])
            time.sleep(0.05)
    print("details, s:", *sorted(f"{detail.result()[0]:.2f}" for detail in details))
    print(f"the slowest of {len(others)} results meanwhile: {1000 * max(others):.0f} ms")
    status = Path("/proc", sys.argv[2], "status").read_text().splitlines()
    print(*(line for line in status if line.startswith("VmHWM")))


if __name__ == "__main__":
    main()
