"""DataFrames of groups and events, from a publisher's history."""

import contextlib
import datetime
import os
import warnings
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Any

from comove.cluster import Cluster, as_cluster
from comove.publishers import Document, Publishers
from comove.symbol_list import Symbols, symbols_of

if TYPE_CHECKING:
    from pandas import DataFrame

Moment = str | float | datetime.date
"""A day such as "2022-02-11", a time, or a Unix second."""

GROUP_COLUMNS = [
    "version", "view", "rank", "id", "since", "size", "members", "mean_correlation", "return_bp",
    "quiet", "warming_up", "digest", "late_quotes", "missing_lines", "silent_lines", "rests_on",
]
LIST_COLUMNS = ["definition", "proven"]
"""Only a list view has these."""
EVENT_COLUMNS = ["version", "kind", "id", "listed_at", "size_before", "size", "sample"]
PAGE_STEPS = {"results": 120, "events": 3600}
"""How much is asked for at once."""
LOSSES = ("never computed", "deleted", "view not in force", "no graph")
"""The causes of gaps in which something may have happened."""


def fetch_groups(
    cluster: Cluster | str | os.PathLike[str],
    start: Moment,
    end: Moment | None = None,
    *,
    zone: str = "UTC",
    view: str | None = None,
) -> "DataFrame":
    """A row for each group of each version from `start` until before `end`, or for one day.

    `zone` is that of days and times that name none, and of the `time` column. `attrs["gaps"]` lists
    the versions that have no result, and a warning names those that are lost or still to come.
    """
    fetch = _Fetch("results", as_cluster(cluster), _versions(start, end, zone), view)
    return fetch.finish(groups_frame(fetch, zone))


def fetch_events(
    cluster: Cluster | str | os.PathLike[str],
    start: Moment,
    end: Moment | None = None,
    *,
    zone: str = "UTC",
    view: str | None = None,
    symbol: str | None = None,
) -> "DataFrame":
    """As fetch_groups(), with a row for each event, or for each whose group lists `symbol`."""
    only = {"symbol": symbol} if symbol else {}
    fetch = _Fetch("events", as_cluster(cluster), _versions(start, end, zone), view, only)
    return fetch.finish(_frame(fetch, EVENT_COLUMNS, zone))


def fetch_spells(
    cluster: Cluster | str | os.PathLike[str],
    symbols: Symbols,
    start: Moment | None = None,
    end: Moment | None = None,
    *,
    at_least: int | None = None,
    zone: str = "UTC",
    view: str | None = None,
) -> "DataFrame":
    """A row for each spell in which the symbols, or `at_least` of them, shared a group.

    The newest is first. The times are as for fetch_groups(). With none, it searches all history.
    `attrs["gaps"]` and the warning are as there too.
    """
    query: Document = {"limit": 10_000}
    if at_least is not None:
        query["at_least"] = at_least
    if start is not None or end is not None:
        seconds = _versions(0 if start is None else start, end, zone)
        query |= {"from": seconds.start, "to": seconds.stop - 1}
    rows: list[Document] = []
    gaps: list[Document] = []
    with contextlib.closing(Publishers(as_cluster(cluster))) as publishers:
        settings = publishers.get("cluster", {})
        query["view"] = view or settings["views"][0]["name"]
        query["symbol"] = symbols_of(symbols, publishers)
        while query.get("to", 0) is not None:
            page = publishers.get("groups", query)
            query["to"], gaps = page["earlier"], page.get("gaps", []) + gaps
            for spell in page["spells"]:
                after = spell["group"], spell["to"] + settings["step"]
                if not rows or (rows[-1]["id"], rows[-1]["version"]) != after:
                    rows.append({"last_version": spell["to"], "id": spell["group"]})
                rows[-1]["version"] = spell["from"]
    frame = _frame(rows, ["version", "last_version", "id"], zone)
    frame.attrs["gaps"] = gaps
    if lost := [gap for gap in gaps if gap["cause"] in LOSSES]:
        warnings.warn(_remark_on(lost[0], gaps), stacklevel=2)
    return frame


def _remark_on(gap: Document, gaps: list[Document]) -> str:
    return ("nothing is known of versions {from} to {to} ({cause}); ".format_map(gap)
            + f"attrs['gaps'] lists all {len(gaps)} gaps")


def groups_frame(results: Iterable[Document], zone: str = "UTC") -> "DataFrame":
    def rows() -> Iterator[Document]:
        for result in results:
            shared = {key: result[key] for key in GROUP_COLUMNS + LIST_COLUMNS if key in result}
            # Parquet has no type for a column of empty dicts.
            shared["late_quotes"] = result.get("late_quotes") or None
            if overdue := result.get("overdue_lines"):
                shared["overdue_lines"] = overdue
            for rank, group in enumerate(result["groups"], 1):
                mark = {"disputed": True} if group["id"] in result.get("disputed", ()) else {}
                yield shared | group | mark | {"rank": rank, "size": len(group["members"])}

    return _frame(rows(), GROUP_COLUMNS, zone).astype({"rests_on": "Int64"})


def _frame(rows: Iterable[Document], columns: list[str], zone: str) -> "DataFrame":
    """Fields beyond `columns` follow them, so a newer cluster's are not lost."""
    import pandas

    frame = pandas.DataFrame(list(rows))
    frame = frame.reindex(columns=list(dict.fromkeys([*columns, *frame.columns])))
    times = pandas.to_datetime(frame["version"], unit="s", utc=True)
    frame.insert(0, "time", times.dt.tz_convert(zone))
    return frame


def _versions(start: Moment, end: Moment | None, zone: str) -> range:
    import pandas

    def stamp(moment: Moment) -> Any:
        if pandas.api.types.is_integer(moment) or pandas.api.types.is_float(moment):
            return pandas.Timestamp(moment, unit="s", tz=zone)
        given = pandas.Timestamp(moment)
        return given.tz_localize(zone) if given.tz is None else given

    first = stamp(start)
    after = first + pandas.DateOffset(days=1) if end is None else stamp(end)
    if after <= first:
        raise ValueError(f"the end, {after}, must be after the start, {first}")
    return range(-(-first.value // 10**9), -(-after.value // 10**9))


@dataclass
class _Fetch:
    """Iterates over the "results" or the "events" of the versions among `seconds`."""

    kind: str
    cluster: Cluster
    seconds: range
    view: str | None
    only: Document = field(default_factory=dict)
    gaps: list[Document] = field(default_factory=list)
    remarks: list[str] = field(default_factory=list)

    def __iter__(self) -> Iterator[Document]:
        with contextlib.closing(Publishers(self.cluster)) as publishers:
            settings = publishers.get("cluster", {})
            # It is named in every request, since another view may become the first meanwhile.
            view = {"view": self.view or settings["views"][0]["name"]}
            step = settings["step"]
            versions = self.seconds[-self.seconds.start % step::step]
            last: Document = {}
            for first in range(0, len(versions), PAGE_STEPS[self.kind]):
                page = versions[first:first + PAGE_STEPS[self.kind]]
                query = view | self.only | {"from": page[0], "to": page[-1]}
                answer = publishers.get(self.kind, query)
                yield from answer[self.kind]
                last = [last, *answer[self.kind]][-1]
                self._add_gaps(answer["gaps"], step)
            if "notice" in last:
                self.remarks.append(last["notice"])
            self._remark_on_gaps(publishers.get("range", view), versions)

    def finish(self, frame: "DataFrame") -> "DataFrame":
        frame.attrs["gaps"] = self.gaps
        if self.remarks:
            warnings.warn("\n".join(self.remarks), stacklevel=3)
        return frame

    def _add_gaps(self, gaps: list[Document], step: int) -> None:
        for gap in gaps:
            adjoins = self.gaps and self.gaps[-1]["to"] + step == gap["from"]
            if adjoins and self.gaps[-1]["cause"] == gap["cause"]:
                self.gaps[-1]["to"] = gap["to"]
            else:
                self.gaps.append(gap)

    def _remark_on_gaps(self, reached: Document, versions: range) -> None:
        """Versions after the newest result are no news, unless they are all that was asked for or
        the cluster is still working through them."""
        for gap in self.gaps:
            is_coming = gap["cause"] == "not yet" and (
                gap["from"] == versions[0]
                or reached.get("computing", False)
                or (not reached["live"] and (reached["last"] or 0) >= gap["from"])
            )
            if gap["cause"] in LOSSES or is_coming:
                self.remarks.append(_remark_on(gap, self.gaps))
                return
