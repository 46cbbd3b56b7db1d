"""The share of a view's groups that fail: their market-neutral mean correlation over the next hour
is under 0.15.

Usage: outliers.py CLOSE_WIDE.csv.gz [replay's flags...]
"""

import sys
from pathlib import Path

import numpy as np

from market import BARS_A_DAY, Market

market = Market.read(Path(sys.argv[1]))
column = {symbol: i for i, symbol in enumerate(market.symbols)}


def fails(members: list[str], bar: int) -> bool:
    ahead = market.returns[bar + 1:bar + 61]
    fit = np.c_[np.ones(len(ahead)), ahead.sum(1)]
    series = ahead[:, [column[member] for member in members]]
    series = series - fit @ np.linalg.lstsq(fit, series, rcond=None)[0]
    series /= np.maximum(np.linalg.norm(series, axis=0), 1e-12)
    return bool((series.T @ series)[np.triu_indices(len(members), 1)].mean() < 0.15)


results = market.replay(market.returns, 0, len(market.seconds) - 1, sys.argv[2:])
by_version = {result["version"]: result for result in results}
for name, minutes in ("first hour", (30, 45, 60)), ("later", (120, 200, 300)):
    bars = [day + minute for day in range(0, len(results), BARS_A_DAY) for minute in minutes]
    groups = [(group, bar) for bar in bars for group in by_version[market.version(bar)]["groups"]]
    failed = [fails(group["members"], bar) for group, bar in groups]
    marked = sum("rests_on" in group for group, _ in groups)
    print(f"{name}: {np.mean(failed):.1%} of {len(groups)} groups fail; {marked} rest on one step")
