"""A line that sends a batch each millisecond, to a leader that answers at most two in that time."""

import math
from collections import deque

import pytest

from comove.hedge import Hedge


def play(quotes, *phases):
    """Each phase is a second, with the milliseconds that a receipt takes by the direct way and by
    the spare one. Returns the longest wait and the time spent hedging in the last."""
    hedge, batches, now = Hedge(), deque(), 1000
    for direct, spare in phases:
        worst = hedged = 0
        for now in range(now + 1, now + 1001):
            for _ in range(2):
                if batches and batches[0]["answered"] <= now:
                    at = batches.popleft()["at"]
                    worst = max(worst, now - at)
                    hedge.note_acknowledged(at * quotes, now / 1000)
            is_on = hedge.is_on(now / 1000)
            batches.append({"at": now, "answered": now + direct})
            hedge.note_sent(now * quotes, now / 1000)
            hedged += is_on
            for batch in batches if is_on else ():
                batch["answered"] = min(batch["answered"], now + spare)
    return worst, hedged


def test_nothing_is_sent_twice_while_receipts_come_as_usual():
    assert play(300, (4, 6)) == (4, 0)


@pytest.mark.parametrize("quotes", [10, 300, 3000])
def test_a_long_stall_does_not_teach_it_to_wait(quotes):
    worst, _ = play(quotes, (4, 6), (math.inf, 6), (math.inf, 6))
    assert 6 <= worst <= 35


def test_it_learns_that_the_leader_has_become_slower():
    assert play(300, (4, 6), (60, 62))[1] > 0
    assert play(300, (4, 6), (60, 62), (60, 62))[1] == 0


def test_an_overloaded_log_gets_few_copies_but_a_stall_is_still_noticed():
    hedge, hedged_ms = Hedge(), 0
    for ms in range(1, 4001):
        now = 3600 + ms / 1000
        if ms % 40 == 0:
            hedge.note_acknowledged(1500 * ms, now)
        hedged_ms += hedge.is_on(now)
        hedge.note_sent(3000 * ms, now)
    assert hedged_ms < 200 and hedge.is_on(now + 4)
