"""Plays a firm's list views, screens and changes over any market, and checks sampled results.

    python3 bench/end_to_end/firm.py --profile desk --views 1000 --screens 2000 --seconds 120

It starts a cluster on this machine, or uses the empty one that --cluster names, which has no
credentials. It prints one line of JSON, and then the p99 from close to screen.
"""

import argparse
import contextlib
import json
import math
import random
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import load
import usage
from answers import TESTS
from commands import BINARY, Comove, Json, running

# With these, 1,000 lists hold about 100 million pairs.
MEDIAN_SIZE, SPREAD, SIZES = 100, 1.43, (20, 2000)
KINDS: list[tuple[int, Json]] = [
    (50, {}),
    (25, {"market_neutral": True, "threshold": 0.3}),
    (10, {"robust": True}),
    (5, {"window": 60, "threshold": 0.6}),
    (5, {"horizon": 5, "window": 200, "threshold": 0.5}),
    (5, {"emerging": True}),
]


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--binary", type=Path, default=BINARY)
    add("--cluster", type=Path, help="a running cluster with an empty log")
    add("--port", type=int, default=7400, help="for a cluster on this machine")
    add("--searchers", type=int, help="for a cluster on this machine")
    add("--profile", default="desk")
    add("--seed", type=int, default=1)
    add("--gen", default="", help="further flags for the generator, as in --gen='--tails 4'")
    add("--views", type=int, default=1000)
    add("--screens", type=int, default=2000)
    add("--links", type=int, default=2, help="publishers that each screen listens to at once")
    add("--changes", type=float, default=30, help="views changed, made or dropped in a minute")
    add("--seconds", type=int, default=60, help="windows to measure")
    add("--warm-up", type=int, default=10, help="seconds for the screens to connect")
    add("--reference", type=int, default=20, help="results to recompute from the exported quotes")
    return parser.parse_args()


class Api:
    """The cluster's publishers, taken at random."""

    def __init__(self, cluster: Path) -> None:
        nodes = tomllib.loads(cluster.read_text())["nodes"]
        first = next(node for node in nodes if node["role"] == "publisher")
        self.opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        self.urls = [f"http://{first['hosts'][0]}:{first['http_port']}"]
        self.urls = self.ask("/v1/cluster")["publishers"]

    def ask(self, path: str, method: str = "GET", body: Json | None = None) -> Json:
        """Asks again while the answer says that waiting will help."""
        data = json.dumps(body).encode() if body else None
        deadline = time.monotonic() + 60
        while True:
            request = urllib.request.Request(random.choice(self.urls) + path, data, method=method)
            try:
                with self.opener.open(request, timeout=30) as response:
                    return dict(json.loads(response.read() or "{}"))
            except urllib.error.HTTPError as error:
                if "Retry-After" not in error.headers or time.monotonic() > deadline:
                    raise RuntimeError(f"{method} {path}: {error.read().decode()}") from None
            time.sleep(0.05)


class Desks:
    """Makes and changes views, and remembers each definition."""

    def __init__(self, api: Api, seed: int) -> None:
        self.api, self.draw = api, random.Random(seed)
        self.market: list[str] = api.ask("/v1/symbols")["symbols"]
        self.definitions: dict[int, Json] = {}
        self.put_ms: list[float] = []
        self.first_result_ms: list[float] = []

    def body(self, rank: float) -> Json:
        size = MEDIAN_SIZE * math.exp(SPREAD * statistics.NormalDist().inv_cdf(rank))
        size = min(max(round(size), SIZES[0]), SIZES[1], len(self.market))
        weights, kinds = zip(*KINDS)
        kind: Json = self.draw.choices(kinds, weights)[0]
        return kind | {"symbols": self.draw.sample(self.market, size)}

    def put(self, name: str, body: Json) -> Json:
        start = time.monotonic()
        view = self.api.ask(f"/v1/views/{name}", "PUT", body)
        self.put_ms.append(1e3 * (time.monotonic() - start))
        self.definitions[view["definition"]] = view
        return view

    def create(self, count: int) -> list[str]:
        ranks = self.draw.sample([(place + 0.5) / count for place in range(count)], count)
        bodies = {f"list-{number}": self.body(rank) for number, rank in enumerate(ranks)}
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(self.put, bodies, bodies.values()))
        return list(bodies)

    def put_and_await(self, name: str, body: Json) -> None:
        start = time.monotonic()
        definition = self.put(name, body)["definition"]
        while self.api.ask(f"/v1/latest?view={name}")["definition"] != definition:
            if time.monotonic() - start > 60:
                raise RuntimeError(f"{name} has no result of its new definition")
            time.sleep(0.02)
        self.first_result_ms.append(1e3 * (time.monotonic() - start))

    def keep_changing(self, names: list[str], a_minute: float, done: threading.Event) -> None:
        """In turn: changes a view that may be watched, makes another, and drops that."""
        start, turn = time.monotonic(), 0
        while a_minute and not done.wait(start + (turn + 1) * 60 / a_minute - time.monotonic()):
            body = self.body(self.draw.uniform(0.01, 0.99))
            if turn % 3 == 2:
                self.api.ask(f"/v1/views/passing-{turn - 1}", "DELETE")
            else:
                self.put_and_await(f"passing-{turn}" if turn % 3 else self.draw.choice(names), body)
            turn += 1


def watched(names: list[str], screens: int, draw: random.Random) -> list[str]:
    """A view for each screen. Half take the views in turn, and half follow Zipf's law."""
    weights = [1 / rank for rank in range(1, len(names) + 1)]
    views = [names[screen % len(names)] for screen in range(screens // 2)]
    return draw.sample(views + draw.choices(names, weights, k=screens - len(views)), screens)


def summary(millis: list[float]) -> Json:
    worst = round(max(millis, default=0), 1)
    return {"count": len(millis), "p50": round(statistics.median(millis or [0]), 1), "worst": worst}


def check(comove: Comove, samples: list[Json]) -> None:
    """Raises if the second implementation disagrees with a sampled result."""
    with tempfile.NamedTemporaryFile("w") as file:
        json.dump(samples, file)
        file.flush()
        with subprocess.Popen(comove.command("export", "quotes"), stdout=subprocess.PIPE) as export:
            command = [sys.executable, "-m", "reference", file.name]
            subprocess.run(command, stdin=export.stdout, cwd=TESTS, check=True)


def measure(comove: Comove, options: argparse.Namespace) -> tuple[Json, list[Json]]:
    """The report, and sampled results with their definitions."""
    comove.run("watch", "--count", 1)
    api = Api(comove.cluster)
    desks = Desks(api, options.seed)
    start = time.monotonic()
    names = desks.create(options.views)
    creating_s = round(time.monotonic() - start, 1)
    pairs = sum(math.comb(view["size"], 2) for view in desks.definitions.values())

    nodes = comove.json("status", "--wait", 60)
    screens = ["screens", "--screens", options.screens, "--links", options.links]
    screens += ["--seconds", options.seconds, "--warm-up", options.warm_up]
    screens += ["--view", *watched(names, options.screens, desks.draw)]
    done = threading.Event()
    with ThreadPoolExecutor(2) as pool:
        playing = pool.submit(comove.json, *screens)
        changing = pool.submit(desks.keep_changing, names, options.changes, done)
        try:
            time.sleep(options.warm_up)
            used = usage.watch(nodes, options.seconds)
            report = playing.result()[0]
        finally:
            done.set()
        changing.result()

    samples: list[Json] = []
    for name in desks.draw.choices(names, k=options.reference):
        version = desks.draw.randint(report["from"], report["to"])
        result = api.ask(f"/v1/results/{version}?view={name}&or_earlier=true")
        samples.append(result | {"list": desks.definitions[result["definition"]]})
    report |= {
        "list_views": len(names),
        "pairs": pairs,
        "creating_s": creating_s,
        "put_ms": summary(desks.put_ms),
        "first_result_ms": summary(desks.first_result_ms),
        "sampled": len(samples),
        "proven": sum(sample["proven"] for sample in samples),
        "usage": used,
    }
    return report, samples


def main() -> None:
    options = parse_options()
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        comove = Comove(options.binary, options.cluster or folder / "data" / "cluster.toml")
        if not options.cluster:
            stack.enter_context(load.local_cluster(comove, options))
        comove.run("status", "--wait", 60)
        gen = ["gen", "--json", "--profile", options.profile, "--seed", options.seed]
        with running(comove.command(*gen, *options.gen.split())) as feed:
            report, samples = measure(comove, options)
            feed.send_signal(signal.SIGINT)
            report["ack_p99_ms"] = json.loads(feed.communicate()[0].splitlines()[-1])["ack_p99_ms"]
        print(json.dumps(report | {"profile": options.profile, "seed": options.seed}), flush=True)
        if samples:
            check(comove, samples)
    print("p99", report["latency_ms"]["p99"] or math.inf, "ms")
    if report["disagreements"]:
        sys.exit("wrong answers")


if __name__ == "__main__":
    main()
