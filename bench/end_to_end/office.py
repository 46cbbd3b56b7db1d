"""Plays a firm's desks against a running cluster with credentials: views, books, rules and trades.

    comove gen --cluster FILE --profile stress --tails 4 --history 360 --start T --names NAMES
    python3 bench/end_to_end/office.py --cluster FILE --start T --names NAMES --out DIR --until 900

Each desk has its own token. Times are seconds after the market's --start, so that other machines
can play the screens (arrivals.py) and faults can strike by the same timetable. It prints a line of
JSON for each thing done, and leaves samples.json and books.json for tests/reference to check.
"""

import argparse
import json
import re
import threading
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from http.server import ThreadingHTTPServer
from pathlib import Path

import answers
from books import Firm, Webhook, add_book_options, summary
from commands import BINARY, Comove, Json
from desks import Api, Desks
from firm import MORNING_RATE, MORNING_SHARE
from traders import DESKS

COSTLIEST: Json = {"market_neutral": True, "robust": True, "threshold": 0.0001}
MOST_SYMBOLS = 10_000
COSTLY_S = 40


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--binary", type=Path, default=BINARY)
    add("--cluster", type=Path, required=True)
    add("--names", type=Path, required=True, help="as the generator wrote them")
    add("--out", type=Path, required=True, help="a folder for the samples")
    add("--start", type=int, required=True, help="the generator's")
    add("--until", type=int, required=True)
    add("--morning-at", type=int, help="when three fifths of the views are made, ten a second")
    add("--costly-at", type=int, help=f"when one desk makes the costliest view, for {COSTLY_S} s")
    add("--sample-at", type=int, nargs="*", default=[], help="versions whose answers are kept")
    add("--reference", type=int, default=20, help="list views to sample at each")
    add("--seed", type=int, default=1)
    add("--views", type=int, default=1000)
    add("--changes", type=float, default=30, help="views changed, made or dropped in a minute")
    add_book_options(parser)
    add("--probes", dest="seconds", type=int, default=300, help="alerts to provoke, one a second")
    add("--host", default="127.0.0.1", help="this machine, as the publishers call its webhook")
    add("--port", type=int, default=7390, help="the webhook's")
    return parser.parse_args()


def view_id(number: int) -> str:
    return f"list-{number}@token:desk-{number % DESKS}"


class Tokens:
    """What has a number in its name is that desk's. The risk office asks for all else."""

    def __init__(self, comove: Comove) -> None:
        def create(name: str, rights: str) -> str:
            return comove.run("tokens", "create", name, "--rights", f"read,{rights}").strip()

        self.risk = create("risk", "read_all_books,operate")
        self.desks = [create(f"desk-{number}", "create") for number in range(DESKS)]

    def __call__(self, path: str) -> str:
        number = re.search(r"-(\d+)", path)
        return self.desks[int(number[1]) % DESKS] if number else self.risk


class OpenDesks(Desks):
    """They share their views, since `comove screens` has one token for all its screens."""

    def put(self, name: str, body: Json) -> Json:
        return super().put(name, body | {"shares": ["everyone"]})


class Office:
    def __init__(self, options: argparse.Namespace) -> None:
        self.comove = comove = Comove(options.binary, options.cluster)
        self.options, self.api = options, Api(options.cluster, Tokens(comove))
        self.say("tokens")
        comove.run("status", "--expect", "results", "--wait", 180)
        comove.run("status", "--expect", "ready", "--wait", 180)
        self.desks = OpenDesks(self.api, options.names, options.seed)
        authority = tomllib.loads(options.cluster.read_text())["credentials"]["authority"]
        self.firm = Firm(self.api, options, options.cluster.parent / authority)
        self.say("ready")

    def say(self, done: str, **figures: object) -> None:
        at = round(time.time() - self.options.start, 1)
        print(json.dumps({"done": done, "at": at} | figures), flush=True)

    def say_of_views(self, done: str) -> None:
        desks = self.desks
        self.say(done, put_ms=summary(desks.put_ms), first_result_ms=summary(desks.first_result_ms))
        desks.put_ms, desks.first_result_ms = [], []

    def wait_until(self, second: int) -> None:
        time.sleep(max(0, self.options.start + second - time.time()))

    def make_views(self) -> None:
        views, morning = self.desks.plan(self.options.views), self.options.morning_at
        early = round(len(views) * (1 - MORNING_SHARE)) if morning else len(views)
        self.desks.create_at_once(views[:early])
        self.say_of_views("views")
        if morning:
            self.wait_until(morning)
            self.desks.create_over(views[early:], (len(views) - early) / MORNING_RATE)
            self.say_of_views("morning")

    def make_costliest(self) -> None:
        self.wait_until(self.options.costly_at)
        self.desks.put("costly-0", COSTLIEST | {"symbols": self.firm.market[:MOST_SYMBOLS]})
        self.api.ask("/v1/latest?view=costly-0")
        self.say("costliest")
        self.wait_until(self.options.costly_at + COSTLY_S)
        self.api.ask("/v1/views/costly-0", "DELETE")

    def work(self) -> None:
        options, firm, done = self.options, self.firm, threading.Event()
        with ThreadPoolExecutor(5) as pool:
            try:
                jobs = [pool.submit(self.desks.keep_changing, options.changes, done)]
                jobs += [pool.submit(self.make_costliest)] if options.costly_at else []
                if options.books:
                    self.say("books", **firm.create(f"http://{options.host}:{options.port}"))
                    jobs += [pool.submit(it, done) for it in firm.jobs()]
                self.wait_until(options.until)
            finally:
                done.set()
        self.say_of_views("changes")
        self.say("trades", **firm.timings())
        self.say("work", failures=[str(job.exception()) for job in jobs if job.exception()])

    def keep_samples(self) -> None:
        options, desks = self.options, self.desks
        versions = [options.start + second for second in options.sample_at]
        # An interruption's kind is followed by its reason.
        alerts = [[it["version"] - options.start, f"{it['kind']} {it.get('reason', '')}".strip(),
                   round(it["ms"])] for it in Webhook.alerts()]
        (options.out / "alerts.json").write_text(json.dumps(alerts))
        self.say("alerts", **{kind: summary([ms for _, own, ms in alerts if own == kind])
                              for kind in {kind for _, kind, _ in alerts}})
        samples = [desks.result(name, version) for version in versions
                   for name in desks.draw.sample(desks.names, options.reference)]
        (options.out / "samples.json").write_text(json.dumps(samples))
        (options.out / "books.json").write_text(json.dumps(self.firm.record(versions)))
        self.say("samples")

    def replay(self) -> None:
        """The whole market is too large for the second implementation."""
        for view in tomllib.loads(self.options.cluster.read_text())["views"]:
            name, same = view["name"], []
            for version in (self.options.start + second for second in self.options.sample_at):
                live = self.api.ask(f"/v1/results/{version}?view={name}")
                flags = ["--view", name, "--from", version, "--to", version, "--effort", 0.01]
                again = answers.replay(self.comove, *flags, "--stored-returns")[version]
                same.append(live.get("digest") == again["digest"])
            self.say("replay", view=name, same_digest=same)


def main() -> None:
    options = parse_options()
    with ThreadingHTTPServer((options.host, options.port), Webhook) as hook:
        threading.Thread(target=hook.serve_forever, daemon=True).start()
        office = Office(options)
        office.make_views()
        office.work()
        office.keep_samples()
        office.replay()


if __name__ == "__main__":
    main()
