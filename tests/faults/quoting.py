"""When each line's quotes counted, according to the log, and what results must say of that."""

import math
from collections import Counter, defaultdict

import numpy as np

from reference.returns import NEVER, returns_from


class Quoting:
    def __init__(self, record):
        self._record, self._step = record, record.rules.step
        quotes = record.closing_quotes
        self._quoted = set(quotes.version)
        usable = quotes[quotes.ts > NEVER]
        line_of = {symbol: record.line_of(symbol) for symbol in usable.symbol.unique()}
        lines = usable.symbol.map(line_of)
        self._usable = {line: set(versions) for line, versions in usable.version.groupby(lines)}

    def is_empty(self, version):
        return version not in self._quoted

    def is_silent(self, version, line=None):
        """Whether the line, or every line, has had no usable quote for `max_gap` steps."""
        gap = self._record.era(version).rules.max_gap * self._step
        recent = range(version - gap + self._step, version + 1, self._step)
        sets = [self._usable.get(line, set())] if line else self._usable.values()
        return all(versions.isdisjoint(recent) for versions in sets)

    def silence_is_told(self):
        record = self._record
        for event in record.results("message", "latest", "subscribed", "early", "early latest"):
            if self.is_silent(version := event["message"]["version"]):
                yield f"{event['at']:.3f}: {version} was served, though every source was silent"
        for event in record.events["message"] + record.events["latest"] + record.events["early"]:
            stale = event["message"]
            if stale["type"] == "stale" and stale["reason"] == "no quotes":
                since = range(stale["last_version"], int(event["at"]) + 2, self._step)
                if not any(map(self.is_silent, reversed(since))):
                    yield f"{event['at']:.3f}: {event['publisher']} falsely blamed the sources"
        for result in record.standing_answers():
            yield from self._silent_lines_are_named(result)

    def _silent_lines_are_named(self, result):
        version, named = result["version"], set(result["silent_lines"])
        for line in named:
            if not self.is_silent(version, line):
                yield f"{version} calls {line} silent, which has recent quotes"
        for line in {line["name"] for line in result["lines"]} - named:
            # A line is no longer silent once a quote has come, though that is for a later version.
            sealed_at = version + result["stages_ms"]["sealed"] / 1000
            later = range(version, int(sealed_at) + 2 * self._step, self._step)
            has_begun = min(self._usable.get(line, [math.inf])) < version
            # A small line that has ended is still listed for as long as it has late quotes.
            has_ended = line in result["late_quotes"] and line not in self._record.run["lines"]
            runs = line not in result["missing_lines"] and not has_ended
            if has_begun and runs and all(self.is_silent(v, line) for v in later):
                yield f"{version} does not say that {line} is silent"


class Faithfulness:
    """A window equals that of the same quotes as a file, or its results say whose came late.

    A result cannot count a quote that had not arrived. sealing.py judges whether it named that
    quote's line as missing, overdue or silent instead.
    """

    def __init__(self, record, returns):
        self._record, self._returns = record, returns
        self._counted = defaultdict(Counter)  # By version, each line's late quotes.
        self._lacking = set()  # Versions that were sealed before one of their quotes came.
        last = max(returns.by_version)
        for line, due, version, count in record.late_quotes():
            self._counted[version][line] += count
            self._lacking.update(range(due, min(version, last + 1), record.rules.step))

    def breaches(self):
        differing = self._versions_unlike_the_file() if self._lacking else set()
        for result in self._record.standing_answers():
            version, view, stated = result["version"], result["view"], result["late_quotes"]
            era = self._record.era(version)
            if view not in era.views:
                continue
            deciding = era.deciding(view, version)
            late = sum((self._counted[v] for v in deciding if v in self._counted), Counter())
            if stated != late:
                yield f"{version} {view}: late_quotes is {stated}, and the log has {dict(late)}"
            if not stated and version not in self._lacking and not differing.isdisjoint(deciding):
                yield f"{version} {view}: the window differs from the file's, and nothing says so"

    def _versions_unlike_the_file(self):
        record = self._record
        filed = returns_from(record.closing_quotes_as_file, record.rules, record.splits())
        versions = {*filed.by_version, *self._returns.by_version}
        return {v for v in versions if _moves(filed, v) != _moves(self._returns, v)}


def _moves(returns, version):
    row = returns.at(version)
    return {returns.symbols[column]: row[column] for column in np.flatnonzero(row)}
