"""A record: a folder of what the clients saw, and of what the cluster held afterwards."""

import copy
import hashlib
import json
import math
import threading
import time
from collections import Counter, defaultdict
from dataclasses import dataclass
from pathlib import Path

import pandas as pd

from faults.eras import eras_of

# What may differ between two messages that give the same answer.
DELIVERY_FIELDS = ("late", "age_ms", "history", "events")
GRAPH_FIELDS = ("edges", "digest", "graph_missing", "disputed")
# What may also differ between a result's early and its whole form.
FORM_FIELDS = (*DELIVERY_FIELDS, *GRAPH_FIELDS, "graph_pending", "stages_ms")
# A version that closed this shortly before a lost part of the log may have had its result in it.
LOSS_MARGIN_S = 2
# The list view that is never changed, and so is owed every version.
STEADY_LIST = "steady-list"


def _name_of(answer):
    return hashlib.sha1(json.dumps(answer, sort_keys=True).encode()).hexdigest()[:16]


def _heading(result):
    return {key: result[key] for key in ("type", "version", *DELIVERY_FIELDS) if key in result}


def groups_part(result):
    """A name for all that a result says whether or not it has its graph."""
    return _name_of({key: value for key, value in result.items() if key not in FORM_FIELDS})


class Journal:
    """Appends events, from any thread. Each distinct answer is written once, and then named."""

    def __init__(self, folder):
        self._file = (Path(folder) / "events.jsonl").open("w")
        self._lock = threading.Lock()
        self._answers = set()
        self.newest = {}  # By view, the highest version of any result so far.
        self.newest_early = {}  # The same for screens that take groups first.

    def note(self, kind, **fields):
        event = {"kind": kind, "at": time.time(), **fields}
        with self._lock:
            is_result = fields.get("message", {}).get("type") == "result"
            if is_result and kind == "early":
                view, version = fields["view"], fields["message"]["version"]
                self.newest_early[view] = max(version, self.newest_early.get(view, 0))
            elif is_result and kind in ("early latest", "early look-up"):
                result = fields["message"]
                event["message"] = _heading(result) | {"groups_part": groups_part(result)}
            elif is_result and kind != "subscribed":
                event["message"] = self._shorten(fields["message"])
            self._file.write(json.dumps(event) + "\n")

    def _shorten(self, result):
        answer = {key: value for key, value in result.items() if key not in DELIVERY_FIELDS}
        name = _name_of(answer)
        if name not in self._answers:
            self._answers.add(name)
            self.newest[result["view"]] = max(result["version"], self.newest.get(result["view"], 0))
            self._file.write(json.dumps({"kind": "answer", "name": name, "result": answer}) + "\n")
        return _heading(result) | {"answer": name}

    def close(self):
        self._file.close()


@dataclass(frozen=True)
class Fault:
    """A line of a timeline. Times are Unix seconds."""

    name: str
    start: float
    end: float
    single: bool = True  # One machine at most, so no version may be skipped or slow.
    holds_messages: bool = False  # It can hold a message between a publisher and a screen.
    lag_ms: int = 0  # It makes a line lag by this much, which windows must wait for.


def read_lines(path):
    with Path(path).open() as lines:
        return [json.loads(line) for line in lines if line.strip()]


def read_timeline(path):
    return [Fault(**line) for line in read_lines(path)]


def _read_quotes(path):
    return pd.read_csv(path, dtype={"symbol": str}, keep_default_na=False)


def _read_events(folder):
    events = defaultdict(list)
    for event in read_lines(folder / "events.jsonl") if folder.exists() else []:
        events[event["kind"]].append(event)
    return events


def _answers_in(events):
    return {event["name"]: event["result"] for event in events["answer"]}


class Record:
    def __init__(self, folder):
        folder = Path(folder)
        self.events, self.desk_events = _read_events(folder), _read_events(folder / "desk")
        self.crowd = read_lines(folder / "crowd.jsonl")
        self.closing_quotes = _read_quotes(folder / "closing.csv")
        self.closing_quotes_as_file = _read_quotes(folder / "closing-as-file.csv")
        self.answers = _answers_in(self.events)
        [self.run], [self._load] = self.events["run"], self.events["load stored"]
        self.eras = eras_of(event["settings"] for event in self.events["settings"])
        self.rules = self.eras[0].rules  # For what no campaign changes, such as the step.
        self.views = list(dict.fromkeys(name for era in self.eras for name in era.views))
        self._probe_lines = {event["symbol"]: event["line"] for event in self.events["opened"]}

    def of_desk(self):
        """The same run, as the user of list views saw it."""
        record = copy.copy(self)
        record.events = self.desk_events | {"tail lost": self.events["tail lost"]}
        record.answers, record.crowd = _answers_in(record.events), []
        return record

    def splits(self):
        return [tuple(event["split"]) for event in self.events["split stored"]]

    def era(self, version):
        return next(era for era in reversed(self.eras) if era.after < version)

    def versions(self):
        """Those that closed while every client was running."""
        step = self.rules.step
        return range((int(self.run["from"]) // step + 1) * step, int(self.run["to"]) + 1, step)

    def is_lost(self, version, at):
        """Whether the log may have lost this version after the time `at`."""
        return any(
            loss["since"] - LOSS_MARGIN_S < version and at < loss["at"]
            for loss in self.events["tail lost"]
        )

    def results(self, *kinds, lost=False):
        """The events that brought a result. Only with `lost`, those that the log then lost too."""
        return [
            event for kind in kinds for event in self.events[kind]
            if event["message"]["type"] == "result"
            if lost or not self.is_lost(event["message"]["version"], event["at"])
        ]

    def standing_answers(self):
        """Each distinct result that a client had, and that the log did not lose."""
        events = self.results("message", "latest", "look-up", "history")
        whole = [self.answers[name] for name in {e["message"]["answer"]: 0 for e in events}]
        return whole + self.graphless()

    def graphless(self):
        """Each distinct result that history has without its graph."""
        results = (event["result"] for event in self.events["graphless"])
        return list({groups_part(result): result for result in results}.values())

    def line_of(self, symbol):
        return (
            self._probe_lines.get(symbol)
            or self._load["lines_by_symbol"].get(symbol, self._load["usual_line"])
        )

    def late_quotes(self):
        """Each (line, version when due, version when counted, how many) of quotes that came late.

        The second version is infinite for those that no sealed window has taken in.
        """
        step = self.rules.step
        runs = [
            (cut["line"], cut["due"], cut["version"], cut["count"])
            for cut in self.events["cut"] if cut["line"]
        ] + [
            (self.line_of(row["symbol"]), (row["ts"] // (step * 10**9) + 1) * step,
             row["version"], 1)
            for row in self.events["stored"]
        ]
        return [
            (line, due, version or math.inf, count)
            for line, due, version, count in runs if (version or math.inf) > due
        ]

    def acknowledgements(self):
        """By symbol and number, when a small line's quote was first covered by a receipt."""
        through, acked_at = Counter(), {}
        for receipt in self.events["receipt"]:
            symbol = receipt["symbol"]
            numbers = range(through[symbol] + 1, receipt["through"] + 1)
            acked_at |= {(symbol, number): receipt["at"] for number in numbers}
            through[symbol] += len(numbers)
        return acked_at

    def screens(self, early=False):
        """Each screen's connections and messages, in order. With `early`, also of the screens that
        take groups first.
        """
        screens = defaultdict(list)
        events = self.events["connected"] + self.events["message"] + self.events["subscribed"]
        events += self.events["early"] if early else []
        for event in sorted(events, key=_time):
            screens[event["screen"]].append(event)
        return screens


def _time(event):
    return event["at"]
