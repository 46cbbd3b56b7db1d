"""Prints the turns' figures, each leg beside the floor's."""

import math
from typing import Any

Json = dict[str, Any]

HEADINGS = (
    "job, build, to the seal, choosing, to the log, to a screen, to the median one, p50, p99, "
    "worst, whole p99, ack p50, ack p99, gateways' cores, all cores, MB, searchers, missed, "
    "largest, ten groups, planted, turnover"
).split(", ")


def print_row(*cells: object) -> None:
    words = [f"{cell:.1f}" if isinstance(cell, float) else str(cell) for cell in cells]
    print("|", " | ".join(words + [""] * (len(HEADINGS) - len(words))), "|", flush=True)


def print_headings() -> None:
    print_row(*HEADINGS)
    print_row(*["---"] * len(HEADINGS))


def millis(times: Json, name: str) -> float:
    """Results that never came are infinitely late, which a report gives as null."""
    return math.inf if times[name] is None else float(times[name])


def usage_cells(usage: Json) -> list[object]:
    roles = usage.values()
    return [
        f"{usage.get('gateway', {}).get('cores', 0):.2f}",
        f"{sum(role['cores'] for role in roles):.2f}",
        sum(max(role["memory_mb"]) for role in roles),
    ]


def latency_cells(report: Json) -> list[object]:
    """The legs are differences of medians."""
    latency, stages = report["latency_ms"], report["stages_ms"]
    ends = [stages[name]["p50"] for name in ("sealed", "chosen", "decided")]
    ends += [millis(latency, "p50") - report["spread_ms"]["p50"], millis(latency, "p50")]
    legs = [float(end - start) for start, end in zip([0, *ends], ends)]
    return [*legs, *(millis(latency, name) for name in ("p50", "p99", "worst"))]


def print_product(job: str, build: str, views: list[Json]) -> None:
    """The times are the slowest view's, and the quality is that of all views."""
    slowest = max(views, key=lambda view: millis(view["latency_ms"], "p99"))
    quality = [view["quality"] for view in views]
    compared = sum(each.get("compared", 0) for each in quality)
    shares = [each["total_size_share"]["mean"] for each in quality if "compared" in each]
    faults = ("late", "skipped", "missing", "graphs_missing")
    print_row(
        job if len(views) == 1 else f"{job}: {slowest['view']}",
        build,
        *latency_cells(slowest),
        max(millis(view["whole_latency_ms"], "p99") for view in views),
        *(float(slowest["ack_ms"][name]) for name in ("p50", "p99")),
        *usage_cells(slowest["usage"]),
        min(view["searchers_heard"]["least"] for view in views),
        sum(view[name] for view in views for name in faults),
        f"{sum(each.get('largest_matched', 0) for each in quality)} of {compared}",
        f"{min(shares):.1%}" if shares else "",
        f"{quality[0]['planted_shown']} of {quality[0]['planted_due']}",
        f"{views[0]['turnover']:.2%}",
    )


def print_floor(job: str, result: Json, ack: Json | None) -> None:
    sealed, first, p50 = result["sealed"], result["first"], result["p50"]
    legs = [sealed, 0.0, 0.0, first - sealed, p50 - first]
    acks = [ack["p50"], ack["p99"]] if ack else []
    print_row(job, "floor", *legs, p50, result["p99"], result["worst"], "", *acks)


def print_usage(job: str, build: str, usage: Json) -> None:
    print_row(job, build, *[""] * (HEADINGS.index("gateways' cores") - 2), *usage_cells(usage))
