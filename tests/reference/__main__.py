"""Usage: comove export quotes ... | python3 -m reference RESULTS.json [FOLDER]

Checks a list of results, with the default settings, against the quotes. Each is of a plain view,
or has the definition of its list view under "list". The folder is given the symbols, and their
returns up to the last result.
"""

import json
import sys
from pathlib import Path

import numpy as np

from reference import Rules, View, Window, read_returns
from reference.lists import ListWindow, view_of

results = json.loads(Path(sys.argv[1]).read_text())
returns = read_returns(sys.stdin.buffer, Rules(step=results[0]["step"]))
for result in results:
    if own := result.get("list"):
        ListWindow(returns, result["version"], view_of(own), own["symbols"]).check(result)
    else:
        Window(returns, result["version"], View(result["threshold"])).check(result)
for folder in map(Path, sys.argv[2:]):
    versions = range(min(returns.by_version), max(result["version"] for result in results) + 1)
    np.array([returns.at(version) for version in versions], np.int32).tofile(folder / "returns.i32")
    (folder / "symbols.json").write_text(json.dumps(returns.symbols))
