"""Splits that keep being announced, and whether the log has just those that it should.

The prices do not follow them, so each makes a move that changes its symbol's edges.
"""

import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator

from faults.line import SECOND
from faults.record import Record
from faults.target import Target

INTERVAL_S = 4.3
RATIOS = (101, 100), (100, 101)
# From the announcement to the split. The last is usually too late.
NOTICES_S = 2, 1, -3


def announce(target: Target, symbols: list[str], note: Callable[..., None],
             stop: threading.Event) -> None:
    for turn, symbol in enumerate(symbols):
        asked, (shares, per) = time.time(), RATIOS[turn % len(RATIOS)]
        second = int(asked) + NOTICES_S[turn % len(NOTICES_S)]
        done = target.attempt("split", symbol, f"{shares}:{per}", "--at", second)
        note("split announced", split=[symbol, second * SECOND, shares, per], asked=asked,
             is_confirmed=done.returncode == 0, said=done.stderr)
        if stop.wait(INTERVAL_S):
            return


def breaches(record: Record) -> Iterator[str]:
    stored = Counter(record.splits())
    for event in record.events["split announced"]:
        copies = stored.pop(tuple(event["split"]), 0)
        is_owed = event["is_confirmed"] and not record.is_lost(event["at"], event["asked"])
        is_refused = not event["is_confirmed"] and "too late" in event["said"]
        if copies not in ([0] if is_refused else [1] if is_owed else [0, 1]):
            yield f"{event['at']:.3f}: the split {event['split']} is stored {copies} times"
    yield from (f"the split {split} is stored, and was never announced" for split in stored)
