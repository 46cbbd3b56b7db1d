"""The clock by which a client notices its own pauses."""

import sys
import time

_SLACK_S = 0.25
_lead_and_jumps = (float("inf"), 0.0)  # One value, so that threads need no lock.


def steady_now() -> float:
    """Monotonic seconds that run on while the machine sleeps."""
    if sys.platform == "linux":
        return time.clock_gettime(time.CLOCK_BOOTTIME)
    if sys.platform == "darwin":
        return time.clock_gettime(time.CLOCK_MONOTONIC)
    return time.monotonic()


def wary_now() -> float:
    """steady_now() with the wall clock's forward jumps, which alone may show a machine's pause.

    If that clock was merely set, results are taken for late until a publisher has told the time.
    """
    global _lead_and_jumps
    lead, jumps = _lead_and_jumps
    before, wall, after = steady_now(), time.time(), steady_now()
    if (gained := wall - after - lead) > _SLACK_S:
        jumps += gained
    _lead_and_jumps = (wall - before, jumps)
    return after + jumps
