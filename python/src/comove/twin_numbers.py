"""The numbers that a twin's source gives its quotes. No I/O."""

import bisect
import itertools
import operator
from collections.abc import Sequence

from comove.feed_pb2 import Receipt

MAX_NUMBER = 2**63 - 1


class TwinNumbers:
    """The rest of the client counts its own quotes from 1, as on any line, and this translates:
    batches on their way out, receipts on their way in."""

    def __init__(self) -> None:
        self._next = 0
        self.last = 0
        self._resumes_after = 0
        self.acknowledged = 0
        self._unacknowledged: list[int] = []
        self._refusing = Receipt()  # The newest that had the run's refusals.
        self._own_through = self._own_refused = 0

    @property
    def next(self) -> int:
        """The number after the last quote that was cut or that it resumes after, or 0 while what
        follows is not known."""
        return self._next or (self._resumes_after + 1 if self._resumes_after else 0)

    def check(self, numbers: Sequence[int], queued: int = 0) -> None:
        """`queued` is the last number that is on its way to add(), if any."""
        for before, number in itertools.pairwise([queued or self.last, *numbers]):
            if not before < number <= MAX_NUMBER:
                raise ValueError("a twin's numbers must rise from 1 and stay below 2**63, but "
                                 f"{number} follows {before}")

    def add(self, numbers: Sequence[int]) -> None:
        self._unacknowledged += numbers
        self.last = numbers[-1] if numbers else self.last

    def note_gap(self) -> None:
        self._next = self._resumes_after = 0

    def resume_after(self, number: int) -> None:
        """The source had none between this number and the first quote. Later, it does nothing."""
        if not self.last:
            self._resumes_after = number

    def cut(self, quotes: int) -> tuple[int, list[int]]:
        """The `first` and the steps of a batch that has the newest so many quotes."""
        numbers = self._unacknowledged[-quotes:]
        if not self._next and self._resumes_after:
            self._next = min(self._resumes_after + 1, numbers[0])
        first, self._next = self._next or numbers[0], numbers[-1] + 1
        if self._next == first + quotes:
            return first, []
        return first, list(map(operator.sub, numbers, [first - 1, *numbers]))

    def note_refusals(self, receipt: Receipt) -> None:
        """Keeps the refusals of a receipt, even of one that another has overtaken."""
        if receipt.refusals and receipt.refused > self._refusing.refused:
            self._refusing = receipt

    def translate(self, receipt: Receipt) -> Receipt:
        """The receipt as it would be if the line had only this twin's quotes. It lists only the
        refusals that are new. Its `through` must be from `acknowledged` to `last`."""

        def count_through(number: int) -> int:
            return bisect.bisect_right(self._unacknowledged, min(number, receipt.through))

        own = Receipt()
        own.CopyFrom(receipt)
        del own.refusals[:]
        for each in self._refusing.refusals:
            before, until = count_through(each.first - 1), count_through(each.last)
            if refused := min(until - before, each.last - each.first + 1 - each.stored):
                own.refusals.add(first=self._own_through + before + 1, reason=each.reason,
                                 last=self._own_through + until, stored=until - before - refused)
                self._own_refused += refused
        covered = count_through(receipt.through)
        del self._unacknowledged[:covered]
        self.acknowledged = receipt.through
        self._own_through += covered
        own.through, own.refused = self._own_through, self._own_refused
        return own
