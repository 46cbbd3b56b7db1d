"""A record: a folder of what the clients saw, and of what the cluster held afterwards."""

import hashlib
import json
import threading
import time
from collections import Counter, defaultdict
from dataclasses import dataclass
from pathlib import Path

import pandas as pd

from reference import Rules, View

# What may differ between two messages that give the same answer.
DELIVERY_FIELDS = ("late", "age_ms", "history")


class Journal:
    """Appends events, from any thread. Each distinct answer is written once, and then named."""

    def __init__(self, folder):
        self._file = (Path(folder) / "events.jsonl").open("w")
        self._lock = threading.Lock()
        self._answers = set()
        self.newest = {}  # By view, the highest version of any result so far.

    def note(self, kind, **fields):
        event = {"kind": kind, "at": time.time(), **fields}
        with self._lock:
            if fields.get("message", {}).get("type") == "result":
                event["message"] = self._shorten(fields["message"])
            self._file.write(json.dumps(event) + "\n")

    def _shorten(self, result):
        answer = {key: value for key, value in result.items() if key not in DELIVERY_FIELDS}
        name = hashlib.sha1(json.dumps(answer, sort_keys=True).encode()).hexdigest()[:16]
        if name not in self._answers:
            self._answers.add(name)
            self.newest[result["view"]] = max(result["version"], self.newest.get(result["view"], 0))
            self._file.write(json.dumps({"kind": "answer", "name": name, "result": answer}) + "\n")
        kept = ("type", "version", *DELIVERY_FIELDS)
        return {key: result[key] for key in kept if key in result} | {"answer": name}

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


def read_lines(path):
    with Path(path).open() as lines:
        return [json.loads(line) for line in lines if line.strip()]


def read_timeline(path):
    return [Fault(**line) for line in read_lines(path)]


def rules_of(settings):
    same = ("step", "window", "min_moves", "max_gap", "groups", "min_size")
    spread = round(settings["max_spread"] * 10**4)
    return Rules(max_spread_e4=spread, **{key: settings[key] for key in same})


class Record:
    def __init__(self, folder):
        folder = Path(folder)
        self.events = defaultdict(list)
        for event in read_lines(folder / "events.jsonl"):
            self.events[event["kind"]].append(event)
        self.crowd = read_lines(folder / "crowd.jsonl")
        self.closing_quotes = pd.read_csv(
            folder / "closing.csv", dtype={"symbol": str}, keep_default_na=False
        )
        self.answers = {event["name"]: event["result"] for event in self.events["answer"]}
        [self.run] = self.events["run"]
        self.rules = rules_of(self.run["settings"])
        self.views = {
            view["name"]: View(view["threshold"], view["horizon"], view["market_neutral"])
            for view in self.run["settings"]["views"]
        }

    def versions(self):
        """Those that closed while every client was running."""
        step = self.rules.step
        return range((int(self.run["from"]) // step + 1) * step, int(self.run["to"]) + 1, step)

    def results(self, *kinds):
        return [
            event for kind in kinds for event in self.events[kind]
            if event["message"]["type"] == "result"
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

    def screens(self):
        """Each screen's connections and messages, in order."""
        screens = defaultdict(list)
        for event in sorted(self.events["connected"] + self.events["message"], key=_time):
            screens[event["screen"]].append(event)
        return screens


def _time(event):
    return event["at"]
