"""Sums up what all the machines of one trial printed. Usage: summary.py START FILE..."""

import json
import statistics
import sys
from operator import itemgetter
from pathlib import Path
from typing import Any

Json = dict[str, Any]

SETTLE_S = 4
"""Rates and times leave out the start, while new runs are still given a margin."""


def spread(values: list[float]) -> list[float]:
    """The median and the two worst."""
    return [statistics.median(values), *sorted(values)[-2:]] if values else []


def of_logs(nodes: list[Json]) -> Json:
    """By log. Bytes are in MB a second, and those that are sent are of all its gateways."""
    logs: dict[str, list[Json]] = {}
    for node in nodes:
        logs.setdefault(node["node"].partition("gateway")[0].strip("-") or "main", []).append(node)

    def summed(own: list[Json], key: str, unit: float = 1e6) -> float:
        return float(round(sum(node.get("a_second", {}).get(key, 0) for node in own) / unit, 2))

    return {
        log: {
            "millions": summed(own, "quotes_total"),
            "sent_mb": summed(own, "sent_bytes_total"),
            "passed_up_mb": summed(own, "site_bytes_sent_total"),
            "disk_mb": summed(own[:1], "log_bytes"),
            "cores": summed(own, "cpu_seconds_total", 1),
            "new_leaders_a_second": summed(own, "leaderships_total", 1),
            "peak_mb": max(node["peak_mb"] for node in own),
            "mean_ms": next((node["mean_ms"] for node in own if node.get("mean_ms")), {}),
            "struck": [strike for node in own for strike in node.get("struck", [])],
        }
        for log, own in logs.items()
    }


def of_screen(messages: list[Json], start: int) -> Json:
    """Results are told apart by the lines that they lack."""
    results: dict[str, list[Json]] = {}
    for message in messages:
        if message["type"] == "result" and message["version"] > start + SETTLE_S:
            results.setdefault(",".join(message["missing_lines"]) or "whole", []).append(message)
    return {
        "skipped": [m for m in messages if m["type"] == "skipped" and m["to"] > start + SETTLE_S],
        **{
            lacking: {
                "versions": len(some),
                "sealed_ms": spread([m["stages_ms"]["sealed"] for m in some]),
                "groups_ms": spread([m["age_ms"] for m in some]),
            }
            for lacking, some in results.items()
        },
    }


def summarize(reports: list[Json], start: int) -> Json:
    parts = sorted((r for r in reports if "part" in r), key=itemgetter("part"))
    screens = [of_screen(report["screen"], start) for report in reports if "screen" in report]
    return {
        "acknowledged_ms": {
            name: [part.get(f"ack_{name}_ms") for part in parts] for name in ("p50", "p99", "max")
        },
        "logs": of_logs([report for report in reports if "node" in report]),
        "screen": screens[0] if screens else None,
    }


if __name__ == "__main__":
    lines = [line for file in sys.argv[2:] for line in Path(file).read_text().splitlines()]
    print(json.dumps(summarize(list(map(json.loads, lines)), int(sys.argv[1]))))
