"""Times /v1/pnl, and the main job with and without books' gains.

    python3 bench/end_to_end/gains.py --books 2000

It starts a cluster on this machine, with books that are older than the market's history. Then it
takes turns: once nothing asks about gains, and once two rules cover every book while a risk manager
and some desks ask each second. It prints a line of JSON for the first questions and for each turn.
"""

import argparse
import contextlib
import csv
import json
import random
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import load
from books import summary
from commands import BINARY, Comove, Json, running
from desks import Api

RULES: dict[str, Json] = {
    "amount": {"when": "pnl", "steps": 30, "above": 1e6},
    "unusual": {"when": "pnl", "steps": 10, "deviations": 4},
}


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--binary", type=Path, default=BINARY)
    add("--port", type=int, default=7400)
    add("--searchers", type=int)
    add("--profile", default="desk")
    add("--history", type=int, default=600, help="seconds")
    add("--books", type=int, default=2000)
    add("--positions", type=int, default=500, help="in each book")
    add("--desks", type=int, default=20, help="each asks about one book")
    add("--screens", type=int, default=200)
    add("--turns", type=int, default=3, help="of each kind")
    add("--seconds", type=int, default=20, help="of a turn")
    return parser.parse_args()


def put_books(api: Api, names: Path, options: argparse.Namespace) -> None:
    with names.open() as file:
        symbols = [row["symbol"] for row in csv.DictReader(file)]

    def put(number: int) -> None:
        draw = random.Random(number)
        held = {symbol: draw.gauss(0, 1e5) for symbol in draw.sample(symbols, options.positions)}
        api.ask(f"/v1/books/book-{number}", "PUT", {"positions": held})

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(put, range(options.books)))


def time_ms(api: Api, query: str) -> float:
    start = time.monotonic()
    api.ask(f"/v1/pnl?{query}")
    return round(1e3 * (time.monotonic() - start), 1)


def keep_asking(api: Api, query: str, done: threading.Event) -> list[float]:
    millis = []
    while not done.wait(random.uniform(0.5, 1.5)):
        millis.append(time_ms(api, query))
    return millis


def take_turn(comove: Comove, api: Api, options: argparse.Namespace, has_gains: bool) -> Json:
    for name, rule in RULES.items():
        api.ask(f"/v1/rules/{name}", "PUT" if has_gains else "DELETE", rule if has_gains else None)
    desks = [f"book=book-{number}&every=60" for number in range(options.desks)]
    done = threading.Event()
    with ThreadPoolExecutor(1 + options.desks) as pool:
        asking = [pool.submit(keep_asking, api, query, done)
                  for query in (["limit=50", *desks] if has_gains else [])]
        try:
            screens = comove.json("screens", "--screens", options.screens, "--links", 2,
                                  "--seconds", options.seconds, "--warm-up", 2)[0]
        finally:
            done.set()
    report: Json = {"gains": has_gains, "latency_ms": screens["latency_ms"]}
    if has_gains:
        report["all_books_ms"] = summary(asking[0].result())
        report["one_book_ms"] = summary([ms for each in asking[1:] for ms in each.result()])
        report["faults"] = [it["fault"] for it in api.ask("/v1/rules")["rules"] if "fault" in it]
    return report


def main() -> None:
    options = parse_options()
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        comove = Comove(options.binary, folder / "data" / "cluster.toml")
        stack.enter_context(load.local_cluster(comove, options))
        gen = ["gen", "--profile", options.profile]
        names = folder / "names.csv"
        listing = ["--history", "0", "--seconds", "1", "--out", "-", "--names", str(names)]
        subprocess.run([options.binary, *gen, *listing], check=True, stdout=subprocess.DEVNULL)
        comove.run("status", "--wait", 60, "--expect", "up")
        api = Api(comove.cluster)
        put_books(api, names, options)
        stack.enter_context(running(comove.command(*gen, "--history", options.history)))
        comove.run("status", "--wait", 120, "--expect", "results")
        api.urls = api.urls[:1]
        past = api.ask("/v1/latest")["version"] - 5
        print(json.dumps({
            "first_of_one_book_ms": time_ms(api, "book=book-0"),
            "first_of_all_ms": time_ms(api, "limit=50"),
            "past_of_all_ms": time_ms(api, f"limit=50&to={past}"),
        }), flush=True)
        for has_gains in (False, True) * options.turns:
            print(json.dumps(take_turn(comove, api, options, has_gains)), flush=True)


if __name__ == "__main__":
    main()
