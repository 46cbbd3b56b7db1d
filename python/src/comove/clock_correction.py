"""What a producer must add to its machine's wall clock to have the cluster's time."""

import time
from typing import NamedTuple

from comove.clock import steady_now
from comove.feed_pb2 import ClockCheck

PERIOD_S = 0.25
TOLERANCE_NS = 5_000_000
STEP_NS = 50_000_000
"""Some systems' clocks tick only every 16 ms."""


def _read_clocks() -> tuple[int, int]:
    """The wall clock, and its lead on the steady one."""
    while True:
        steady, wall_ns = steady_now(), time.time_ns()
        # A thread that is held up between the two must not take that for a step.
        if (steady_now() - steady) * 1e9 < STEP_NS / 2:
            return wall_ns, wall_ns - int(steady * 1e9)


class _Correction(NamedTuple):
    """One value, so that threads need no lock."""

    ns: int
    is_known: bool
    lead_ns: int

    def at(self, lead_ns: int) -> "_Correction":
        """A step of the wall clock voids it, as only the leader can tell that from a pause. Until
        it is known again, a step back is undone, since that can be no pause."""
        step = lead_ns - self.lead_ns
        if abs(step) <= STEP_NS:
            return self
        return _Correction(self.ns - (min(step, 0) if self.is_known else 0), False, lead_ns)


class ClockCorrection:
    """The leader read its bounds on that time between our question and its answer. The correction
    changes only if they prove it wrong, so no delay can move a clock that is right."""

    def __init__(self) -> None:
        self._correction = _Correction(0, False, _read_clocks()[1])
        self._due_at = float("-inf")
        self._stepped_at_ns = 0
        self.answers = 0

    def read(self) -> tuple[int, bool]:
        """The cluster's time, and whether a leader has told it since the last step."""
        correction = self._correction
        wall_ns, lead_ns = _read_clocks()
        ns, is_known, _ = correction.at(lead_ns)
        return wall_ns + ns, is_known

    def ask(self, now: float) -> ClockCheck | None:
        """The question to send at this steady time, if one is due."""
        self._note_step()
        if now < self._due_at:
            return None
        self._due_at = now + PERIOD_S
        return self.question()

    def question(self) -> ClockCheck:
        """One out of turn."""
        wall_ns = self._note_step()
        return ClockCheck(asked_ns=wall_ns, error_ms=int(-self._correction.ns / 10**6))

    def take(self, answer: ClockCheck) -> None:
        least, most = answer.earliest_ns - self._note_step(), answer.latest_ns - answer.asked_ns
        if answer.asked_ns < self._stepped_at_ns or least > most:  # Our clock was set meanwhile.
            return
        old, _, lead_ns = self._correction
        fitting = (ns for ns in (old, 0) if least - TOLERANCE_NS <= ns <= most + TOLERANCE_NS)
        self._correction = _Correction(next(fitting, min(max(old, least), most)), True, lead_ns)
        self.answers += 1

    def _note_step(self) -> int:
        """Returns the wall clock."""
        wall_ns, lead_ns = _read_clocks()
        if (correction := self._correction.at(lead_ns)) is not self._correction:
            self._stepped_at_ns, self._due_at = wall_ns, float("-inf")
        self._correction = correction._replace(lead_ns=lead_ns)
        return wall_ns
