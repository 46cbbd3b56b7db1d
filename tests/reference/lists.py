"""One version of a list view, in clock time."""

from dataclasses import replace

import numpy as np

from reference.series import Series, View
from reference.window import Window

MOST_BRANCHES = 20_000


def view_of(definition):
    """From the JSON of /v1/views/NAME."""
    keys = ("threshold", "horizon", "market_neutral", "window", "robust", "emerging")
    view = View(**{key: definition[key] for key in keys})
    has_clusters_window = "window" in definition["inherited"] and not view.emerging
    return replace(view, window=0) if has_clusters_window else view


def narrowed(returns, symbols):
    kept = np.flatnonzero(np.isin(returns.symbols, list(symbols)))
    tables = {
        name: {version: row[kept] for version, row in getattr(returns, name).items()}
        for name in ("by_version", "quoted_at", "changes")
    }
    names = [returns.symbols[column] for column in kept]
    return replace(returns, symbols=names, joined=returns.joined[kept], **tables)


def has_clique(adjacent, size):
    """By branching, bounded by a greedy colouring. None if that takes too long."""
    rows = [sum(1 << int(v) for v in np.flatnonzero(row)) for row in adjacent]
    pending = [((1 << len(rows)) - 1, size)]
    for _ in range(MOST_BRANCHES):
        if not pending:
            return False
        among, needed = pending.pop()
        if needed == 0:
            return True
        uncoloured = among
        for _ in range(needed - 1):
            free = uncoloured
            while free:
                v = free.bit_length() - 1
                uncoloured ^= 1 << v
                free &= ~(rows[v] | 1 << v)
        # A clique has one member of a colour at most, so it needs one of the rest.
        while uncoloured:
            v = uncoloured.bit_length() - 1
            uncoloured ^= 1 << v
            among ^= 1 << v
            pending.append((among & rows[v], needed - 1))
    return None


class ListWindow(Window):
    def __init__(self, returns, version, view, symbols, lag=0):
        Series.__init__(self, narrowed(returns, symbols), version, view, lag)
        if view.market_neutral:
            self.market = Series(returns, version, view, lag).market
        self._find_edges()
        self.parts = [self]
        if view.emerging:
            long = replace(view, threshold=0.3, window=0, emerging=False)
            earlier = ListWindow(returns, version, long, symbols, lag=self.size)
            self.adjacent &= ~earlier.adjacent & np.outer(earlier.moved, earlier.moved)
            self.parts = [earlier, self]

    def has_clique(self, among, size):
        return bool(has_clique(self.adjacent[np.ix_(among, among)], size))

    def check(self, result):
        super().check(result)
        if result["proven"] and result["groups"]:
            larger = has_clique(self.adjacent, len(result["groups"][0]["members"]) + 1)
            assert not larger, f"{self.version}: the first group is not the largest"
