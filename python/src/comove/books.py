"""Books: positions that the cluster keeps, and their exposure to a group."""

import contextlib
import os
import warnings
from collections.abc import Iterable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from typing import Literal, TypeVar, cast
from urllib.parse import quote

from comove.client import Client
from comove.cluster import Cluster
from comove.gains import Gains, gains_in
from comove.messages import known_fields
from comove.positions import Table, Values, checked, is_table, read_table
from comove.program import Program
from comove.publishers import Document
from comove.trades import Stream, Traded

Shares = str | Iterable[str] | None
"""All who may read a book. None leaves them as they are."""
T = TypeVar("T")
LOADING_THREADS = 16


@dataclass(frozen=True)
class Unmatched:
    """The positions that match no instrument."""

    size: int
    gross: float
    symbols: list[str] = field(default_factory=list)
    """The largest 20 of a Book."""


@dataclass(frozen=True)
class Book:
    """docs/books-and-alerts.md describes the fields of this and the next three."""

    name: str
    id: str
    owner: str
    revision: int
    first_version: int
    size: int
    net: float
    gross: float
    unmatched: Unmatched
    shares: list[str]
    may_manage: bool
    positions: dict[str, float] = field(default_factory=dict, repr=False)
    """Only `Books.get` gives these."""


@dataclass(frozen=True)
class Stake:
    net: float
    gross: float
    share: float
    gain_per_sd: float
    book_gross: float
    unmatched: Unmatched
    sides: list[dict[str, float]] | None
    """In a residual view, the `long` and `short` sums in the rising side and in the falling one."""


@dataclass(frozen=True)
class BookExposure(Stake):
    name: str
    id: str
    revision: int
    first_version: int


@dataclass(frozen=True)
class Exposure:
    view: str
    version: int
    id: int
    size: int
    period: int
    window: int
    sd_bp: float
    window_sd_bp: float
    usual_days: int
    count: int
    total: Stake
    books: list[BookExposure]
    lost: list[str]
    """The ids of the books that are left out, as the cluster no longer has those positions."""


class Books(Client):
    """A cluster's books. Wherever a call takes a name, it also takes an id.

    A call tries the publishers in turn. It raises Refused if they turn it down, and Error if none
    answers. A change may then have been made or not, and is safe to repeat.
    """

    def __init__(self, cluster: Cluster | str | os.PathLike[str]) -> None:
        super().__init__(cluster)
        self._streams: list[Stream] = []

    def find(self, *, mine: bool = False) -> list[Book]:
        """Those that you may read."""
        with self._publishers() as publishers:
            answer = publishers.get("books", {"mine": str(mine).lower()})
        _warn_of_lost(answer)
        return [_made(Book, each) for each in answer["books"]]

    def get(self, name: str, version: int | None = None) -> Book:
        """With the positions that applied at `version`, or else today's."""
        query = {} if version is None else {"version": version}
        with self._publishers() as publishers:
            return _made(Book, publishers.get(_path(name), query))

    def put(
        self, name: str, positions: Values | Table, *, shares: Shares = None,
        binary: Program = "comove", **flags: object,
    ) -> Book:
        """Creates or replaces a book. `flags` are those of `comove books read`, for a table."""
        if is_table(positions):
            body = read_table(cast(Table, positions), binary, flags)
        elif flags:
            raise TypeError(f"only a file or a DataFrame takes {', '.join(flags)}")
        else:
            body = {"positions": checked(cast(Values, positions))}
        return self._send("PUT", name, body | _sharing(shares))

    def load(
        self, table: Table | Mapping[str, Values], *, shares: Shares = None,
        binary: Program = "comove", **flags: object,
    ) -> list[Book]:
        """Creates or replaces each book that the mapping, or a column of the table, names."""
        if not isinstance(table, Mapping):
            bodies = read_table(table, binary, flags | {"all": True})
        elif flags:
            raise TypeError(f"only a file or a DataFrame takes {', '.join(flags)}")
        else:
            bodies = {name: {"positions": checked(values)} for name, values in table.items()}
        sharing = _sharing(shares)

        def put(name: str) -> Book:
            return self._send("PUT", name, bodies[name] | sharing, among_many=True)

        pool = ThreadPoolExecutor(LOADING_THREADS)
        try:
            return list(pool.map(put, bodies))
        finally:
            pool.shutdown(cancel_futures=True)

    def change(self, name: str, positions: Values | None = None, *, shares: Shares = None) -> Book:
        """Sets these positions to their new values, and keeps the rest. 0 removes one."""
        body: Document = {"positions": {} if positions is None else checked(positions)}
        return self._send("PATCH", name, body | _sharing(shares))

    def trade(self, books: Mapping[str, Values]) -> Traded:
        """As `change`, for up to 10,000 positions in any books, all or none. It is far cheaper."""
        values = {name: checked(positions) for name, positions in books.items()}
        with self._publishers() as publishers, self._stream() as stream:
            return stream.send(publishers, values)

    def follow(self, trades: Iterable[tuple[str, str, float]]) -> int:
        """Sets each (book, symbol, value) as it comes, in batches, until `trades` ends. It waits
        out an outage. It warns of trades that are refused, goes on, and returns their number."""
        with self._publishers() as publishers, self._stream() as stream:
            return stream.follow(publishers, trades)

    def drop(self, name: str) -> None:
        """Dropping a book that is not there does nothing."""
        with self._publishers() as publishers:
            publishers.change("DELETE", _path(name), None, {})

    def exposure(
        self, version: int, group: int, *, view: str | None = None,
        by: Literal["sensitivity", "net", "gross", "share"] = "sensitivity",
        limit: int | None = None,
        positions: Literal["then", "now"] = "then",
    ) -> Exposure:
        """Ranks the books that you may read, for the group of that id."""
        query = {"view": view, "by": by, "limit": limit, "positions": positions}
        with self._publishers() as publishers:
            answer = publishers.get(f"results/{version}/groups/{group}/exposure",
                                    {key: it for key, it in query.items() if it is not None})
        answer["lost"] = _warn_of_lost(answer)
        answer["total"] = _made(Stake, answer["total"])
        answer["books"] = [_made(BookExposure, each) for each in answer["books"]]
        return Exposure(**known_fields(Exposure, answer))

    def pnl(
        self, books: str | Iterable[str] | None = None, *, start: int | None = None,
        end: int | None = None, view: str | None = None, limit: int = 100_000, names: int = 10,
        every: int | None = None, positions: Literal["then", "now"] = "then",
    ) -> Gains:
        """What those books, or all that you may read, have gained after the version `start` and up
        to `end`. Those are by default midnight UTC and the newest."""
        query = {"from": start, "to": end, "view": view, "limit": limit, "names": names,
                 "every": every, "positions": positions}
        named = [books] if isinstance(books, str) else None if books is None else [*books]
        if named == []:
            raise ValueError("books is empty; give None for all")
        with self._publishers() as publishers:
            answer = publishers.get(
                "pnl", {key: it for key, it in (query | {"book": named}).items() if it is not None})
        return gains_in(answer, _warn_of_lost(answer))

    def _send(self, method: str, name: str, body: Document, among_many: bool = False) -> Book:
        with self._publishers() as publishers:
            return _made(Book, publishers.change(method, _path(name), body, {},
                                                 among_many=among_many))

    @contextlib.contextmanager
    def _stream(self) -> Iterator[Stream]:
        """Calls in a row get the same one, and calls at the same time each their own."""
        try:
            stream = self._streams.pop()
        except IndexError:
            stream = Stream()
        try:
            yield stream
        finally:
            self._streams.append(stream)


def _path(name: str) -> str:
    return "books/" + quote(name, safe="")


def _sharing(shares: Shares) -> Document:
    return {} if shares is None else {"shares": [shares] if isinstance(shares, str) else [*shares]}


def _warn_of_lost(answer: Document) -> list[str]:
    ids = [book["id"] for book in answer["lost"]]
    if ids:
        warnings.warn(f"this leaves out {', '.join(ids)}, as the cluster no longer has those "
                      "positions; `put` gives a book new ones", stacklevel=3)
    return ids


def _made(kind: type[T], document: Document) -> T:
    unmatched = Unmatched(**known_fields(Unmatched, document["unmatched"]))
    return kind(**known_fields(kind, {"sides": None} | document | {"unmatched": unmatched}))
