"""How a feed's callers hand things to its thread, and wait for it.

A signal handler can run between any two calls of a caller's Python code, and may raise, or call the
feed itself. So callers change nothing in two steps: each hands over one call with one append, and
the feed's thread, where no handler runs, makes it. That thread waits for no lock of theirs. Only
the interpreter's own locks are used, since a Condition is Python code and can be left held.
"""

import threading
from collections import deque
from collections.abc import Callable
from contextlib import AbstractContextManager


class Inbox:
    """Callers put one at a time."""

    def __init__(self) -> None:
        # Each call, with the run's count of quotes and a twin's last number once it is made.
        self._calls: deque[tuple[Callable[[], object], int, int]] = deque()
        self._made = 0, 0
        self._bells: deque[threading.Lock] = deque()
        self._holds: dict[int, threading.RLock] = {}

    def __len__(self) -> int:
        return len(self._calls)

    def put(self, call: Callable[[], object], quotes: int = 0, last_number: int = 0) -> None:
        sent, number = self.reached()
        self._calls.append((call, sent + quotes, last_number or number))

    def reached(self) -> tuple[int, int]:
        """How many quotes have ever been put, and the last of their numbers."""
        try:
            return self._calls[-1][1:]
        except IndexError:
            return self._made

    def drain(self) -> None:
        """For the feed's thread. Makes the calls that are there now."""
        for _ in range(len(self._calls)):
            call, sent, number = self._calls[0]
            call()
            self._made = sent, number
            self._calls.popleft()

    def bell(self) -> "threading.Lock":
        """A lock that can be acquired after the next ring()."""
        bell = threading.Lock()
        bell.acquire()
        self._bells.append(bell)
        return bell

    def ring(self) -> None:
        for _ in range(len(self._bells)):
            self._bells.popleft().release()

    def hold(self) -> AbstractContextManager[bool]:
        """What the calling thread enters for as long as it is kept from reading its source."""
        return self._holds.setdefault(threading.get_ident(), threading.RLock())

    def is_held(self) -> bool:
        """For the feed's thread."""
        for hold in list(self._holds.values()):
            if not hold.acquire(blocking=False):
                return True
            hold.release()
        return False
