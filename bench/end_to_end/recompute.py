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


def run_reference(comove: Comove, module: str, record: object, symbols: set[str],
                  samples: list[Json]) -> bytes:
    """Returns what the module prints. Raises if it finds a wrong answer."""
    versions = [sample["version"] for sample in samples]
    export = comove.command("export", "quotes", "--symbols", ",".join(symbols),
                            "--from", min(versions) - REACH_S, "--to", max(versions))
    with tempfile.NamedTemporaryFile("w") as file:
        json.dump(record, file)
        file.flush()
        with subprocess.Popen(export, stdout=subprocess.PIPE) as quotes:
            return subprocess.check_output([sys.executable, "-m", module, file.name],
                                           stdin=quotes.stdout, cwd=TESTS)


def those_that_fit(needs: list[set[str]], most_symbols: int) -> tuple[list[int], set[str]]:
    """The places of some of `needs`, and their symbols. The smallest is taken in any case."""
    places = [min(range(len(needs)), key=lambda place: len(needs[place]))]
    symbols = needs[places[0]]
    for place, needed in enumerate(needs):
        if place != places[0] and len(symbols | needed) <= most_symbols:
            symbols = symbols | needed
            places.append(place)
    return places, symbols


def recompute(comove: Comove, samples: list[Json], most_symbols: int) -> int:
    """Returns how many results were checked. Raises if one is wrong."""
    samples = [sample for sample in samples if not sample["list"]["market_neutral"]]
    places, symbols = those_that_fit([{*it["list"]["symbols"]} for it in samples], most_symbols)
    chosen = [samples[place] for place in places]
    run_reference(comove, "reference", chosen, symbols, chosen)
    return len(chosen)


def exposures(comove: Comove, record: Json, most_symbols: int) -> Json:
    """Checks some books of office.py's books.json against some of its groups."""
    books = list(record["books"].items())
    held = [{symbol for *_, positions in changes for symbol in positions} for _, changes in books]
    places, symbols = those_that_fit(held, most_symbols * 2 // 3)
    groups, members = those_that_fit([{*it["members"]} for it in record["samples"]],
                                     most_symbols // 3)
    samples = [record["samples"][place] for place in groups]
    chosen = {"books": dict(books[place] for place in places), "samples": samples}
    printed = run_reference(comove, "reference.books", chosen, symbols | members, samples)
    return dict(json.loads(printed))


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
