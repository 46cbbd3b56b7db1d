"""One version of one view: its graph, its digest, and what a result for it must say."""

from dataclasses import dataclass

import numpy as np

from reference.returns import SECOND

CLAMP = 10**6
COARSER = 20


@dataclass(frozen=True)
class View:
    threshold: float = 0.5
    horizon: int = 1
    market_neutral: bool = False


def _mix(z):
    z = (z ^ z >> np.uint64(30)) * np.uint64(0xBF58476D1CE4E5B9)
    z = (z ^ z >> np.uint64(27)) * np.uint64(0x94D049BB133111EB)
    return z ^ z >> np.uint64(31)


def _fold(numbers):
    state = np.zeros(1, np.uint64)
    for number in numbers:
        state = _mix(state + np.uint64(number) + np.uint64(0x9E3779B97F4A7C15))
    return state[0]


class Window:
    def __init__(self, returns, version, view=View()):
        self.returns, self.version, self.view = returns, version, view
        self.rules = rules = returns.rules
        self.column = {symbol: i for i, symbol in enumerate(returns.symbols)}
        reach = rules.window + view.horizon - 1
        steps = np.array([returns.at(version - k * rules.step) for k in reversed(range(reach))])
        self.steps = steps[-rules.window:]
        limit = CLAMP if rules.step <= 3600 else CLAMP * COARSER
        steps = np.clip(steps, -limit, limit)
        sums = sum(steps[k:k + rules.window] for k in range(view.horizon))
        self.series = np.clip(sums, -limit, limit)
        self._find_edges()

    def _find_edges(self):
        size, sizes = self.rules.window, np.abs(self.series)
        coarse = np.sign(self.series) * ((sizes + COARSER // 2) // COARSER)
        x = np.where(sizes.max(0, initial=0) > CLAMP, coarse, self.series)
        # Sums of products stay below 2^53, so this product of doubles is exact.
        products = (x.T.astype(float) @ x.astype(float)).astype(np.int64)
        covariance = size * products - np.outer(x.sum(0), x.sum(0))
        with_market, market = np.zeros(len(covariance), object), 1
        if self.view.market_neutral:
            m = self.series.sum(1).astype(object)
            with_market = size * (m @ x.astype(object)) - m.sum() * x.sum(0).astype(object)
            market = size * (m @ m) - m.sum() ** 2 or 1

        def exact(i, j):
            return int(covariance[i, j]) * market - with_market[i] * with_market[j]

        variance = np.array([float(exact(i, i) / market) for i in range(len(covariance))])
        eligible = (variance > 0) & (np.count_nonzero(self.steps, 0) >= self.rules.min_moves)
        scale = np.where(eligible, variance, np.inf) ** -0.5
        beta = with_market.astype(float) / float(market) ** 0.5
        self.correlation = (covariance - np.outer(beta, beta)) * np.outer(scale, scale)
        self.adjacent = self.correlation >= self.view.threshold

        t = round(self.view.threshold * 10**4)
        close = np.abs(self.correlation - self.view.threshold) < 1e-6
        for i, j in zip(*np.nonzero(close)):
            self.adjacent[i, j] = 10**8 * exact(i, j) ** 2 >= t**2 * exact(i, i) * exact(j, j)
        np.fill_diagonal(self.adjacent, False)

    @property
    def edges(self):
        return int(self.adjacent.sum()) // 2

    def digest(self):
        keys = np.array([_fold(s.encode()) for s in self.returns.symbols], np.uint64)
        terms = np.where(self.series != 0, _mix(keys + self.series.astype(np.uint64)), np.uint64(0))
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
        moving = np.count_nonzero(self.steps.any(1))
        expected = {
            "version": self.version,
            "threshold": self.view.threshold,
            "instruments": int((self.returns.joined <= self.version).sum()),
            "edges": self.edges,
            "digest": self.digest(),
            "warming_up": 10 * moving < 9 * self.rules.window,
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

    def _check_group(self, group, left):
        where = f"version {self.version}, group {group['id']}"
        members = [self.column[symbol] for symbol in group["members"]]
        pairs = len(members) * (len(members) - 1)
        inside = np.ix_(members, members)
        assert len(members) >= self.rules.min_size, f"{where}: too small"
        assert self.adjacent[inside].sum() == pairs, f"{where}: not a clique"
        assert left[members].all(), f"{where}: shares a member with an earlier group"
        assert not (self.adjacent[members].all(0) & left).any(), f"{where}: could be extended"
        left[members] = False

        mean = self.correlation[inside][self.adjacent[inside]].mean()
        assert abs(group["mean_correlation"] - mean) < 6e-3, f"{where}: mean is {mean}"
        move = self.steps[:, members].sum(0).mean() / 1000
        assert abs(group["return_bp"] - move) < 0.06, f"{where}: return is {move}"
        newest = max(v for v in self.returns.quoted_at if v <= self.version)
        oldest = (self.version - self.rules.max_gap * self.rules.step) * SECOND
        stamped = self.returns.quoted_at[newest]
        quiet = [s for s in group["members"] if stamped[self.column[s]] < oldest]
        assert sorted(group["quiet"]) == sorted(quiet), f"{where}: quiet members are {quiet}"
