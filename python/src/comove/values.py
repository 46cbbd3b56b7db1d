"""Checks what a caller sends, and turns it into the protocol's integers and bytes."""

import array
import decimal
import operator
import re
from collections.abc import Iterable
from decimal import Decimal
from typing import Any, TypeVar

Price = float | int | Decimal | str
"""A float stands for its shortest decimal form. Every price is cut after nine places."""
Cursor = bytes | str | int
"""A place in a source. Text is stored as UTF-8, and a number as its decimal digits."""

MAX_SYMBOL_BYTES = 64
MAX_CURSOR_BYTES = 4096
LIMIT = 1 << 62
"""Bounds times and prices, so that their differences fit in 64 bits."""
EARLIEST_NS = 10**16
"""26 April 1970. Any time up to the year 2286 is less than this in microseconds."""

_CUTTING = decimal.Context(prec=30, rounding=decimal.ROUND_DOWN, Emin=-30, Emax=30, clamp=0,
                           traps=[decimal.InvalidOperation, decimal.Overflow])
"""The thread's own context is the caller's, and may round to any precision."""

_Value = TypeVar("_Value")


def listed(column: Iterable[_Value]) -> list[_Value]:
    """An array's tolist() gives plain numbers, which are much faster than its own."""
    if isinstance(column, str):
        raise TypeError(f"a column has a value for each quote, and {column!r} is one value")
    return list(column.tolist() if hasattr(column, "tolist") else column)


def narrow_floats_as_text(column: Any) -> Any:
    """The texts of an array of floats with under 64 bits, or None for any other column. Each stands
    for its own shortest form: widened, a float32 412.1 would be 412.100006."""
    if not hasattr(column, "__array__") and not isinstance(column, array.array):
        return None
    try:
        import numpy
    except ImportError:
        return None
    if isinstance(column, numpy.ma.MaskedArray) and numpy.any(column.mask):
        return None  # asarray() would give what is under the mask.
    # To NumPy, an array of pandas' Float32 is one of objects.
    values = numpy.asarray(column, getattr(getattr(column, "dtype", None), "numpy_dtype", None))
    return values.astype(str) if values.dtype.kind == "f" and values.itemsize < 8 else None


def to_prices(column: Iterable[Price]) -> list[int]:
    texts = narrow_floats_as_text(column)
    return list(map(to_nanos, listed(column if texts is None else texts)))


def to_nanos(price: Price) -> int:
    try:
        # Here a float resolves a billionth, so whole billionths that give it are its shortest form.
        if isinstance(price, float) and abs(price) < 1e6:
            if (nanos := round(price * 1e9)) / 1e9 == price:
                return nanos
        nanos = int(Decimal(str(price), _CUTTING).scaleb(9, _CUTTING))
    except (ArithmeticError, ValueError):
        nanos = LIMIT
    if abs(nanos) >= LIMIT:
        raise ValueError(f"{price!r} is not a price; send 0 for a side that has none")
    return nanos


def to_time(time_ns: int) -> int:
    time_ns = operator.index(time_ns)
    if not EARLIEST_NS <= time_ns < LIMIT:
        raise ValueError(
            f"the time {time_ns} is not between May 1970 and 2116: times are nanoseconds since "
            "1970, not seconds, milliseconds or microseconds"
        )
    return time_ns


def to_cursor(cursor: Cursor) -> bytes:
    if not isinstance(cursor, bytes):
        cursor = (cursor if isinstance(cursor, str) else str(operator.index(cursor))).encode()
    if not 0 < len(cursor) <= MAX_CURSOR_BYTES:
        raise ValueError(f"a cursor has {len(cursor)} bytes, but must have 1 to {MAX_CURSOR_BYTES}")
    return cursor


def check_symbol(symbol: str) -> None:
    if not isinstance(symbol, str):
        raise TypeError(f"a symbol is text, not {symbol!r}")
    if not 0 < len(symbol.encode()) <= MAX_SYMBOL_BYTES or re.search("[\0-\x1f\x7f]", symbol):
        raise ValueError(f"{symbol!r} must be 1 to 64 bytes, with no control characters")
