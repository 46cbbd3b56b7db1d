"""The series of one view at one version, and all that follows from them without a graph."""

from dataclasses import dataclass
from functools import cached_property

import numpy as np

CLAMP = 10**6
COARSER = 20
WHOLE = 2 * 10**7


@dataclass(frozen=True)
class View:
    threshold: float = 0.5
    horizon: int = 1
    market_neutral: bool = False
    window: int = 0
    robust: bool = False
    emerging: bool = False


def _median_rung(values):
    """The lower median of the sizes that are not 0, rounded up to a power of two."""
    sizes = np.sort(np.abs(values[values != 0]))
    return 1 << (int(sizes[(len(sizes) - 1) // 2]) - 1).bit_length() if len(sizes) else 1


def _places(returns, version, count):
    """The versions of the last `count` places, oldest first. None is before the data began."""
    if not returns.rules.trading_time:
        return [version - k * returns.rules.step for k in reversed(range(count))]
    moved = [v for v, row in returns.by_version.items() if v <= version and row.any()]
    return ([None] * count + [v for v in moved if v not in returns.after_hours])[-count:]


def _units(series, market):
    """Columns whose dot products are the correlations of these, given the market if it varies."""
    series, market = series - series.mean(0), market - market.mean()
    if market.any():
        series -= np.outer(market, market @ series / (market @ market))
    lengths = np.linalg.norm(series, axis=0)
    return series / np.where(lengths > 0.03, lengths, np.inf)


def _mean_over_pairs(units):
    count = units.shape[1]
    return ((units.sum(1) ** 2).sum() - (units**2).sum()) / (count * (count - 1))


class Series:
    def __init__(self, returns, version, view=View(), lag=0):
        """With a `lag`, the window ends that many places before `version`."""
        self.returns, self.version, self.view = returns, version, view
        self.rules = rules = returns.rules
        self.column = {symbol: i for i, symbol in enumerate(returns.symbols)}
        self.size = size = view.window or rules.window
        self.min_moves = min(rules.min_moves, 2 * size // 3) if view.window else rules.min_moves
        reach = size + view.horizon - 1
        places = _places(returns, version, reach + lag)[:reach]
        steps = np.array([returns.at(place) for place in places])
        self.places = places[-size:]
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
        self.moved = np.count_nonzero(self.steps, 0) >= self.min_moves
        sizes = np.abs(self.capped)
        coarse = np.sign(self.capped) * ((sizes + COARSER // 2) // COARSER)
        self.x = np.where(sizes.max(0, initial=0) > CLAMP, coarse, self.capped)

    def columns(self, symbols):
        return [self.column[symbol] for symbol in symbols]

    @cached_property
    def units(self):
        """By symbol, columns whose dot products are the view's correlations."""
        return self.units_of(self.x, self.market * self.view.market_neutral)

    def units_of(self, series, market):
        return _units(series, market)

    def mean_correlation(self, members):
        return _mean_over_pairs(self.units[:, members])

    def move_bp(self, members):
        """The members' median change of price from the step before the window, gaps included."""
        return self.path_bp(members, [self.version])[0]

    def path_bp(self, members, times):
        """The same up to each of those versions."""
        first = next((place for place in self.places if place is not None), self.version + 1)
        versions = sorted(v for v in self.returns.changes if first <= v <= times[-1])
        rows = [self.returns.changes[v][members] for v in versions]
        returns = np.clip(np.array([np.zeros(len(members)), *rows]), 0.5 - WHOLE, WHOLE - 0.5)
        ratios = (WHOLE + returns) / (WHOLE - returns)
        sums = np.rint(1e7 * np.log(ratios)).cumsum(0)
        logs = sums[np.searchsorted(versions, times, "right")] / 1e7
        if len(members) == 2:
            logs = np.array([[min(sorted(pair), key=abs)] for pair in logs])
        return 1e4 * np.median(np.expm1(logs), 1)

    def is_thin(self):
        return 10 * np.count_nonzero(self.steps.any(1)) < 9 * self.size

    def is_thin_for(self, members):
        """Whether these members traded in under nine tenths of the window."""
        count = max(self.size // 10, min(self.size, 10))
        starts = [i * self.size // count for i in range(1, count)]
        stretches = np.split(self.steps[:, members], starts)
        idle = [len(part) for part in stretches if 3 * part.any(0).sum() <= len(members)]
        return 10 * sum(idle) > self.size

    def support(self, members, slack):
        """The places that a group rests on, or none. `slack` leans the verdict towards some."""
        width, mean = self.view.horizon + 1, self.mean_correlation(members)
        together = self.units[:, members].sum(1)
        if 2 * width >= self.size:
            lengths = (self.x[:, members] * self.units[:, members]).sum(0)
            together += (self.x[:, members].mean(0) / np.where(lengths > 0, lengths, np.inf)).sum()
        loudness = together ** 2
        market = self.market * self.view.market_neutral
        left = self.size - width
        tried = [(width, 0.1, 2 / 3, after) for after in (0, 1)] if left >= 3 else []
        tried += [(width + 3, 0.5, 1 / 3, 0)] if self.size >= 20 and left >= 6 else []
        for width, least_share, kept_share, after in tried:
            last = int(np.convolve(loudness, np.ones(width - after))[:self.size].argmax()) + after
            out = range(max(0, last - width + 1), min(last + 1, self.size))
            units = self.units_of(np.delete(self.x[:, members], out, 0), np.delete(market, out))
            bound = min(self.view.threshold, kept_share * mean)
            is_loud = loudness[out].sum() >= (least_share - slack) * loudness.sum()
            if is_loud and _mean_over_pairs(units) < bound + slack:
                return [self.places[t] for t in out]
        return []

    def correlations_with(self, members):
        """Of their mean standardised return with each symbol; 0 if that has too few moves."""
        together = self.units[:, members].sum(1)
        return together @ self.units * self.moved / max(np.linalg.norm(together), 1e-30)
