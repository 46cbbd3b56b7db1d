"""Rules that the cluster checks at every result, and the alerts that they raise."""

import logging
import time
from collections.abc import Generator, Iterable
from dataclasses import dataclass, field
from typing import Literal
from urllib.parse import quote

from comove.alerts import PAGE, Alert, alert_of
from comove.client import Client
from comove.messages import known_fields
from comove.publishers import Document
from comove.symbol_list import Symbols, symbols_of

ASKING_PERIOD_S = 0.2

log = logging.getLogger("comove")


@dataclass(frozen=True)
class Rule:
    """docs/books-and-alerts.md describes the fields."""

    name: str
    id: str
    owner: str
    revision: int
    first_version: int
    when: str
    view: str
    to: list[str]
    book: str | None = None
    above: float | None = None
    deviations: float | None = None
    steps: int | None = None
    size: int | None = None
    symbols: list[str] | None = None
    events: list[str] | None = None
    unmatched: list[str] = field(default_factory=list)


class Rules(Client):
    """Your rules and their alerts. Calls fail as those of Books do."""

    def find(self) -> list[Rule]:
        with self._publishers() as publishers:
            return [_rule(each) for each in publishers.get("rules", {})["rules"]]

    def get(self, name: str) -> Rule:
        with self._publishers() as publishers:
            return _rule(publishers.get(_path(name), {}))

    def put(
        self, name: str, when: Literal["pnl", "share", "sensitivity", "move", "crowd", "event"], *,
        above: float | None = None, deviations: float | None = None, steps: int | None = None,
        size: int | None = None, book: str | None = None, view: str | None = None,
        symbols: Symbols | None = None, events: str | Iterable[str] | None = None,
        to: str | Iterable[str] | None = None,
    ) -> Rule:
        """Creates or replaces a rule."""
        fields = {"when": when, "above": above, "book": book, "view": view, "to": _words(to),
                  "events": _words(events), "deviations": deviations, "steps": steps, "size": size}
        body: Document = {key: value for key, value in fields.items() if value is not None}
        with self._publishers() as publishers:
            if symbols is not None:
                body["symbols"] = symbols_of(symbols, publishers)
            return _rule(publishers.overwrite("PUT", _path(name), body))

    def drop(self, name: str) -> None:
        """Its alerts stay. Dropping a rule that is not there does nothing."""
        with self._publishers() as publishers:
            publishers.overwrite("DELETE", _path(name), None)

    def alerts(self, after: int = 0) -> list[Alert]:
        """All that the cluster still has after that id, oldest first."""
        found: list[Alert] = []
        with self._publishers() as publishers:
            while page := publishers.get("alerts", {"after": after, "limit": PAGE})["alerts"]:
                found += map(alert_of, page)
                after = found[-1].id
        return found

    def follow(self, after: int | None = None) -> Generator[Alert, None, None]:
        """Each alert after that id, or from this call on, once and in order.

        It raises Error if no publisher answers for 30 s. Go on from the last id that you had.
        """
        if after is None:
            with self._publishers() as publishers:
                newest = publishers.get("alerts", {"limit": 1})
            return self._follow(max(newest["last"], newest["dropped_through"]))
        return self._follow(after)

    def _follow(self, after: int) -> Generator[Alert, None, None]:
        with self._publishers() as publishers:
            while True:
                page = publishers.get("alerts", {"after": after, "limit": PAGE})
                if (dropped := page["dropped_through"]) > after:
                    log.warning("the cluster no longer has any alerts up to %d", dropped)
                yield from map(alert_of, page["alerts"])
                after = max(page["last"], dropped)
                if len(page["alerts"]) < PAGE:
                    time.sleep(ASKING_PERIOD_S)


def _path(name: str) -> str:
    return "rules/" + quote(name, safe="")


def _words(given: str | Iterable[str] | None) -> list[str] | None:
    return None if given is None else [given] if isinstance(given, str) else list(given)


def _rule(document: Document) -> Rule:
    return Rule(**known_fields(Rule, document))
