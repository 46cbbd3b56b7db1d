"""The verdict on a record: breaches of each promise, and what each fault cost."""

import math
from collections import defaultdict

from faults.line import SECOND
from faults.promises import Checker

LIMIT_MS = 1000
SETTLE_S = 3
BREACHES_SHOWN = 8


def judge(record, faults, **options):
    delays = _delays(record)
    acknowledgements = _acknowledgements(record)
    rows, quiet = [], set(record.versions())
    for fault, following in zip(faults, [*faults[1:], None]):
        # A version belongs to a fault if it was on its way while the fault lasted or settled.
        until = min(fault.end + SETTLE_S, following.start - 1 if following else math.inf)
        versions = {v for v in record.versions() if fault.start - 1 < v <= max(until, fault.end)}
        quiet -= versions
        rows.append(_row(record, fault.name, fault.single, versions, delays, acknowledgements))
    if quiet:
        rows.append(_row(record, "no fault", True, quiet, delays, acknowledgements))
    breaches = Checker(record, faults, **options).breaches()
    return {
        "passed": not any(breaches.values()) and all(row["within_limits"] for row in rows),
        "quotes": record.events["load stored"][0]["count"] + len(record.events["stored"]),
        "results": len(record.answers),
        "breaches": breaches,
        "faults": rows,
    }


def _delays(record):
    """By version, the delay at the worst screen; infinite if any screen went without.

    The screens are the crowd's, and for each view one that listens to every publisher.
    """
    arrivals = defaultdict(dict)
    seen = [(e["view"], e["message"]["version"], e["at"]) for e in record.results("message")]
    seen += [
        (line["screen"], line["version"], line["arrival_ns"] / SECOND)
        for line in record.crowd if line["type"] == "result"
    ]
    for screen, version, at in seen:
        arrivals[version][screen] = min(at, arrivals[version].get(screen, at))
    screens = len(record.views) + record.run["crowd"]
    return {
        v: max(arrivals[v].values()) - v if len(arrivals[v]) == screens else math.inf
        for v in record.versions()
    }


def _acknowledgements(record):
    """By version, the longest that a probe quote of that window waited for its receipt."""
    acked_at, waits, step = record.acknowledgements(), defaultdict(float), record.rules.step
    for quote in record.events["sent"]:
        if at := acked_at.get((quote["symbol"], quote["number"])):
            version = (int(quote["at"]) // step + 1) * step
            waits[version] = max(waits[version], at - quote["at"])
    return waits


def _row(record, name, single, versions, delays, acknowledgements):
    results = [result for result in record.answers.values() if result["version"] in versions]
    arrived = [delays[v] for v in versions if delays[v] < math.inf]
    worst_ms, skipped = round(1000 * max(arrived, default=0)), len(versions) - len(arrived)
    return {
        "name": name,
        "single": single,
        "versions": len(versions),
        "skipped": skipped,
        "worst_ms": worst_ms,
        "worst_ack_ms": round(1000 * max((acknowledgements[v] for v in versions), default=0)),
        "refusing": sorted({
            event["publisher"] for event in record.events["latest"]
            if event["status"] == 503 and math.ceil(event["at"]) in versions
        }),
        "skip_reasons": sorted({
            event["message"]["reason"] for event in record.events["message"]
            if event["message"]["type"] == "skipped" and math.ceil(event["at"]) in versions
        }),
        "missing_lines": sorted({line for result in results for line in result["missing_lines"]}),
        "fewest_searchers": min((result["searchers"] for result in results), default=0),
        "within_limits": not single or (skipped == 0 and worst_ms <= LIMIT_MS),
    }


def to_text(report):
    lines = [f"{report['quotes']:,} quotes and {report['results']:,} results were checked.", ""]
    for promise, breaches in report["breaches"].items():
        lines.append(f"{promise}: " + (f"BROKEN {len(breaches)} times" if breaches else "kept"))
        lines += [f"    {breach}" for breach in breaches[:BREACHES_SHOWN]]
    lines += ["", "| Fault | Versions | Skipped | Worst result, ms | Worst receipt, ms | Limits |"]
    lines.append("|---|---|---|---|---|---|")
    for row in report["faults"]:
        limits = "" if not row["single"] else "met" if row["within_limits"] else "MISSED"
        cells = [row[key] for key in ("name", "versions", "skipped", "worst_ms", "worst_ack_ms")]
        lines.append("| " + " | ".join(map(str, [*cells, limits])) + " |")
    return "\n".join(lines)
