"""How many instruments each version has, as spec/arithmetic.md says that they come and go."""

import numpy as np
import pandas as pd

from reference.returns import NEVER


def count_instruments(record, returns):
    """By version, up to the last that a quote counts for."""
    quotes, step = record.closing_quotes, record.rules.step
    columns = pd.Index(returns.symbols).get_indexer(quotes.symbol)
    rows_by_version, is_usable = quotes.groupby("version").indices, quotes.ts.to_numpy() > NEVER
    listed, priced = np.zeros((2, len(returns.symbols)), bool)
    quoted_at = np.zeros(len(returns.symbols), np.int64)
    counts = {}
    for version in range(min(rows_by_version), max(rows_by_version) + 1, step):
        rows = rows_by_version.get(version, np.zeros(0, int))
        listed[columns[rows]], quoted_at[columns[rows]] = True, version
        priced[columns[rows[is_usable[rows]]]] = True
        # Every move comes from a quote, so one with no quote within the reach has no move there.
        era = record.era(version)
        patience = np.where(priced, max(era.reach(), era.rules.max_gap), era.rules.max_gap)
        listed &= quoted_at > version - patience * step
        priced &= listed
        counts[version] = int(listed.sum())
    return counts
