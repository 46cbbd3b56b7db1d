"""Has the second implementation check office.py's sampled list results against the log's quotes.

    python3 bench/end_to_end/recompute.py DIR/samples.json --cluster FILE

A large market has too many quotes for it. So it takes only the lists' own, which leaves out views
that need the whole market's return, and stops adding lists at --symbols.
"""

import argparse
import json
import subprocess
import sys
import tempfile
from pathlib import Path

from answers import TESTS
from commands import BINARY, Comove, Json

REACH_S = 400
"""More than any of those views looks back."""


def recompute(comove: Comove, samples: list[Json], most_symbols: int) -> int:
    """Returns how many results were checked. Raises if one is wrong."""
    symbols: set[str] = set()
    chosen = []
    for sample in samples:
        joined = symbols.union(sample["list"]["symbols"])
        if not sample["list"]["market_neutral"] and len(joined) <= most_symbols:
            symbols = joined
            chosen.append(sample)
    versions = [sample["version"] for sample in chosen]
    export = comove.command("export", "quotes", "--symbols", ",".join(symbols),
                            "--from", min(versions) - REACH_S, "--to", max(versions))
    with tempfile.NamedTemporaryFile("w") as file:
        json.dump(chosen, file)
        file.flush()
        with subprocess.Popen(export, stdout=subprocess.PIPE) as quotes:
            subprocess.run([sys.executable, "-m", "reference", file.name], stdin=quotes.stdout,
                           cwd=TESTS, check=True)
    return len(chosen)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("samples", type=Path)
    parser.add_argument("--binary", type=Path, default=BINARY)
    parser.add_argument("--cluster", type=Path, required=True)
    parser.add_argument("--symbols", type=int, default=2000)
    given = parser.parse_args()
    checked = recompute(Comove(given.binary, given.cluster), json.loads(given.samples.read_text()),
                        given.symbols)
    print(json.dumps({"recomputed": checked}))
