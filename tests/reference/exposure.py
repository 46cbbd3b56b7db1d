"""Exposure and a group's move, as spec/arithmetic.md defines them."""

import numpy as np


def exposure(returns, members, positions, window, horizon=1, market_neutral=False):
    """`returns` is a table of clamped one-step returns as fractions, which ends at the version."""
    series = returns.rolling(horizon, min_periods=1).sum().iloc[-window:]
    group = series[members].mean(axis=1).to_numpy()
    if market_neutral:
        market = series.sum(axis=1).to_numpy()
        group = group - np.polyval(np.polyfit(market, group, 1), market)
    sd = group.std(ddof=1)
    betas = {s: np.cov(series[s], group)[0, 1] / sd**2 for s in positions if s in series}
    inside = [value for symbol, value in positions.items() if symbol in members]
    gross, book_gross = sum(map(abs, inside)), sum(map(abs, positions.values()))
    return {
        "sd_bp": 1e4 * sd,
        "net": sum(inside),
        "gross": gross,
        "share": gross / book_gross,
        "book_gross": book_gross,
        "gain_per_sd": sd * sum(positions[symbol] * beta for symbol, beta in betas.items()),
    }


def move_sd(returns, members, window, horizon=1):
    """Of a plain view."""
    series = returns[members].rolling(horizon, min_periods=1).sum().iloc[-window:]
    together = ((series - series.mean()) / series.std()).mean(axis=1).to_numpy()
    before, newest = together[: -3 * horizon], together[::-horizon][:3]
    moves = (newest - before.mean()).cumsum() / (before.std(ddof=1) * np.sqrt([1, 2, 3]))
    return max(moves, key=abs)


def one_step_returns(prices):
    """By version, from a table with a price for every second."""
    before = prices.shift()
    returns = (2e7 * (prices - before) / (prices + before)).round().fillna(0)
    return (returns.clip(-1e6, 1e6) / 1e7).set_axis(prices.index + 1)
