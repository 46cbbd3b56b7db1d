"""Lists of symbols as people paste or save them. docs/list-views.md has the rules."""

import codecs
import os
import re
from collections.abc import Iterable
from pathlib import Path

from comove.error import Error

Symbols = str | os.PathLike[str] | Iterable[str]
"""Pasted text, the Path of a file, or the symbols themselves."""

SEPARATORS = ",;\t|"
PLAIN = str.maketrans("“”‘’\u00a0\r", "\"\"'' \n", "\ufeff\u200b")
HEADING = re.compile(r"(ticker[ _]?)?symbols?|tickers?|instruments?|security|securities", re.I)
SHORT_HEADING = re.compile(r"[Ss]ym|[Cc]odes?|[Ss]tocks?|[Nn]ames?|[Rr]ic")
"""These count only in the first row, and not in capitals, since SYM is a symbol."""


def symbols_of(given: Symbols) -> list[str]:
    """Sorted, and each once."""
    if isinstance(given, os.PathLike):
        data = Path(given).read_bytes()
        is_wide = data.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE))
        found = _parse(data.decode("utf-16" if is_wide else "utf-8", "replace"))
        if any("\ufffd" in symbol for symbol in found):
            raise Error(f"{given}: a symbol is not UTF-8; save the file as UTF-8 text")
    elif isinstance(given, str):
        found = _parse(given)
    else:
        found = [str.strip(symbol, " \t\r\n\ufeff") for symbol in given]
    return sorted(set(found) - {""})


def _parse(text: str) -> list[str]:
    text = text.translate(PLAIN).strip(" \n")
    if text.startswith("[") and text.endswith("]"):
        text = text[1:-1]
    label, colon, rest = text.partition(":")
    if colon and HEADING.fullmatch(label):
        text = rest
    lines = [line for line in text.split("\n") if any(_cells(line)) and not line.startswith("# ")]
    for at, line in enumerate(lines):
        row = _cells(line)
        for heading in (HEADING, SHORT_HEADING) if at == 0 else (HEADING,):
            for column, cell in enumerate(row):
                if not heading.fullmatch(cell):
                    continue
                if len(row) == 1:
                    return _without_heading(lines[at + 1:])
                if len(lines) == 1:
                    return row[:column] + row[column + 1:]
                used = "".join(filter(line.__contains__, SEPARATORS)) or SEPARATORS
                return _column([_cells(below, used) for below in lines[at + 1:]], column)
    return _without_heading(lines)


def _without_heading(lines: list[str]) -> list[str]:
    rows = [_cells(line) for line in lines]
    if rows == [[line.strip(" ")] for line in lines[:1]]:
        return [word for line in lines for word in line.split(" ")]
    width = min(map(len, rows)) if len(rows) > 1 else 0
    capitals = [sum(map(_is_in_capitals, _column(rows, column))) for column in range(width)]
    if 0 in capitals and len(rows) in capitals:
        return _column(rows, capitals.index(len(rows)))
    return [cell for row in rows for cell in row]


def _is_in_capitals(cell: str) -> bool:
    return bool(re.search("[A-Z]", cell)) and not re.search("[a-z]", cell)


def _column(rows: list[list[str]], column: int) -> list[str]:
    return [row[column] for row in rows if column < len(row)]


def _cells(line: str, separators: str = SEPARATORS) -> list[str]:
    cell = f"""(?=.) *(?:=?"((?:[^"]|"")*)"|'([^']*)'|([^{separators}]*)) *[{separators}]?"""
    return [(double.replace('""', '"') + single + bare).strip(" ")
            for double, single, bare in re.findall(cell, line)]
