"""One version of one view: its graph, its digest, and what a result for it must say."""

from dataclasses import dataclass, replace

import numpy as np

from reference.returns import SECOND

CLAMP = 10**6
COARSER = 20


@dataclass(frozen=True)
class View:
    threshold: float = 0.5
    horizon: int = 1
    market_neutral: bool = False
    window: int = 0
    robust: bool = False
    emerging: bool = False


def _mix(z):
    z = (z ^ z >> np.uint64(30)) * np.uint64(0xBF58476D1CE4E5B9)
    z = (z ^ z >> np.uint64(27)) * np.uint64(0x94D049BB133111EB)
    return z ^ z >> np.uint64(31)


def _fold(numbers):
    state = np.zeros(1, np.uint64)
    for number in numbers:
        state = _mix(state + np.uint64(number) + np.uint64(0x9E3779B97F4A7C15))
    return state[0]


def _median_rung(values):
    """The lower median of the sizes that are not 0, rounded up to a power of two."""
    sizes = np.sort(np.abs(values[values != 0]))
    return 1 << (int(sizes[(len(sizes) - 1) // 2]) - 1).bit_length() if len(sizes) else 1


def _places(returns, version, count):
    """The one-step returns of the last `count` places, oldest first."""
    rules = returns.rules
    versions = [version - k * rules.step for k in reversed(range(count))]
    if rules.trading_time:
        moved = [v for v, row in returns.by_version.items() if v <= version and row.any()]
        versions = ([None] * count + moved)[-count:]
    return np.array([returns.at(v) for v in versions])


class Window:
    def __init__(self, returns, version, view=View(), lag=0):
        """With a `lag`, the window ends that many places before `version`."""
        self.returns, self.version, self.view = returns, version, view
        self.rules = rules = returns.rules
        self.column = {symbol: i for i, symbol in enumerate(returns.symbols)}
        self.size = size = view.window or rules.window
        self.min_moves = min(rules.min_moves, 2 * size // 3) if view.window else rules.min_moves
        reach = size + view.horizon - 1
        steps = _places(returns, version, reach + lag)[:reach]
        self.steps = steps[-size:]
        limit = CLAMP if rules.step <= 3600 else CLAMP * COARSER
        steps = np.clip(steps, -limit, limit)
        sums = sum(steps[k:k + size] for k in range(view.horizon))
        self.series = self.capped = np.clip(sums, -limit, limit)
        self.market = self.series.sum(1)
        if view.robust:
            caps = np.minimum([3 * _median_rung(x) for x in self.series.T], limit)
            self.capped = np.clip(self.series, -caps, caps)
            across = np.array([[4 * _median_rung(row)] for row in self.series])
            self.market = np.clip(self.series, -across, across).sum(1)
        self._find_edges()
        self.parts = [self]
        if view.emerging:
            long = replace(view, threshold=0.3, window=0, emerging=False)
            earlier = Window(returns, version, long, lag=size)
            self.adjacent &= ~earlier.adjacent & np.outer(earlier.moved, earlier.moved)
            self.parts = [earlier, self]

    def _find_edges(self):
        size, sizes = self.size, np.abs(self.capped)
        coarse = np.sign(self.capped) * ((sizes + COARSER // 2) // COARSER)
        x = np.where(sizes.max(0, initial=0) > CLAMP, coarse, self.capped)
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
        self.moved = np.count_nonzero(self.steps, 0) >= self.min_moves
        eligible = (variance > 0) & self.moved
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
        thin = [10 * np.count_nonzero(p.steps.any(1)) < 9 * p.size for p in self.parts]
        expected = {
            "version": self.version,
            "threshold": self.view.threshold,
            "instruments": int((self.returns.joined <= self.version).sum()),
            "edges": self.edges,
            "digest": self.digest(),
            "warming_up": any(thin),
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
