"""One version of a list view."""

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


def within_reach(returns, oldest):
    """As a cluster has them whose reach begins with that version."""
    tables = {
        name: {version: row for version, row in getattr(returns, name).items() if version >= oldest}
        for name in ("by_version", "changes")
    }
    return replace(returns, **tables)


def with_own_hours(own, whole):
    """A list's returns, with the versions in which it does not trade taken as closed."""
    needed = min(-(-len(own.symbols) // 50), 20)
    closed = {
        version for version, row in own.by_version.items()
        if np.count_nonzero(row) < min(needed, np.count_nonzero(whole.by_version[version]))
    }
    return replace(own, after_hours=own.after_hours | closed)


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
        own = with_own_hours(narrowed(returns, symbols), returns)
        Series.__init__(self, own, version, view, lag)
        if view.market_neutral:
            first = next((place for place in self.places if place is not None), version)
            span = (version - first) // returns.rules.step + 1
            whole = Series(returns, version, replace(view, window=span))
            market = dict(zip(whole.places, whole.market)) | {None: 0}
            self.market = np.array([market[place] for place in self.places], np.int64)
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
