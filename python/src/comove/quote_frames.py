"""DataFrames of quotes: sending one to a cluster, and replaying one without a cluster.

Nothing here decides what a frame means. It is written out as it stands, and the comove program
reads it as it does any file. So keyword arguments are that program's flags: `step=60`,
`price_column="last"`, `trading_time=False`. A word that Python reserves takes an underscore, as in
`from_`, and a list or other collection repeats its flag.
"""

import json
import os
import re
import tempfile
import warnings
from collections.abc import Iterable
from pathlib import Path
from typing import TYPE_CHECKING

from comove.error import Error
from comove.feed import Feed
from comove.frame_text import write_frames
from comove.outbox import Totals
from comove.program import Program, as_keywords, run_program
from comove.result_frames import groups_frame
from comove.symbol_list import Symbols, tidied
from comove.values import Cursor

if TYPE_CHECKING:
    from pandas import DataFrame

_ROUTINE = re.compile(
    r"read \d|results have|the newest result|\[.*\] \[info\]|  (time from|a wide table|prices from|"
    r"daily bars|sorted by|the newest row|the splits that|the prices were taken|"
    r"skipped \S+ quotes? with no price)"
)
"""The lines of the program's report that are no cause for a warning."""


class FrameError(Error, ValueError):
    """The program refused a frame or a flag, and nothing was sent. The text is its own."""


def send_frame(
    feed: Feed,
    frame: "DataFrame",
    *,
    cursor: Cursor | None = None,
    binary: Program = "comove",
    **flags: object,
) -> None:
    """Sends a frame's quotes in the order of their times, as `comove feed` would those of a file.

    `cursor` is as for Feed.send_many(). If the frame is refused, nothing is sent. If it has a time
    that is yet to come, the call waits for the cluster, and raises Error if that refuses quotes.
    History only gets a warning for that while the process has another feed open.
    """
    import numpy

    if frame.empty:
        return feed.send_many([], [], cursor=cursor)
    jumps = flags.get("jumps")
    reads_ratios = jumps is None or flags.get("prices")
    if jumps == "rescale" or flags.get("splits") or (reads_ratios and _may_state_split(frame)):
        # The log gets the splits, and the frame is compared with what the line has stored.
        flags |= feed.place_flags()
        if not flags["cluster"]:
            raise FrameError("splits need a Feed whose cluster comes from a cluster file; "
                             'jumps="keep" counts them as moves')
        feed.flush()
    with feed.holding_quotes():
        flags |= feed.reading_flags() | {"packed": True}
        packed, report = _run(binary, "read", [frame], flags)
        if shown := re.search(r"^  the prices were taken as (\w+)$", report, re.MULTILINE):
            if (own := feed.join_prices(shown[1], may_note=cursor is None)) != shown[1]:
                raise FrameError(f"the line has {own} prices, and these are {shown[1]}; send {own} "
                                 "ones, or use another line")
        count = int.from_bytes(packed[-8:], "little")
        times, places, bids, asks = numpy.frombuffer(packed, "<i8", 4 * count).reshape(-1, 4).T
        names = numpy.array(packed[32 * count:-8].decode().split("\n"), dtype=object)[places]
        # History is not waited for: the cluster may hold it for a line that this thread sends next.
        is_ahead = bool((times > feed.now_ns()).any())
        waits = is_ahead and not feed.may_await_its_caller()
        refused_before = feed.flush().refused if waits else 0
        feed.send_billionths(names.tolist(), bids.tolist(), asks.tolist(), times.tolist(), cursor)
    if is_ahead and not waits:
        warnings.warn("the frame has times that are yet to come, which the cluster may refuse; "
                      "finish() gives their count", stacklevel=2)
    if waits and (refused := feed.flush().refused - refused_before):
        raise Error(f"the cluster refused {refused} quotes, as it does a bar that has yet to end, "
                    "and stored the rest; the logger `comove` gives its reason")


def _may_state_split(frame: "DataFrame") -> bool:
    """Other frames are spared the wait for the cluster."""
    cells = {str(cell) for heading, column in frame.items() if "split" in str(heading).lower()
             for cell in column.dropna()}
    return any(re.search("[1-9]", cell) and not re.fullmatch(r"1(\.0*)?", cell) for cell in cells)


def feed_frames(
    cluster_file: str | os.PathLike[str],
    pieces: Iterable["DataFrame"],
    *,
    binary: Program = "comove",
    **flags: object,
) -> Totals:
    """Runs `comove feed` on the pieces of one table, which may be larger than memory and in any
    order. It goes on from where an earlier run was stopped, and waits for the results."""
    flags |= {"cluster": os.fspath(cluster_file), "json": True}
    totals = json.loads(_run(binary, "feed", pieces, flags)[0])
    return Totals(totals["sent"], totals["acked"], totals["refused"])


def replay(
    frame: "DataFrame",
    *,
    symbols: Symbols | None = None,
    binary: Program = "comove",
    **flags: object,
) -> "DataFrame":
    """The groups that `comove replay` finds in a frame, as fetch_groups() gives them. With
    `symbols` it looks at those alone, and warns of any that the frame lacks."""
    with tempfile.TemporaryDirectory(prefix="comove-") as folder:
        if symbols is not None:
            flags["symbols_file"] = [_saved(symbols, Path(folder) / "symbols.csv"),
                                     flags.get("symbols_file")]
        lines = _run(binary, "replay", [frame], flags | {"json": True})[0].splitlines()
    if lines and (unknown := json.loads(lines[-1]).get("unknown_symbols")):
        warnings.warn(f"some symbols have no price in the frame: {', '.join(unknown)}",
                      stacklevel=2)
    return groups_frame(map(json.loads, lines))


def _saved(symbols: Symbols, file: Path) -> Path:
    if isinstance(symbols, os.PathLike):
        return Path(symbols)
    if not isinstance(symbols, str):
        quoted = ('"' + symbol.replace('"', '""') + '"' for symbol in tidied(symbols))
        symbols = "\n".join(["symbol", *quoted])
    file.write_text(symbols, encoding="utf-8")
    return file


def _run(
    binary: Program, command: str, pieces: Iterable["DataFrame"], flags: dict[str, object]
) -> tuple[bytes, str]:
    """Returns what the program prints and reports, and makes a warning of what is unusual."""
    with tempfile.TemporaryDirectory(prefix="comove-") as folder:
        file = Path(folder) / ".csv"  # With no name, which would be taken for a symbol.
        flags = {"separator": ",", "time_column": write_frames(pieces, file)} | flags
        done = run_program(binary, [command, file], flags)
    report = done.stderr.decode(errors="replace").replace(str(file), "frame").splitlines()
    if done.returncode != 0:
        text = as_keywords(report)
        # `feed` prints its totals once it has read the frame and reached the cluster.
        has_begun = command == "feed" and (done.stdout or "no gateway takes quotes (" in text)
        is_refused = done.returncode > 0 and (not has_begun or "Nothing was sent" in text)
        raise FrameError(text) if is_refused else Error(text)
    if any("the line is left open for the rest" in line for line in report):
        raise Error("a signal stopped `comove feed` part-way; the same call sends the rest")
    if any("stopped before the last result" in line for line in report):
        raise Error("a signal stopped `comove feed` part-way; the same call waits for the results")
    if remarks := [line.strip() for line in report if not _ROUTINE.match(line)]:
        warnings.warn(as_keywords(remarks), stacklevel=3)
    return done.stdout, "\n".join(report)
