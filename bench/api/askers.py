"""Plays screens that ask about names or history, and prints how long the answers took.

Each screen has a connection of its own, and asks once in each period, at a moment of its own. Run
`comove screens` beside it to see what that does to the live stream.
"""

import argparse
import asyncio
import json
import random
import ssl
import time
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any
from urllib.parse import urlencode, urlsplit

KINDS = ("symbol", "group", "followers", "detail", "results", "csv", "sizes", "events")


@dataclass
class Tally:
    times_ms: list[float] = field(default_factory=list)
    statuses: Counter[int] = field(default_factory=Counter)
    received: int = 0


@dataclass
class Connection:
    """Just enough HTTP for a publisher, so that one process can play thousands."""

    reader: asyncio.StreamReader
    writer: asyncio.StreamWriter
    headers: str

    async def get(self, path: str, **query: object) -> tuple[int, bytes]:
        query = {name: value for name, value in query.items() if value != ""}
        self.writer.write(f"GET {path}?{urlencode(query)} HTTP/1.1\r\n{self.headers}\r\n".encode())
        head = await self.reader.readuntil(b"\r\n\r\n")
        length = int(head.partition(b"Content-Length: ")[2].split()[0])
        return int(head.split()[1]), await self.reader.readexactly(length)


class Dialer:
    def __init__(self, credentials: Path | None) -> None:
        self._tls, self._authorization = None, ""
        if credentials:
            self._tls = ssl.create_default_context(cafile=credentials / "authority.pem")
            token = (credentials / "view.token").read_text().strip()
            self._authorization = f"Authorization: Bearer {token}\r\n"

    async def connect(self, publisher: str, encoding: str) -> Connection:
        url = urlsplit(publisher)
        streams = await asyncio.open_connection(url.hostname, url.port, ssl=self._tls)
        headers = f"Host: {url.netloc}\r\nAccept-Encoding: {encoding}\r\n{self._authorization}"
        return Connection(*streams, headers)


def question(kind: str, version: int, result: Any, symbols: list[str]) -> tuple[str, Any]:
    group = random.choice(result["groups"])["id"]
    third = version - version % (3 * result["step"])
    longest = {"from": version - 119 * result["step"], "to": version}
    hour = {"from": version - 3599 * result["step"], "to": version}
    return {
        "results": ("/v1/results", longest),
        "csv": ("/v1/results", longest | {"format": "csv"}),
        "sizes": ("/v1/sizes", hour),
        "events": ("/v1/events", hour),
        "symbol": ("/v1/related", {"version": version, "symbol": random.choice(symbols)}),
        "group": ("/v1/related", {"version": version, "group": group}),
        "followers": (f"/v1/results/{third}/followers", {"base": third - 3 * result["step"]}),
        "detail": (f"/v1/results/{version}/groups/{group}", {}),
    }[kind]


async def play(options: argparse.Namespace) -> dict[str, Any]:
    dialer, tally = Dialer(options.credentials), Tally()
    watcher = await dialer.connect(options.url, "identity")
    publishers = json.loads((await watcher.get("/v1/cluster"))[1])["publishers"]
    symbols = json.loads((await watcher.get("/v1/symbols", view=options.view))[1])["active"]
    latest = json.loads((await watcher.get("/v1/latest", view=options.view))[1])
    start = time.monotonic() + options.warm_up
    end = start + options.seconds

    async def screen(number: int) -> None:
        await asyncio.sleep(random.uniform(0, options.warm_up / 2))
        connection = await dialer.connect(publishers[number % len(publishers)], "gzip")
        phase = 0 if options.together else random.uniform(0, options.every)
        while True:
            await asyncio.sleep((phase - time.monotonic()) % options.every)
            if (asked := time.monotonic()) > end:
                return
            back = random.randint(0, options.back) if number < options.browsing else 0
            version = latest["version"] - back * latest["step"]
            path, query = question(random.choice(options.kinds), version, latest, symbols)
            status, body = await connection.get(path, view=options.view, **query)
            if asked >= start:
                tally.times_ms.append(1000 * (time.monotonic() - asked))
                tally.statuses[status] += 1
                tally.received += len(body)

    screens = asyncio.gather(*map(screen, range(options.screens)))
    while not screens.done():
        await asyncio.sleep(0.25)
        status, body = await watcher.get("/v1/latest", view=options.view)
        latest = json.loads(body) if status == 200 else latest
    await screens
    times = sorted(tally.times_ms)
    shares = {"p50": 0.5, "p90": 0.9, "p99": 0.99, "worst": 1}
    return {
        "statuses": tally.statuses,
        "mean_bytes": tally.received // len(times),
        "ms": {name: round(times[int(at * (len(times) - 1))], 1) for name, at in shares.items()},
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url", help="of any publisher")
    parser.add_argument("--credentials", type=Path, help="the cluster's folder of them")
    parser.add_argument("--view", default="", help="the first by default")
    parser.add_argument("--screens", type=int, default=200)
    parser.add_argument("--seconds", type=float, default=30)
    parser.add_argument("--warm-up", type=float, default=3)
    parser.add_argument("--every", type=float, default=1, help="seconds between questions")
    parser.add_argument("--together", action="store_true", help="all ask at the same moment")
    parser.add_argument("--kinds", nargs="+", choices=KINDS, default=["symbol"])
    parser.add_argument("--browsing", type=int, default=0, help="how many ask about the past")
    parser.add_argument("--back", type=int, default=300, help="each time up to this many steps ago")
    print(json.dumps(asyncio.run(play(parser.parse_args()))))


if __name__ == "__main__":
    main()
