"""Decides when a line sends its quotes by its spare way too."""

from collections import deque

MIN_PATIENCE_S = 0.005
SPELL_S = 0.1
"""A connection that stays stalled costs the patience again after each such spell."""
SPELL_QUOTES = 10_000
"""A spell also ends after this many, since copies weigh on a leader that is merely busy."""
MEMORY = 8
"""The usual wait is a mean over about this many batches."""


class Hedge:
    """It is on from when a batch has waited twice as long as usual for its receipt, until a little
    after that last happened. It has no clock: `now` is monotonic seconds."""

    def __init__(self) -> None:
        self._waiting: deque[tuple[int, float]] = deque()  # The last quote's number, and the time.
        self._sent = 0
        self._usual_wait_s = 0.02
        self._moved_at = self._on_until = 0.0
        self._on_through = 0

    def note_sent(self, through: int, now: float) -> None:
        if through > self._sent:
            self._sent = through
            self._waiting.append((through, now))

    def note_acknowledged(self, through: int, now: float) -> None:
        if self._waiting and self._waiting[0][0] <= through:
            self._moved_at = now
            # A change of leader says little of the next receipt, so a long wait counts for little.
            wait_s = min(now - self._waiting[0][1], self._patience_s())
            self._usual_wait_s += (wait_s - self._usual_wait_s) / MEMORY
        while self._waiting and self._waiting[0][0] <= through:
            self._waiting.popleft()

    def due(self) -> float | None:
        """When the oldest batch will be overdue, if any is waiting."""
        if not self._waiting:
            return None
        # While receipts keep coming, the wait is the leader's, and copies would only add to it.
        return max(self._waiting[0][1] + self._patience_s(), self._moved_at + MIN_PATIENCE_S)

    def is_on(self, now: float) -> bool:
        if (due := self.due()) is not None and now >= due:
            self._on_until, self._on_through = now + SPELL_S, self._sent + SPELL_QUOTES
        return now < self._on_until and self._sent < self._on_through

    def _patience_s(self) -> float:
        return max(MIN_PATIENCE_S, 2 * self._usual_wait_s)
