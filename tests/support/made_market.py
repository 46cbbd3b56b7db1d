"""Markets that are made from returns, with links, halts and nights put in where a test wants."""

import numpy as np
import pandas as pd

START = 1_700_000_000


def names_of(count):
    return [f"S{i:03}" for i in range(count)]


def noise(steps, names=300, seed=1):
    """Independent returns, in basis points."""
    return np.random.default_rng(seed).standard_normal((steps, names))


def link(returns, columns, correlation, since=0, until=None):
    own = returns[since:until, columns]
    shared = np.random.default_rng(columns.start + 100).standard_normal((len(own), 1))
    returns[since:until, columns] = correlation**0.5 * shared + (1 - correlation) ** 0.5 * own


def prices_of(returns):
    """A row a second from START, which is the version before the one that it counts for."""
    seconds = pd.RangeIndex(START, START + len(returns), name="time")
    return pd.DataFrame(100 * np.exp(1e-4 * returns.cumsum(0)), seconds, names_of(returns.shape[1]))


def write_quotes(path, prices):
    """In the form that the reference reads too. An empty cell is no quote."""
    rows = prices.rename_axis(index="ts", columns="symbol").stack().rename("bid").reset_index()
    rows.assign(ts=rows.ts * 10**9, ask=rows.bid).to_csv(path, index=False, float_format="%.9f")
    return path
