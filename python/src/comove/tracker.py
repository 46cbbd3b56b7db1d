"""A subscriber's checks of view, order, lateness and staleness, free of I/O."""

import math
from collections import deque
from dataclasses import dataclass, replace
from typing import TypeVar

from comove.messages import Graph, Groups, GroupsFirstMessage, Heartbeat, Result, Skipped, Stale

LATE_AFTER_MS = 2000
STALE_MARGIN_S = 1.0
STALE_PATIENCE_S = 5.0
"""A late version makes all publishers stale, and whoever left them would get it later still."""
HEARTBEAT_PERIOD_S = 1.5
MAX_SILENCE_S = 2 * HEARTBEAT_PERIOD_S
MAX_AWAITED = 64
"""No publisher keeps more results."""

Incoming = GroupsFirstMessage | Heartbeat
Shown = list[GroupsFirstMessage]
SomeGroups = TypeVar("SomeGroups", bound=Groups)


def aged(result: SomeGroups, seconds: float) -> SomeGroups:
    """The result as it is that much later."""
    # A float of today's Unix time is exact only to a microsecond, so the rest is noise.
    age_ms = math.ceil(round(result.age_ms + seconds * 1000, 3))
    return replace(result, age_ms=age_ms, late=result.late or age_ms > LATE_AFTER_MS)


@dataclass
class Service:
    """How one connection has been served with one view."""

    stale: str = ""
    stale_since: float = 0
    current_since: float = math.inf
    """When it brought its first message, or was last stale."""
    newest: int = 0
    """The version of its last result."""

    def note(self, message: Incoming, now: float) -> None:
        self.current_since = now if self.stale else min(self.current_since, now)
        if isinstance(message, Groups):
            self.stale, self.newest = "", message.version
        elif isinstance(message, Stale):
            if not self.stale:
                self.stale_since = now
            self.stale = message.reason or "stale"

    @property
    def has_lost_log(self) -> bool:
        return self.stale == "no quorum" and self.newest > 0

    def is_in_doubt(self, now: float) -> bool:
        """Whether another publisher might do better. None can if the log lacks quotes or graphs."""
        if self.stale in ("", "no quotes", "no graph"):
            return False
        return self.has_lost_log or now - self.stale_since > STALE_PATIENCE_S

    def is_beaten_by(self, other: "Service", now: float) -> bool:
        # As results stop or return, one publisher is always a little ahead of the other.
        has_lasted = now - max(other.current_since, self.stale_since) > STALE_MARGIN_S
        return not other.stale and (has_lasted or self.has_lost_log and other.newest > self.newest)


def should_move(link: int, services: dict[int, dict[str, Service]], now: float) -> bool:
    """Whether to leave the link's publisher. All its views must be in doubt, and another link must
    do better with one of them, so a subscriber keeps its links through the night. Only the second
    link goes to look for the log.

    `services` has those of each open link, by view.
    """
    own = services[link]
    if not all(each.is_in_doubt(now) for each in own.values()):
        return False
    if link > 0 and any(each.stale == "no quorum" for each in own.values()):
        return True
    return any(own[view].is_beaten_by(other[view], now)
               for other in services.values() for view in own)


@dataclass
class _Link:
    dialed: float
    starts_anywhere: bool
    """It was dialled with no `after`, and has yet to bring a result."""
    heard: float = -math.inf
    asked: float | None = None
    """When the probe that awaits its answer was sent."""
    stale: str = ""
    """The publisher's reason, while it says that it is stale."""
    astray: bool = False
    """It carries another view."""
    misses_graphs: bool = False
    graphed: int = 0
    """The version of its last graph. They come in order."""


class Tracker:
    """Turns what numbered links to publishers bring into one stream that covers each version once.

    Times are seconds on a monotonic clock. No wall clock is read: a publisher states the time
    after we asked for it, so that time plus all that has passed since we asked is an upper bound
    on cluster time, however long any message lay in a buffer.
    """

    def __init__(self, step_s: int, now: float, after: int | None = None, view: str = "") -> None:
        self.covered = after
        """What the next connection resumes after."""
        self.view = view
        """What the next connection names. If empty, the first to name a view settles it."""
        self._step_s = step_s
        self._links: dict[int, _Link] = {}
        self._last_version = 0
        self._awaited: dict[int, Graph | None] = {}  # With the graphs that await earlier ones.
        self._offsets: deque[float] = deque(maxlen=4)
        self._fresh_until = now + step_s + STALE_MARGIN_S
        self._held_until = now  # Until then, newer results are taken to be waiting on their way.
        self._trusted_until = now
        self._heard = now
        self._stale = ""

    @property
    def graphs_covered(self) -> int | None:
        """The next connection's `graphs_after`, if groups that were shown await their graph."""
        return min(self._awaited) - self._step_s if self._awaited else None

    def dialing(self, link: int, now: float) -> None:
        self._links[link] = _Link(now, starts_anywhere=self.covered is None)

    def probing(self, link: int, now: float) -> None:
        self._links[link].asked = now

    def closed(self, link: int) -> None:
        del self._links[link]

    def misses_graphs(self, link: int) -> bool:
        """Whether the link has begun after groups whose graph is awaited. It must be dialled anew,
        or its publisher would seem to have passed over that graph."""
        return link in self._links and self._links[link].misses_graphs

    def may_leave(self, link: int, now: float) -> bool:
        """Whether the link can follow a publisher's advice now: another is serving meanwhile."""
        return any(not other.astray and not other.stale and now - other.heard <= HEARTBEAT_PERIOD_S
                   for number, other in self._links.items() if number != link)

    def admits(self, message: Incoming) -> bool:
        """False if the message names another view than ours."""
        named = message.view if isinstance(message, Groups | Heartbeat) else ""
        self.view = self.view or named
        # A result has a list view's name, also where its id was asked for.
        return named in ("", self.view, self.view.partition("@")[0])

    def receive(self, link: int, message: Incoming, now: float) -> Shown:
        """The results, skips and graphs to show now."""
        state = self._links[link]
        state.heard = self._heard = now
        state.astray = state.astray or not self.admits(message)
        if state.astray:
            return []
        shown = self._take(state, message, now)
        return self._release_graphs(state, now) + shown

    def _take(self, state: _Link, message: Incoming, now: float) -> Shown:
        match message:
            case Groups():
                if state.starts_anywhere:
                    state.misses_graphs = min(self._awaited, default=math.inf) < message.version
                state.stale, state.starts_anywhere = "", False
                return self._take_result(message, state.dialed, now)
            case Graph():
                state.graphed = message.version
                if not message.not_kept and message.version in self._awaited:
                    self._awaited[message.version] = message
            case Skipped():
                gap = self._cover(message.first - self._step_s, "changed publisher")
                return gap + self._cover(message.last, message.reason)
            case Stale():
                state.stale = message.reason or "stale"
            case Heartbeat() if message.step:
                self._fresh_until += message.step - self._step_s
                self._step_s = message.step
            case Heartbeat() if message.time_ms is not None and state.asked is not None:
                self._offsets.append(message.time_ms / 1000 - state.asked)
                state.asked = None
        return []

    def check(self, now: float, *, is_behind: bool = False) -> Shown:
        """Gives a Stale when the stream stops being current, and when it learns another reason.

        If we are behind, what has not come may only be unread, so just the publishers' word counts.
        """
        silence_s = math.inf if is_behind else MAX_SILENCE_S
        reasons = [
            link.stale for _, link in sorted(self._links.items())
            if not link.astray and link.heard > -math.inf and now - link.heard <= silence_s
        ]
        # A publisher that has a quorum knows more than one that has none.
        told = min(filter(None, reasons), key=lambda reason: reason == "no quorum", default="")
        guess = "no new version" if reasons else "no publisher"
        reason = told or ("held up" if now < self._held_until else guess)
        unheard = now - self._heard > silence_s
        if self._stale:
            # Links come and go while we are stale, so our own guess is not repeated.
            is_news = reason != self._stale and (bool(told) or unheard)
        else:
            # One stale publisher says nothing about a result that another has only just delivered.
            refused = bool(told) and all(reasons) and now >= self._trusted_until
            is_news = refused or unheard or (now > self._fresh_until and not is_behind)
        if not is_news:
            return []
        self._stale = reason
        return [Stale(self._last_version, reason)]

    def _take_result(self, result: Groups, dialed: float, now: float) -> Shown:
        if self.covered is not None and result.version <= self.covered:
            return []
        stated_s = result.age_ms / 1000
        if self._offsets:
            age_s = max(stated_s, now + min(self._offsets) - result.version)
        else:  # All we know is that it was written after we dialled.
            age_s = stated_s + now - dialed
        self._step_s = result.step
        self._last_version = result.version
        self._fresh_until = now - (age_s - stated_s) + result.step + STALE_MARGIN_S
        self._trusted_until = now + LATE_AFTER_MS / 1000
        self._held_until = now + (MAX_SILENCE_S if age_s - stated_s > STALE_MARGIN_S else 0)
        self._stale = ""
        gap = self._cover(result.version - result.step, "changed publisher")
        self.covered = result.version
        if not isinstance(result, Result):
            self._awaited[result.version] = None
        return [*gap, aged(result, age_s - stated_s)]

    def _release_graphs(self, heard: _Link, now: float) -> Shown:
        """Gives up on those that every current publisher has passed over, or else the one heard."""
        current = [link.graphed for link in self._links.values()
                   if not link.astray and not link.stale and now - link.heard <= MAX_SILENCE_S]
        passed = min(current, default=heard.graphed)
        shown: Shown = []
        for version, graph in list(self._awaited.items()):
            if graph is None and version > passed and len(self._awaited) <= MAX_AWAITED:
                break
            shown.append(self._awaited.pop(version) or Graph(version, not_kept=True))
        return shown

    def _cover(self, last: int, reason: str) -> Shown:
        if self.covered is None:
            return []
        first = self.covered - self.covered % self._step_s + self._step_s
        if last < first:
            return []
        self.covered = last
        return [Skipped(first, last, reason)]
