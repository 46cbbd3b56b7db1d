"""What a producer must add to its machine's wall clock to have the cluster's time."""

import time

from comove.feed_pb2 import ClockCheck

PERIOD_S = 0.25
TOLERANCE_NS = 5_000_000
STEP_NS = 50_000_000


def _lead_ns() -> int:
    return time.time_ns() - time.monotonic_ns()


def _has_stepped(lead_ns: int) -> bool:
    """It looks twice, since a thread may be held up between the two clocks."""
    return abs(_lead_ns() - lead_ns) > STEP_NS and abs(_lead_ns() - lead_ns) > STEP_NS


class ClockCorrection:
    """The leader read its bounds on that time between our question and its answer. The correction
    changes only if they prove it wrong, so no delay can move a clock that is right."""

    def __init__(self) -> None:
        self._ns = 0
        self._due_at = float("-inf")
        # The wall clock's lead on the monotonic one: at the last answer, and since `_steady_from`.
        self._answered_lead: int | None = None
        self._lead, self._steady_from = _lead_ns(), time.monotonic_ns()

    @property
    def is_known(self) -> bool:
        """A step of the wall clock voids it, as only the leader can tell that from a pause."""
        return self._answered_lead is not None and not _has_stepped(self._answered_lead)

    def now_ns(self) -> int:
        return time.time_ns() + self._ns

    def ask(self, now: float) -> ClockCheck | None:
        """The question to send at this steady time, if one is due."""
        if _has_stepped(self._lead):
            self._lead, self._steady_from = _lead_ns(), time.monotonic_ns()
        elif now < self._due_at:
            return None
        self._due_at = now + PERIOD_S
        return ClockCheck(asked_ns=time.time_ns(), error_ms=int(-self._ns / 10**6))

    def take(self, answer: ClockCheck) -> None:
        least, most = answer.earliest_ns - time.time_ns(), answer.latest_ns - answer.asked_ns
        is_old = answer.asked_ns - self._lead < self._steady_from - STEP_NS
        if least > most or is_old or _has_stepped(self._lead):  # Our clock was set meanwhile.
            return
        fitting = (ns for ns in (self._ns, 0) if least - TOLERANCE_NS <= ns <= most + TOLERANCE_NS)
        self._ns = next(fitting, min(max(self._ns, least), most))
        self._answered_lead = self._lead
