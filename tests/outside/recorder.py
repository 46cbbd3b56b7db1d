"""Feeds a cluster, and records what its producers are told and its screens are shown."""

import asyncio
import contextlib
import gc
import json
import random
import time
from dataclasses import dataclass, field

import source
from producer import LINK_ERRORS, Producer


@dataclass
class Record:
    sources: dict = field(default_factory=dict)  # Each line's quotes.
    moving: list = field(default_factory=list)  # The lines that windows depend on.
    producers: list = field(default_factory=list)
    screens: dict = field(default_factory=dict)  # Each one's (time, message) pairs.
    stalls: list = field(default_factory=list)  # When the recorder itself did not run.


def as_text(nanos):
    return f"{'-' * (nanos < 0)}{abs(nanos) // 10**9}.{abs(nanos) % 10**9:09}"


def as_row(quote):
    return f"{quote.time},{quote.symbol},{as_text(quote.bid)},{as_text(quote.ask)}\n"


class Command:
    """A twin that is `comove feed` behind a pipe. Only its exit says what it was told."""

    def __init__(self, binary, cluster, line, quotes):
        self.line, self.quotes = line, quotes
        self.arguments = [binary, "feed", "-", "--follow", "--numbered", "--twin", "today",
                          "--line", line, "--cluster", cluster.path]
        self.answered, self.refused, self.errors, self.ended = 0, set(), [], False

    async def run(self):
        pipe = asyncio.subprocess.PIPE
        process = await asyncio.create_subprocess_exec(*self.arguments, stdin=pipe, stdout=pipe,
                                                       stderr=pipe)
        said = asyncio.create_task(process.stderr.read())
        try:
            process.stdin.write(b"seq,ts,symbol,bid,ask\n")
            for quote in self.quotes:
                if (wait := quote.time / 1e9 - time.time()) > 0:
                    await asyncio.sleep(wait + 0.005)
                if process.returncode is None:
                    process.stdin.write(f"{quote.number},{as_row(quote)}".encode())
            process.stdin.close()
            if await process.wait():
                self.errors.append((await said).decode()[-400:])
            else:
                self.answered, self.ended = len(self.quotes), True
        finally:
            if process.returncode is None:
                process.kill()


def cast(binary, cluster, start, seconds, rate, seed):
    record, rng = Record(), random.Random(seed)

    def line(name, kind, rate=rate):
        record.sources[name] = kind(name, start, seconds, rate, rng)
        record.moving += [name] * (kind is source.moving)
        return record.sources[name]

    def stalls(now):
        return max(0.02, (now - start) % 40 - 33)

    for prefix in ["", *(site + "-" for site in cluster.sites())]:
        name = prefix + "plain"
        record.producers.append(Producer(cluster, name, line(name, source.moving), run_s=9))
        quotes = line(name := prefix + "twins", source.moving)
        record.producers += [
            Producer(cluster, name, source.lossy(quotes, rng.random(), 0.01), "today", True),
            Producer(cluster, name, source.lossy(quotes, rng.random(), 0.01), "today", True,
                     lag_s=stalls)]
        quotes = line(name := prefix + "piped", source.still)
        record.producers += [
            Command(binary, cluster, name, source.lossy(quotes, rng.random(), 0.2)),
            Command(binary, cluster, name, source.lossy(quotes, rng.random(), 0.2)),
            Producer(cluster, name, source.lossy(quotes, rng.random(), 0.2), "today",
                     lag_s=lambda now: 6)]
    quotes = line("odd", source.unusable, rate // 5)
    record.producers += [Producer(cluster, "odd", source.lossy(quotes, rng.random(), 0.3), "today",
                                  lag_s=lambda now, lag=lag: lag) for lag in (0, 0.3)]
    return record


def cast_ties(binary, cluster, start, seconds, rate, seed):
    """One twin loses packets and does not say so. The other is whole, and just behind it."""
    rng = random.Random(seed)
    plain = source.moving("plain", start, seconds, rate, rng)
    quotes = source.coarse("twins", start, seconds, rate, rng)
    return Record({"plain": plain, "twins": quotes}, ["plain", "twins"], [
        Producer(cluster, "plain", plain),
        Producer(cluster, "twins", source.lossy(quotes, rng.random(), 0.2), "today"),
        Producer(cluster, "twins", quotes, "today", lag_s=lambda now: 0.02)])


async def watch(cluster, addresses, groups_first, messages):
    """Resumes at the next publisher whenever one fails."""
    after = ""
    while True:
        for address in addresses:
            with contextlib.suppress(*LINK_ERRORS):
                query = f"settings=true&groups_first={str(groups_first).lower()}{after}"
                async for text in cluster.stream(address, query):
                    messages.append((time.time(), message := json.loads(text)))
                    if message["type"] in ("result", "skipped"):
                        after = f"&after={message.get('version') or message['to']}"
            await asyncio.sleep(0.1)


async def note_stalls(stalls):
    while True:
        before = time.time()
        await asyncio.sleep(0.02)
        if time.time() - before > 0.1:
            stalls.append((before, time.time()))


async def play(cluster, record, deadline):
    gc.freeze()
    publishers = cluster.addresses("publisher", port="http_port")
    screens = [asyncio.create_task(note_stalls(record.stalls))]
    for i in range(len(publishers)):
        for groups_first in (False, True):
            messages = record.screens[f"{i}{' groups first' * groups_first}"] = []
            screens.append(asyncio.create_task(
                watch(cluster, publishers[i:] + publishers[:i], groups_first, messages)))
    producers = [asyncio.create_task(each.run()) for each in record.producers]
    done, late = await asyncio.wait(producers, timeout=deadline - time.time())
    for task in done:
        task.result()
    await asyncio.sleep(2)
    for task in [*screens, *late]:
        task.cancel()
