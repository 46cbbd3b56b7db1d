"""A subscription that misses nothing: it fills gaps from history, and can save its position."""

import contextlib
import json
import os
import time
from collections.abc import Generator, Iterator
from pathlib import Path

from comove.cluster import as_cluster
from comove.error import Error, Refused
from comove.messages import Message, Result, Skipped, Stale, parse_result
from comove.publishers import Document, Publishers
from comove.subscriber import ClusterLike, log, subscribe

FILLED_REASONS = {"not kept", "slow reader", "changed publisher"}
PAGE_STEPS = 120
"""The longest range of results that a publisher gives in one answer."""
RETRY_PAUSE_S = 0.2
LEAST_AGE_MS = 2001
"""History does not say how old it is on the cluster's clock, so it never passes for timely."""


def follow(
    cluster: ClusterLike, view: str = "", after: int | None = None, *,
    position: str | os.PathLike[str] | None = None,
) -> Generator[Message, None, None]:
    """As `subscribe`, but only the versions that the cluster has no result for are Skipped.

    `position` is a file that holds the last version handled, and outranks `after`. A message counts
    as handled once the next is asked for, so after a crash the last may come again.
    """
    cluster = as_cluster(cluster)
    saved = _Position(Path(position), cluster.id) if position else None
    after = saved.views.get(view, after) if saved else after
    with contextlib.closing(Publishers(cluster)) as publishers, \
            contextlib.closing(subscribe(cluster, view, after)) as stream:
        for message in stream:
            if isinstance(message, Stale):
                yield message
                continue
            for each in _filled(publishers, view, message):
                yield each
                if saved:
                    saved.save(view, each.last if isinstance(each, Skipped) else each.version)


def _filled(
    publishers: Publishers, view: str, message: Result | Skipped
) -> Iterator[Result | Skipped]:
    if not isinstance(message, Skipped) or message.reason not in FILLED_REASONS:
        yield message
        return
    step = _get(publishers, "cluster", {})["step"]
    first = message.first
    while first <= message.last:
        last = min(message.last, first + (PAGE_STEPS - 1) * step)
        query: Document = {"from": first, "to": last} | ({"view": view} if view else {})
        page, events = _get(publishers, "results", query), _get(publishers, "events", query)
        parts = {it.get("version") or it["from"]: it for it in page["results"] + page["gaps"]}
        first = last + step
        for version, part in sorted(parts.items()):
            match part.get("cause"):
                case "not yet":
                    first = version
                    time.sleep(RETRY_PAUSE_S)
                    break
                case None:
                    age_ms = max(round((time.time() - version) * 1000), LEAST_AGE_MS)
                    own = [event for event in events["events"] if event["version"] == version]
                    yield parse_result(part | {"late": True, "age_ms": age_ms, "events": own})
                case cause:
                    reason = "pipeline behind" if cause == "never computed" else cause
                    yield Skipped(version, part["to"], reason)


def _get(publishers: Publishers, path: str, query: Document) -> Document:
    """Like a subscription, it waits out any outage."""
    while True:
        try:
            return publishers.get(path, query)
        except Error as error:
            if isinstance(error, Refused) and not error.may_pass:
                raise
            log.warning("waiting for history: %s", error)
            time.sleep(RETRY_PAUSE_S)


class _Position:
    """The same file as `comove watch --position` keeps."""

    def __init__(self, path: Path, cluster_id: str) -> None:
        self._path = path
        self._cluster_id = cluster_id
        self.views: dict[str, int] = {}
        if not path.exists() or not (text := path.read_bytes()):
            return
        try:
            saved = json.loads(text)
            self.views = {view: int(version) for view, version in saved["views"].items()}
            if saved["cluster"] != cluster_id:
                raise Error(f"{path} is a position in another cluster, {saved['cluster']}")
        except (ValueError, LookupError, TypeError, AttributeError):
            raise Error(f"{path} is no position that comove has saved") from None

    def save(self, view: str, version: int) -> None:
        self.views[view] = version
        draft = self._path.with_name(self._path.name + ".new")
        with draft.open("w") as file:
            json.dump({"cluster": self._cluster_id, "views": self.views}, file)
            file.flush()
            os.fsync(file.fileno())
        draft.replace(self._path)
