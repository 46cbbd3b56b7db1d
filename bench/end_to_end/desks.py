"""A firm's desks, which make, watch and change list views over HTTP."""

import csv
import itertools
import json
import math
import random
import statistics
import threading
import time
import tomllib
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from commands import Json

# With these, 1,000 lists hold about 100 million pairs.
MEDIAN_SIZE, SPREAD, SIZES = 100, 1.43, (20, 2000)
KINDS: list[tuple[int, Json]] = [
    (50, {}),
    (25, {"market_neutral": True, "threshold": 0.2}),
    (10, {"robust": True}),
    (5, {"window": 60, "threshold": 0.6}),
    (5, {"horizon": 5, "window": 200, "threshold": 0.5}),
    (5, {"emerging": True}),
]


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

    def __init__(self, api: Api, listings: Path, seed: int) -> None:
        self.api, self.draw = api, random.Random(seed)
        with listings.open() as file:
            self.sectors = {row["symbol"]: row["sector"] for row in csv.DictReader(file)}
        self.names: list[str] = []
        self.definitions: dict[int, Json] = {}
        self.put_ms: list[float] = []
        self.first_result_ms: list[float] = []
        self.turns = itertools.count()

    def body(self, rank: float) -> Json:
        """Half of the lists are whole sectors, and so are dense."""
        size = MEDIAN_SIZE * math.exp(SPREAD * statistics.NormalDist().inv_cdf(rank))
        symbols = self.draw.sample(list(self.sectors), len(self.sectors))
        if self.draw.random() < 0.5:
            order = {sector: self.draw.random() for sector in sorted(set(self.sectors.values()))}
            symbols.sort(key=lambda symbol: order[self.sectors[symbol]])
        weights, kinds = zip(*KINDS)
        kind: Json = self.draw.choices(kinds, weights)[0]
        return kind | {"symbols": symbols[: min(max(round(size), SIZES[0]), SIZES[1])]}

    def plan(self, count: int) -> list[tuple[str, Json]]:
        ranks = self.draw.sample([(place + 0.5) / count for place in range(count)], count)
        return [(f"list-{number}", self.body(rank)) for number, rank in enumerate(ranks)]

    def put(self, name: str, body: Json) -> Json:
        start = time.monotonic()
        view = self.api.ask(f"/v1/views/{name}", "PUT", body)
        self.put_ms.append(1e3 * (time.monotonic() - start))
        self.definitions[view["definition"]] = view
        return view

    def put_and_await(self, name: str, body: Json) -> None:
        start = time.monotonic()
        definition = self.put(name, body)["definition"]
        while self.api.ask(f"/v1/latest?view={name}")["definition"] != definition:
            if time.monotonic() - start > 60:
                raise RuntimeError(f"{name} has no result of its new definition")
            time.sleep(0.05)
        self.first_result_ms.append(1e3 * (time.monotonic() - start))

    def create_at_once(self, views: list[tuple[str, Json]]) -> None:
        for name, body in views:
            self.put(name, body)
            self.names.append(name)
        if views:
            self.api.ask(f"/v1/latest?view={self.names[-1]}")

    def create_over(self, views: list[tuple[str, Json]], seconds: float) -> None:
        """At even intervals, however long each takes."""
        start, made = time.monotonic(), []
        with ThreadPoolExecutor(64) as pool:
            for place, view in enumerate(views):
                time.sleep(max(0, start + seconds * place / len(views) - time.monotonic()))
                made.append(pool.submit(self.put_and_await, *view))
        for (name, _), each in zip(views, made):
            each.result()
            self.names.append(name)

    def keep_changing(self, a_minute: float, done: threading.Event) -> None:
        """In turn: changes a view that may be watched, makes another, and drops that."""
        while a_minute and not done.wait(self.draw.expovariate(a_minute / 60)):
            turn, body = next(self.turns), self.body(self.draw.uniform(0.001, 0.999))
            if turn % 3 == 0:
                self.put_and_await(self.draw.choice(self.names), body)
            elif turn % 3 == 1:
                self.put_and_await(f"passing-{turn}", body)
            else:
                self.api.ask(f"/v1/views/passing-{turn - 1}", "DELETE")

    def watched(self, screens: int) -> list[str]:
        """A view for each screen. Half take the views in turn, and half follow Zipf's law."""
        weights = [1 / rank for rank in range(1, len(self.names) + 1)]
        views = [self.names[screen % len(self.names)] for screen in range(screens // 2)]
        views += self.draw.choices(self.names, weights, k=screens - len(views))
        return self.draw.sample(views, screens)

    def result(self, name: str, version: int) -> Json:
        """With the definition that it used."""
        result = self.api.ask(f"/v1/results/{version}?view={name}&or_earlier=true")
        return result | {"list": self.definitions[result["definition"]]}
