"""A firm's desks, which make, watch and change list views over HTTP."""

import csv
import http.client
import itertools
import json
import math
import random
import ssl
import statistics
import threading
import time
import tomllib
import urllib.error
import urllib.request
from collections.abc import Callable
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
PATIENCE_S = 5
CALLERS = 8


class Api:
    """The cluster's publishers, taken at random from those that have not failed lately."""

    def __init__(self, cluster: Path, token_for: Callable[[str], str] | None = None) -> None:
        """With credentials, `token_for` gives the token of whoever asks for a path."""
        file = tomllib.loads(cluster.read_text())
        first = next(node for node in file["nodes"] if node["role"] == "publisher")
        authority = cluster.parent / file["credentials"]["authority"] if token_for else None
        tls = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=authority))
        self.opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), tls)
        self.token_for = token_for
        self.shunned_until: dict[str, float] = {}
        scheme = "https" if token_for else "http"
        self.urls = [f"{scheme}://{first['hosts'][0]}:{first['http_port']}"]
        self.urls = self.ask("/v1/cluster")["publishers"]

    def ask(self, path: str, method: str = "GET", body: Json | None = None) -> Json:
        """Asks again while there is no answer, or one that says that waiting will help."""
        data = json.dumps(body).encode() if body else None
        headers = {"Authorization": f"Bearer {self.token_for(path)}"} if self.token_for else {}
        deadline = time.monotonic() + 60
        while (now := time.monotonic()) < deadline:
            sound = [url for url in self.urls if self.shunned_until.get(url, 0) < now]
            url = random.choice(sound or self.urls)
            request = urllib.request.Request(url + path, data, headers, method=method)
            try:
                with self.opener.open(request, timeout=PATIENCE_S) as response:
                    return dict(json.loads(response.read() or "{}"))
            except urllib.error.HTTPError as error:
                failure = error.read().decode()
                if error.code != 503 and "Retry-After" not in error.headers:
                    break
            except (OSError, http.client.HTTPException) as error:
                failure = str(error)
                self.shunned_until[url] = time.monotonic() + 4 * PATIENCE_S
            time.sleep(0.05)
        raise RuntimeError(f"{method} {path}: {failure}")


def watched(names: list[str], screens: int, draw: random.Random) -> list[str]:
    """A view for each screen. Half take the views in turn, and half follow Zipf's law."""
    weights = [1 / rank for rank in range(1, len(names) + 1)]
    views = [names[screen % len(names)] for screen in range(screens // 2)]
    views += draw.choices(names, weights, k=screens - len(views))
    return draw.sample(views, screens)


class Desks:
    """Makes and changes views, and remembers each definition."""

    def __init__(self, api: Api, listings: Path, seed: int) -> None:
        self.api, self.draw = api, random.Random(seed)
        self.sectors: dict[str, list[str]] = {}
        with listings.open() as file:
            for row in csv.DictReader(file):
                self.sectors.setdefault(row["sector"], []).append(row["symbol"])
        self.market = [symbol for sector in self.sectors.values() for symbol in sector]
        self.names: list[str] = []
        self.definitions: dict[int, Json] = {}
        self.put_ms: list[float] = []
        self.first_result_ms: list[float] = []
        self.turns = itertools.count()

    def body(self, rank: float) -> Json:
        """Half of the lists are whole sectors, and so are dense."""
        size = round(MEDIAN_SIZE * math.exp(SPREAD * statistics.NormalDist().inv_cdf(rank)))
        size = min(max(size, SIZES[0]), SIZES[1])
        pools = list(self.sectors.values()) if self.draw.random() < 0.5 else [self.market]
        symbols: list[str] = []
        for pool in self.draw.sample(pools, len(pools)):
            symbols += self.draw.sample(pool, min(len(pool), size - len(symbols)))
        weights, kinds = zip(*KINDS)
        kind: Json = self.draw.choices(kinds, weights)[0]
        return kind | {"symbols": symbols}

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
        with ThreadPoolExecutor(CALLERS) as pool:
            for made in [pool.submit(self.put, *view) for view in views]:
                made.result()
        self.names += [name for name, _ in views]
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

    def result(self, name: str, version: int) -> Json:
        """With the definition that it used."""
        result = self.api.ask(f"/v1/results/{version}?view={name}&or_earlier=true")
        return result | {"list": self.definitions[result["definition"]]}
