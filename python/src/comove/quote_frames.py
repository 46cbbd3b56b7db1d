"""DataFrames of quotes: sending one to a cluster, and replaying one without a cluster."""

import csv
import json
import os
import re
import subprocess
import tempfile
from pathlib import Path
from typing import TYPE_CHECKING, Any, NamedTuple

from comove.error import Error
from comove.feed import Feed
from comove.result_frames import groups_frame
from comove.values import Cursor, Price, check_symbol, to_nanos, to_time

if TYPE_CHECKING:
    from pandas import DataFrame, Series

_FIELD = re.compile(r"\W*(bid|ask|open|high|low|close|volume|price|size)(\b|_|px|price)", re.I)
"""One such heading may be a symbol, as LOW is. Two are the fields of a quote or a bar."""


class _Columns(NamedTuple):
    """Equally long, and in the order of time."""

    times_ns: list[int]
    symbols: list[str]
    bids: list[Price]
    asks: list[Price]


def send_frame(feed: Feed, frame: "DataFrame", *, cursor: Cursor | None = None) -> None:
    """Sends a frame's quotes in the order of their times.

    It has the columns `ts`, `symbol`, and either `bid` and `ask` or `price`; any may be a level of
    its index. A frame with a DatetimeIndex and none of those has a column of prices for each
    symbol. Times are zoned datetimes or nanoseconds. Rows that lack a price are left out. `cursor`
    is as for Feed.send_many(), and so is the checking.
    """
    columns = _columns_of(frame)
    feed.send_many(
        columns.symbols, columns.bids, columns.asks, times_ns=columns.times_ns, cursor=cursor
    )


def replay(
    frame: "DataFrame", *, binary: str | os.PathLike[str] = "comove", **settings: object
) -> "DataFrame":
    """The groups that a cluster would find in a frame like send_frame()'s, as fetch_groups() gives.

    It runs `comove replay`, whose flags are the `settings`: `step=60, market_neutral=True`. A word
    that Python reserves takes an underscore, as in `from_`.
    """
    command = [os.fspath(binary), "replay", "--json", "--time-unit=ns", "--price-decimals=9"]
    for key, value in settings.items():
        flag = "--" + key.rstrip("_").replace("_", "-")
        if value is not False and value is not None:
            command.append(flag if value is True else f"{flag}={value}")
    with tempfile.TemporaryDirectory(prefix="comove-") as folder:
        file = Path(folder) / "frame.csv"
        _write_csv(_columns_of(frame), file)
        try:
            done = subprocess.run([*command, file], capture_output=True, encoding="utf-8")
        except FileNotFoundError:
            raise Error(f"replay needs the comove program, and {os.fspath(binary)!r} was not "
                        "found: install it, or give its path as `binary`") from None
    if done.returncode != 0:
        raise Error(done.stderr.strip())
    return groups_frame(json.loads(line) for line in done.stdout.split("\n") if line)


def _write_csv(columns: _Columns, file: Path) -> None:
    """Prices are written as whole billionths, so they are exactly those that a Feed would send."""
    for symbol in set(columns.symbols):
        check_symbol(symbol)
    with file.open("w", encoding="utf-8", newline="") as text:
        writer = csv.writer(text)
        writer.writerow(["ts", "symbol", "bid", "ask"])
        bids, asks = map(to_nanos, columns.bids), map(to_nanos, columns.asks)
        writer.writerows(zip(map(to_time, columns.times_ns), columns.symbols, bids, asks))


def _columns_of(frame: "DataFrame") -> _Columns:
    frame = _long_form(frame)
    bid, ask = ("bid", "ask") if {"bid", "ask"} <= set(frame.columns) else ("price", "price")
    if not {"ts", "symbol", bid} <= set(frame.columns):
        raise ValueError(
            "a frame of quotes needs the columns ts, symbol, and either bid and ask or price, but "
            f"has {', '.join(map(str, frame.columns))}; rename(columns=...) gives them those names"
        )
    frame = frame.dropna(subset=[bid, ask])
    for column in ("ts", "symbol"):
        if frame[column].isna().any():
            raise ValueError(f"a row with a price has no {column}")
    frame = frame.assign(ts=_nanoseconds(frame["ts"])).sort_values("ts", kind="stable")
    symbols = frame["symbol"].astype(str).tolist()
    return _Columns(frame["ts"].tolist(), symbols, _prices(frame[bid]), _prices(frame[ask]))


def _long_form(frame: "DataFrame") -> "DataFrame":
    """A row for each quote, with everything in columns."""
    names = {*frame.columns, *frame.index.names}
    has_time_index = frame.index.dtype.kind == "M"
    if has_time_index and not names & {"symbol", "bid", "ask", "price"}:
        if sum(bool(_FIELD.match(str(name))) for name in frame.columns) >= 2:
            raise ValueError("these columns are an instrument's fields, and not symbols: give "
                             "the frame the columns symbol and price")
        wide = frame.rename_axis(index="ts", columns=None)
        return wide.melt(var_name="symbol", value_name="price", ignore_index=False).reset_index()
    if has_time_index and "ts" not in names:
        frame = frame.rename_axis(index="ts")
    levels = [name for name in frame.index.names if name is not None and name not in frame.columns]
    return (frame.reset_index(levels) if levels else frame).reset_index(drop=True)


def _nanoseconds(times: "Series") -> Any:
    if times.dtype.kind in "iu" or times.empty:
        return times
    if times.dtype.kind != "M":
        raise TypeError(f"ts must hold datetimes or whole nanoseconds, not {times.dtype}")
    if times.dt.tz is None:
        raise ValueError("the times have no zone: say which with tz_localize()")
    return times.dt.tz_convert(None).to_numpy("datetime64[ns]").astype("int64")


def _prices(column: "Series") -> list[Price]:
    """A float32 stands for its own shortest decimal form: widened, 412.1 would be 412.100006."""
    is_narrow = column.dtype.kind == "f" and column.dtype.itemsize < 8
    prices: list[Price] = (column.to_numpy("float32").astype(str) if is_narrow else column).tolist()
    return prices
