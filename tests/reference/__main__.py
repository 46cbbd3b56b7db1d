"""Usage: comove export quotes ... | python3 -m reference RESULTS.json

Checks a list of results of a plain view, with the default settings, against the quotes.
"""

import json
import sys
from pathlib import Path

from reference import Rules, View, Window, read_returns

results = json.loads(Path(sys.argv[1]).read_text())
returns = read_returns(sys.stdin.buffer, Rules(step=results[0]["step"]))
for result in results:
    Window(returns, result["version"], View(result["threshold"])).check(result)
