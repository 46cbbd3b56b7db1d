"""Plays one machine's share of the screens on office.py's views, or adds up several machines'.

    python3 bench/end_to_end/arrivals.py play 1/10 180-900 --cluster FILE --start T --out 1.json.gz
    python3 bench/end_to_end/arrivals.py table *.json.gz --spans calm=180-779 crash=800-830

Spans are seconds after the market's start. Every arrival is kept, so one run can be cut into spans
afterwards, and the quantiles are of all machines' screens together. A version that a screen never
got counts as infinitely late.
"""

import argparse
import gzip
import json
import math
import random
import tempfile
import time
import tomllib
from collections import defaultdict
from pathlib import Path

from commands import BINARY, Comove, Json
from desks import watched
from office import view_id

WARM_UP_S = 10


def span(text: str) -> range:
    first, _, last = text.rpartition("=")[2].partition("-")
    return range(int(first), int(last or first) + 1)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = parser.add_subparsers(dest="command", required=True)
    add = commands.add_parser("play").add_argument
    add("share", metavar="I/N")
    add("span", type=span, metavar="FIRST-LAST")
    add("--binary", type=Path, default=BINARY)
    add("--cluster", type=Path, required=True)
    add("--start", type=int, required=True, help="the generator's")
    add("--out", type=Path, required=True)
    add("--seed", type=int, default=1)
    add("--views", type=int, default=1000, help="the list views that exist by then")
    add("--screens", type=int, default=5000, help="of all machines")
    add = commands.add_parser("table").add_argument
    add("shares", type=Path, nargs="+")
    add("--spans", nargs="+", required=True, metavar="NAME=FIRST-LAST")
    return parser.parse_args()


def read_record(record: Path, views: list[str], versions: range) -> Json:
    """Each screen's milliseconds for each version, and the groups that each view had in it."""
    millis = [[math.inf] * len(versions) for _ in views]
    groups: dict[str, list[str]] = {view: [""] * len(versions) for view in views}
    with record.open() as lines:
        for line in map(json.loads, lines):
            if (version := line.get("version", 0)) in versions:
                screen, place = line["screen"], versions.index(version)
                taken = round((line["arrival_ns"] - version * 10**9) / 1e6, 1)
                millis[screen][place] = min(millis[screen][place], taken)
                groups[views[screen]][place] = line["groups_hash"][-4:]
    return {"views": views, "millis": millis, "groups": groups}


def play(options: argparse.Namespace) -> None:
    number, shares = map(int, options.share.split("/"))
    names = [view["name"] for view in tomllib.loads(options.cluster.read_text())["views"]]
    names += map(view_id, range(options.views))
    views = watched(names, options.screens, random.Random(options.seed))[number - 1::shares]
    versions = range(options.start + options.span.start, options.start + options.span.stop)
    time.sleep(max(0, versions[0] - WARM_UP_S - 2 - time.time()))
    with tempfile.NamedTemporaryFile() as record:
        report = Comove(options.binary, options.cluster).json(
            "screens", "--screens", len(views), "--links", 2, "--warm-up", WARM_UP_S, "--seconds",
            len(versions) + 1, "--record", record.name, "--view", *views)[0]
        print(json.dumps(report), flush=True)
        share = read_record(Path(record.name), views, versions) | {"first": options.span.start}
    options.out.write_bytes(gzip.compress(json.dumps(share).encode(), 6))


def quantiles(millis: list[float], *shares: float) -> list[float]:
    ordered = sorted(millis) or [math.nan]
    return [ordered[math.ceil(share * len(ordered)) - 1] for share in shares]


def row(shares: list[Json], seconds: range) -> list[object]:
    by_view: dict[str, list[float]] = defaultdict(list)
    answers: dict[tuple[str, int], set[str]] = defaultdict(set)
    for share in shares:
        places = [second - share["first"] for second in seconds]
        if places[0] < 0 or places[-1] >= len(share["millis"][0]):
            raise SystemExit(f"seconds {seconds[0]} to {seconds[-1]} were not all played")
        for view, millis in zip(share["views"], share["millis"]):
            by_view[view] += (millis[place] for place in places)
        for view, groups in share["groups"].items():
            for place in places:
                answers[view, place].add(groups[place])
    market = [each for view in by_view if "@" not in view for each in by_view[view]]
    lists = [each for view in by_view if "@" in view for each in by_view[view]]
    times = [" / ".join(f"{it:.0f}" for it in quantiles(millis, 0.5, 0.99, 1))
             for millis in (market + lists, market, lists)]
    slowest = max(quantiles(millis, 0.99)[0] for millis in by_view.values())
    differing = sum(len(groups - {""}) > 1 for groups in answers.values())
    return [len(seconds), *times, f"{slowest:.0f}", (market + lists).count(math.inf), differing]


def print_table(shares: list[Json], spans: dict[str, range]) -> list[list[object]]:
    print("| Span | Windows | All: p50 / p99 / worst | Whole market | Lists | Slowest view's p99 "
          "| Never came | Differing |\n|---|" + 7 * "--:|")
    rows = [[name, *row(shares, seconds)] for name, seconds in spans.items()]
    for cells in rows:
        print("|", " | ".join(map(str, cells)), "|", flush=True)
    return rows


def table(options: argparse.Namespace) -> None:
    shares = [json.loads(gzip.decompress(path.read_bytes())) for path in options.shares]
    print_table(shares, {text.partition("=")[0]: span(text) for text in options.spans})


if __name__ == "__main__":
    given = parse_options()
    (play if given.command == "play" else table)(given)
