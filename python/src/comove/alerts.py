"""Your alerts as an inbox that can be worked through, and a day's report."""

import datetime
import math
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Literal

from comove.client import Client
from comove.messages import known_fields
from comove.publishers import Document

PAGE = 5000
"""The most alerts that a publisher gives, or marks by their ids, at once."""

State = Literal["open", "acknowledged", "snoozed"]
Time = int | float | datetime.datetime
"""A Unix second or a time. One without a zone is this machine's."""


@dataclass(frozen=True)
class Alert:
    """docs/api.md describes the fields. Those from `state` on are given only by Alerts."""

    id: int
    time: str
    kind: str
    rule: str
    owner: str
    view: str
    version: int
    text: str
    book: str | None = None
    group: int | None = None
    size: int | None = None
    sample: list[str] = field(default_factory=list)
    members: list[str] = field(default_factory=list)
    value: float | None = None
    above: float | None = None
    other_groups: list[int] = field(default_factory=list)
    steps: int | None = None
    deviations: float | None = None
    member_gains: list[float] = field(default_factory=list)
    group_gain: float | None = None
    usual_days: int | None = None
    reason: str | None = None
    since: int | None = None
    state: State | None = None
    until: int | None = None
    lasts: bool | None = None
    ended: int | None = None
    burst: int | None = None
    together: dict[str, int] | None = None


@dataclass(frozen=True)
class Report:
    """Of the versions after `start`, up to `end`. pandas.DataFrame takes each of the lists."""

    start: int
    end: int
    view: str
    version: int | None
    alerts: list[Alert]
    total: Document | None
    books: list[Document]
    groups: list[Document]
    events: list[Document]
    notes: list[str]


Chosen = int | Alert | Iterable[int | Alert]


class Alerts(Client):
    """Your inbox, which the cluster keeps. Calls fail as those of Books do."""

    def find(
        self, *, kind: str | Iterable[str] | None = None, rule: str | None = None,
        book: str | None = None, view: str | None = None,
        state: State | Iterable[State] | None = None, start: Time | None = None,
        end: Time | None = None, lasts: bool | None = None, burst: int | None = None,
        grouped: bool = False, before: int | None = None, limit: int | None = None,
    ) -> list[Alert]:
        """Newest first, and all of them unless there is a `limit`. `before` is an alert's id.
        With `grouped`, each burst gives only its newest."""
        given = {
            "kind": _joined(kind), "rule": rule, "book": book, "view": view,
            "state": _joined(state), "from": _second(start), "to": _second(end),
            "lasts": _flag(lasts), "burst": burst, "grouped": _flag(grouped), "before": before,
        }
        query: Document = {name: value for name, value in given.items() if value is not None}
        found: list[Alert] = []
        with self._publishers() as publishers:
            while limit is None or len(found) < limit:
                query["limit"] = PAGE if limit is None else min(PAGE, limit - len(found))
                page = publishers.get("inbox", query)
                found += map(alert_of, page["alerts"])
                if page["next"] is None:
                    break
                query["before"] = page["next"]
        return found

    def acknowledge(self, alerts: Chosen) -> int:
        """Takes alerts or their ids, and returns how many of them the inbox has."""
        return self._mark(alerts, {"state": "acknowledged"})

    def snooze(self, alerts: Chosen, until: Time | datetime.timedelta) -> int:
        """They are open again at that time, or after that long."""
        if isinstance(until, datetime.timedelta):
            until = datetime.datetime.now(datetime.timezone.utc) + until
        return self._mark(alerts, {"state": "snoozed", "until": _second(until)})

    def reopen(self, alerts: Chosen) -> int:
        return self._mark(alerts, {"state": "open"})

    def report(
        self, day: datetime.date | str | None = None, *, view: str | None = None,
        zone: datetime.tzinfo | None = None,
    ) -> Report:
        """That day's alerts, losses and groups, or today's. The zone is this machine's if none
        is given."""
        with self._publishers() as publishers:
            report = publishers.get("report", _span(day, view, zone))
        return Report(**known_fields(Report, report | {
            "start": report["from"], "end": report["to"],
            "alerts": list(map(alert_of, report["alerts"])),
        }))

    def report_csv(
        self, day: datetime.date | str | None = None, *, view: str | None = None,
        zone: datetime.tzinfo | None = None,
    ) -> str:
        """The same as one table, which is safe to open in a spreadsheet."""
        with self._publishers() as publishers:
            return publishers.get_csv("report", _span(day, view, zone))

    def _mark(self, alerts: Chosen, change: Document) -> int:
        several = alerts if isinstance(alerts, Iterable) else [alerts]
        ids = sorted({each.id if isinstance(each, Alert) else int(each) for each in several})
        with self._publishers() as publishers:
            bodies = [change | {"ids": ids[at:at + PAGE]} for at in range(0, len(ids), PAGE)]
            return sum(publishers.change("PATCH", "inbox", body, {})["count"] for body in bodies)


def alert_of(document: Document) -> Alert:
    return Alert(**known_fields(Alert, document))


def _joined(words: str | Iterable[str] | None) -> str | None:
    return words if words is None or isinstance(words, str) else ",".join(words)


def _flag(value: bool | None) -> str | None:
    return None if value is None else "true" if value else "false"


def _second(time: Time | None) -> int | None:
    if time is None:
        return None
    return math.floor(time.timestamp() if isinstance(time, datetime.datetime) else time)


def _span(
    day: datetime.date | str | None, view: str | None, zone: datetime.tzinfo | None
) -> Document:
    if isinstance(day, str):
        day = datetime.date.fromisoformat(day)
    start = datetime.datetime.combine(day or datetime.datetime.now(zone), datetime.time(), zone)
    span: Document = {"from": _second(start), "to": _second(start + datetime.timedelta(days=1))}
    return span if view is None else span | {"view": view}
