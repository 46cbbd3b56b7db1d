"""The traces that every subscriber passes. See tests/traces/README.md."""

import json
from dataclasses import asdict
from pathlib import Path

import pytest

from comove.lean import LeanReader
from comove.messages import parse_message
from comove.tracker import Service, Tracker, should_move

TRACES = sorted((Path(__file__).parents[2] / "tests" / "traces").glob("*.json"))
LEAN_CASES = json.loads((TRACES[0].parent / "lean" / "cases.json").read_bytes())
UNREAD = dict(threshold=0.5, warming_up=False, instruments=0, edges=0, digest="", searchers=1,
              missing_lines=[])
WIRE_NAMES = {"first": "from", "last": "to"}


def as_document(message):
    fields = asdict(message, dict_factory=lambda pairs: {
        WIRE_NAMES.get(name, name): value for name, value in pairs if value is not None})
    return fields | {"type": type(message).__name__.lower().replace("groups", "result")}


def take(tracker, services, step):
    now = step["at"] / 1000
    match step["do"]:
        case "dial":
            tracker.dialing(step["link"], now)
            services[step["link"]] = {"": Service()}
        case "close":
            tracker.closed(step["link"])
            del services[step["link"]]
        case "probe":
            tracker.probing(step["link"], now)
        case "advise":
            assert tracker.may_leave(step["link"], now) == step["leaves"], step
        case "review":
            assert tracker.misses_graphs(step["link"]) == step["leaves"], step
        case "weigh":
            assert should_move(step["link"], services, now) == step["leaves"], step
        case "receive":
            sent = step["message"]
            message = parse_message(UNREAD | sent if sent["type"] == "result" else sent)
            services[step["link"]][""].note(message, now)
            return tracker.receive(step["link"], message, now) + tracker.check(now)
        case "check":
            return tracker.check(now)
    return []


@pytest.mark.parametrize("path", TRACES, ids=lambda path: path.stem)
def test_trace(path):
    trace = json.loads(path.read_text())
    tracker = Tracker(trace["step"], 0, trace.get("after"), trace["view"])
    services = {}
    for step in trace["steps"]:
        shown = [as_document(message) for message in take(tracker, services, step)]
        expected = step.get("show", [])
        assert len(shown) == len(expected), (step, shown)
        for got, wanted in zip(shown, expected):
            assert {name: got[name] for name in wanted} == wanted, step
        if "graphs_after" in step:
            assert tracker.graphs_covered == step["graphs_after"], step


@pytest.mark.parametrize("case", LEAN_CASES, ids=lambda case: case["name"])
def test_lean_case(case):
    reader = LeanReader()
    for sent, whole in zip(case["sent"], case["whole"], strict=True):
        if whole is None:
            with pytest.raises((ValueError, LookupError)):
                reader.read(sent)
            continue
        given = reader.read(sent)
        assert given == whole
        for group in given.get("groups", []):
            group["members"].clear()
