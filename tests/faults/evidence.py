"""What the cluster holds after a run: its quotes, its replay and its history."""

import collections
import contextlib
import functools
import io
import json
import multiprocessing
import os
import re
import subprocess
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from decimal import Decimal
from urllib.parse import urlencode

import numpy as np
import pandas as pd

from faults import site_seals
from faults.comparisons import split_rows
from faults.eras import rules_of
from faults.line import SECOND, SYMBOL_PREFIX
from faults.target import label
from reference.returns import read_closing_quotes

BLOCK_BYTES = 16 << 20
HISTORY_PAGE_STEPS = 100
RANGES_AT_ONCE = 8  # A publisher's limit, in docs/api.md.
WORKERS = min(8, len(os.sched_getaffinity(0)))
VERSION_CELL = re.compile(rb",\d*\n")
SPLIT_ROWS = re.compile(rb"(.*,\d+:\d+\n)*")


def workers():
    """Processes that yield to any cluster on this machine."""
    return ProcessPoolExecutor(WORKERS, multiprocessing.get_context("spawn"), os.nice, [19])


def collect(target, folder, note, settings, views, load, desk=None):
    # A later version may be sealed after the export has been read.
    span = load.live_from, target.json_lines("settings")[0]["after_version"]
    with ThreadPoolExecutor() as threads, ThreadPoolExecutor(RANGES_AT_ONCE) as askers:
        jobs = [threads.submit(_export, target, folder, note, rules_of(settings), load)]
        if desk:
            jobs.append(askers.submit(desk.collect, span, settings))
        for view in views:
            jobs.append(threads.submit(_replay, target, note, view, span))
            jobs.append(askers.submit(note_history, target, note, view, span, settings))
        for job in jobs:
            job.result()
    site_seals.collect(target, note)


def collect_summaries(target, note, view, newest):
    """What each publisher derives from the results up to a version that is known to be there."""
    for address in target.publishers:
        with contextlib.closing(target.http(address, 60)) as connection:
            _ask_about(target, connection, functools.partial(note, publisher=label(address)),
                       view, newest)


def _ask_about(target, connection, note, view, newest):
    def ask(subject, path, query=""):
        path = f"/v1/{path}?view={view}{query}"
        status, body = target.get(connection, path)
        note("summary", subject=subject, path=path, status=status, body=json.loads(body))

    _, result = target.get(connection, f"/v1/results/{newest}?view={view}")
    ask("followers", f"results/{newest}/followers")
    for group in json.loads(result).get("groups", [])[:1]:
        ask("detail", f"results/{newest}/groups/{group['id']}")
        ask("related", "related", f"&version={newest}&group={group['id']}")
        ask("related", "related", f"&version={newest}&{urlencode({'symbol': group['members'][0]})}")
    for name in "sizes", "events":
        ask(name, name, f"&to={newest}")


def _replay(target, note, view, span):
    flags = "--view", view, "--from", span[0], "--effort", 0.01, "--threads", 1
    for message in target.json_lines("replay", *flags):
        if message["type"] == "result":
            note("replayed", view=view, version=message["version"], digest=message["digest"])


def note_history(target, note, view, span, settings):
    page = HISTORY_PAGE_STEPS * settings["step"]
    for address in target.publishers:
        with contextlib.closing(target.http(address, 60)) as connection:
            for first in range(span[0], span[1] + 1, page):
                path = f"/v1/results?view={view}&from={first}&to={min(first + page - 1, span[1])}"
                status, body = target.get(connection, path)
                note("history page", publisher=label(address), view=view, status=status)
                for result in json.loads(body).get("results", []):
                    note("history", publisher=label(address), view=view, message=result)
                if any(gap["cause"] in ("no graph", "not yet")
                       for gap in json.loads(body).get("gaps", [])):
                    _graphless(target, connection, path, note, view)


def _graphless(target, connection, path, note, view):
    for result in json.loads(target.get(connection, f"{path}&groups_first=true")[1])["results"]:
        if "digest" not in result:
            note("graphless", view=view, result=result)


def _export(target, folder, note, rules, load):
    command = target.command("export", "quotes")
    with (
        subprocess.Popen(command, stdout=subprocess.PIPE, bufsize=BLOCK_BYTES) as export,
        load.comparison(int(time.time())) as comparison,
    ):
        live, as_file = read_export(export.stdout, comparison, rules, note)
    assert export.returncode == 0, "comove export quotes failed"
    live.to_csv(folder / "closing.csv", index=False)
    as_file.to_csv(folder / "closing-as-file.csv", index=False)


def read_export(exported, comparison, rules, note):
    """Notes the probes' rows, where windows were cut, and what `comparison` makes of the load's.

    Returns the closing quotes of each version: as they counted, and as they would in a file.
    An export is 20 MB for each second of a busy market, so it is digested as it streams.
    """
    lines = {"lines_by_symbol": comparison.lines_by_symbol, "usual_line": comparison.usual_line}
    digest = functools.partial(_digest_block, exported.readline(), rules, lines)
    tables, stored = [], 0
    for pair, probes, load, cuts, splits in _map_blocks(exported, digest):
        tables.append(pair)
        for row in splits:
            ts, symbol, *_, ratio = row.decode().split(",")
            note("split stored", split=[symbol, int(ts), *map(int, ratio.split(":"))])
        for line, due, version, count in cuts:
            note("cut", line=line, due=due, version=version, count=count)
        for row in probes:
            ts, symbol, bid, ask, version = row.decode().split(",")
            note("stored", symbol=symbol, ts=int(ts), bid=int(Decimal(bid) * SECOND),
                 ask=int(Decimal(ask) * SECOND), version=int(version or 0))
        comparison.take(load)
        stored += load.count(b"\n")
    note("load stored", count=stored, difference=comparison.difference(), **lines)
    return [pd.concat(some) for some in zip(*tables)]


def _map_blocks(exported, digest):
    pending = collections.deque()
    with workers() as pool:
        while block := exported.read(BLOCK_BYTES) + exported.readline():
            pending.append(pool.submit(digest, block))
            if len(pending) > 2 * WORKERS:
                yield pending.popleft().result()
        while pending:
            yield pending.popleft().result()


def _digest_block(header, rules, lines, block):
    splits = SPLIT_ROWS.match(block)[0]
    if b",split" in header:
        header, block = header.replace(b",split", b""), block[len(splits):].replace(b",\n", b"\n")
    probes, load = split_rows(block, SYMBOL_PREFIX)
    rows = VERSION_CELL.sub(b"\n", load)
    cuts = _cuts(header + block, rules.step, **lines)
    live = as_file = read_closing_quotes(io.BytesIO(header + block), rules)
    if any(version != due for _, due, version, _ in cuts):
        unversioned = header.replace(b",version", b"") + VERSION_CELL.sub(b"\n", block)
        as_file = read_closing_quotes(io.BytesIO(unversioned), rules)
    return (live, as_file), probes, rows, cuts, splits.splitlines()


def _cuts(text, step, lines_by_symbol, usual_line):
    """The line, the due and the actual version and the length of each run of rows alike in those.

    The line of a probe's rows is None.
    """
    table = pd.read_csv(io.BytesIO(text), usecols=["ts", "symbol", "version"],
                        dtype={"symbol": "category"}, keep_default_na=False,
                        na_values={"version": [""]})
    codes, lines = pd.factorize([
        "" if symbol.startswith(SYMBOL_PREFIX) else lines_by_symbol.get(symbol, usual_line)
        for symbol in table.symbol.cat.categories
    ])
    due = (table.ts // (step * SECOND) + 1) * step
    version = table.version.fillna(0).astype(np.int64)
    rows = np.column_stack([codes[table.symbol.cat.codes], due, version])
    starts = np.flatnonzero(np.diff(rows, axis=0, prepend=-1).any(1))
    counts = np.diff(starts, append=len(rows)).tolist()
    return [
        (lines[code] or None, *versions, count)
        for (code, *versions), count in zip(rows[starts].tolist(), counts)
    ]
