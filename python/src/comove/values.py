"""Checks what a caller sends, and turns it into the protocol's integers and bytes."""

import operator
import re
from decimal import Decimal

Price = float | int | Decimal | str
"""Text and decimals are cut after nine places. A float stands for its shortest decimal form."""
Cursor = bytes | str | int
"""A place in a source. Text is stored as UTF-8, and a number as its decimal digits."""

MAX_SYMBOL_BYTES = 64
MAX_CURSOR_BYTES = 4096
LIMIT = 1 << 62
"""Bounds times and prices, so that their differences fit in 64 bits."""
EARLIEST_NS = 10**16
"""26 April 1970. Any time up to the year 2286 is less than this in microseconds."""


def to_nanos(price: Price) -> int:
    try:
        if isinstance(price, float) and abs(price) < 1e6:  # Here a float resolves a billionth.
            return round(price * 1e9)
        nanos = int(Decimal(str(price)).scaleb(9))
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
