"""Writes DataFrames as CSV, with nothing lost and nothing interpreted.

to_csv() takes several times as long, and writes a symbol of type bytes as b'AAA'.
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
                text.write(_lines(zip(*map(_cells, columns))))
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
    return _lines(map(_cell, row) for row in rows)


def _lines(rows: Iterable[Iterable[str]]) -> bytes:
    return ("\n".join(map(",".join, rows)) + "\n").encode(errors="surrogateescape")


def _cells(column: Any) -> list[str]:
    """Each distinct value is spelled once."""
    import numpy
    import pandas

    try:
        places, values = pandas.factorize(column)
    except TypeError:  # Its cells are lists or the like.
        places, values = pandas.factorize(column.astype(str))
    if values.dtype.kind == "M":
        texts = _times(pandas.DatetimeIndex(values))
    elif values.dtype.kind == "f" and column.dtype.itemsize < 8:
        # A float32 stands for its own shortest form: widened, 412.1 would be 412.100006.
        texts = numpy.asarray(values, "float32").astype(str).tolist()
    else:
        texts = list(map(repr if values.dtype.kind in "iuf" else _cell, values.tolist()))
    # A missing value has the place -1.
    cells: list[str] = numpy.array([*texts, ""], dtype=object)[places].tolist()
    return cells


def _times(times: Any) -> list[str]:
    """With their offsets, since a daily bar belongs to the date that it shows in its own zone."""
    import numpy

    local = times.tz_localize(None).to_numpy()
    texts: list[str] = numpy.datetime_as_string(local).tolist()
    if times.tz is None:
        return texts
    offsets = ((local - times.tz_convert(None).to_numpy()) // numpy.timedelta64(1, "m")).tolist()
    spelled = {
        minutes: f"{'-' if minutes < 0 else '+'}{abs(minutes) // 60:02}:{abs(minutes) % 60:02}"
        for minutes in set(offsets)
    }
    return list(map(str.__add__, texts, map(spelled.__getitem__, offsets)))


def _cell(value: object) -> str:
    if isinstance(value, bytes):  # Those of a fixed size are padded.
        value = value.rstrip(b"\0").decode(errors="surrogateescape")
    text = str(value)
    return '"' + text.replace('"', '""') + '"' if any(c in text for c in ',"\r\n') else text
