"""The clock by which a client notices its own pauses."""

import sys
import time


def steady_now() -> float:
    """Monotonic seconds that run on while the machine sleeps."""
    if sys.platform == "linux":
        return time.clock_gettime(time.CLOCK_BOOTTIME)
    if sys.platform == "darwin":
        return time.clock_gettime(time.CLOCK_MONOTONIC)
    return time.monotonic()
