"""Judges all that a result says of its groups, at a small part of the cost of the whole graph."""

import numpy as np

from reference import Window

ROUNDING = 1e-9
FIRST_MEMBERS = 4


class Sketch(Window):
    """A window that knows, in floating point, only the edges that bear on one result's groups.

    A pair that rounding could decide is settled in the result's favour. The edge count, the digest
    and whether a clique is left need the whole graph, and are taken on trust.
    """

    def __init__(self, returns, view, result):
        self._result = result
        super().__init__(returns, result["version"], view)

    def _find_edges(self):
        units, size = np.ascontiguousarray((self.units * self.moved).T), len(self.column)
        self.adjacent = np.zeros((size, size), bool)
        least = self.view.threshold
        for group in self._result["groups"]:
            members = self.columns(group["members"])
            near = (units[members[:FIRST_MEMBERS]] @ units.T).min(0) >= least
            others = np.union1d(members, np.flatnonzero(near))
            pairs = np.ix_(members, others)
            margin = np.where(np.isin(others, members), -ROUNDING, ROUNDING)
            self.adjacent[pairs] = units[members] @ units[others].T >= least + margin
        np.fill_diagonal(self.adjacent, False)

    @property
    def edges(self):
        return self._result.get("edges")

    def digest(self):
        return self._result.get("digest")

    def has_clique(self, among, size):
        return False
