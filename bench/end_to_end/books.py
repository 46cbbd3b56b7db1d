"""Plays a firm's books, rules and trades beside the main job, and then crashes the market.

    python3 bench/end_to_end/books.py --books 1000
    python3 bench/end_to_end/books.py --books 0     # the same load without them

It starts a cluster on this machine. It prints one line of JSON, and then the p99 from close to
screen. An alert's delay counts from its version's close, so it includes the result's own.
"""

import argparse
import contextlib
import itertools
import json
import math
import os
import random
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import load
import traders
import usage
from answers import TESTS
from commands import BINARY, Comove, Json, running
from desks import Api
from traders import DESKS

WARM_UP_S = 3
CRASH_S = 12
NOTED = 200


def add_book_options(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--books", type=int, default=1000)
    add("--positions", type=int, default=1000, help="in the mean book")
    add("--trades", type=float, default=150, help="in a second")
    add("--margin", type=float, default=1.2, help="a rule's limit over its book's sensitivity")
    add("--rank-every", type=float, default=1, help="seconds between rankings of all books, or 0")
    add("--groups", type=int, default=10, help="of each sampled version, to check exposures to")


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
    add_book_options(parser)
    add("--views", type=int, default=100, help="list views of 200 names, for the second rules")
    add("--kill", action="store_true", help="kill a publisher in the middle of the windows")
    add("--screens", type=int, default=200)
    add("--set-up", type=int, default=25, help="seconds to make the books and rules")
    add("--seconds", type=int, default=60, help="windows to measure before the crash")
    return parser.parse_args()


class Webhook(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    posts: list[tuple[float, bytes]] = []

    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers["Content-Length"]))
        self.posts.append((time.time(), body))
        self.send_response_only(204)
        self.end_headers()

    @classmethod
    def alerts(cls) -> list[Json]:
        """Each once, with the `ms` from its close to its first arrival. An end is left out, as
        it is told 30 steps after its version."""
        found = {alert["id"]: alert | {"ms": 1e3 * (at - alert["version"])}
                 for at, body in cls.posts[::-1] for alert in json.loads(body)["alerts"]}
        return [alert for alert in found.values() if alert["kind"] != "ended"]


class Firm:
    """Each book has a rule on its sensitivity in the whole market, and one on moves in a list."""

    def __init__(self, api: Api, options: argparse.Namespace,
                 authority: Path | None = None) -> None:
        self.api, self.options, self.draw = api, options, random.Random(options.seed)
        self.market: list[str] = api.ask("/v1/symbols")["symbols"]
        tokens = [api.token_for(f"-{desk}") for desk in range(DESKS)] if api.token_for else []
        self.floor = traders.Floor(api.urls, authority, tokens, self.market, options.seed,
                                   options.books, options.positions)
        numbers = {*range(min(options.books, NOTED // 4)),
                   *self.draw.sample(range(options.books), min(options.books, NOTED))}
        self.changes = {f"book-{it}": [(0, 0, self.floor.book(it))] for it in sorted(numbers)}
        """Of the busiest books and a sample of the others."""
        self.trade_ms: list[float] = []
        self.ranking_ms: list[float] = []
        self.past_ranking_ms: list[float] = []

    def ranking(self, version: int, group: int, query: str = "") -> Json:
        return self.api.ask(f"/v1/results/{version}/groups/{group}/exposure{query}")

    def create(self, webhook: str) -> Json:
        start, numbers = time.monotonic(), range(self.options.books)
        positions = traders.put_all(self.floor, {f"books/book-{it}": None for it in numbers})
        loaded = time.monotonic()
        hook = {"kind": "webhook", "url": webhook, "secret": 16 * "s"}
        self.api.ask("/v1/destinations/hook", "PUT", hook)
        result = self.api.ask("/v1/latest")
        worst: dict[str, float] = {}
        for group in result["groups"]:
            for book in self.ranking(result["version"], group["id"])["books"]:
                worst[book["name"]] = max(worst.get(book["name"], 0), abs(book["gain_per_sd"]))
        ranked = time.monotonic()
        rules: dict[str, Json] = {}
        for number in numbers:
            name, view = f"book-{number}", f"list-{number % self.options.views}"
            rules[f"risk-{number}"] = {"when": "sensitivity", "book": name,
                                       "above": self.options.margin * worst[name]}
            rules[f"move-{number}"] = {"when": "move", "view": view, "above": 5}
        probes = [f"probe-{second}" for second in range(self.options.seconds)]
        traders.put_all(self.floor, {f"books/{name}": {"positions": {}} for name in probes})
        rules |= {name: {"when": "share", "book": name, "above": 0.25} for name in probes}
        traders.put_all(self.floor, {f"rules/{name}": rule | {"to": ["hook"]}
                                     for name, rule in rules.items()})
        return {"positions": positions, "books_s": round(loaded - start, 1),
                "ten_rankings_s": round(ranked - loaded, 1),
                "rules_s": round(time.monotonic() - ranked, 1)}

    def keep_trading(self, done: threading.Event) -> None:
        self.trade_ms, changes = traders.trade(self.floor, self.options.trades, {*self.changes},
                                               done.wait)
        for name, change in changes:
            self.changes[name].append(change)

    def keep_probing(self, done: threading.Event) -> None:
        """About once a second, has one more book buy up the largest group."""
        for second in range(self.options.seconds):
            if done.wait(self.draw.uniform(0.5, 1.3)):
                return
            positions = dict.fromkeys(self.api.ask("/v1/latest")["groups"][0]["members"], 1)
            self.api.ask(f"/v1/books/probe-{second}", "PATCH", {"positions": positions})

    def keep_ranking(self, done: threading.Event) -> None:
        """Ranks all books, in turn as they are and as they were up to five minutes ago."""
        first = self.api.ask("/v1/latest")["version"]
        for millis in itertools.cycle((self.ranking_ms, self.past_ranking_ms)):
            if not self.options.rank_every or done.wait(self.options.rank_every):
                return
            result = self.api.ask("/v1/latest")
            if millis is self.past_ranking_ms:
                then = self.draw.randint(max(first, result["version"] - 300),
                                         max(first, result["version"] - 120))
                result = self.api.ask(f"/v1/results/{then}?or_earlier=true")
            start = time.monotonic()
            self.ranking(result["version"], result["groups"][0]["id"], "?limit=50")
            millis.append(1e3 * (time.monotonic() - start))

    def jobs(self) -> list[Callable[[threading.Event], None]]:
        return [self.keep_trading, self.keep_probing, self.keep_ranking]

    def timings(self) -> Json:
        return {"trade_ms": summary(self.trade_ms), "ranking_ms": summary(self.ranking_ms),
                "past_ranking_ms": summary(self.past_ranking_ms)}

    def record(self, versions: list[int]) -> Json:
        """What reference.books checks: the noted books' exposure to each group of the versions."""
        samples = [self.ranking(result["version"], group["id"]) | {"members": group["members"]}
                   for version in versions
                   for result in [self.api.ask(f"/v1/results/{version}?or_earlier=true")]
                   for group in result["groups"][:self.options.groups]]
        for sample in samples:
            sample["books"] = [book for book in sample["books"] if book["name"] in self.changes]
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


def kill_a_publisher(nodes: list[Json], after_s: float) -> None:
    time.sleep(after_s)
    os.kill([node for node in nodes if node["role"] == "publisher"][-1]["pid"], signal.SIGKILL)


def measure(comove: Comove, options: argparse.Namespace, webhook: str, crash: int) -> Json:
    comove.run("watch", "--count", 1)
    firm = Firm(Api(comove.cluster), options)
    traders.put_all(firm.floor, {f"views/list-{it}": {"symbols": firm.draw.sample(firm.market, 200)}
                                 for it in range(options.views)})
    report: Json = {"books": options.books} | (firm.create(webhook) if options.books else {})
    print(json.dumps(report), file=sys.stderr)
    nodes = comove.json("status", "--wait", 60, "--expect", "quotes")
    if (spare := crash - 2 - options.seconds - WARM_UP_S - time.time()) < 0:
        sys.exit("the books were not made in time; give a longer --set-up")
    time.sleep(spare)
    done = threading.Event()
    with ThreadPoolExecutor(5) as pool:
        working = [pool.submit(job, done) for job in (firm.jobs() if options.books else ())]
        if options.kill:
            working.append(pool.submit(kill_a_publisher, nodes, options.seconds / 2))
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
        report |= firm.timings()
        if options.groups:
            report["reference"] = firm.check(comove, [screens["from"], screens["to"], crash + 5])
    return report


def main() -> None:
    options = parse_options()
    with contextlib.ExitStack() as stack:
        hook = stack.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), Webhook))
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
