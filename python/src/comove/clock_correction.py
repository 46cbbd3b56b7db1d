"""What a producer must add to its machine's wall clock to have the cluster's time."""

import time

from comove.feed_pb2 import ClockCheck

PERIOD_S = 0.25
TOLERANCE_NS = 5_000_000


class ClockCorrection:
    """The leader read its bounds on that time between our question and its answer. The correction
    changes only if they prove it wrong, so no delay can move a clock that is right."""

    def __init__(self) -> None:
        self.is_known = False
        self._ns = 0
        self._due_at = float("-inf")

    def now_ns(self) -> int:
        return time.time_ns() + self._ns

    def ask(self, now: float) -> ClockCheck | None:
        """The question to send at this steady time, if one is due."""
        if now < self._due_at:
            return None
        self._due_at = now + PERIOD_S
        return ClockCheck(asked_ns=time.time_ns(), error_ms=int(-self._ns / 10**6))

    def take(self, answer: ClockCheck) -> None:
        least, most = answer.earliest_ns - time.time_ns(), answer.latest_ns - answer.asked_ns
        if least > most:  # Our clock was set back meanwhile.
            return
        fitting = (ns for ns in (self._ns, 0) if least - TOLERANCE_NS <= ns <= most + TOLERANCE_NS)
        self._ns = next(fitting, min(max(self._ns, least), most))
        self.is_known = True
