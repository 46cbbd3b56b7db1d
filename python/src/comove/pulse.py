"""Decides what a live line says by itself, so that windows close while its caller is quiet."""

import enum

PERIOD_NS = 10_000_000
QUIET_S = 0.01
"""A caller that was sending or held up more recently than this may be working through a backlog."""
LONGEST_GAP_S = 0.1
"""A longer gap between beats means that the process was paused, and its caller with it."""


class Basis(enum.Enum):
    """What the line knows of the times of the quotes to come."""

    UNKNOWN = enum.auto()
    """No quote has been sent since the line went live."""
    CLOCK = enum.auto()
    """The feed has stamped every quote itself, so none can come that is older than its clock."""
    SOURCE = enum.auto()
    """The caller gives times, which lag the clock by any amount. The line only says that it is
    idle, and the gateways work out from its past what that means."""


class Pulse:
    """It has no clock: `now` is steady_now(), and `clock_ns` is the wall clock."""

    def __init__(self) -> None:
        self.basis = Basis.UNKNOWN
        self._vouched_second = 0
        self._beat_at = self._sent_at = self._held_at = 0.0

    def until_beat_s(self, clock_ns: int) -> float:
        """One beat falls on each whole second, and so on each window's close."""
        return (PERIOD_NS - clock_ns % PERIOD_NS) / 1e9

    def vouches_at_next_beat(self, clock_ns: int) -> bool:
        return self.basis is Basis.CLOCK and clock_ns % 10**9 >= 10**9 - PERIOD_NS

    def note_quotes(self, now: float, basis: Basis) -> None:
        self._sent_at = now
        if self.basis is not Basis.SOURCE:
            self.basis = basis

    def note_held(self, now: float) -> None:
        """The caller has quotes that the line has yet to take."""
        self._held_at = now

    def beat(self, now: float) -> None:
        if now - self._beat_at > LONGEST_GAP_S:
            self.note_held(now)
        self._beat_at = now

    def take_heartbeat(self, now: float, clock_ns: int) -> bool:
        """Whether to vouch for `clock_ns`, which is so at most once for each second."""
        second = clock_ns // 10**9
        if self.basis is not Basis.CLOCK or now - self._held_at < QUIET_S:
            return False
        is_new, self._vouched_second = second != self._vouched_second, second
        return is_new

    def is_idle(self, now: float) -> bool:
        return self.basis is not Basis.CLOCK and now - max(self._sent_at, self._held_at) >= QUIET_S
