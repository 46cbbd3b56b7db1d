"""A subscription that misses nothing: it fills gaps from history, and can save its position."""

import contextlib
import fcntl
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
from comove.tracker import aged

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
    saved = _Position(Path(position), cluster.id, view) if position else None
    with contextlib.closing(Publishers(cluster)) as publishers:
        history = _History(publishers, view or (saved.first_view if saved else ""))
        if saved and saved.version is None:
            saved.version = after
        while True:
            after = saved.version if saved else after
            with contextlib.closing(subscribe(cluster, history.view, after)) as stream:
                yield from _until_restored(history, stream, saved)


def _until_restored(
    history: "_History", stream: Iterator[Message], saved: "_Position | None"
) -> Iterator[Message | Restored]:
    """No restore can happen without a break in the results, so only those lead to a check."""
    is_in_doubt, is_of_any_log = True, False
    for message in stream:
        came_at = time.monotonic()
        is_in_doubt |= not isinstance(message, Result)
        if isinstance(message, Stale):
            # It goes first, since history may be out too. A restore may pass while it is handled.
            is_of_any_log |= saved is not None and not saved.log
            yield message
            if message.reason in OUTAGES or not saved:
                continue
        if not history.view and isinstance(message, Result):
            history.view = message.view
        elif not history.view:
            history.view = history.get("cluster")["views"][0]["name"]
            if isinstance(message, Skipped):
                return  # The stream starts again, so that it is surely of that view.
        if saved and is_in_doubt:
            saved.first_view = history.view
            # It is read first, so that a restore during the check is not taken for checked.
            log_now = history.log()
            marks = [] if log_now and log_now == saved.log else saved.marks
            if (after := history.void_after(marks, saved.log)) is not None:
                yield Restored(after)
                saved.rewind(after)
                return
            stood_in, saved.log = saved.log, log_now
            if stood_in and log_now and stood_in != log_now:
                return  # What the stream has queued may be of the former log.
            is_in_doubt = isinstance(message, Stale)
        if isinstance(message, Stale):
            if saved and saved.version is None:
                # Whatever comes next is to be recorded.
                saved.rewind(history.get("range", {})["last"] or 0)
            continue
        if saved and saved.version is None:
            # Or a crash would make it start anew, at a later version.
            saved.rewind((message.first if isinstance(message, Skipped) else message.version) - 1)
        if is_of_any_log:
            return
        if saved and isinstance(message, Result):
            message = aged(message, time.monotonic() - came_at)
        try:
            for each in history.filled(message, saved.log if saved else None):
                yield each
                if saved:
                    saved.advance(each)
        except _LogChanged:
            return


class _LogChanged(Exception):
    """Results of a restored log would vouch for the void ones before them."""


def _mark_of(result: Result) -> Mark:
    return result.version, result.digest or "", round(result.stages_ms.get("decided", 0) * 100)


class _History:
    """One view's. That is always named, since another may become the cluster's first."""

    def __init__(self, publishers: Publishers, view: str) -> None:
        self._publishers = publishers
        self.view = view

    def get(self, path: str, query: Document | None = None) -> Document:
        """A query is about the view. Like a subscription, it waits out any outage."""
        query = {} if query is None else query | {"view": self.view}
        while True:
            try:
                return self._publishers.get(path, query)
            except Error as error:
                if isinstance(error, Refused) and not error.may_pass:
                    raise
                log.warning("waiting for history: %s", error)
                time.sleep(RETRY_PAUSE_S)

    def log(self) -> str:
        """It changes whenever the log may have lost its end, and is "" if it is not known."""
        with contextlib.suppress(Refused):  # The stream tells of a view that is gone.
            return str(self.get("range", {}).get("log", ""))
        return ""

    def void_after(self, marks: list[Mark], stood_in: str) -> int | None:
        """Compares the marks with history, from the newest back to one that stands. `stood_in` is
        log() when they last stood."""
        deadline = time.monotonic() + MOST_LAG_S

        def stands(mark: Mark) -> bool:
            while not (page := self.get("results", {"from": mark[0], "to": mark[0]}))["results"]:
                if (cause := page["gaps"][0]["cause"]) in ("deleted", "view not in force"):
                    return self._is_only_out_of_sight(mark[0], stood_in)
                if cause != "not yet" or time.monotonic() > deadline:
                    return False
                time.sleep(RETRY_PAUSE_S)
            return _mark_of(parse_result(page["results"][0] | {"late": True, "age_ms": 0})) == mark

        if not marks or stands(marks[-1]):
            return None
        # The oldest mark is that of the first result.
        return next((mark[0] for mark in reversed(marks[:-1]) if stands(mark)), marks[0][0] - 1)

    def _is_only_out_of_sight(self, version: int, stood_in: str) -> bool:
        """Only a restore voids a result, and retention does not."""
        kept = self.get("range", {})
        is_deleted = kept["deleted_before"] and (kept["first"] is None or version < kept["first"])
        identities = {each.partition("-")[0] for each in (kept.get("log", ""), stood_in)}
        return bool(stood_in and len(identities) == 1 or is_deleted)

    def filled(self, message: Result | Skipped, checked: str | None) -> Iterator[Result | Skipped]:
        """Raises _LogChanged if log() is no longer the one that has been `checked`."""
        if not isinstance(message, Skipped) or message.reason not in FILLED_REASONS:
            yield message
            return
        step = self.get("cluster")["step"]
        first, is_in_gap = message.first, False
        while first <= message.last:
            last = min(message.last, first + (PAGE_STEPS - 1) * step)
            if is_in_gap and (gap := self._gap_at(first, message.last, step)):
                last, results, gaps, events = gap["to"], [], [gap], []
            else:
                page = self.get("results", {"from": first, "to": last})
                results, gaps = page["results"], page["gaps"]
                events = self.get("events", {"from": first, "to": last})["events"]
            if checked is not None and self.log() != checked:
                raise _LogChanged
            parts = {it.get("version") or it["from"]: it for it in results + gaps}
            first, is_in_gap = last + step, not results
            for version, part in sorted(parts.items()):
                match part.get("cause"):
                    case "not yet":
                        first = version
                        time.sleep(RETRY_PAUSE_S)
                        break
                    case None:
                        age_ms = max(round((time.time() - version) * 1000), LEAST_AGE_MS)
                        own = [event for event in events if event["version"] == version]
                        yield parse_result(part | {"late": True, "age_ms": age_ms, "events": own})
                    case cause:
                        reason = "pipeline behind" if cause == "never computed" else cause
                        yield Skipped(version, part["to"], reason)

    def _gap_at(self, first: int, last: int, step: int) -> Document | None:
        """In one piece, however many pages long it is."""
        with contextlib.suppress(Refused):  # There is no later result.
            later = self.get(f"results/{first}", {"or_later": "true", "groups_first": "true"})
            last = min(last, later["version"] - step)
        if last < first:
            return None
        # Only a search of spells takes a range of any length.
        gaps = self.get("groups", {"symbol": "-", "from": first, "to": last}).get("gaps")
        return gaps[0] if gaps and gaps[0]["from"] == first else None


class _Position:
    """One view's place in the same file as `comove watch --position` keeps."""

    def __init__(self, path: Path, cluster_id: str, view: str) -> None:
        self._path, self._cluster_id, self._view = path, cluster_id, view
        with self._reading() as saved:
            views = saved["views"]
            self.version: int | None = int(views[view]) if view in views else None
            self.marks: list[Mark] = [(int(version), digest, at)
                                      for version, digest, at in saved["marks"].get(view, [])]
            """Of some of the results that were handled, ever fewer with age."""
            self.log: str = saved["logs"].get(view, "")
            self.first_view: str = saved.get("first_view", "")
            """The view that an empty name has stood for."""

    def advance(self, message: Result | Skipped) -> None:
        if isinstance(message, Skipped):
            return self._save(message.last)
        marks = self.marks
        marks.append(_mark_of(message))
        for at in range(len(marks) - 1, 1, -1):
            if marks[at][0] - marks[at - 2][0] <= message.version - marks[at][0]:
                del marks[at - 1]
        self._save(message.version)

    def rewind(self, version: int) -> None:
        self.marks = [mark for mark in self.marks if mark[0] <= version]
        self._save(version)

    @contextlib.contextmanager
    def _reading(self) -> Iterator[Document]:
        saved: Document = {"cluster": self._cluster_id, "views": {}, "marks": {}}
        try:
            if self._path.exists() and (text := self._path.read_bytes()):
                saved = json.loads(text)
            if saved["cluster"] != self._cluster_id:
                raise Error(f"{self._path} is a position in another cluster, {saved['cluster']}")
            yield {"logs": {}} | saved
        except (ValueError, LookupError, TypeError, AttributeError):
            raise Error(f"{self._path} is no position that comove has saved") from None

    def _save(self, version: int) -> None:
        """Followers of other views may share the file. It is replaced, so its folder is locked."""
        self.version = version
        with contextlib.ExitStack() as stack:
            folder = os.open(self._path.parent, os.O_RDONLY)
            stack.callback(os.close, folder)
            fcntl.flock(folder, fcntl.LOCK_EX)
            with self._reading() as saved:
                for table, value in ("views", version), ("marks", self.marks), ("logs", self.log):
                    saved[table][self._view] = value
            if not self._view:
                saved["first_view"] = self.first_view
            draft = self._path.with_name(self._path.name + ".new")
            with draft.open("w") as file:
                json.dump(saved, file)
                file.flush()
                os.fsync(file.fileno())
            draft.replace(self._path)
