"""A book's gains and the rules on them, as spec/arithmetic.md defines them.

Tables have a row for each version. Their days begin at one time, and lie within one UTC date.
"""

import numpy as np
import pandas as pd

DAY = 86_400
REARM_STEPS = 30


def changes(prices: pd.DataFrame, step: int, max_gap: int = 10) -> tuple[pd.DataFrame, ...]:
    """Returns and gaps as money counts them. A price is stamped one step before its version."""
    before = prices.ffill().shift()
    stamps = prices.notna().mul(prices.index - step, axis=0).where(prices.notna()).ffill().shift()
    sizes = (2e7 * (prices - before) / (prices + before)).round().fillna(0) / 1e7
    is_recent = stamps.ge(prices.index - max_gap * step, axis=0)
    of_earlier_price = (1e7 * sizes / (1 - sizes / 2)).round().clip(upper=1e9) / 1e7
    returns = sizes.where(sizes.abs() <= 0.1, of_earlier_price)
    return returns.where(is_recent, 0), of_earlier_price.where(~is_recent, 0)


def held(versions: pd.Index, symbols: pd.Index, trades: dict[int, dict]) -> pd.DataFrame:
    """`trades` has new values, by the first version that they count for."""
    values = pd.DataFrame.from_dict(trades, orient="index", dtype=float).sort_index().ffill()
    return values.reindex(versions, method="ffill").reindex(columns=symbols).fillna(0)


def in_last(table: pd.DataFrame, seconds: int) -> pd.DataFrame:
    """Each row with those of less than so many seconds before it."""
    total = np.vstack([np.zeros(table.shape[1]), table.cumsum()])
    first = table.index.searchsorted(table.index - seconds, side="right")
    return pd.DataFrame(total[1:] - total[first], table.index, table.columns)


def pooled(sizes: pd.DataFrame, moves: pd.DataFrame) -> pd.DataFrame:
    """Each bar's size, with its neighbours' until they have 200 moves or are 15 minutes away.

    The tables have a row for each day, and a column for each time of day.
    """
    times = sizes.columns.to_numpy()
    result = pd.DataFrame(np.nan, sizes.index, sizes.columns)
    for away in range(900, -1, -60):
        near = (abs(times[:, None] - times) <= away).astype(float)
        total, steps, moved = (it.fillna(0).astype(float).to_numpy() @ near
                               for it in (sizes, sizes > 0, moves))
        mean = total / np.where(steps > 0, steps, np.nan)
        result = result.mask((moved >= 200) | (away == 900), mean)
    return result


def scales(returns: pd.DataFrame, listed: pd.Series | None = None) -> pd.Series:
    """The usual size of a return at each version of minute bars, or on the first day its own.

    `listed` counts the instruments, if those are not all the columns.
    """
    sizes = returns.clip(-0.1, 0.1).abs().sum(axis=1)
    sizes /= returns.shape[1] if listed is None else listed
    days, times = np.divmod(sizes.index, DAY)
    table = sizes.where(sizes > 0).set_axis([days, times]).unstack()
    moves = (returns != 0).sum(axis=1).set_axis([days, times]).unstack().where(table > 0)
    usual = pooled(table, moves).rolling(5, min_periods=1).median().shift().fillna(table).stack()
    return usual.reindex(zip(days, times)).set_axis(sizes.index).where(sizes > 0, 0)


def deviations(
    returns: pd.DataFrame, books: pd.DataFrame, seconds: int, listed: pd.Series | None = None
) -> pd.DataFrame:
    """Each book's gain over so many seconds, in deviations. `books` has a column for each."""
    scale, days = scales(returns, listed), returns.index // DAY
    scaled = (returns.clip(-0.1, 0.1) @ books).div(scale, axis=0)
    variances = pd.DataFrame(0.0, returns.index, books.columns)
    for number, day in enumerate(days.unique()):
        earlier = days.isin(days.unique()[max(0, number - 5):number]) & (scale > 0)
        if number > 0:
            variances[days == day] = np.outer(scale[days == day] ** 2, scaled[earlier].var(ddof=0))
    variances = in_last(variances, seconds)
    return in_last(returns @ books, seconds) / np.sqrt(variances.where(variances > 1e-3))


def alerts(is_over: pd.DataFrame, step: int) -> list[tuple[int, str]]:
    """The versions and books at which a breach begins."""
    found = []
    for book in is_over:
        versions = is_over.index[is_over[book]]
        is_news = np.diff(versions, prepend=0) > REARM_STEPS * step
        found += [(int(version), book) for version in versions[is_news]]
    return sorted(found)
