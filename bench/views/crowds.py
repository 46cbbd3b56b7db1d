"""How soon a view groups a planted crowd, and how often it shows one in untouched data.

Usage: crowds.py CLOSE_WIDE.csv.gz FIRST_DAY LAST_DAY CORRELATION [replay's flags...]
Days count from 1. The first day only fills the window, so FIRST_DAY is 2 or more.
"""

import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from market import BARS_A_DAY, Market

CROWD = 30
NOTICED = 10
PLANTINGS_A_DAY = 12
PATIENCE = 50

market = Market.read(Path(sys.argv[1]))
days = range(int(sys.argv[2]) - 1, int(sys.argv[3]))
correlation = float(sys.argv[4])
flags = ["--trading-time", "--effort", "0.2", "--threads", "1", *sys.argv[5:]]


def plant(start: int) -> tuple[float, float]:
    """Steps until ten of the crowd are in one group, and until an event names ten of them."""
    draw = np.random.default_rng(start)
    before = market.returns[start - 300:start]
    crowd = draw.choice(np.flatnonzero((before != 0).mean(0) > 0.85), CROWD, replace=False)
    shared, own = draw.standard_normal((PATIENCE, 1)), draw.standard_normal((PATIENCE, CROWD))
    returns = market.returns.copy()
    moves = correlation**0.5 * shared + (1 - correlation) ** 0.5 * own
    returns[start:start + PATIENCE, crowd] = before[:, crowd].std(0) * moves
    names = {market.symbols[i] for i in crowd}
    results = market.replay(returns, start - 5, start + PATIENCE - 1, flags)
    grouped = raised = np.inf
    for result in reversed(results):
        steps = (result["version"] - market.version(start)) // 60 + 1
        ids = [g["id"] for g in result["groups"] if len(names & set(g["members"])) >= NOTICED]
        grouped = steps if ids else grouped
        raised = steps if any(e["id"] in ids for e in result.get("events") or []) else raised
    return grouped, raised


offsets = np.linspace(15, BARS_A_DAY - PATIENCE, PLANTINGS_A_DAY).astype(int)
with ThreadPoolExecutor(4) as pool:
    span = days[0] * BARS_A_DAY, (days[-1] + 1) * BARS_A_DAY - 1
    untouched = pool.submit(market.replay, market.returns, *span, flags)
    starts = [day * BARS_A_DAY + int(offset) for day in days for offset in offsets]
    grouped, raised = np.array(list(pool.map(plant, starts))).T
results = untouched.result()
sizes = [len(result["groups"][0]["members"]) if result["groups"] else 0 for result in results]
print(
    f"steps to a group: median {np.median(grouped):.0f}, worst {grouped.max():.0f}, "
    f"within 25 in {(grouped <= 25).sum()} of {len(grouped)}; "
    f"event within 3 more in {(raised <= grouped + 3).sum()}; "
    f"untouched windows with {NOTICED} or more: {np.mean(np.array(sizes) >= NOTICED):.1%} "
    f"of {len(sizes)}"
)
