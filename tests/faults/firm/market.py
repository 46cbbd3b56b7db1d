"""Prices that follow from a seed, and the truth about them by the manual's definitions."""

import numpy as np

SYMBOLS = [f"S{number:03}" for number in range(240)]
PLACE = {symbol: number for number, symbol in enumerate(SYMBOLS)}
LINES = {"near": range(0, 240, 2), "far": range(1, 240, 2)}
SECTORS = [SYMBOLS[first:first + 22 - first // 30] for first in range(0, 240, 30)]
WINDOW, MIN_MOVES, LENGTH = 40, 10, 1500
CRASH_EVERY, CRASH_STEPS = 60, 8
LONERS = [symbol for symbol in SYMBOLS if not any(symbol in sector for sector in SECTORS)]
UNWIND_EVERY, UNWIND_STEPS, UNWIND_SIZE = 45, 22, 12
STAMP_NS = 200_000_000  # Into the second before the version.


def _mix(z):
    z = (z ^ z >> np.uint64(30)) * np.uint64(0xBF58476D1CE4E5B9)
    z = (z ^ z >> np.uint64(27)) * np.uint64(0x94D049BB133111EB)
    return z ^ z >> np.uint64(31)


def _fold(numbers):
    h = 0
    for number in numbers:
        h = int(_mix(np.array([(h + int(number) + 0x9E3779B97F4A7C15) % 2**64], np.uint64))[0])
    return h


KEYS = np.array([_fold(symbol.encode()) for symbol in SYMBOLS], np.uint64)


def _return(a, b):
    return np.sign(b - a) * ((4 * 10**7 * abs(b - a) + a + b) // (2 * (a + b)))


class Market:
    """`prices[k]`, in ten-thousandths, are those of the version `first + k`."""

    def __init__(self, seed, first):
        random, self.first = np.random.default_rng(seed), first
        moves = random.standard_t(4, (LENGTH, len(SYMBOLS))) * 0.7
        for sector in SECTORS:
            moves[:, [PLACE[each] for each in sector]] += random.normal(0, 2.2, (LENGTH, 1))
        crashes = np.arange(LENGTH)[:, None] % CRASH_EVERY < CRASH_STEPS
        moves += np.where(crashes, random.normal(-4, 6, (LENGTH, 1)),
                          random.normal(0, 0.4, (LENGTH, 1)))
        for first in range(0, LENGTH - UNWIND_STEPS, UNWIND_EVERY):
            crowd = [PLACE[each] for each in random.choice(LONERS, UNWIND_SIZE, replace=False)]
            moves[first:first + UNWIND_STEPS, crowd] += np.outer(
                random.normal(0, 4, UNWIND_STEPS), np.resize([1, -1], UNWIND_SIZE))
        self.prices = np.rint(1e6 * np.exp(np.cumsum(moves * 3e-4, 0))).astype(np.int64)

    def stamp(self, version):
        return (version - 1) * 10**9 + STAMP_NS

    def returns_as_a_file(self):
        return np.vstack([0 * self.prices[:1], _return(self.prices[:-1], self.prices[1:])])

    def returns_as_stored(self, quotes, with_gaps=False):
        """From exported (time, symbol, price, version), of which some may have been late."""
        arrivals = {}
        for time, symbol, price, version in quotes:
            arrivals.setdefault(version, []).append((time, PLACE[symbol], price))
        returns = np.zeros_like(self.prices)
        times, prices = np.zeros(len(SYMBOLS), np.int64), np.ones(len(SYMBOLS), np.int64)
        for k in range(LENGTH):
            before, fresh = prices.copy(), times >= (self.first + k - 10) * 10**9
            for time, place, price in arrivals.get(self.first + k, ()):
                if time >= times[place]:
                    times[place], prices[place] = time, price
            returns[k] = np.where(fresh | with_gaps & (before > 1), _return(before, prices), 0)
        return returns


class Window:
    def __init__(self, returns, k, view):
        self.symbols = view.get("symbols", SYMBOLS)
        columns = [PLACE[symbol] for symbol in self.symbols]
        self.all = returns[k - view["window"] + 1:k + 1]
        raw = self.all[:, columns]
        series, market = raw - raw.mean(0), self.all.sum(1) - self.all.sum(1).mean()
        if view.get("market_neutral") and market.any():
            series = series - np.outer(market, market @ series / (market @ market))
        if view.get("residual"):  # Then `returns` are residuals.
            series = raw
        series = series / np.maximum(np.sqrt((series * series).sum(0)), 1e-9)
        self.correlations = abs(series.T @ series) if view.get("residual") else series.T @ series
        moved = (raw != 0).sum(0) >= MIN_MOVES
        self.edges = (self.correlations >= view["threshold"]) & moved & moved[:, None]
        np.fill_diagonal(self.edges, False)
        a, b = np.nonzero(np.triu(self.edges))
        keys, xor = KEYS[columns], np.bitwise_xor.reduce
        versions = xor(np.where(raw != 0, _mix(keys + raw.astype(np.uint64)), np.uint64(0)), 1)
        self.digest = f"{_fold([*versions, xor(_mix(keys[a] + keys[b]))]):016x}"

    def flaws(self, result):
        if result.get("digest", self.digest) != self.digest:
            yield "another digest"
        if "edges" in result and result["edges"] * 2 != self.edges.sum():
            yield "another count of edges"
        left = np.ones(len(self.symbols), bool)
        for group in result["groups"]:
            if not set(group["members"]) <= set(self.symbols):
                yield "a member outside the list"
                return
            members = [self.symbols.index(member) for member in group["members"]]
            among, pairs = np.ix_(members, members), len(members) * (len(members) - 1)
            if not left[members].all():
                yield "groups overlap"
            left[members] = False
            if self.edges[among].sum() != pairs:
                yield "no clique"
            if (self.edges[members].all(0) & left).any():
                yield "a member could be added"
            mean = (self.correlations[among].sum() - len(members)) / pairs
            if abs(mean - group["mean_correlation"]) > 0.002:
                yield "another mean correlation"
        if result.get("proven") and result["groups"]:
            if self._has_clique(len(result["groups"][0]["members"]) + 1):
                yield "proven, but there is a larger clique"

    def _has_clique(self, size):
        near = [sum(1 << int(other) for other in np.nonzero(row)[0]) for row in self.edges]

        def search(candidates, need):
            coloured, rest, colour = [], candidates, 0
            while rest:
                free, colour = rest, colour + 1
                while free:
                    vertex = free.bit_length() - 1
                    free &= ~near[vertex] & ~(1 << vertex)
                    rest &= ~(1 << vertex)
                    coloured.append((colour, vertex))
            for colour, vertex in reversed(coloured):
                if colour < need:
                    break
                if need == 1 or search(candidates & near[vertex], need - 1):
                    return True
                candidates &= ~(1 << vertex)
            return False

        return search((1 << len(near)) - 1, size)

    def sensitivity(self, members, positions):
        series = (self.all - self.all.mean(0)) * 1e-7
        group = series[:, [PLACE[member] for member in members]].mean(1)
        book = sum(series[:, PLACE[name]] * value for name, value in positions.items()
                   if name in PLACE) + 0 * group
        return abs(book @ group) / np.sqrt(group @ group * (len(group) - 1))
