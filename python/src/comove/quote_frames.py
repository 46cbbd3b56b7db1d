"""DataFrames of quotes: sending one to a cluster, and replaying one without a cluster.

Nothing here decides what a frame means. It is written out as it stands, and the comove program
reads it as it does any file. So keyword arguments are that program's flags: `step=60`,
`price_column="last"`, `trading_time=False`. A word that Python reserves takes an underscore, as in
`from_`, and a list repeats its flag.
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
from comove.values import Cursor

if TYPE_CHECKING:
    from pandas import DataFrame

_ROUTINE = re.compile(
    r"read \d|results have|the newest result|\[.*\] \[info\]|  (time from|a wide table|prices from|"
    r"daily bars|sorted by|the newest row|skipped \S+ quotes? with no price)"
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

    `cursor` is as for Feed.send_many(). If the frame is refused, nothing is sent.
    """
    import numpy

    if frame.empty:
        return feed.send_many([], [], cursor=cursor)
    with feed.holding_quotes():
        flags |= feed.reading_flags() | {"packed": True}
        packed = _run(binary, "read", [frame], flags)
        count = int.from_bytes(packed[-8:], "little")
        times, places, bids, asks = numpy.frombuffer(packed, "<i8", 4 * count).reshape(-1, 4).T
        names = numpy.array(packed[32 * count:-8].decode().split("\n"), dtype=object)[places]
        feed.send_billionths(names.tolist(), bids.tolist(), asks.tolist(), times.tolist(), cursor)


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
    totals = json.loads(_run(binary, "feed", pieces, flags))
    return Totals(totals["sent"], totals["acked"], totals["refused"])


def replay(frame: "DataFrame", *, binary: Program = "comove", **flags: object) -> "DataFrame":
    """The groups that `comove replay` finds in a frame, as fetch_groups() gives them."""
    lines = _run(binary, "replay", [frame], flags | {"json": True}).splitlines()
    return groups_frame(map(json.loads, lines))


def _run(
    binary: Program, command: str, pieces: Iterable["DataFrame"], flags: dict[str, object]
) -> bytes:
    """Returns what the program prints, and makes a warning of whatever else it has to say."""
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
    if remarks := [line.strip() for line in report if not _ROUTINE.match(line)]:
        warnings.warn(as_keywords(remarks), stacklevel=3)
    return done.stdout
