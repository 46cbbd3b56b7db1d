"""One version of one view: its graph, its digest, and what a result for it must say."""

from dataclasses import replace

import numpy as np

from reference.returns import SECOND
from reference.series import Series, View

ROUNDING = 1e-6


def _mix(z):
    z = (z ^ z >> np.uint64(30)) * np.uint64(0xBF58476D1CE4E5B9)
    z = (z ^ z >> np.uint64(27)) * np.uint64(0x94D049BB133111EB)
    return z ^ z >> np.uint64(31)


def _fold(numbers):
    state = np.zeros(1, np.uint64)
    for number in numbers:
        state = _mix(state + np.uint64(number) + np.uint64(0x9E3779B97F4A7C15))
    return state[0]


class Window(Series):
    def __init__(self, returns, version, view=View(), lag=0):
        super().__init__(returns, version, view, lag)
        self._find_edges()
        self.parts = [self]
        if view.emerging:
            long = replace(view, threshold=0.3, window=0, emerging=False)
            earlier = Window(returns, version, long, lag=self.size)
            self.adjacent &= ~earlier.adjacent & np.outer(earlier.moved, earlier.moved)
            self.parts = [earlier, self]

    def _find_edges(self):
        size, x = self.size, self.x
        # Sums of products stay below 2^53, so this product of doubles is exact.
        products = (x.T.astype(float) @ x.astype(float)).astype(np.int64)
        covariance = size * products - np.outer(x.sum(0), x.sum(0))
        with_market, market = np.zeros(len(covariance), object), 1
        if self.view.market_neutral:
            m = self.market.astype(object)
            with_market = size * (m @ x.astype(object)) - m.sum() * x.sum(0).astype(object)
            market = size * (m @ m) - m.sum() ** 2 or 1

        def exact(i, j):
            return int(covariance[i, j]) * market - with_market[i] * with_market[j]

        variance = np.array([float(exact(i, i) / market) for i in range(len(covariance))])
        eligible = (variance > 0) & self.moved
        scale = np.where(eligible, variance, np.inf) ** -0.5
        beta = with_market.astype(float) / float(market) ** 0.5
        correlation = (covariance - np.outer(beta, beta)) * np.outer(scale, scale)
        self.adjacent = correlation >= self.view.threshold

        t = round(self.view.threshold * 10**4)
        # Where the market is nearly all of a series, few digits of that difference are left.
        doubt = ROUNDING + 1e-14 * np.abs(np.outer(beta * scale, beta * scale))
        for i, j in zip(*np.nonzero(np.abs(correlation - self.view.threshold) < doubt)):
            shared = max(exact(i, j), 0)
            self.adjacent[i, j] = 10**8 * shared**2 >= t**2 * exact(i, i) * exact(j, j)
        np.fill_diagonal(self.adjacent, False)

    @property
    def edges(self):
        return int(self.adjacent.sum()) // 2

    def digest(self):
        keys = np.array([_fold(s.encode()) for s in self.returns.symbols], np.uint64)
        series = np.vstack([part.series for part in self.parts])
        terms = np.where(series != 0, _mix(keys + series.astype(np.uint64)), np.uint64(0))
        a, b = np.nonzero(np.triu(self.adjacent))
        graph = np.bitwise_xor.reduce(_mix(keys[a] + keys[b]))
        return f"{int(_fold([*np.bitwise_xor.reduce(terms, 1), graph])):016x}"

    def has_clique(self, among, size):
        """Whether the boolean mask `among` holds a clique of `size`."""
        among = among.copy()
        if size <= 1:
            return bool(among.any())
        for v in np.flatnonzero(among):
            among[v] = False
            if self.has_clique(among & self.adjacent[v], size - 1):
                return True
        return False

    def check(self, result):
        """Raises AssertionError unless the JSON `result` is a right answer for this window."""
        majority = sum(
            len(group["members"]) * (1 if self._is_warming_up(group) else -1)
            for group in result["groups"]
        )
        expected = {
            "version": self.version,
            "threshold": self.view.threshold,
            "instruments": int((self.returns.joined <= self.version).sum()),
            "edges": self.edges,
            "digest": self.digest(),
            "warming_up": any(part.is_thin() for part in self.parts) or majority > 0,
        }
        stated = {key: result[key] for key in expected}
        assert stated == expected, f"the result says {stated}, the reference {expected}"

        sizes = [len(group["members"]) for group in result["groups"]]
        assert sizes == sorted(sizes, reverse=True), f"{self.version}: not largest first"
        assert len(sizes) <= self.rules.groups, f"{self.version}: too many groups"
        left = np.ones(len(self.column), bool)
        for group in result["groups"]:
            self._check_group(group, left)
        if len(sizes) < self.rules.groups:
            unlisted = self.has_clique(left, self.rules.min_size)
            assert not unlisted, f"{self.version}: a clique is left"

    def _is_warming_up(self, group):
        members = self.columns(group["members"])
        return any(part.is_thin() or part.is_thin_for(members) for part in self.parts)

    def _check_group(self, group, left):
        where = f"version {self.version}, group {group['id']}"
        members = self.columns(group["members"])
        pairs = len(members) * (len(members) - 1)
        inside = np.ix_(members, members)
        assert len(members) >= self.rules.min_size, f"{where}: too small"
        assert self.adjacent[inside].sum() == pairs, f"{where}: not a clique"
        assert left[members].all(), f"{where}: shares a member with an earlier group"
        assert not (self.adjacent[members].all(0) & left).any(), f"{where}: could be extended"
        left[members] = False

        mean = self.mean_correlation(members)
        assert abs(group["mean_correlation"] - mean) < 1e-4, f"{where}: mean is {mean}"
        move = self.move_bp(members)
        assert abs(group["return_bp"] - move) < 0.06, f"{where}: return is {move}"
        is_cold = self._is_warming_up(group)
        assert group.get("warming_up", False) == is_cold, f"{where}: warming up is {is_cold}"
        if "rests_on" in group:
            support = self.support(members, ROUNDING)
            assert group["rests_on"] in support, f"{where}: it rests on {support}"
        else:
            support = self.support(members, -ROUNDING)
            assert not support, f"{where}: it rests on {support}"
        newest = max(v for v in self.returns.quoted_at if v <= self.version)
        oldest = (self.version - self.rules.max_gap * self.rules.step) * SECOND
        stamped = self.returns.quoted_at[newest]
        quiet = [s for s in group["members"] if stamped[self.column[s]] < oldest]
        assert sorted(group["quiet"]) == sorted(quiet), f"{where}: quiet members are {quiet}"
