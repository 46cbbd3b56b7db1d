"""Desks that load their books and trade in them, from several processes."""

import http.client
import json
import multiprocessing
import random
import secrets
import ssl
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from multiprocessing.synchronize import Event
from pathlib import Path
from urllib.parse import urlsplit

import numpy as np

from commands import Json

DESKS = 50
PROCESSES = 4
CALLERS = 8
"""In each process, as things are loaded."""
PATIENCE_S = 3
Change = tuple[int, int, Json]
"""A book's revision, the first version that it counts for, and the positions that it set."""


@dataclass
class Floor:
    """All that another process needs. Book N belongs to desk N % DESKS."""

    urls: list[str]
    authority: Path | None
    tokens: list[str]
    market: list[str]
    seed: int
    books: int
    positions: int

    def book(self, number: int) -> Json:
        draw = np.random.default_rng([self.seed, number])
        size = 20 + round((self.positions - 20) * draw.lognormal(-0.245, 0.7))
        size = min(size, len(self.market))
        values = np.round(draw.lognormal(12, 1, size) * draw.choice((1, 1, -1), size), 2)
        held = draw.choice(len(self.market), size, replace=False)
        return dict(zip(map(self.market.__getitem__, held.tolist()), values.tolist()))


class Line:
    """One connection, which moves to another publisher when its own fails."""

    def __init__(self, floor: Floor) -> None:
        self.floor = floor
        self.tls = ssl.create_default_context(cafile=floor.authority) if floor.authority else None
        self.connection = self.dial()

    def dial(self, shunned: str = "") -> http.client.HTTPConnection:
        self.url = random.choice([url for url in self.floor.urls if url != shunned] or [shunned])
        place = urlsplit(self.url).netloc
        if self.tls:
            return http.client.HTTPSConnection(place, timeout=PATIENCE_S, context=self.tls)
        return http.client.HTTPConnection(place, timeout=PATIENCE_S)

    def send(self, desk: int, method: str, path: str, body: Json) -> Json:
        tokens, text, deadline = self.floor.tokens, json.dumps(body), time.monotonic() + 60
        headers = {"Authorization": f"Bearer {tokens[desk % DESKS]}"} if tokens else {}
        while time.monotonic() < deadline:
            try:
                self.connection.request(method, f"/v1/{path}", text, headers)
                response = self.connection.getresponse()
                failure = response.read().decode()
                if response.status < 300:
                    return dict(json.loads(failure))
                if "Retry-After" not in response.headers:
                    break
            except (OSError, http.client.HTTPException) as error:
                failure = str(error)
            self.connection.close()
            self.connection = self.dial(self.url)
            time.sleep(0.05)
        raise RuntimeError(f"{method} {path}: {failure}")


def put_share(floor: Floor, things: list[tuple[str, Json | None]]) -> int:
    """A path ends with its number. With no body it is that book. Returns the positions."""

    def put(part: list[tuple[str, Json | None]]) -> int:
        line, positions = Line(floor), 0
        for path, body in part:
            number = int(path.rpartition("-")[2])
            answer = line.send(number, "PUT", path, body or {"positions": floor.book(number)})
            positions += answer.get("size", 0)
        return positions

    with ThreadPoolExecutor(CALLERS) as pool:
        return sum(pool.map(put, [things[start::CALLERS] for start in range(CALLERS)]))


def put_all(floor: Floor, things: dict[str, Json | None]) -> int:
    items = list(things.items())
    with multiprocessing.get_context("spawn").Pool(PROCESSES) as pool:
        shares = [(floor, items[start::PROCESSES]) for start in range(PROCESSES)]
        return sum(pool.starmap(put_share, shares))


def trade_at_desk(
    floor: Floor, desk: int, rate: float, noted: set[str], done: Event
) -> tuple[list[float], list[tuple[str, Change]]]:
    """The books' shares of all trades follow Zipf's law. Each batch has those that came during the
    last. Returns each trade's ms from its time to its confirmation, and the changes of `noted`."""
    draw, line, stream = random.Random(f"{floor.seed} {desk}"), Line(floor), secrets.token_hex(8)
    weights = 1 / np.arange(1, floor.books + 1)
    rate *= weights[desk::DESKS].sum() / weights.sum()
    names = [f"book-{number}" for number in range(desk, floor.books, DESKS)]
    sums = np.cumsum(weights[desk::DESKS]).tolist()
    millis: list[float] = []
    changes: list[tuple[str, Change]] = []
    due, sequence = time.monotonic() + draw.expovariate(rate), 0
    while True:
        time.sleep(min(0.2, max(0, due - time.monotonic())))
        if done.is_set():
            return millis, changes
        books: dict[str, Json] = defaultdict(dict)
        times: list[float] = []
        now = time.monotonic()
        while due <= now and len(times) < 5000:
            value = round(draw.lognormvariate(12, 1) * draw.choice((1, 1, -1)), 2)
            name = draw.choices(names, cum_weights=sums)[0]
            # Most trades are in names that the book has had before.
            is_new = draw.random() < 0.02
            own = random.Random(f"{name} {draw.randrange(floor.positions // 5 + 1)}")
            books[name][(draw if is_new else own).choice(floor.market)] = value
            times.append(due)
            due += draw.expovariate(rate)
        if not books:
            continue
        body = {"books": books, "stream": stream, "sequence": (sequence := sequence + 1)}
        answer = line.send(desk, "PATCH", "books", body)
        millis += [1e3 * (time.monotonic() - it) for it in times]
        changes += [(name, (answer["revision"], answer["first_version"], books[name]))
                    for name in books.keys() & noted]


def trade_at_desks(floor: Floor, desks: range, rate: float, noted: set[str], done: Event,
                   results: "multiprocessing.Queue[object]") -> None:
    try:
        with ThreadPoolExecutor(DESKS) as pool:
            found = pool.map(lambda desk: trade_at_desk(floor, desk, rate, noted, done), desks)
            results.put(list(found))
    except RuntimeError as error:
        results.put(error)


def trade(floor: Floor, rate: float, noted: set[str], wait: Callable[[], object]
          ) -> tuple[list[float], list[tuple[str, Change]]]:
    """Trades until `wait` returns."""
    context = multiprocessing.get_context("spawn")
    done, results = context.Event(), context.Queue()
    for first in range(PROCESSES):
        desks = range(first, min(DESKS, floor.books), PROCESSES)
        context.Process(target=trade_at_desks, args=(floor, desks, rate, noted, done, results),
                        daemon=True).start()
    wait()
    done.set()
    found = [results.get() for _ in range(PROCESSES)]
    for each in found:
        if isinstance(each, Exception):
            raise each
    return ([ms for each in found for millis, _ in each for ms in millis],
            [change for each in found for _, changes in each for change in changes])
