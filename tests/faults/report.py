"""The verdict on a record: breaches of each promise, and what each fault cost."""

import math
from collections import defaultdict

from faults.line import SECOND
from faults.list_promises import ListChecker
from faults.promises import LATE_S, Checker
from faults.record import STEADY_LIST, Fault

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
        rows.append(_row(record, fault, versions, delays, acknowledgements))
    if quiet:
        rows.append(_row(record, Fault("no fault", 0, 0), quiet, delays, acknowledgements))
    checker = Checker(record, faults, **options)
    breaches = checker.breaches()
    if record.desk_events:
        for promise, found in ListChecker(checker).breaches().items():
            breaches.setdefault(promise, []).extend(found)
    return {
        "passed": not any(breaches.values()) and all(row["within_limits"] for row in rows),
        "quotes": record.events["load stored"][0]["count"] + len(record.events["stored"]),
        "results": len(record.answers) + len(record.desk_events.get("answer", ())),
        "breaches": breaches,
        "faults": rows,
    }


def _delays(record):
    """By version, the delay at the worst screen; infinite if any screen went without.

    The screens are the crowd's, and for each view one that listens to every publisher.
    """
    arrivals = defaultdict(dict)
    lists = [STEADY_LIST] if record.desk_events else []
    delivered = record.results("message", lost=True)
    delivered += record.of_desk().results("message", lost=True)
    seen = [(e["view"], e["message"]["version"], e["at"]) for e in delivered]
    seen += [
        (line["screen"], line["version"], line["arrival_ns"] / SECOND)
        for line in record.crowd if line["type"] == "result"
    ]
    for screen, version, at in seen:
        arrivals[version][screen] = min(at, arrivals[version].get(screen, at))
    delays = {}
    for v in record.versions():
        screens = [*record.era(v).views, *lists, *range(record.run["crowd"])]
        delays[v] = max(arrivals[v].get(screen, math.inf) for screen in screens) - v
    return delays


def _worst_groups_ms(record, versions):
    """Of those versions that reached `watch` with groups first, the longest that one took."""
    delays = [
        event["at"] - event["message"]["version"]
        for event in record.results("early", lost=True)
        if event["publisher"] is None and event["message"]["version"] in versions
    ]
    return round(1000 * max(delays, default=0))


def _groups_skipped(record, versions):
    """How many of those versions had a view whose groups did not reach `watch`."""
    shown = {
        (event["view"], event["message"]["version"])
        for event in record.results("early", lost=True) if event["publisher"] is None
    }
    return sum(any((view, v) not in shown for view in record.era(v).views) for v in versions)


def _acknowledgements(record):
    """By version, the longest that a probe quote of that window waited for its receipt."""
    acked_at, waits, step = record.acknowledgements(), defaultdict(float), record.rules.step
    for quote in record.events["sent"]:
        if at := acked_at.get((quote["symbol"], quote["number"])):
            version = (int(quote["at"]) // step + 1) * step
            waits[version] = max(waits[version], at - quote["at"])
    return waits


def _row(record, fault, versions, delays, acknowledgements):
    results = [result for result in record.answers.values() if result["version"] in versions]
    arrived = [delays[v] for v in versions if delays[v] < math.inf]
    worst_ms, skipped = round(1000 * max(arrived, default=0)), len(versions) - len(arrived)
    # Windows wait for a line that lags, but never for so long that their results are late.
    limit_ms = min(LIMIT_MS + max(record.run["lag_ms"], fault.lag_ms), LATE_S * 1000)
    return {
        "name": fault.name,
        "single": fault.single,
        "versions": len(versions),
        "skipped": skipped,
        "groups_skipped": _groups_skipped(record, versions),
        "unaided": len({
            event["message"]["version"] for event in record.results("early", lost=True)
            if event["message"].get("unaided") and event["message"]["version"] in versions
        }),
        "worst_groups_ms": _worst_groups_ms(record, versions),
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
        "stale_reasons": sorted({
            event["message"]["reason"] for event in record.events["message"]
            if event["message"]["type"] == "stale" and math.ceil(event["at"]) in versions
        }),
        "missing_lines": sorted({line for result in results for line in result["missing_lines"]}),
        "silent_lines": sorted({line for result in results for line in result["silent_lines"]}),
        "late_lines": sorted({line for line, due, *_ in record.late_quotes() if due in versions}),
        "fewest_searchers": min((result["searchers"] for result in results), default=0),
        "within_limits": not fault.single or (skipped == 0 and worst_ms <= limit_ms),
    }


def to_text(report):
    lines = [f"{report['quotes']:,} quotes and {report['results']:,} results were checked.", ""]
    for promise, breaches in report["breaches"].items():
        lines.append(f"{promise}: " + (f"BROKEN {len(breaches)} times" if breaches else "kept"))
        lines += [f"    {breach}" for breach in breaches[:BREACHES_SHOWN]]
    columns = {
        "name": "Fault", "versions": "Versions", "skipped": "Skipped",
        "groups_skipped": "Without groups", "worst_groups_ms": "Worst groups, ms",
        "worst_ms": "Worst result, ms", "worst_ack_ms": "Worst receipt, ms",
    }
    lines += ["", f"| {' | '.join(columns.values())} | Limits |", "|---" * (len(columns) + 1) + "|"]
    for row in report["faults"]:
        limits = "" if not row["single"] else "met" if row["within_limits"] else "MISSED"
        cells = [row[key] for key in columns]
        lines.append("| " + " | ".join(map(str, [*cells, limits])) + " |")
    return "\n".join(lines)
