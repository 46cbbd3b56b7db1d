"""A subscription that misses nothing: it fills gaps from history, and can save its position."""

import contextlib
import json
import os
import time
from collections.abc import Generator, Iterator
from pathlib import Path

from comove.cluster import as_cluster
from comove.error import Error, Refused
from comove.messages import Message, Restored, Result, Skipped, Stale, parse_result
from comove.publishers import Document, Publishers
from comove.subscriber import ClusterLike, log, subscribe

FILLED_REASONS = {"not kept", "slow reader", "changed publisher"}
PAGE_STEPS = 120
"""The longest range of results that a publisher gives in one answer."""
RETRY_PAUSE_S = 0.2
LEAST_AGE_MS = 2001
"""History does not say how old it is on the cluster's clock, so it never passes for timely."""
OUTAGES = {"no quorum", "no publisher"}
MOST_LAG_S = 3
"""The publisher that is asked may be a little behind the one whose stream had a result."""

Mark = tuple[int, str, int]
"""A result's version, its digest, and when the log took it. So a result that is made again has
another mark, and one that stands vouches for all before it."""


def follow(
    cluster: ClusterLike, view: str = "", after: int | None = None, *,
    position: str | os.PathLike[str] | None = None,
) -> Generator[Message | Restored, None, None]:
    """As `subscribe`, but only the versions that the cluster has no result for are Skipped.

    `position` is a file that holds the last version handled, and outranks `after`. A message counts
    as handled once the next is asked for, so after a crash the last may come again. With it,
    Restored says that results which were handled are void.
    """
    cluster = as_cluster(cluster)
    saved = _Position(Path(position), cluster.id) if position else None
    with contextlib.closing(Publishers(cluster)) as publishers:
        while True:
            after = saved.views.get(view, after) if saved else after
            with contextlib.closing(subscribe(cluster, view, after)) as stream:
                yield from _until_restored(publishers, view, stream, saved)


def _until_restored(
    publishers: Publishers, view: str, stream: Iterator[Message], saved: "_Position | None"
) -> Iterator[Message | Restored]:
    """No restore can happen without a break in the results, so only those lead to a check."""
    is_in_doubt = True
    for message in stream:
        is_in_doubt |= not isinstance(message, Result)
        has_history = not isinstance(message, Stale) or message.reason not in OUTAGES
        if saved and is_in_doubt and has_history:
            if (after := _void_after(publishers, view, saved.marks.get(view, []))) is not None:
                yield Restored(after)
                saved.rewind(view, after)
                return
            is_in_doubt = isinstance(message, Stale)
        if isinstance(message, Stale):
            yield message
            continue
        for each in _filled(publishers, view, message):
            yield each
            if saved:
                saved.advance(view, each)


def _mark_of(result: Result) -> Mark:
    return result.version, result.digest or "", round(result.stages_ms.get("decided", 0) * 100)


def _void_after(publishers: Publishers, view: str, marks: list[Mark]) -> int | None:
    """Compares the marks with history, from the newest back to one that stands."""
    deadline = time.monotonic() + MOST_LAG_S

    def stands(mark: Mark) -> bool:
        query: Document = {"from": mark[0], "to": mark[0]} | ({"view": view} if view else {})
        while not (page := _get(publishers, "results", query))["results"]:
            if (cause := page["gaps"][0]["cause"]) != "not yet" or time.monotonic() > deadline:
                return cause in ("deleted", "view not in force")
            time.sleep(RETRY_PAUSE_S)
        return _mark_of(parse_result(page["results"][0] | {"late": True, "age_ms": 0})) == mark

    if not marks or stands(marks[-1]):
        return None
    # The oldest mark is that of the first result.
    return next((mark[0] for mark in reversed(marks[:-1]) if stands(mark)), marks[0][0] - 1)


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
        self.marks: dict[str, list[Mark]] = {}
        """Of some of the results that were handled, ever fewer with age."""
        if not path.exists() or not (text := path.read_bytes()):
            return
        try:
            saved = json.loads(text)
            self.views = {view: int(version) for view, version in saved["views"].items()}
            if saved["cluster"] != cluster_id:
                raise Error(f"{path} is a position in another cluster, {saved['cluster']}")
            self.marks = {view: [(int(version), digest, at) for version, digest, at in marks]
                          for view, marks in saved["marks"].items()}
        except (ValueError, LookupError, TypeError, AttributeError):
            raise Error(f"{path} is no position that comove has saved") from None

    def advance(self, view: str, message: Result | Skipped) -> None:
        if isinstance(message, Skipped):
            return self._save(view, message.last)
        marks = self.marks.setdefault(view, [])
        marks.append(_mark_of(message))
        for at in range(len(marks) - 1, 1, -1):
            if marks[at][0] - marks[at - 2][0] <= message.version - marks[at][0]:
                del marks[at - 1]
        self._save(view, message.version)

    def rewind(self, view: str, version: int) -> None:
        self.marks[view] = [mark for mark in self.marks[view] if mark[0] <= version]
        self._save(view, version)

    def _save(self, view: str, version: int) -> None:
        self.views[view] = version
        draft = self._path.with_name(self._path.name + ".new")
        with draft.open("w") as file:
            json.dump({"cluster": self._cluster_id, "views": self.views, "marks": self.marks}, file)
            file.flush()
            os.fsync(file.fileno())
        draft.replace(self._path)
