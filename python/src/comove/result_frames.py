"""DataFrames of groups and events, from a publisher's history."""

import contextlib
import datetime
import http.client
import itertools
import json
import os
import ssl
import time
import warnings
from collections.abc import Iterable, Iterator
from typing import TYPE_CHECKING, Any
from urllib.parse import urlencode

from comove.cluster import Cluster, as_cluster
from comove.error import Error

if TYPE_CHECKING:
    from pandas import DataFrame

Moment = str | int | datetime.date
"""A day such as "2022-02-11", a time, or a Unix second."""
Document = dict[str, Any]

GROUP_COLUMNS = [
    "version", "view", "rank", "id", "since", "size", "members", "mean_correlation", "return_bp",
    "quiet", "warming_up", "digest",
]
EVENT_COLUMNS = ["version", "kind", "id", "listed_at", "size_before", "size", "sample"]
PAGE_STEPS = {"results": 120, "events": 3600}
"""The longest range that a publisher gives in one answer."""
LOSSES = ("never computed", "deleted", "view not in force")
"""The causes of gaps in which something may have happened."""
PATIENCE_S = 30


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
    the versions that have no result, and a warning names those that were lost or never computed.
    """
    gaps: list[Document] = []
    results = _fetch("results", as_cluster(cluster), _versions(start, end, zone), view, gaps)
    return _with_gaps(groups_frame(results, zone), gaps)


def fetch_events(
    cluster: Cluster | str | os.PathLike[str],
    start: Moment,
    end: Moment | None = None,
    *,
    zone: str = "UTC",
    view: str | None = None,
) -> "DataFrame":
    """As fetch_groups(), with a row for each event."""
    gaps: list[Document] = []
    events = _fetch("events", as_cluster(cluster), _versions(start, end, zone), view, gaps)
    return _with_gaps(_frame(events, EVENT_COLUMNS, zone), gaps)


def groups_frame(results: Iterable[Document], zone: str = "UTC") -> "DataFrame":
    def rows() -> Iterator[Document]:
        for result in results:
            shared = {key: result[key] for key in ("version", "view", "warming_up", "digest")}
            for rank, group in enumerate(result["groups"], 1):
                yield shared | group | {"rank": rank, "size": len(group["members"])}

    return _frame(rows(), GROUP_COLUMNS, zone)


def _frame(rows: Iterable[Document], columns: list[str], zone: str) -> "DataFrame":
    """Fields beyond `columns` follow them, so a newer cluster's are not lost."""
    import pandas

    frame = pandas.DataFrame(list(rows))
    frame = frame.reindex(columns=list(dict.fromkeys([*columns, *frame.columns])))
    times = pandas.to_datetime(frame["version"], unit="s", utc=True)
    frame.insert(0, "time", times.dt.tz_convert(zone))
    return frame


def _with_gaps(frame: "DataFrame", gaps: list[Document]) -> "DataFrame":
    frame.attrs["gaps"] = gaps
    if lost := [gap for gap in gaps if gap["cause"] in LOSSES]:
        warnings.warn(
            "nothing is known of versions {from} to {to} ({cause}); ".format_map(lost[0])
            + f"attrs['gaps'] lists all {len(gaps)} gaps",
            stacklevel=3,
        )
    return frame


def _versions(start: Moment, end: Moment | None, zone: str) -> range:
    import pandas

    def stamp(moment: Moment) -> Any:
        if pandas.api.types.is_integer(moment):
            return pandas.Timestamp(moment, unit="s", tz=zone)
        given = pandas.Timestamp(moment)
        return given.tz_localize(zone) if given.tz is None else given

    first = stamp(start)
    after = first + pandas.DateOffset(days=1) if end is None else stamp(end)
    if after <= first:
        raise ValueError(f"the end, {after}, must be after the start, {first}")
    return range(-(-first.value // 10**9), -(-after.value // 10**9))


def _fetch(
    kind: str, cluster: Cluster, seconds: range, view: str | None, gaps: list[Document]
) -> Iterator[Document]:
    """The "results" or the "events" of the versions among `seconds`. It adds to `gaps`."""
    with contextlib.closing(_Publishers(cluster)) as publishers:
        settings = publishers.get("cluster", {})
        # It is named in every request, since another view may become the first meanwhile.
        view = view or settings["views"][0]["name"]
        step = settings["step"]
        versions = seconds[-seconds.start % step::step]
        for first in range(0, len(versions), PAGE_STEPS[kind]):
            page = versions[first:first + PAGE_STEPS[kind]]
            answer = publishers.get(kind, {"view": view, "from": page[0], "to": page[-1]})
            yield from answer[kind]
            for gap in answer["gaps"]:
                adjoins = gaps and gaps[-1]["to"] + step == gap["from"]
                if adjoins and gaps[-1]["cause"] == gap["cause"]:
                    gaps[-1]["to"] = gap["to"]
                else:
                    gaps.append(gap)


class _Publishers:
    """Asks one publisher over one connection, and moves to the next if that fails or is busy."""

    def __init__(self, cluster: Cluster) -> None:
        if not cluster.publishers:
            raise Error("the cluster has no publisher")
        tls = cluster.tls()
        self._pin = {"cluster": cluster.id} if cluster.id else {}
        self._headers = {"Authorization": f"Bearer {cluster.view_token}"} if tls else {}
        self._turns = itertools.cycle([
            http.client.HTTPSConnection(host, port, timeout=PATIENCE_S / 3, context=tls)
            if tls
            else http.client.HTTPConnection(host, port, timeout=PATIENCE_S / 3)
            for host, port in cluster.publishers
        ])
        self._connection = next(self._turns)

    def get(self, path: str, query: Document) -> Document:
        target = f"/v1/{path}?{urlencode(self._pin | query)}"
        deadline = time.monotonic() + PATIENCE_S
        while True:
            place = f"{self._connection.host}:{self._connection.port}"
            try:
                self._connection.request("GET", target, headers=self._headers)
                response = self._connection.getresponse()
                answer: Document = json.load(response)
                if response.status == 200:
                    return answer
                trouble, is_final = answer["reason"], response.status < 500
            except (OSError, ValueError, http.client.HTTPException) as error:
                trouble, is_final = str(error), isinstance(error, ssl.SSLCertVerificationError)
            if is_final or time.monotonic() > deadline:
                raise Error(f"{place}: {trouble}")
            self._connection.close()
            self._connection = next(self._turns)
            time.sleep(0.2)

    def close(self) -> None:
        self._connection.close()
