"""Scores the residual view on real minute bars: alerts on the clean data, and planted unwinds.

    score.py build/comove FOLDER [--seeds 1 2 3] [--skip-days 5] [--only CSV] [-- REPLAY FLAGS]

FOLDER holds close_wide.csv.*: minute closes, with a column for each symbol. In an unwind, 20
random liquid names share a factor N(-0.5, 1) for 20 minutes, and half of them have it with the
other sign. A weak one is as large as a name's usual residual, and a strong one twice that. It is
found if an alert within 30 minutes has three of its names, and those are half of the members.
"""
import argparse
import json
import statistics
import subprocess
import tempfile
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import numpy.typing as npt
import pandas as pd

Alert = dict[str, Any]

STEP = pd.Timedelta(seconds=60)
NAMES = 20
MINUTES = 20
PATIENCE = 30
STRENGTHS = {"weak": 1, "strong": 2}


@dataclass
class Unwind:
    first_version: int
    signs: dict[str, int]


class Market:
    """One-step returns, with a row for each minute in which the market was open."""

    def __init__(self, folder: Path, only: Path | None):
        prices = pd.read_csv(next(folder.glob("close_wide.csv*")), index_col=0)
        if only:
            prices = prices[prices.columns.intersection(pd.read_csv(only).iloc[:, 0])]
        prices.index = pd.to_datetime(prices.index, utc=True)
        dates = prices.index.date
        before = prices.groupby(dates).ffill(limit=8).groupby(dates).shift(1)
        returns = np.log(prices / before).fillna(0).clip(-0.1, 0.1)
        self.returns = returns[(returns != 0).sum(axis=1) > 20]
        self.prices = prices
        self.day = pd.factorize(self.returns.index.date)[0]
        self.versions = (self.returns.index + STEP).astype("int64") // 10**9

    def usual_size(self) -> npt.NDArray[np.float64]:
        """The median over the five days before of the mean size of a return at that minute."""
        size = self.returns.abs().mean(axis=1)
        minute = size.groupby(self.day).cumcount().to_numpy()
        by_day = pd.Series(size.to_numpy(), [self.day, minute]).unstack()
        usual = by_day.rolling(5, min_periods=1).median().shift(1).fillna(by_day)
        return np.asarray(usual.to_numpy()[self.day, minute])

    def plant(self, strength: int, seed: int, skip_days: int) -> tuple[pd.DataFrame, list[Unwind]]:
        """The prices with four unwinds a day."""
        random = np.random.default_rng(seed)
        usual = self.usual_size()
        scaled = self.returns.to_numpy() / usual[:, None]
        market = np.column_stack([np.ones(len(scaled)), scaled.mean(axis=1)])
        residual = (scaled - market @ np.linalg.lstsq(market, scaled, rcond=None)[0]).std(axis=0)
        liquid = np.flatnonzero((scaled != 0).mean(axis=0) > 0.8)
        signs = np.repeat([-1, 1], NAMES // 2)
        returns = self.returns.copy()
        unwinds = []
        for day in range(skip_days, self.day.max() + 1):
            for part in np.array_split(np.flatnonzero(self.day == day)[10:], 4):
                first = part[random.integers(len(part) - PATIENCE - 15)]
                rows = slice(first, first + MINUTES)
                names = random.choice(liquid, NAMES, replace=False)
                factor = random.normal(-0.5, 1, MINUTES) * usual[rows]
                returns.iloc[rows, names] += np.outer(factor, strength * residual[names] * signs)
                unwinds.append(
                    Unwind(self.versions[first], dict(zip(returns.columns[names], signs))))
        added = (returns - self.returns).reindex(self.prices.index, fill_value=0)
        prices = self.prices.where(added == 0, self.prices.ffill())
        return prices * np.exp(added.cumsum()), unwinds


def alerts_in(prices: pd.DataFrame, options: argparse.Namespace) -> list[Alert]:
    with tempfile.NamedTemporaryFile(suffix=".csv") as file:
        prices.to_csv(file.name, float_format="%.6f")
        rule = json.dumps({"when": "crowd", "size": options.size})
        command = [options.comove, "replay", file.name, "--step", "60", "--residual",
                   "--rule", rule, "--json", *options.flags]
        output = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    return [json.loads(line) for line in output.splitlines()]


def minutes_to_find(unwind: Unwind, alerts: list[Alert]) -> int | None:
    for alert in alerts:
        minutes = (alert["version"] - unwind.first_version) // 60 + 1
        planted = len(unwind.signs.keys() & alert["members"])
        if 1 <= minutes <= PATIENCE and planted >= max(3, len(alert["members"]) / 2):
            return int(minutes)
    return None


def main() -> None:
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("comove")
    parser.add_argument("folder", type=Path)
    parser.add_argument("flags", nargs="*")
    parser.add_argument("--seeds", type=int, nargs="*", default=[1, 2, 3])
    parser.add_argument("--skip-days", type=int, default=5, help="These only feed the fit")
    parser.add_argument("--only", type=Path, help="Keep the symbols in its first column")
    parser.add_argument("--size", type=int, default=5)
    options = parser.parse_intermixed_args()

    market = Market(options.folder, options.only)
    days = market.day.max() + 1 - options.skip_days
    first = market.versions[market.day == options.skip_days][0]
    clean = [each for each in alerts_in(market.prices, options) if each["version"] >= first]
    print(f"clean: {len(clean)} alerts in {days} days, {len(clean) / days:.2f} a day")
    for name, strength in STRENGTHS.items():
        waits = []
        for seed in options.seeds:
            prices, unwinds = market.plant(strength, seed, options.skip_days)
            alerts = alerts_in(prices, options)
            waits += [minutes_to_find(unwind, alerts) for unwind in unwinds]
        if found := [minutes for minutes in waits if minutes]:
            print(f"{name}: {len(found)} of {len(waits)} found, {len(found) / len(waits):.1%}, "
                  f"after a median of {statistics.median(found)} minutes", flush=True)
        elif waits:
            print(f"{name}: none of {len(waits)} found")


if __name__ == "__main__":
    main()
