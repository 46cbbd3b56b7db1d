"""Writes DataFrames as CSV, with nothing lost and nothing interpreted.

to_csv() takes many times as long, and writes a symbol of type bytes as b'AAA'. Here each distinct
value is spelled once, and NumPy lays out the rows: a column's text is a matrix with a row of bytes
for each cell, padded with zeros that are dropped at the end.
"""

import re
from collections.abc import Iterable
from pathlib import Path
from typing import TYPE_CHECKING, Any

from comove.values import narrow_floats_as_text

if TYPE_CHECKING:
    from pandas import DataFrame

CELLS_AT_ONCE = 1_000_000
_DATE = frozenset({"date", "tradedate", "dtyyyymmdd", "day"})
"""The headings under which the program looks for the day of a time."""


def write_frames(pieces: Iterable["DataFrame"], file: Path) -> str | None:
    """Writes the pieces under one header. Returns the heading of the time, if the index is that."""
    header, dated_header, time_heading, has_days = b"", b"", None, True
    with file.open("wb") as text:
        for piece in pieces:
            if not header:
                header, time_heading = _header(piece), _index_heading(piece)
                dated_header = _header(_with_date_index(piece))
                # Only the last piece shows which of the two is right.
                text.seek(room := max(len(header), len(dated_header)))
            elif _header(piece) != header:
                raise ValueError("the pieces of a table must all have the same columns")
            if len(piece) == 0:
                continue
            if has_days := has_days and _index_has_days(piece):
                piece = _with_date_index(piece)
            rows = max(CELLS_AT_ONCE // (1 + piece.shape[1]), 1000)
            for start in range(0, len(piece), rows):
                part = piece.iloc[start:start + rows]
                columns = [*map(part.index.get_level_values, _levels(part))]
                columns += [column for _, column in part.items()]
                text.write(_rows(columns))
        if header:
            text.seek(0)
            text.write((dated_header if has_days else header).rjust(room))
    return None if has_days else time_heading


def _with_date_index(frame: "DataFrame") -> "DataFrame":
    lacks_date = _DATE.isdisjoint(map(_key, [frame.index.name, *frame.columns]))
    is_times = frame.index.dtype.kind == "M"
    return frame.rename_axis(index="date") if lacks_date and is_times else frame


def _index_heading(frame: "DataFrame") -> str | None:
    """An index of datetimes is the time, whatever its name, unless a column is headed ts."""
    if frame.index.dtype.kind != "M" or frame.columns.nlevels > 1:
        return None
    return None if "ts" in frame.columns else str(frame.index.name or "ts")


def _index_has_days(frame: "DataFrame") -> bool:
    """Whether the index holds only the dates of times that are in a column."""
    import pandas

    if frame.index.dtype.kind != "M" or frame.columns.nlevels > 1:
        return False
    index = pandas.DatetimeIndex(frame.index)  # One of Arrow's times is a plain Index.
    if _is_time(index.name) or not index.dropna().is_normalized:
        return False
    return any(_may_be_clock(name, column.dtype) and _is_within(column, index)
               for name, column in frame.items())


def _is_within(column: Any, days: Any) -> bool:
    """False if the column has whole times of other days, such as when its rows were loaded."""
    import pandas

    known = (column.notna().to_numpy() & days.notna()).nonzero()[0][:1000]
    column, days = column.iloc[known], days[known].tz_localize(None)
    if column.dtype.kind == "m" or column.empty:
        return True
    if column.dtype.kind in "iuf":
        unit = next((unit for unit in (1, 10**3, 10**6, 10**9)
                     if 10**9 <= column.min() / unit <= column.max() / unit < 4 * 10**9), None)
        if unit is None:
            return True
        times = pandas.to_datetime(column.to_numpy("float64") / unit, unit="s", utc=True)
    elif column.dtype.kind == "M":
        times = pandas.DatetimeIndex(column)
    elif re.search(r"\d[-/]\d+[-/]\d", str(column.iloc[0])):
        # Since pandas 2, all texts of one call must have the first one's format.
        times = [pandas.to_datetime(cell, utc=True, errors="coerce") for cell in column]
    else:
        return True
    hours = (pandas.to_datetime(times, utc=True).tz_convert(None) - days).total_seconds() / 3600
    return bool(((-24 < hours) & (hours < 36)).all())  # The days may be those of any zone.


def _may_be_clock(name: object, dtype: Any) -> bool:
    """Whether a column may hold times of day. Floats under a name in capitals are a ticker's."""
    return dtype.kind == "m" or (_is_time(name) and not (dtype.kind == "f" and str(name).isupper()))


def _is_time(heading: object) -> bool:
    return bool(re.search("time|^(ts|tsrecv|tsevent|windowstart|epoch)$", _key(heading)))


def _key(heading: object) -> str:
    return re.sub("[^a-z0-9]", "", str(heading).lower())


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
        unnamed = {"M": "" if "ts" in columns else "ts", "m": "" if "time" in columns else "time"}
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
        times = pandas.DatetimeIndex(column)
        if _key(column.name) in _DATE and times.tz is None and times.dropna().is_normalized:
            places, days = pandas.factorize(times)
            return [_spread(days.strftime("%Y-%m-%d"), places)]
        return _times(times)
    if column.dtype.kind == "m":
        return _clocks(pandas.TimedeltaIndex(column))
    # One missing value makes floats of a piece's whole numbers, and 7203.0 is not the symbol 7203.
    # A price keeps its point, by which the program tells Databento's two forms apart.
    is_price = re.search("px|price|bid|ask|open|high|low|close", _key(column.name))
    try:
        places, values = pandas.factorize(column)
    except (TypeError, NotImplementedError):  # Its cells are lists or the like.
        places, values = pandas.factorize(column.astype(str))
    if column.dtype.kind == "f" and column.dtype.itemsize < 8:
        # factorize() may have widened them.
        texts = narrow_floats_as_text(numpy.asarray(values, f"f{column.dtype.itemsize}")).tolist()
    elif column.dtype.kind in "iuf":
        texts = list(map(repr, values.tolist()))
    else:
        cells = (int(cell) if isinstance(cell, float) and cell.is_integer() and not is_price
                 else cell for cell in values.tolist())
        return [_spread(map(_cell, cells), places)]
    return [_spread(texts if is_price else (text.removesuffix(".0") for text in texts), places)]


def _times(times: Any) -> list[Any]:
    """With their offsets, since a daily bar belongs to the date that it shows in its own zone."""
    import pandas

    seconds, nanos = _seconds_and_nanos(times.tz_localize(None))
    places, values = pandas.factorize(seconds)
    parts = [_spread((f"{text}." for text in values.astype("datetime64[s]").astype(str)), places)]
    parts += _nine_digits(nanos)
    if times.tz is not None:
        offsets = seconds - _seconds_and_nanos(times.tz_convert(None))[0]
        places, values = pandas.factorize(offsets // 60)
        zones = (f"{'+-'[minutes < 0]}{abs(minutes) // 60:02}:{abs(minutes) % 60:02}"
                 for minutes in values.tolist())
        parts.append(_spread(zones, places))
    for part in parts:
        part[times.isna()] = 0
    return parts


def _clocks(spans: Any) -> list[Any]:
    """As times of day. The program refuses one that is negative or too long, if it reads it."""
    import pandas

    seconds, nanos = _seconds_and_nanos(spans)
    places, values = pandas.factorize(seconds)
    clocks = (f"{s // 3600:02}:{s // 60 % 60:02}:{s % 60:02}." for s in values.tolist())
    parts = [_spread(clocks, places), *_nine_digits(nanos)]
    for part in parts:
        part[spans.isna()] = 0
    return parts


def _seconds_and_nanos(index: Any) -> tuple[Any, Any]:
    """From the index's own unit, since a far time would wrap around in nanoseconds."""
    import numpy

    values = index.to_numpy()
    per_second = 1000 ** ["s", "ms", "us", "ns"].index(numpy.datetime_data(values.dtype)[0])
    seconds, rest = numpy.divmod(values.view("int64"), per_second)
    return seconds, rest * (10**9 // per_second)


def _nine_digits(nanos: Any) -> list[Any]:
    thousand = [*map("{:03}".format, range(1000))]
    return [_spread(thousand, nanos // unit % 1000) for unit in (10**6, 10**3, 1)]


def _spread(texts: Iterable[str | bytes], places: Any) -> Any:
    """The matrix of the texts at those places. A missing value has the place -1."""
    import numpy

    return numpy.array([*texts, ""], "S").take(places).view(numpy.uint8).reshape(len(places), -1)


def _cell(value: object) -> bytes:
    text = value if isinstance(value, bytes) else str(value).encode()
    return b'"' + text.replace(b'"', b'""') + b'"' if any(c in text for c in b',"\r\n') else text
