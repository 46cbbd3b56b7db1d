"""What books have gained or lost. docs/books-and-alerts.md describes the fields."""

from dataclasses import dataclass, field

from comove.messages import known_fields
from comove.publishers import Document


@dataclass(frozen=True)
class Gain:
    gain: float
    """Below 0 it is a loss."""
    overnight: float
    net: float
    gross: float


@dataclass(frozen=True)
class NameGain:
    symbol: str
    gain: float
    value: float


@dataclass(frozen=True)
class GroupGain:
    id: int
    size: int
    sample: list[str]
    gain: float
    net: float
    gross: float
    share: float


@dataclass(frozen=True)
class BookGain(Gain):
    name: str
    id: str
    owner: str
    start: int
    """Later than that of all, if the book was made or shared with you since."""
    unmatched_gross: float
    names: list[NameGain]
    groups: list[GroupGain]
    series: dict[int, float] = field(repr=False)
    """The gain so far, by version."""


@dataclass(frozen=True)
class Gains:
    """Of the versions after `start`, up to `end`."""

    start: int
    end: int
    view: str
    count: int
    total: Gain
    books: list[BookGain]
    """The worst is first."""
    lost: list[str]
    """As in Exposure."""


def gains_in(answer: Document, lost: list[str]) -> Gains:
    total = Gain(**known_fields(Gain, answer["total"]))
    books = [_book(each) for each in answer["books"]]
    return Gains(answer["from"], answer["to"], answer["view"], answer["count"], total, books, lost)


def _book(book: Document) -> BookGain:
    return BookGain(**known_fields(BookGain, book | {
        "start": book["from"],
        "unmatched_gross": book["unmatched"]["gross"],
        "names": [NameGain(**known_fields(NameGain, each)) for each in book["names"]],
        "groups": [GroupGain(**known_fields(GroupGain, each)) for each in book["groups"]],
        "series": dict(book.get("series", [])),
    }))
