"""What the cluster holds after a run: its quotes, its replay and its history."""

import collections
import contextlib
import io
import itertools
import json
import multiprocessing
import os
import re
import subprocess
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from decimal import Decimal

import numpy as np
import pandas as pd

from faults.line import SECOND, SYMBOL_PREFIX
from faults.record import rules_of
from faults.target import label
from reference.returns import read_closing_quotes
from support import BINARY

BLOCK_BYTES = 16 << 20
HISTORY_PAGE_STEPS = 100
WORKERS = min(8, len(os.sched_getaffinity(0)))
VERSION_CELL = re.compile(rb",\d*\n")


def workers():
    """Processes that yield to any cluster on this machine."""
    return ProcessPoolExecutor(WORKERS, multiprocessing.get_context("spawn"), os.nice, [19])


def collect(target, folder, note, settings, market, span):
    with ThreadPoolExecutor() as threads:
        jobs = [threads.submit(_export, target, folder, note, rules_of(settings), market, span)]
        for view in settings["views"]:
            jobs.append(threads.submit(_replay, target, note, view["name"], span))
            jobs.append(threads.submit(_history, target, note, view["name"], span, settings))
        for job in jobs:
            job.result()


def collect_summaries(target, note, view, newest):
    """What each publisher derives from the results up to a version that is known to be there."""
    for address, name in itertools.product(target.publishers, ["sizes", "events"]):
        with contextlib.closing(target.http(address, 60)) as connection:
            path = f"/v1/{name}?view={view}&to={newest}"
            status, body = target.get(connection, path)
        note("summary", publisher=label(address), path=path, status=status, body=json.loads(body))


def _replay(target, note, view, span):
    flags = "--view", view, "--from", span[0], "--effort", 0.01, "--threads", 1
    for message in target.json_lines("replay", *flags):
        if message["type"] == "result":
            note("replayed", view=view, version=message["version"], digest=message["digest"])


def _history(target, note, view, span, settings):
    page = HISTORY_PAGE_STEPS * settings["step"]
    for address in target.publishers:
        with contextlib.closing(target.http(address, 60)) as connection:
            for first in range(span[0], span[1] + 1, page):
                path = f"/v1/results?view={view}&from={first}&to={first + page - 1}"
                status, body = target.get(connection, path)
                note("history page", publisher=label(address), view=view, status=status)
                for result in json.loads(body).get("results", []):
                    note("history", publisher=label(address), view=view, message=result)


def _export(target, folder, note, rules, market, span):
    again = [BINARY, "gen", *market, "--seconds", span[1] - span[0] + 2, "--out", "-"]
    pipe = {"stdout": subprocess.PIPE, "bufsize": BLOCK_BYTES}
    with (
        subprocess.Popen(target.command("export", "quotes"), **pipe) as export,
        subprocess.Popen(list(map(str, again)), stderr=subprocess.DEVNULL, **pipe) as generator,
    ):
        closing_quotes = read_export(export.stdout, generator.stdout, rules, note)
        generator.kill()
    assert export.returncode == 0, "comove export quotes failed"
    closing_quotes.to_csv(folder / "closing.csv", index=False)


def read_export(exported, generated, rules, note):
    """Notes the probes' rows, and how the others compare with `generated`. Returns closing quotes.

    An export is 20 MB for each second of a busy market, so it is digested as it streams.
    """
    header = exported.readline()
    generated.readline()
    tables, stored, difference = [], 0, None
    for table, probes, load, cuts in _map_blocks(exported, header, rules):
        tables.append(table)
        for is_load, due, version in cuts:
            note("cut", is_load=bool(is_load), due=due, version=version)
        for row in probes:
            ts, symbol, bid, ask, version = row.decode().split(",")
            note("stored", symbol=symbol, ts=int(ts), bid=int(Decimal(bid) * SECOND),
                 ask=int(Decimal(ask) * SECOND), version=int(version or 0))
        if difference is None and load != (expected := generated.read(len(load))):
            pairs = enumerate(zip(load.split(b"\n"), expected.split(b"\n")), stored + 1)
            difference = next(f"quote {n} is {a}, not {b}" for n, (a, b) in pairs if a != b)
        stored += load.count(b"\n")
    note("load stored", count=stored, difference=difference)
    return pd.concat(tables)


def _map_blocks(exported, header, rules):
    pending = collections.deque()
    with workers() as pool:
        while block := exported.read(BLOCK_BYTES) + exported.readline():
            pending.append(pool.submit(_digest_block, header, block, rules))
            if len(pending) > 2 * WORKERS:
                yield pending.popleft().result()
        while pending:
            yield pending.popleft().result()


def _digest_block(header, block, rules):
    probes, load, at = [], [], 0
    while (found := block.find(b"," + SYMBOL_PREFIX.encode(), at)) >= 0:
        first, last = block.rfind(b"\n", 0, found) + 1, block.index(b"\n", found)
        load.append(block[at:first])
        probes.append(block[first:last])
        at = last + 1
    rows = VERSION_CELL.sub(b"\n", b"".join([*load, block[at:]]))
    closing_quotes = read_closing_quotes(io.BytesIO(header + block), rules)
    return closing_quotes, probes, rows, _cuts(header + block, rules.step)


def _cuts(text, step):
    """Each run of rows that are alike in being the load's, and in their due and actual versions."""
    table = pd.read_csv(io.BytesIO(text), usecols=["ts", "symbol", "version"],
                        dtype={"symbol": "category"}, keep_default_na=False,
                        na_values={"version": [""]})
    is_load = ~table.symbol.cat.categories.str.startswith(SYMBOL_PREFIX)[table.symbol.cat.codes]
    due = (table.ts // (step * SECOND) + 1) * step
    rows = np.column_stack([is_load, due, table.version.fillna(0).astype(np.int64)])
    return rows[np.diff(rows, axis=0, prepend=-1).any(1)].tolist()
