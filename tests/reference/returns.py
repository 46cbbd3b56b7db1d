"""From a CSV of quotes to the one-step returns of every version."""

from dataclasses import dataclass, field
from decimal import Decimal

import numpy as np
import pandas as pd

SECOND = 10**9
NEVER = -(2**62)
LONGEST_HOLIDAY_S = 14 * 86_400


@dataclass(frozen=True)
class Rules:
    step: int = 1
    window: int = 300
    min_moves: int = 20
    max_gap: int = 10
    max_spread_e4: int = 1000
    groups: int = 10
    min_size: int = 3
    trading_time: bool = False


@dataclass
class Returns:
    """Arrays are by symbol, and dicts by the versions that a quote counts for."""

    rules: Rules
    symbols: list
    joined: np.ndarray
    by_version: dict
    quoted_at: dict
    changes: dict = field(default_factory=dict)  # As `by_version`, with the gaps too.
    after_hours: set = field(default_factory=set)

    def at(self, version):
        return self.by_version.get(version, np.zeros(len(self.symbols), np.int64))


def one_step(a, b):
    size = (4 * 10**7 * abs(b - a) + (b + a)) // (2 * (b + a))
    return size * (1 if b > a else -1)


def _nanos(column):
    """Billionths, cut and not rounded. Each distinct text is converted once."""
    values = [int(Decimal(text) * SECOND) for text in column.cat.categories]
    return np.array([max(-1, min(v, 10**18)) for v in values], np.int64)[column.cat.codes]


def _usable(bid, ask, rules):
    plausible = (0 < bid) & (bid <= ask) & (ask < 10**18)
    spread, total = np.where(plausible, ask - bid, 0), np.where(plausible, ask + bid, 1)
    # Split so that no product passes 2^63: this is floor(max_spread_e4 * total / 20000).
    whole, rest = np.divmod(total, 20_000)
    widest = whole * rules.max_spread_e4 + rest * rules.max_spread_e4 // 20_000
    return plausible & (spread <= widest)


def _last_quotes(table):
    return table.sort_values("ts", kind="stable").drop_duplicates(
        ["version", "symbol"], keep="last"
    )


def _reduce(chunk, rules):
    if "version" in chunk:
        chunk = chunk[chunk.version.notna()]
        version = chunk.version.to_numpy(np.int64)
    else:
        version = (chunk.ts.to_numpy() // (rules.step * SECOND) + 1) * rules.step
    bid, ask = _nanos(chunk.bid), _nanos(chunk.ask)
    ts = np.where(_usable(bid, ask, rules), chunk.ts, NEVER)
    table = {"version": version, "symbol": chunk.symbol.array, "ts": ts, "price": bid + ask}
    return _last_quotes(pd.DataFrame(table)).astype({"symbol": str})


def read_closing_quotes(source, rules):
    """The quotes that can set a price, from ts (epoch ns), symbol, bid, ask and perhaps version."""
    chunks = pd.read_csv(
        source,
        dtype={"ts": np.int64, "symbol": "category", "bid": "category", "ask": "category"},
        keep_default_na=False,
        na_values={"version": [""]},
        chunksize=2_000_000,
    )
    return pd.concat(_reduce(chunk, rules) for chunk in chunks)


def read_returns(source, rules=Rules()):
    return returns_from(read_closing_quotes(source, rules), rules)


def returns_from(closing_quotes, rules, splits=()):
    """A split is a symbol, a time in ns, and the new and old shares. A symbol has one at most."""
    quotes = _last_quotes(closing_quotes)
    quotes["column"], symbols = pd.factorize(quotes.symbol, sort=True)
    joined = quotes.groupby("column").version.min().to_numpy()
    result = Returns(rules, list(symbols), joined, {}, {})

    splits = {symbols.get_loc(symbol): split for symbol, *split in splits}
    price = np.zeros(len(symbols), np.int64)
    stamped = np.full(len(symbols), NEVER)
    for version, rows in quotes.groupby("version", sort=True):
        rows = rows[(rows.ts > NEVER) & (rows.ts >= stamped[rows.column])]
        changes = np.zeros(len(symbols), np.int64)
        shut_from = next(reversed(result.by_version), version) + rules.step
        aged_to = min(version, shut_from) if rules.step == 86_400 else version
        oldest = (aged_to - rules.max_gap * rules.step) * SECOND
        for column, b, ts in zip(rows.column.tolist(), rows.price.tolist(), rows.ts.tolist()):
            if a := int(price[column]):
                if column in splits and stamped[column] < splits[column][0] <= ts:
                    _, shares, per = splits[column]
                    a = (2 * a * per + shares) // (2 * shares)
                changes[column] = one_step(a, b)
        result.changes[int(version)] = changes
        result.by_version[int(version)] = np.where(stamped >= oldest, changes, 0)
        price[rows.column] = rows.price
        stamped[rows.column] = rows.ts
        result.quoted_at[int(version)] = stamped.copy()
    result.after_hours = set(_after_hours(result.by_version))
    return result


def _after_hours(by_version):
    """The versions in which only a few instruments moved, in a market that is closed."""
    breadths, stragglers = [], set()
    for version, returns in by_version.items():
        if not (movers := np.flatnonzero(returns).tolist()):
            continue
        recent = [n for v, n in breadths[-300:] if v >= version - LONGEST_HOLIDAY_S]
        rank = max(3, len(recent) // 10)
        usual = sorted(recent)[-rank] if len(recent) >= rank else 0
        stragglers.update(movers)
        if len(stragglers) <= min(usual // 10, 20 + usual // 100):
            yield version
        else:
            breadths.append((version, len(movers)))
            stragglers = set()
