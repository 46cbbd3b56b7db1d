"""Lists of symbols as people paste or save them. The program reads them, by docs/list-views.md."""

import codecs
import logging
import os
from collections.abc import Iterable
from pathlib import Path

from comove.error import Error
from comove.publishers import Publishers

Symbols = str | os.PathLike[str] | Iterable[str]
"""Pasted text, the Path of a file, or the symbols themselves."""

log = logging.getLogger("comove")


def tidied(symbols: Iterable[str]) -> list[str]:
    """Sorted, and each once."""
    return sorted({str.strip(symbol, " \t\r\n\ufeff") for symbol in symbols} - {""})


def symbols_of(
    given: Symbols, publishers: Publishers, column: str | int | None = None
) -> list[str]:
    """Sorted, and each once. Raises Error if a text has no sure reading."""
    if isinstance(given, os.PathLike):
        data = Path(given).read_bytes()
        is_wide = data.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE))
        symbols = symbols_of(data.decode("utf-16" if is_wide else "utf-8", "replace"), publishers,
                             column)
        if any("\ufffd" in symbol for symbol in symbols):
            raise Error(f"{given}: a symbol is not UTF-8; save the file as UTF-8 text")
        return symbols
    if not isinstance(given, str):
        return tidied(given)
    fields = {"text": given, "column": str(column or "")}
    answer = publishers.post("symbol-list", {key: text for key, text in fields.items() if text})
    if unknown := answer["unknown"]:
        log.warning("%d of %d symbols have not been seen in the feed: %s", len(unknown),
                    len(answer["symbols"]), ", ".join(unknown))
    return list(answer["symbols"])
