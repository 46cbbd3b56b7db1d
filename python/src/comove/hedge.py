"""Decides when a line sends its quotes by its spare way too."""

import enum
from collections import deque
from dataclasses import dataclass

MIN_PATIENCE_S = 0.005
TIME_PER_QUOTE_S = 200e-9
"""A question waits behind the quotes on its way, so the leader gets this long for each of them."""
MAX_SILENCE_S = 0.1
MEMORY = 8
"""The usual wait is a mean over about this many batches."""

_State = enum.Enum("_State", "CALM ASKED ANSWERED ASKED_AGAIN ON")


@dataclass
class _Sent:
    through: int
    at: float
    is_resent: bool = False
    """It was sent again by the spare way, so its wait is partly of our own making."""


class Hedge:
    """A late receipt mostly means a busy leader, whom copies would only slow down. So the line
    first asks the leader a question by both ways. Copies go once two questions in a row have been
    answered by the spare way alone, and until the main way answers.

    It has no clock: `now` is monotonic seconds.
    """

    def __init__(self) -> None:
        self._waiting: deque[_Sent] = deque()
        self._sent = self._acknowledged = 0
        self._usual_wait_s = 0.02
        self._trusted_until = 0.0  # No question is asked before this.
        self._state = _State.CALM

    @property
    def is_on(self) -> bool:
        """Whether to send quotes by the spare way."""
        return self._state is _State.ON

    def note_sent(self, through: int, now: float) -> None:
        if through > self._sent:
            self._waiting.append(_Sent(through, now))
            self._sent = through

    def note_acknowledged(self, through: int, now: float) -> None:
        if not self._waiting or (oldest := self._waiting[0]).through > through:
            return
        self._acknowledged = through
        self._allow_silence(now)
        if not self.is_on:
            self._state = _State.CALM
        if not oldest.is_resent:
            # A change of leader says little of the next receipt, so a long wait counts for little.
            wait_s = min(now - oldest.at, self._patience_s())
            self._usual_wait_s += (wait_s - self._usual_wait_s) / MEMORY
        while self._waiting and self._waiting[0].through <= through:
            self._waiting.popleft()

    def start_afresh(self, now: float) -> None:
        """The main way has shown life, or the ways are no longer those that were asked."""
        self._state = _State.CALM
        self._allow_silence(now)

    def note_spare_answer(self) -> None:
        if self._state is _State.ASKED:
            self._state = _State.ANSWERED
        elif self._state is _State.ASKED_AGAIN:
            self._state = _State.ON
            for batch in self._waiting:
                batch.is_resent = True

    def due(self) -> float | None:
        """When the next question is due, if one is to come without further news."""
        if not self._waiting or self._state not in (_State.CALM, _State.ANSWERED):
            return None
        return max(self._waiting[0].at + self._patience_s(), self._trusted_until)

    def take_question(self, now: float) -> bool:
        """Whether to ask by both ways now. The caller must do so if it says yes."""
        if (due := self.due()) is None or now < due:
            return False
        self._state = _State.ASKED if self._state is _State.CALM else _State.ASKED_AGAIN
        return True

    def _patience_s(self) -> float:
        return max(MIN_PATIENCE_S, 1.5 * self._usual_wait_s)

    def _allow_silence(self, now: float) -> None:
        reading_s = (self._sent - self._acknowledged) * TIME_PER_QUOTE_S
        self._trusted_until = now + min(max(reading_s, MIN_PATIENCE_S), MAX_SILENCE_S)
