"""Usage: comove export quotes ... | python3 -m reference.books RECORD.json

Checks the exposures that bench/end_to_end/books.py has sampled, in a view with default settings.
"""

import json
import sys
from pathlib import Path

import numpy as np
import pandas as pd

from reference import read_returns

record = json.loads(Path(sys.argv[1]).read_text())
returns = read_returns(sys.stdin.buffer)
column = {symbol: at for at, symbol in enumerate(returns.symbols)}


def held_at(version):
    held = np.zeros((len(record["books"]), len(column)))
    for row, changes in zip(held, record["books"].values()):
        for _, since, positions in sorted(changes, key=lambda change: change[0]):
            if since <= version:
                row[[column[symbol] for symbol in positions]] = list(positions.values())
    return held


books = {version: held_at(version) for version in {it["version"] for it in record["samples"]}}
errors = []
for sample in record["samples"]:
    version, members = sample["version"], [column[symbol] for symbol in sample["members"]]
    steps = range(version - returns.rules.window + 1, version + 1)
    series = np.clip([returns.at(step) for step in steps], -1e6, 1e6) / 1e7
    series -= series.mean(axis=0)
    group, held = series[:, members].mean(axis=1), books[version]
    expected = pd.DataFrame({
        "net": held[:, members].sum(axis=1),
        "gross": abs(held[:, members]).sum(axis=1),
        "share": abs(held[:, members]).sum(axis=1) / abs(held).sum(axis=1),
        "gain_per_sd": group.std(ddof=1) * held @ (group @ series / (group @ group)),
    }, record["books"])
    given = pd.DataFrame(sample["books"]).set_index("name").loc[expected.index, expected.columns]
    np.testing.assert_allclose(given, expected, rtol=1e-9, atol=1e-5)
    errors += list(abs(given - expected).max(axis=1))
print(json.dumps({"exposures": len(errors), "largest_difference": max(errors)}))
