"""Plays a firm's books, rules and trades beside the main job, and then crashes the market.

    python3 bench/end_to_end/books.py --books 1000
    python3 bench/end_to_end/books.py --books 0     # the same load without them

It starts a cluster on this machine. It prints one line of JSON, and then the p99 from close to
screen. An alert's delay counts from its version's close, so it includes the result's own.
"""

import argparse
import contextlib
import json
import math
import random
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

import load
import usage
from answers import TESTS
from commands import BINARY, Comove, Json, running
from desks import Api

WARM_UP_S = 3
CRASH_S = 12


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--binary", type=Path, default=BINARY)
    add("--port", type=int, default=7400)
    add("--searchers", type=int)
    add("--profile", default="desk")
    add("--seed", type=int, default=1)
    add("--gen", default="", help="further flags for the generator, as in --gen='--tails 4'")
    add("--books", type=int, default=1000)
    add("--positions", type=int, default=1000, help="in the mean book")
    add("--trades", type=float, default=50, help="in a second")
    add("--views", type=int, default=100, help="list views of 200 names, for the second rules")
    add("--screens", type=int, default=200)
    add("--set-up", type=int, default=25, help="seconds to make the books and rules")
    add("--seconds", type=int, default=60, help="windows to measure before the crash")
    return parser.parse_args()


class Webhook(BaseHTTPRequestHandler):
    posts: list[tuple[float, bytes]] = []

    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers["Content-Length"]))
        self.posts.append((time.time(), body))
        self.send_response_only(204)
        self.end_headers()

    @classmethod
    def alerts(cls) -> list[Json]:
        """Each once, with the `ms` from its close to its first arrival."""
        found = {alert["id"]: alert | {"ms": 1e3 * (at - alert["version"])}
                 for at, body in cls.posts[::-1] for alert in json.loads(body)["alerts"]}
        return list(found.values())


class Firm:
    """Each book has a rule on its loss in the whole market, and one on moves in a list view."""

    def __init__(self, api: Api, options: argparse.Namespace) -> None:
        self.api, self.options, self.draw = api, options, random.Random(options.seed)
        self.market: list[str] = api.ask("/v1/symbols")["symbols"]
        self.changes: dict[str, list[tuple[int, int, Json]]] = {}
        """By book: the revision, first version and positions of each."""
        self.trade_ms: list[float] = []
        self.ranking_ms: list[float] = []

    def put_all(self, bodies: dict[str, Json]) -> None:
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda path: self.api.ask(f"/v1/{path}", "PUT", bodies[path]), bodies))

    def value(self) -> float:
        return round(self.draw.lognormvariate(12, 1) * self.draw.choice((1, 1, -1)), 2)

    def ranking(self, version: int, group: int, query: str = "") -> Json:
        return self.api.ask(f"/v1/results/{version}/groups/{group}/exposure{query}")

    def create(self, webhook: str) -> None:
        for number in range(self.options.books):
            size = 20 + round(self.options.positions * self.draw.lognormvariate(-0.25, 0.7))
            held = self.draw.sample(self.market, min(size, len(self.market)))
            self.changes[f"book-{number}"] = [(0, 0, {symbol: self.value() for symbol in held})]
        self.put_all({f"books/{name}": {"positions": it[0][2]}
                      for name, it in self.changes.items()})
        self.put_all({"destinations/hook": {"kind": "webhook", "url": webhook, "secret": 16 * "s"}})
        result = self.api.ask("/v1/latest")
        worst: dict[str, float] = {}
        for group in result["groups"]:
            for book in self.ranking(result["version"], group["id"])["books"]:
                worst[book["name"]] = max(worst.get(book["name"], 0), abs(book["gain_per_sd"]))
        rules: dict[str, Json] = {}
        for number, name in enumerate(self.changes):
            view = f"list-{number % self.options.views}"
            rules[f"loss-{number}"] = {"when": "loss", "book": name, "above": 1.2 * worst[name]}
            rules[f"move-{number}"] = {"when": "move", "view": view, "above": 5}
        probes = [f"probe-{second}" for second in range(self.options.seconds)]
        self.put_all({f"books/{name}": {"positions": {}} for name in probes})
        rules |= {name: {"when": "share", "book": name, "above": 0.25} for name in probes}
        self.put_all({f"rules/{name}": rule | {"to": ["hook"]} for name, rule in rules.items()})

    def trade(self, name: str, positions: Json) -> None:
        start = time.monotonic()
        book = self.api.ask(f"/v1/books/{name}", "PATCH", {"positions": positions})
        self.trade_ms.append(1e3 * (time.monotonic() - start))
        self.changes[name].append((book["revision"], book["first_version"], positions))

    def keep_trading(self, done: threading.Event) -> None:
        """The books' shares of the trades follow Zipf's law."""
        names = list(self.changes)
        weights = [1 / rank for rank in range(1, len(names) + 1)]
        trades = []
        with ThreadPoolExecutor(128) as pool:
            while not done.wait(self.draw.expovariate(self.options.trades)):
                change = {self.draw.choice(self.market): self.value()}
                trades.append(pool.submit(self.trade, self.draw.choices(names, weights)[0], change))
        for trade in trades:
            trade.result()

    def keep_probing(self, done: threading.Event) -> None:
        """About once a second, ranks all books, and has one more buy up the largest group."""
        for second in range(self.options.seconds):
            if done.wait(self.draw.uniform(0.5, 1.3)):
                return
            result, start = self.api.ask("/v1/latest"), time.monotonic()
            self.ranking(result["version"], result["groups"][0]["id"], "?limit=50")
            self.ranking_ms.append(1e3 * (time.monotonic() - start))
            positions = dict.fromkeys(result["groups"][0]["members"], 1)
            self.api.ask(f"/v1/books/probe-{second}", "PATCH", {"positions": positions})

    def record(self, versions: list[int]) -> Json:
        """What reference.books checks: every book's exposure to every group of those versions."""
        samples = [self.ranking(result["version"], group["id"]) | {"members": group["members"]}
                   for version in versions
                   for result in [self.api.ask(f"/v1/results/{version}?or_earlier=true")]
                   for group in result["groups"]]
        return {"books": self.changes, "samples": samples}

    def check(self, comove: Comove, versions: list[int]) -> Json:
        """Raises if the second implementation disagrees with any book's exposure."""
        with tempfile.NamedTemporaryFile("w") as file:
            json.dump(self.record(versions), file)
            file.flush()
            with subprocess.Popen(comove.command("export", "quotes"), stdout=subprocess.PIPE) as it:
                command = [sys.executable, "-m", "reference.books", file.name]
                printed = subprocess.check_output(command, stdin=it.stdout, cwd=TESTS)
        return dict(json.loads(printed))


def summary(millis: list[float]) -> Json:
    ordered = sorted(millis) or [0]
    return {"count": len(millis)} | {
        name: round(ordered[math.ceil(share * len(ordered)) - 1], 1)
        for name, share in (("p50", 0.5), ("p99", 0.99), ("worst", 1))
    }


def alert_figures(first: int, crash: int) -> Json:
    alerts = [alert for alert in Webhook.alerts() if alert["version"] >= first]
    raised = [alert for alert in alerts if "group" in alert]
    crashed = [it for it in raised if it["version"] >= crash and it["kind"] != "share"]
    return {
        "alert_ms": summary([it["ms"] for it in raised if it["version"] < crash]),
        "crash_alert_ms": summary([it["ms"] for it in crashed]),
        "rules_fired": Counter({it["rule"]: it["kind"] for it in crashed}.values()),
        "by_second": sorted(Counter(it["version"] - crash for it in crashed).items()),
        "interrupted": Counter(alert["reason"] for alert in alerts if "reason" in alert),
    }


def measure(comove: Comove, options: argparse.Namespace, webhook: str, crash: int) -> Json:
    comove.run("watch", "--count", 1)
    firm = Firm(Api(comove.cluster), options)
    firm.put_all({f"views/list-{number}": {"symbols": firm.draw.sample(firm.market, 200)}
                  for number in range(options.views)})
    start = time.monotonic()
    if options.books:
        firm.create(webhook)
    report: Json = {"books": options.books, "creating_s": round(time.monotonic() - start, 1)}
    nodes = comove.json("status", "--wait", 60, "--expect", "quotes")
    if (spare := crash - 2 - options.seconds - WARM_UP_S - time.time()) < 0:
        sys.exit("the books were not made in time; give a longer --set-up")
    time.sleep(spare)
    done = threading.Event()
    with ThreadPoolExecutor(3) as pool:
        jobs = (firm.keep_trading, firm.keep_probing) if options.books else ()
        working = [pool.submit(job, done) for job in jobs]
        try:
            playing = pool.submit(comove.json, "screens", "--screens", options.screens, "--links",
                                  2, "--seconds", options.seconds, "--warm-up", WARM_UP_S)
            used = usage.watch(nodes, options.seconds)
            screens = playing.result()[0]
            if options.books:
                time.sleep(max(0, crash + CRASH_S - time.time()))
        finally:
            done.set()
        for job in working:
            job.result()
    report |= {key: screens[key] for key in ("latency_ms", "disagreements")}
    report["cores_and_mb"] = {role: (used[role]["cores"], used[role]["memory_mb"][-1])
                              for role in ("gateway", "publisher")}
    if options.books:
        report["waiting"] = firm.api.ask("/v1/destinations/hook")["waiting"]
        report |= alert_figures(screens["from"], crash)
        report |= {"trade_ms": summary(firm.trade_ms), "ranking_ms": summary(firm.ranking_ms)}
        report["positions"] = sum(len(each[0][2]) for each in firm.changes.values())
        report["reference"] = firm.check(comove, [screens["from"], screens["to"], crash + 5])
    return report


def main() -> None:
    options = parse_options()
    with contextlib.ExitStack() as stack:
        hook = stack.enter_context(HTTPServer(("127.0.0.1", 0), Webhook))
        threading.Thread(target=hook.serve_forever, daemon=True).start()
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        comove = Comove(options.binary, folder / "data" / "cluster.toml")
        stack.enter_context(load.local_cluster(comove, options))
        comove.run("status", "--wait", 60, "--expect", "up")
        start, calm_s = int(time.time()) + 1, options.set_up + WARM_UP_S + options.seconds + 2
        gen = ["gen", "--profile", options.profile, "--seed", options.seed, "--start", start]
        gen += ["--crash", "--crash-at", calm_s, *options.gen.split()]
        stack.enter_context(running(comove.command(*gen)))
        report = measure(comove, options, f"http://127.0.0.1:{hook.server_port}", start + calm_s)
    print(json.dumps(report | {"profile": options.profile, "seed": options.seed}))
    print("p99", report["latency_ms"]["p99"] or math.inf, "ms")
    if report["disagreements"]:
        sys.exit("wrong answers")


if __name__ == "__main__":
    main()
