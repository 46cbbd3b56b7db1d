"""Decides when a line sends its quotes by its spare way too."""

from collections import deque
from dataclasses import dataclass

MIN_PATIENCE_S = 0.005
SPELL_S = 0.1
"""A connection that stays stalled costs the patience again after each such spell."""
SPELL_QUOTES = 10_000
"""A spell also ends after this many, since copies weigh on a leader that is merely busy."""
MANY_QUOTES = 5000
PATIENCE_WITH_MANY_S = 0.02
"""With this many quotes waiting, copies are dear. So receipts must have stopped for longer than a
leader takes over a seal or a slow sync, which no other way would hide."""
OVERLOAD_WAIT_S = 0.1
OVERLOAD_QUOTES = 50_000
"""A receipt that comes this late, with this many quotes still waiting, shows an overloaded log.
Copies would add to its work, so they stop until receipts do, for as long again."""
MEMORY = 8
"""The usual wait is a mean over about this many batches."""


@dataclass
class _Sent:
    through: int
    at: float
    by_both: bool
    is_resent: bool = False
    """It was sent again by the spare way, so its wait is partly of our own making."""


class Hedge:
    """It is on from when a batch has waited twice as long as usual for its receipt, until a little
    after that last happened. It has no clock: `now` is monotonic seconds."""

    def __init__(self) -> None:
        self._waiting: deque[_Sent] = deque()
        self._sent = self._acknowledged = 0
        self._usual_wait_s = 0.02
        self._moved_at = self._overdue_at = 0.0
        self._overdue_sent = 0
        self._is_overloaded = False

    def note_sent(self, through: int, now: float) -> None:
        if through > self._sent:
            self._waiting.append(_Sent(through, now, self._is_in_spell(now)))
            self._sent = through

    def note_acknowledged(self, through: int, now: float) -> None:
        if not self._waiting or (oldest := self._waiting[0]).through > through:
            return
        self._moved_at, self._acknowledged = now, through
        is_late = now - oldest.at > OVERLOAD_WAIT_S
        self._is_overloaded = is_late and self._sent > through + OVERLOAD_QUOTES
        if self._is_overloaded:
            self._overdue_at = 0.0
        if not oldest.is_resent:
            # A change of leader says little of the next receipt, so a long wait counts for little.
            wait_s = min(now - oldest.at, self._patience_s())
            self._usual_wait_s += (wait_s - self._usual_wait_s) / MEMORY
        while self._waiting and self._waiting[0].through <= through:
            self._waiting.popleft()

    def due(self) -> float | None:
        """When the oldest batch will be overdue, if any is waiting."""
        if not self._waiting:
            return None
        # While receipts keep coming, the wait is the leader's, and copies would only add to it.
        has_many = self._sent - self._acknowledged > MANY_QUOTES
        silence_s = PATIENCE_WITH_MANY_S if has_many else MIN_PATIENCE_S
        if self._is_overloaded:
            silence_s = OVERLOAD_WAIT_S
        return max(self._waiting[0].at + self._patience_s(), self._moved_at + silence_s)

    def is_on(self, now: float) -> bool:
        if (due := self.due()) is not None and now >= due:
            if not self._is_in_spell(now):
                for batch in self._waiting:
                    batch.is_resent = not batch.by_both
            self._overdue_at, self._overdue_sent = now, self._sent
        return self._is_in_spell(now)

    def _is_in_spell(self, now: float) -> bool:
        """A spell outlasts the backlog that began it, so that the usual wait is learnt from calm
        times."""
        if now < self._overdue_at + 2 * self._patience_s():
            return True
        return now < self._overdue_at + SPELL_S and self._sent < self._overdue_sent + SPELL_QUOTES

    def _patience_s(self) -> float:
        return max(MIN_PATIENCE_S, 2 * self._usual_wait_s)
