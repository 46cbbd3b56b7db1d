"""Ways to compare a load's rows in an export with what its producers were given.

Each takes the rows, as `ts,symbol,bid,ask` in the order of the log, a block at a time.
"""

import itertools
from collections import defaultdict
from dataclasses import dataclass

SECOND = 10**9


class StreamComparison:
    """For one line that is too large to hold: the rows must be the start of the CSV `source`."""

    def __init__(self, source, line):
        source.readline()
        self.lines_by_symbol, self.usual_line = {}, line
        self._source, self._taken, self._difference = source, 0, None

    def take(self, rows):
        if self._difference is None and rows != (expected := self._source.read(len(rows))):
            self._difference = _differ(rows.split(b"\n"), expected.split(b"\n"), self._taken)
        self._taken += rows.count(b"\n")

    def difference(self):
        return self._difference


@dataclass
class Tape:
    """A line's source. Unless it `is_exact`, the line reorders it a little, and stops early."""

    rows: list
    is_exact: bool = True


class TapeComparison:
    """For several lines, which share no symbol, and whose rows the log interleaves."""

    def __init__(self, tapes):
        self.lines_by_symbol = {
            _symbol(row): line for line, tape in tapes.items() for row in tape.rows
        }
        self.usual_line = "no line"
        self._tapes, self._stored = tapes, defaultdict(list)

    def take(self, rows):
        for row in rows.splitlines():
            self._stored[self.lines_by_symbol.get(_symbol(row), self.usual_line)].append(row)

    def difference(self):
        for line, tape in (self._tapes | {self.usual_line: Tape([])}).items():
            stored, expected = self._stored[line], tape.rows
            if not tape.is_exact:
                settled_ns = max(map(_stamp_ns, stored), default=0) - SECOND
                stored, expected = (
                    sorted(row for row in rows if _stamp_ns(row) < settled_ns)
                    for rows in (stored, expected)
                )
            if stored != expected:
                return f"{line}: {_differ(stored, expected)}"
        return None


class SplitComparison:
    """For a stream beside tapes, all of whose symbols begin with `prefix`."""

    def __init__(self, stream, tapes, prefix):
        self.lines_by_symbol, self.usual_line = tapes.lines_by_symbol, stream.usual_line
        self._stream, self._tapes, self._prefix = stream, tapes, prefix

    def take(self, rows):
        taped, others = split_rows(rows, self._prefix)
        self._tapes.take(b"\n".join(taped))
        self._stream.take(others)

    def difference(self):
        return self._stream.difference() or self._tapes.difference()


def split_rows(block, prefix):
    """Returns the few rows whose symbols begin with `prefix`, and the text of the rest."""
    chosen, others, at = [], [], 0
    while (found := block.find(b"," + prefix.encode(), at)) >= 0:
        first, last = block.rfind(b"\n", 0, found) + 1, block.index(b"\n", found)
        others.append(block[at:first])
        chosen.append(block[first:last])
        at = last + 1
    return chosen, b"".join([*others, block[at:]])


def _symbol(row):
    return row.split(b",")[1].decode()


def _stamp_ns(row):
    return int(row.partition(b",")[0])


def _differ(stored, expected, before=0):
    pairs = enumerate(itertools.zip_longest(stored, expected), before + 1)
    return next(f"quote {number} is {a}, not {b}" for number, (a, b) in pairs if a != b)
