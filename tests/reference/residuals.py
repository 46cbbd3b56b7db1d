"""A table of factors, the residuals that it gives, and one version of a residual view."""

import io
from dataclasses import dataclass, replace

import numpy as np
import pandas as pd

from reference.lists import narrowed
from reference.returns import Returns
from reference.series import CLAMP, Series, View
from reference.window import Window

RESIDUAL = View(threshold=0.63, window=20)


def _divided(a: int, b: int) -> int:
    return a // b if a >= 0 else -(-a // b)


def _clamped(x: int, limit: int) -> int:
    return max(-limit, min(x, limit))


@dataclass
class Table:
    rows: dict[str, list[int]]  # The weight, the gain and the loadings.

    @staticmethod
    def from_csv(text: str) -> "Table":
        frame = pd.read_csv(io.StringIO(text), index_col=0, dtype={"symbol": str})
        return Table(dict(zip(frame.index, frame.to_numpy().tolist())))

    def residuals(self, symbols: list[str], returns: np.ndarray) -> np.ndarray:
        movers = [i for i in np.flatnonzero(returns) if symbols[i] in self.rows]
        rows = np.array([self.rows[symbols[i]] for i in movers], object)
        result = np.zeros(len(symbols), np.int64)
        if not movers or len(movers) < 5 + 2 * (rows.shape[1] - 2):
            return result
        weights, gains, v = rows[:, 0], rows[:, 1], rows[:, 2:]
        z = [w * _clamped(int(returns[i]), CLAMP) for i, w in zip(movers, weights)]
        mean = sum(map(abs, z)) // len(z)
        y = np.array([_clamped(_divided(256 * each, mean), 2**15) for each in z], object)
        products = v.T @ v
        sums = 4096 * v.T @ np.array([_clamped(each, 1280) for each in y], object)
        f = np.zeros(v.shape[1], object)
        for _ in range(16):
            for j in np.flatnonzero(products.diagonal()):
                f[j] += _divided(sums[j] - products[j] @ f, products[j, j])
        e = [g * _divided(left, 256) for g, left in zip(gains, 4096 * y - v @ f)]
        median = max(1, sorted(map(abs, e))[(len(e) - 1) // 2])
        for i, each in zip(movers, e):
            size = max(1, min((54 * abs(each) + median) // (2 * median), 120))
            result[i] = -size if each < 0 else size
        return result


class ResidualWindow(Window):
    def __init__(self, returns: Returns, version: int, tables: dict[int, Table],
                 view: View = RESIDUAL, symbols: list[str] | None = None):
        """`tables` are by the first versions that they apply to. `symbols` make it a list's."""
        own = returns if symbols is None else narrowed(returns, symbols)
        Series.__init__(self, own, version, replace(view, horizon=1))
        kept = np.isin(returns.symbols, own.symbols)
        self.series = np.zeros_like(self.steps)
        for t, place in enumerate(self.places):
            if place is not None and (begun := [first for first in tables if first <= place]):
                whole = tables[max(begun)].residuals(returns.symbols, returns.at(place))
                self.series[t] = whole[kept]
        self.x = self.series.copy()
        needed = max(1, min(self.rules.min_moves, 17 * self.size // 20))
        self.moved = np.count_nonzero(self.series, 0) >= needed
        self.products = (self.series.T @ self.series).astype(object)
        squares = self.products.diagonal()
        t = round(view.threshold * 10**4)
        self.adjacent = 10**8 * self.products**2 >= t**2 * np.outer(squares, squares)
        self.adjacent &= np.outer(self.moved, self.moved)
        np.fill_diagonal(self.adjacent, False)
        self.parts = [self]

    def units_of(self, series: np.ndarray, market: np.ndarray) -> np.ndarray:
        lengths = np.linalg.norm(series, axis=0)
        return series / np.where(lengths > 0, lengths, np.inf)

    @property
    def units(self) -> np.ndarray:  # type: ignore[override]
        return self.units_of(self.x, self.market)

    def falling(self, members: list[int]) -> list[int]:
        with_first = [v for v in members if self.products[members[0], v] > 0]
        against = [v for v in members if v not in with_first]
        rises = self.series[:, with_first].sum() >= self.series[:, against].sum()
        return against if rises else with_first

    def _check_group(self, group: dict, left: np.ndarray) -> None:
        members = self.columns(group["members"])
        falling = self.falling(members)
        assert self.columns(group["falling"]) == falling, f"{self.version}: falling are {falling}"
        self.x[:, falling] = -self.series[:, falling]
        assert (self.x[:, members].T @ self.x[:, members] > 0).all(), "there are no two sides"
        rising = [v for v in members if v not in falling]
        for field, side in (("rising_bp", rising), ("falling_bp", falling)):
            assert (field in group) == bool(side)
            assert not side or abs(group[field] - self.move_bp(side)) < 0.06, field
        super()._check_group(group, left)
