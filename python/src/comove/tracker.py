"""A subscriber's checks of order, lateness and staleness, free of I/O."""

import math
from collections import deque
from dataclasses import replace

from comove.messages import Message, Result, Skipped, Stale

LATE_AFTER_MS = 2000
STALE_MARGIN_S = 1.0
MAX_SILENCE_S = 3.0


class Tracker:
    """Turns what any number of connections bring into one stream that covers each version once.

    Times are seconds on a monotonic clock. No wall clock is read: a publisher states the time
    after we asked for it, so that time plus all that has passed since we asked is an upper bound
    on cluster time, however long any message lay in a buffer.
    """

    def __init__(self, step_s: int, now: float, after: int | None = None) -> None:
        self.covered = after
        """What the next connection resumes after."""
        self.trouble = ""
        """Why results have stopped, if that is known."""
        self._step_s = step_s
        self._last_version = 0
        self._offsets: deque[float] = deque(maxlen=4)
        self._fresh_until = now + step_s + STALE_MARGIN_S
        self._heard = now
        self._stale = False

    def heard(self, now: float) -> None:
        """A publisher that is not stale has sent something."""
        self._heard = now
        self.trouble = ""

    def learn_time(self, cluster_time: float, asked: float) -> None:
        self._offsets.append(cluster_time - asked)

    def take_result(self, result: Result, dialed: float, now: float) -> list[Message]:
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
        self._stale = False
        gap = self._cover(result.version - result.step, "changed publisher")
        self.covered = result.version
        age_ms = math.ceil(age_s * 1000)
        return [*gap, replace(result, age_ms=age_ms, late=result.late or age_ms > LATE_AFTER_MS)]

    def take_skip(self, skip: Skipped) -> list[Message]:
        return self._cover(skip.last, skip.reason)

    def check(self, now: float) -> list[Message]:
        """Gives one Stale each time the stream stops being current."""
        if self._stale or now <= min(self._fresh_until, self._heard + MAX_SILENCE_S):
            return []
        self._stale = True
        return [Stale(self._last_version, self.trouble or "no new version")]

    def _cover(self, last: int, reason: str) -> list[Message]:
        if self.covered is None:
            return []
        first = self.covered - self.covered % self._step_s + self._step_s
        if last < first:
            return []
        self.covered = last
        return [Skipped(first, last, reason)]
