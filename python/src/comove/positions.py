"""Positions as users hold them: in a dict, a Series, a DataFrame or a file."""

import json
import math
import os
import warnings
from collections.abc import Mapping
from typing import TYPE_CHECKING, Any, Union

from comove.program import Program, as_keywords, run_program
from comove.publishers import Document

if TYPE_CHECKING:
    from pandas import DataFrame, Series

Table = Union[str, os.PathLike[str], "DataFrame"]
"""A DataFrame, or the path of a file."""
Values = Union[Mapping[str, float], "Series"]
"""Signed values by symbol."""


def is_table(given: object) -> bool:
    return isinstance(given, str | os.PathLike) or getattr(given, "ndim", 1) == 2


def checked(values: Values) -> dict[str, float]:
    positions: dict[str, float] = {}
    for symbol, value in values.items():
        if not isinstance(symbol, str):
            raise TypeError(f"a symbol is text, not {symbol!r}; index the values by symbol")
        if symbol in positions:
            raise ValueError(f"{symbol} is given twice; add its values up first")
        if value is None or not math.isfinite(value):
            raise ValueError(f"the value of {symbol} is {value}; give 0 for no position")
        positions[symbol] = float(value)
    return positions


def read_table(table: Table, binary: Program, flags: dict[str, object]) -> Document:
    """What `comove books read` prints. Whatever else it has to say becomes a warning."""
    if isinstance(table, str | os.PathLike):
        done = run_program(binary, ["books", "read", os.path.abspath(table)], flags)
    else:
        done = run_program(binary, ["books", "read", "-"], flags, _csv(table))
    report = done.stderr.decode(errors="replace").splitlines()
    if done.returncode != 0:
        raise ValueError(as_keywords(report))
    if report:
        warnings.warn(as_keywords(report), stacklevel=3)
    document: Document = json.loads(done.stdout)
    return document


def _csv(frame: Any) -> bytes:
    """An index of text that has no name holds the symbols."""
    if frame.index.names == [None] and frame.index.dtype.kind not in "iuM":
        frame = frame.rename_axis(index="symbol")
    named = [name for name in frame.index.names if name is not None and name not in frame.columns]
    text: str = (frame.reset_index(named) if named else frame).to_csv(index=False)
    return text.encode()
