"""Days of minute bars, with loud mornings and with nights, and books on them."""

import numpy as np
import pandas as pd

from support.made_market import link, names_of, noise

STEP = 60
MINUTES = 120
FIRST_OPEN = 1_699_972_200


def trading_days(days, names=220):
    """Prices by version. The last name trades too seldom to have returns."""
    returns = noise(days * MINUTES, names)
    link(returns, slice(0, 10), 0.8)
    returns *= np.tile(3 + 12 / np.arange(1, MINUTES + 1) ** 0.5, days)[:, None]
    returns[::MINUTES] *= 5
    minutes = np.arange(days * MINUTES)
    versions = FIRST_OPEN + minutes // MINUTES * 86_400 + (1 + minutes % MINUTES) * STEP
    prices = pd.DataFrame(100 * np.exp(1e-4 * returns.cumsum(0)), versions, names_of(names))
    prices.iloc[minutes % 15 != 0, -1] = np.nan
    return prices.round(6)


def draw_books(symbols, count, seed=1):
    """A column for each."""
    draw = np.random.default_rng(seed)
    values = draw.integers(-(10**6), 10**6, (len(symbols), count))
    values *= draw.random(values.shape) < 0.2
    return pd.DataFrame(values, symbols, [f"book-{number:02}" for number in range(count)])


def write_books(path, books):
    rows = books.T.stack().rename_axis(["book", "symbol"]).rename("value")
    rows[rows != 0].to_csv(path)
    return path
