"""Market days, their usual sizes and the figures that rest on them, as spec/usual.md has it."""

from collections import defaultdict
from collections.abc import Sequence
from typing import Any

import numpy as np

from reference.returns import Returns
from reference.series import CLAMP, Series, View, _mean_over_pairs, _median_rung, _units
from reference.window import _fold

HOUR, DAY = 3600, 86_400


def _eight_bits(returns: np.ndarray) -> np.ndarray:
    fractions, exponents = np.frexp(np.abs(returns))
    return np.sign(returns) * np.ldexp(np.floor(256 * fractions + 0.5), exponents - 8)


class Days:
    """Of a market in which no instrument stays forgotten once it has opened."""

    def __init__(self, returns: Returns) -> None:
        self.returns, self.step = returns, returns.rules.step
        self.bar = max(60, self.step)
        self.day_of: dict[int, int] = {}
        self.size: dict[int, int] = {}
        self.bars: dict[int, dict[int, np.ndarray]] = {}
        self._usual: dict[int, tuple[int, int]] = {}
        start = last = None
        for version, row in returns.by_version.items():
            if not row.any() or version in returns.after_hours:
                continue
            if start is None or (version - last >= 4 * HOUR and version - start >= 16 * HOUR):
                start = version
            start, last = start + (version - start) // DAY * DAY, version
            listed = int((returns.joined <= version).sum())
            size = max(1, 1000 * int(np.minimum(np.abs(row), CLAMP).sum()) // listed)
            self.day_of[version], self.size[version] = start, size
            bars = self.bars.setdefault(start, defaultdict(lambda: np.zeros(3, np.int64)))
            bars[-(-version // self.bar)] += [size, np.count_nonzero(row), 1]

    def last_open(self, version: int) -> int:
        return max(v for v in self.day_of if v <= version) if version not in self.size else version

    def past_days(self, version: int) -> list[int]:
        return [start for start in self.bars if start < self.day_of[self.last_open(version)]][-5:]

    def _size_on(self, start: int, version: int) -> int:
        for shift in HOUR, -HOUR:
            if (self.day_of[version] - start - shift + 120) % DAY <= 240:
                then = version - shift
                break
        else:
            then = version
        first = (start - 1) // self.bar * self.bar + 1
        at, bars = -(-(first + (then - first) % DAY) // self.bar), self.bars[start]
        for width in range(900 // self.bar + 1):
            near = [bars[n] for n in range(at - width, at + width + 1) if n in bars]
            sizes, moves, steps = np.sum(near, 0) if near else (0, 0, 0)
            if moves >= 200:
                break
        return int(sizes // steps) if steps else 0

    def usual(self, version: int) -> tuple[int, int]:
        """The usual size, and the number of days behind it."""
        version = self.last_open(version)
        if version not in self._usual:
            sizes = [size for d in self.past_days(version) if (size := self._size_on(d, version))]
            self._usual[version] = int(np.median(sizes)) if sizes else 0, len(sizes)
        return self._usual[version]

    def scale(self, version: int | None) -> int:
        return (self.usual(version)[0] or self.size[version]) if version in self.size else 0

    def move_sd(self, group: dict[str, Any], version: int, view: View) -> float | None:
        """Of a result that has `move_days`."""
        series, horizon = Series(self.returns, version, view), view.horizon
        members = series.columns(group["members"])
        own = np.array([self.scale(place) for place in series.places], float)
        known = np.flatnonzero(own)
        own = own[known[np.minimum(np.searchsorted(known, range(len(own))), len(known) - 1)]]
        scales = np.array([
            np.sqrt(np.mean(own[max(0, t + 1 - horizon):t + 1] ** 2)) for t in range(len(own))
        ])
        if "rests_on" in group and self.size.get(version, 0) < 2 * self.usual(version)[0]:
            if np.mean(2 * scales <= scales[series.places.index(group["rests_on"])]) > 0.5:
                return None
        scaled = series.units[:, members].sum(1) / scales
        is_new = np.arange(series.size) >= series.size - 3 * horizon
        counts = is_new | series.steps[:, members].any(1) | (not group.get("warming_up"))
        before = scaled[counts & ~is_new]
        if len(before) < 9 * horizon:
            return None
        shares = scales**2 / (scales[counts] ** 2).sum() - 1 / counts.sum()
        excess = max(0, (scaled**2 * shares)[is_new].sum()) * min(1, 10 / len(members))
        sums = (scaled[::-horizon][:3] - before.mean()).cumsum()
        return max(sums / np.sqrt((before.var(ddof=1) + excess) * np.array([1, 2, 3])), key=abs)

    def remembered(self, version: int) -> list[int]:
        """Of a market that is too small to be thinned."""
        period, days = max(10, 600 // self.step), self.past_days(version)
        return [
            v for v, day in self.day_of.items()
            if day in days and (v // self.step - period // 3) % period < 10
        ]

    def correlation(self, members: Sequence[str], version: int, view: View) -> float | None:
        versions, back = self.remembered(version), range(view.horizon)
        have = set(versions)
        ends = [v for v in versions if all(v - k * self.step in have for k in back)]
        if len(ends) < 30:
            return None
        if self.step < 60 and len(ends) > 512:
            ends = [ends[i * len(ends) // 512] for i in range(512)]
        steps = np.clip([[self.returns.at(v - k * self.step) for v in ends] for k in back],
                        -CLAMP, CLAMP)
        sample = sorted(members, key=lambda symbol: _fold(symbol.encode()))[:64]
        columns = [self.returns.symbols.index(member) for member in sample]
        series = np.clip(_eight_bits(steps[:, :, columns]).sum(0), -CLAMP, CLAMP)
        if view.robust:
            caps = np.array([3 * _median_rung(x) for x in series.T])
            series = np.clip(series, -caps, caps)
        units = _units(series, steps.sum((0, 2)) * view.market_neutral)
        units = units[:, units.any(0)]
        return _mean_over_pairs(units) if units.shape[1] > max(1, len(columns) / 2) else None

    def check(self, result: dict[str, Any], view: View) -> None:
        """Raises AssertionError unless the JSON `result` has these figures."""
        version = result["version"]
        days = len({self.day_of[v] for v in self.remembered(version)})
        assert result.get("usual_days", 0) == days, f"{version}: {days} days are remembered"
        assert result.get("move_days", 0) == self.usual(version)[1], f"{version}: other move_days"
        for group in result["groups"]:
            usual = self.correlation(group["members"], version, view)
            figures = [("usual_correlation", usual, 0.00055)]
            if "move_days" in result:
                figures.append(("move_sd", self.move_sd(group, version, view), 0.0051))
            for name, true, slack in figures:
                is_right = name not in group if true is None else abs(group[name] - true) <= slack
                assert is_right, f"{version}, {group}: {name} is {true}"
