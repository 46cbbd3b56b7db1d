"""Lists of symbols as people paste or save them. docs/list-views.md has the rules."""

import codecs
import itertools
import operator
import os
import re
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

from comove.error import Error

Symbols = str | os.PathLike[str] | Iterable[str]
"""Pasted text, the Path of a file, or the symbols themselves."""

SEPARATORS = ",;\t|"
TIDY = str.maketrans("“”‘’\u00a0\r", "\"\"'' \n", "\ufeff\u200b")
MAX_SYMBOL_BYTES, MAX_HEADING_LENGTH, MAX_TITLE_ROWS = 64, 40, 50

NONE, NAMES, CODES, QUALIFIED, PLAIN = range(5)
"""How surely a cell heads symbols. One of names heads them only if they look like symbols."""
PLAIN_HEADING = "(?i)(ticker[ _]?)?symbols?|tickers?"
HEADINGS = [
    (PLAIN, PLAIN_HEADING),
    (QUALIFIED, "(?i)(([a-z]+[ _.-]){0,2}ticker|([a-z]+[ _.-]){0,2}[a-z]*symbol)( ?[(/].*)?"),
    (QUALIFIED, "[A-Za-z]+[a-z]Ticker"),
    (QUALIFIED, "(?i)(asx|local|scrip|security|share|stock|trading)[ _]code"),
    (CODES, "(?i)instruments?"),
    (NAMES, "(?i)security|securities"),
]
SHORT_HEADINGS = [(CODES, "[Ss]ym|[Cc]odes?|[Rr]ic"), (NAMES, "[Ss]tocks?|[Nn]ames?")]
"""These count only in the first row, and not in capitals, since SYM is a symbol."""
NOT_HELD = re.compile("(?ai)^bm[ _.-]|bench|hedge|parent|proxy")
FOREIGN = re.compile(NOT_HELD.pattern + "|currency|etf|index|sector")
LABEL = re.compile("NYSE|NASDAQ|AMEX|ARCA|BATS|OTC|LSE|TSE|TSX|NSE|BSE|ASX|HKEX|XETRA|XNYS|XNAS|"
                   "XLON|USD|EUR|GBP|JPY|CHF|CAD|AUD|HKD|INR|CNY|LONG|SHORT|BUY|SELL")
TRAIT = re.compile(
    "US|USA|UK|GB|JP|CH|HK|CN|SEK|DKK|[A-Z]{2}[A-Z0-9]{9}[0-9]|ENERGY|TECHNOLOGY|FINANCE|"
    "FINANCIALS?|BANKS|HEALTH( ?CARE)?|UTILITIES|INDUSTRIALS?|MATERIALS|TELECOMS?|"
    "REAL[ _]?ESTATE|(CONSUMER|COMMUNICATION|INFORMATION)[A-Z _]*")
TRAIT_OR_SYMBOL = re.compile("TECH|IT|DE|FR|NL|ES|SE|DK|NO|FI|BE|IE|CA|AU|IN|KR|TW|SG|BR|NOK")
SECTOR = re.compile(
    "(?ai)(energy|(information )?technology|financ(e|ials?|ial services)|banks|health( ?care)?|"
    "utilities|industrials?|(basic )?materials|telecoms?|real estate|"
    "(consumer|communication) [a-z]+):?")
LABELLED = re.compile("(?!.*[(][^)]*:).*[a-z].*: *[A-Z][^a-z]*")
CODE = re.compile("[0-9]{4,6}")
"""As in Tokyo, Hong Kong and Shanghai."""
OPEN_CELL = re.compile(f'(^|[{SEPARATORS}])"[^"]*$')
FIGURE = re.compile("[-+($]*[0-9][0-9.,]*([eE][-+][0-9]+)?[)%]?")
NO_VALUE = re.compile("(?ai)n/?a|nan|none|null|-?inf|"
                      "(about|approx[.]?|ca[.]|circa) [$]?[0-9][0-9.,]*%?")
NO_SYMBOL = re.compile("-*|[Nn]/[Aa]|((Grand|Account) |Sub)?[Tt]otals?:?( .*)?|Cash( .*)?|"
                       "(Portfolio|Fund|PORTFOLIO|GRAND) ([Tt]otals?|TOTALS?):?|Weighted Average")
"""What a table has in place of a symbol."""


def symbols_of(given: Symbols) -> list[str]:
    """Sorted, and each once. Raises Error if a text has no sure reading."""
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
    text = text.translate(TIDY).strip(" \n")
    if text.startswith("[") and text.endswith("]") or re.fullmatch("[({][^)}]*[)}]", text):
        text = text[1:-1]
    label, colon, rest = text.partition(":")
    if colon and _rank(label) > NONE:
        text = rest
    lines = [line for line in text.split("\n")
             if any(_cells(line)) and not line.startswith(("# ", "```"))]
    symbols = [*filter(None, _symbols_in(lines))]
    _refuse_sectors(symbols, lines)
    for symbol in symbols:
        if ": " in f"{symbol} " and f'"{symbol}"' not in text:
            raise _label_in(symbol)
        if len(symbol.encode()) > MAX_SYMBOL_BYTES:
            raise _no_symbol(symbol)
    return symbols


def _rank(cell: str, is_in_first_row: bool = False) -> int:
    if len(cell) > MAX_HEADING_LENGTH:
        return NONE
    forms = HEADINGS + SHORT_HEADINGS if is_in_first_row else HEADINGS
    return next((rank for rank, form in forms if re.fullmatch(form, cell, re.ASCII)), NONE)


def _symbols_in(lines: list[str]) -> list[str]:
    """The headings are the widest row that surely has one, since a title may have one too."""
    def weight(at: int) -> int:
        row = _cells(lines[at])
        rank = max(_rank(cell, at == 0) for cell in row)
        return 1 + sum(map(bool, row)) if rank >= QUALIFIED else min(rank, 1)

    top = max(range(min(len(lines), MAX_TITLE_ROWS)), key=weight, default=None)
    if top is None or weight(top) == 0:
        return _without_heading(lines)
    row = _cells(lines[top])
    above = [cell for line in lines[:top] for cell in _cells(line) if cell]
    if len(above) > 1 and all(map(_is_plain_symbol, above)):
        raise Error(f"there are symbols above the heading {_shown(lines[top])}; remove it")
    if len(row) == 1:
        return _without_heading(lines[top + 1:])
    if len(lines) > 1:
        return _from_table(lines[top], top == 0, lines[top + 1:])
    rest = [cell for cell in row if _rank(cell, True) == NONE]
    return [] if all(map(_is_name, rest)) else rest


class _Column(NamedTuple):
    heading: str
    cells: list[str]
    symbols: list[str]
    rank: int
    weight: int

    def is_rival_of(self, qualified: "_Column") -> bool:
        """The words before Ticker may speak of another instrument than the row's own."""
        return (self.rank < qualified.rank == QUALIFIED and not _are_names(self.symbols)
                and len({*self.symbols}) >= len({*qualified.symbols}))

    def yields_to(self, other: "_Column") -> bool:
        """Some words surely do, if the row's own symbol is beside them."""
        return (other.is_rival_of(self) and bool(FOREIGN.search(self.heading))
                and not re.fullmatch("[Nn]ames?", other.heading)
                and not all(map(FIGURE.fullmatch, other.symbols)))


def _from_table(head: str, is_first: bool, lines: list[str]) -> list[str]:
    headings = _cells(head)
    used = "".join(filter(head.__contains__, SEPARATORS)) or SEPARATORS
    rows = [[*row, ""] if line.rstrip(" ")[-1] in used and len(row) < len(headings) else row
            for line in _join_quoted(lines) if (row := _cells(line, used)) != headings]

    def cell_in(row: list[str], at: int) -> str:
        cell = row[at] if at < len(row) else ""
        is_note = _is_prose(row[0]) and (len(row) < len(headings) or sum(map(bool, row)) == 1)
        return "" if is_note and not _is_plain_symbol(cell) else cell

    columns = []
    for at, heading in enumerate(headings):
        if (rank := _rank(heading, is_first)) == NONE:
            continue
        cells = [cell_in(row, at) for row in rows]
        symbols = [cell for cell in cells if not NO_SYMBOL.fullmatch(cell)]
        if rank > NAMES or not _are_names(symbols):
            # A fund's own ticker is the same in all its holdings' rows.
            weight = rank + PLAIN * (len({*symbols}) > 1)
            columns.append(_Column(heading, cells, symbols, rank, weight))
    columns = [column for column in columns if not any(map(column.yields_to, columns))]
    if not columns:
        raise _no_heading(head)
    best, *others = sorted(columns, key=lambda column: -column.weight)
    if NOT_HELD.search(best.heading):
        raise _no_heading(head)
    for at, heading in enumerate(headings):
        is_held = best.rank == QUALIFIED and re.fullmatch("(?ai)holdings?|assets?|ric", heading)
        if _rank(heading, is_first) == NONE and (is_held or FOREIGN.search(best.heading)):
            tickers = {cell for row in rows for cell in row[at:at + 1] if _may_be_ticker(cell)}
            if len(tickers) > max(1, len({*best.symbols}) * 0.75):
                raise _no_heading(head)
    for other in others:
        unlike = sum(map(operator.ne, other.cells, best.cells))
        if (other.weight == best.weight or other.is_rival_of(best)) and unlike * 2 > len(rows):
            raise Error(f"both {_shown(best.heading)} and {_shown(other.heading)} may hold the "
                        "symbols; head the right column Symbol")
    for row in rows:
        if any(re.fullmatch(PLAIN_HEADING, cell, re.ASCII) for cell in row):
            raise Error(f"another table starts at {_shown(','.join(row))}; leave only one")
    _refuse_moved_symbols(rows, len(headings), headings.index(best.heading))
    _refuse_sentences(best.symbols)
    return _with_lone_names(rows, best) if best.heading == headings[0] else best.symbols


def _refuse_moved_symbols(rows: list[list[str]], width: int, at: int) -> None:
    """A stray separator ahead of the symbol moves it to the right."""
    for row in rows:
        if at == 0 or len(row) <= width or not _is_listable(row[at + len(row) - width]):
            continue
        cell = row[at]
        if not re.match("[^ ]*[a-z]", cell) and any(
            FIGURE.fullmatch(left) and re.fullmatch("[0-9]{3}([.][0-9]+)?[)]?", right)
            for left, right in itertools.pairwise(row[at + 1:])
        ):
            continue
        if cell and not CODE.fullmatch(cell) and (cell.endswith(".") or not _is_in_capitals(cell)):
            raise Error(f"{_shown(','.join(row))} has more cells than headings; put double quotes "
                        "around text with a comma")


def _with_lone_names(rows: list[list[str]], first: _Column) -> list[str]:
    """Also those of the rows that were taken for notes, if half of the others are such names."""
    symbols = list(first.symbols)
    lists_names = sum(map(_is_prose, symbols)) * 2 >= len(symbols) > 0
    for (cell, *_), kept in zip(rows, first.cells):
        if cell == kept or _is_sentence(cell) or NO_SYMBOL.fullmatch(cell) or ":" in cell:
            continue
        if not lists_names or SECTOR.fullmatch(cell):
            raise Error(f"{_shown(cell)} may be a symbol or a heading; remove its line, or fill in "
                        "its row")
        symbols.append(cell)
    return symbols


def _join_quoted(lines: list[str]) -> Iterator[str]:
    """A quoted cell may hold line ends. A mark that no later line closes is ordinary."""
    at = 0
    while at < len(lines):
        end = at
        if lines[at].count('"') % 2 and OPEN_CELL.search(lines[at].replace('""', "")):
            end = next((end for end in range(at + 1, len(lines)) if lines[end].count('"') % 2), at)
        yield " ".join(lines[at:end + 1])
        at = end + 1


def _without_heading(lines: list[str]) -> list[str]:
    rows = [_cells(line) for line in lines]
    if rows == [[line.strip(" ")] for line in lines[:1]]:
        return [word for line in lines for word in line.split(" ")]
    columns = [cells for cells in zip(*rows) if any(cells)] if len(rows) > 1 else []
    if len(columns) > 1:
        if all(len(row[0]) <= MAX_HEADING_LENGTH and LABELLED.fullmatch(row[0])
               and _is_in_capitals(row[1]) for row in rows):
            raise _label_in(rows[0][0])
        for first, *rest in columns:
            is_word = re.search("[a-z]", first) and not NO_VALUE.fullmatch(first)
            if is_word and all(map(FIGURE.fullmatch, rest)):
                raise _no_heading(lines[0])
        symbols = max((cells for cells in columns if all(map(_is_in_capitals, cells))),
                      key=lambda cells: len({*filter(_is_plain_symbol, cells)}), default=None)
        others = [cells for cells in columns if not any(map(_is_in_capitals, cells))]
        rivals = [cells for at, cells in enumerate(columns)
                  if cells != symbols and _may_be_listed(cells, at == 0)]
        width = min(map(len, rows))
        has_more = any(_is_listable(cell) for row in rows for cell in row[width:])
        if symbols and others and (rivals or has_more):
            raise _unclear_row(lines[0])
        if symbols and not all(_may_be_symbol(cell) for cells in others for cell in cells):
            return list(symbols)
        if any(symbols or all(map(FIGURE.fullmatch, cells)) for cells in others):
            raise _unclear_row(lines[0])
    for line, row in zip(lines, rows):
        if not line.lstrip(" ").startswith(('"', "'")):
            _refuse_sentences(row)
    valued = [line for line, row in zip(lines, rows)
              if sum(map(bool, row)) > 1 and FIGURE.fullmatch(row[-1])]
    if len(valued) * 2 > len(rows) > 1:
        raise _unclear_row(valued[0])
    return [cell for row in rows for cell in row]


def _is_in_capitals(cell: str) -> bool:
    return bool(re.search("[A-Z]", cell) and not re.search("[a-z]", cell)
                and not FIGURE.fullmatch(cell))


def _is_plain_symbol(cell: str) -> bool:
    return _is_in_capitals(cell) and " " not in cell


def _may_be_symbol(cell: str) -> bool:
    return bool(re.fullmatch("(?!(long|short|buy|sell)$)[a-z.]{1,5}([-./][a-z]{1,2})?", cell))


def _may_be_ticker(cell: str) -> bool:
    if FIGURE.fullmatch(cell):
        return bool(CODE.fullmatch(cell))
    form = "(?![A-Z][a-z]+$)(?=.*[A-Za-z])[^ ]+( [A-Z]{2}( Equity)?)?"
    return bool(re.fullmatch(form, cell)) and not LABEL.fullmatch(cell)


def _is_listable(cell: str) -> bool:
    is_symbol = _is_plain_symbol(cell) or re.fullmatch("[A-Z]{2}[^ ]*", cell)  # As RDSa.L.
    return bool(is_symbol) and not LABEL.fullmatch(cell)


def _are_traits(cells: tuple[str, ...]) -> bool:
    """Countries, sectors or ISINs. Some are symbols too, so those do not show it by themselves."""
    plain = [cell.removesuffix(".").upper() for cell in cells]
    rest = [cell for cell in plain if not TRAIT_OR_SYMBOL.fullmatch(cell)]
    return bool(rest) and all(map(TRAIT.fullmatch, rest))


def _may_be_listed(cells: tuple[str, ...], is_first: bool) -> bool:
    """Numbers after a symbol are values, unless one starts with 0 or has symbols in its column."""
    listed = {cell for cell in cells if _is_listable(cell)}
    codes = {*filter(CODE.fullmatch, cells)}
    is_first = is_first and cells[0] not in ("0", "1")  # Rows may be numbered.
    if is_first and codes:
        codes = {*filter(FIGURE.fullmatch, cells)}
    if listed or is_first or any(code.startswith("0") for code in codes):
        listed |= codes
    return len(listed) * 2 > len(cells) and (is_first or not _are_traits(cells))


def _is_name(cell: str) -> bool:
    return bool(re.search("^[A-Z][a-z]| ", cell)) and not cell.lower().endswith(" equity")


def _are_names(cells: list[str]) -> bool:
    return sum(map(_is_name, cells)) * 2 > len(cells)


def _is_prose(cell: str) -> bool:
    """Symbols with spaces look like BRK B, brk b or XOM US Equity."""
    words = [word for word in cell.split(" ") if word]
    if len(words) < 2 or len(words) > 4:
        return len(words) > 4
    return bool(re.search("[a-z]", words[0])) and not re.fullmatch("(?ai)[a-z]|equity", words[-1])


def _is_sentence(cell: str) -> bool:
    """A feed may have such a symbol as Crude Oil."""
    return _is_prose(cell) and (cell.count(" ") > 3 or bool(re.match("[A-Z].* [a-z]{2}", cell)))


def _refuse_sentences(cells: list[str]) -> None:
    for cell in filter(_is_sentence, cells):
        raise _no_symbol(cell)


def _refuse_sectors(found: list[str], lines: list[str]) -> None:
    """A sector's name on its own line, above a symbol in capitals. HEALTHCARE is a symbol."""
    for name, below in itertools.pairwise(found):
        if SECTOR.fullmatch(name) and re.search("[a-z]", name) and not re.search("[a-z]", below):
            for line in lines:
                if [*filter(None, _cells(line))] == [name] and line.strip(" ") != f'"{name}"':
                    raise Error(f"{_shown(name)} may head a sector; remove its line, or quote it "
                                "if it is a symbol")


def _shown(text: str) -> str:
    return f'"{text[:60]}{"..." * (len(text) > 60)}"'


def _no_symbol(cell: str) -> Error:
    return Error(f"{_shown(cell)} is not a symbol; remove its line")


def _label_in(cell: str) -> Error:
    return Error(f"the text before the colon in {_shown(cell)} may be a label; remove it, or give "
                 "each symbol its own line, in double quotes")


def _unclear_row(line: str) -> Error:
    return Error(f"{_shown(line)} may be a row of a table, or several symbols; head the column of "
                 "symbols Symbol, or give each its own line")


def _no_heading(line: str) -> Error:
    return Error(f"no heading in {_shown(line)} is that of symbols; head their column Symbol")


def _cells(line: str, separators: str = SEPARATORS) -> list[str]:
    plain = f"(?:, Inc[.]|, Ltd[.]|[^{separators}])*"  # The comma of a company's name ends none.
    cell = f"""(?=.) *(?:=?"((?:[^"]|"")*)"|'([^']*)'|({plain})) *[{separators}]?"""
    return [(double.replace('""', '"') + single + bare).strip(" ")
            for double, single, bare in re.findall(cell, line)]
