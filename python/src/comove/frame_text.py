"""Writes DataFrames as CSV, with nothing lost and nothing interpreted.

to_csv() takes many times as long, and writes a symbol of type bytes as b'AAA'. Here each distinct
value is spelled once, and NumPy lays out the rows: a column's text is a matrix with a row of bytes
for each cell, padded with zeros that are dropped at the end.
"""

from collections.abc import Iterable
from pathlib import Path
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from pandas import DataFrame

CELLS_AT_ONCE = 1_000_000


def write_frames(pieces: Iterable["DataFrame"], file: Path) -> "DataFrame | None":
    """Writes the pieces under one header, and returns the first."""
    first = None
    with file.open("wb") as text:
        for piece in pieces:
            if first is None:
                first = piece
                text.write(_header(piece))
            elif _header(piece) != _header(first):
                raise ValueError("the pieces of a table must all have the same columns")
            rows = max(CELLS_AT_ONCE // (1 + piece.shape[1]), 1000)
            for start in range(0, len(piece), rows):
                part = piece.iloc[start:start + rows]
                columns = [*map(part.index.get_level_values, _levels(part))]
                columns += [column for _, column in part.items()]
                text.write(_rows(columns))
    return None if first is None else first.iloc[:0]


def time_heading(frame: "DataFrame | None") -> str | None:
    """An index of datetimes is the time, whatever its name, unless a column is headed ts."""
    if frame is None or frame.index.dtype.kind != "M" or frame.columns.nlevels > 1:
        return None
    return None if "ts" in frame.columns else str(frame.index.name or "ts")


def _levels(frame: "DataFrame") -> list[int]:
    """Those of the index that are neither row numbers nor a copy of a column."""
    index = frame.index
    return [
        level for level, name in enumerate(index.names)
        if (name not in frame.columns if name is not None
            else index.get_level_values(level).dtype.kind not in "iu")
    ]


def _header(frame: "DataFrame") -> bytes:
    index, columns = frame.index, frame.columns
    if columns.nlevels > 1:
        rows = [[""] * len(_levels(frame)) + [*columns.get_level_values(level)]
                for level in range(columns.nlevels)]
    else:
        unnamed = {"M": "" if "ts" in columns else "ts"}
        rows = [[index.names[level] or unnamed.get(index.get_level_values(level).dtype.kind, "")
                 for level in _levels(frame)] + [*columns]]
    return b"".join(b",".join(map(_cell, row)) + b"\n" for row in rows)


def _rows(columns: list[Any]) -> Any:
    import numpy

    comma = numpy.full((len(columns[0]), 1), ord(","), numpy.uint8)
    rows = numpy.hstack([part for column in columns for part in (*_text(column), comma)])
    rows[:, -1] = ord("\n")
    return rows[rows != 0]


def _text(column: Any) -> list[Any]:
    import numpy
    import pandas

    if column.dtype.kind == "M":
        return _times(pandas.DatetimeIndex(column))
    try:
        places, values = pandas.factorize(column)
    except TypeError:  # Its cells are lists or the like.
        places, values = pandas.factorize(column.astype(str))
    if column.dtype.kind == "f" and column.dtype.itemsize < 8:
        # A float32 stands for its own shortest form: widened, 412.1 would be 412.100006.
        return [_spread(numpy.asarray(values, "float32").astype(str), places)]
    if column.dtype.kind in "iuf":
        return [_spread(map(repr, values.tolist()), places)]
    return [_spread(map(_cell, values.tolist()), places)]


def _times(times: Any) -> list[Any]:
    """With their offsets, since a daily bar belongs to the date that it shows in its own zone."""
    import numpy
    import pandas

    local = times.tz_localize(None).to_numpy("datetime64[ns]")
    seconds, nanos = numpy.divmod(local.view("int64"), 10**9)
    places, values = pandas.factorize(seconds)
    parts = [_spread((f"{text}." for text in values.astype("datetime64[s]").astype(str)), places)]
    for unit in (10**6, 10**3, 1):
        parts.append(_spread(map("{:03}".format, range(1000)), nanos // unit % 1000))
    if times.tz is not None:
        offsets = (local - times.tz_convert(None).to_numpy("datetime64[ns]")).view("int64")
        places, values = pandas.factorize(offsets // (60 * 10**9))
        zones = (f"{'+-'[minutes < 0]}{abs(minutes) // 60:02}:{abs(minutes) % 60:02}"
                 for minutes in values.tolist())
        parts.append(_spread(zones, places))
    for part in parts:
        part[times.isna()] = 0
    return parts


def _spread(texts: Iterable[str | bytes], places: Any) -> Any:
    """The matrix of the texts at those places. A missing value has the place -1."""
    import numpy

    return numpy.array([*texts, ""], "S").take(places).view(numpy.uint8).reshape(len(places), -1)


def _cell(value: object) -> bytes:
    text = value if isinstance(value, bytes) else str(value).encode()
    return b'"' + text.replace(b'"', b'""') + b'"' if any(c in text for c in b',"\r\n') else text
