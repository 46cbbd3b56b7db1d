"""How a feed's callers hand things to its thread, and wait for it.

KeyboardInterrupt, or whatever a signal handler raises, can leave a caller's Python code between any
two calls. So callers change nothing in two steps: each hands over one call with one append, and the
feed's thread, where no handler runs, makes it. For the same reason only the interpreter's own locks
are used. A Condition is Python code, and can be left held.
"""

import threading
from collections.abc import Callable
from contextlib import AbstractContextManager


class Inbox:
    """Use it while holding `lock`, which also guards what its calls change."""

    def __init__(self) -> None:
        self.lock = threading.RLock()
        # Each call, with the quotes that it and those before it hold, and a twin's last number.
        self._calls: list[tuple[Callable[[], object], int, int]] = []
        self._bells: list[threading.Lock] = []
        self._holds: dict[int, threading.RLock] = {}

    def put(self, call: Callable[[], object], quotes: int = 0, last_number: int = 0) -> bool:
        """Returns whether the inbox was empty."""
        _, before, number = self._calls[-1] if self._calls else (None, 0, 0)
        self._calls.append((call, before + quotes, last_number or number))
        return len(self._calls) == 1

    def quotes(self) -> int:
        return self._calls[-1][1] if self._calls else 0

    def last_number(self) -> int:
        return self._calls[-1][2] if self._calls else 0

    def drain(self) -> bool:
        """For the feed's thread. Makes the calls, and returns whether there were any."""
        calls, self._calls = self._calls, []
        for call, _, _ in calls:
            call()
        return bool(calls)

    def bell(self) -> "threading.Lock":
        """A lock that can be acquired after the next ring()."""
        bell = threading.Lock()
        bell.acquire()
        self._bells.append(bell)
        return bell

    def ring(self) -> None:
        while self._bells:
            self._bells.pop().release()

    def hold(self) -> AbstractContextManager[bool]:
        """What the calling thread enters for as long as it is kept from reading its source."""
        return self._holds.setdefault(threading.get_ident(), threading.RLock())

    def is_held(self) -> bool:
        """For the feed's thread."""
        for hold in self._holds.values():
            if not hold.acquire(blocking=False):
                return True
            hold.release()
        return False
