"""A line that sends a batch each millisecond, to a leader that answers at most two in that time."""

import math
from collections import deque

import pytest

from comove.hedge import Hedge

SPARE_MS = 3


def play(quotes, *phases, is_paused=lambda now: False):
    """Each phase is a second, with the direct way's round trip and the time of a commit, in ms.
    Returns the longest wait and the time spent hedging in the last."""
    hedge, batches, answers, now = Hedge(), deque(), [], 1000
    for direct, commit in phases:
        worst = hedged = 0
        answers = [(min(at, now + direct), by_spare) for at, by_spare in answers]
        for now in range(now + 1, now + 1001):
            for _ in range(0 if is_paused(now) else 2):
                if batches and batches[0]["answered"] <= now:
                    at = batches.popleft()["at"]
                    worst = max(worst, now - at)
                    hedge.note_acknowledged(at * quotes, now / 1000)
            while not is_paused(now) and answers and min(answers)[0] <= now:
                answers.sort()
                hedge.note_spare_answer() if answers.pop(0)[1] else hedge.start_afresh(now / 1000)
            batches.append({"at": now, "answered": now + direct + commit})
            hedge.note_sent(now * quotes, now / 1000)
            if hedge.take_question(now / 1000):
                answers += (now + direct, False), (now + SPARE_MS, True)
            hedged += hedge.is_on
            for batch in batches if hedge.is_on else ():
                batch["answered"] = min(batch["answered"], now + SPARE_MS + commit)
    return worst, hedged


def test_nothing_is_sent_twice_while_receipts_come_as_usual():
    assert play(300, (1, 3)) == (4, 0)


@pytest.mark.parametrize("quotes", [10, 300, 3000])
def test_a_stall_is_bridged_for_as_long_as_it_lasts(quotes):
    assert 6 <= play(quotes, (1, 3), (math.inf, 3))[0] <= 25
    assert play(quotes, (1, 3), (math.inf, 3), (math.inf, 3)) == (6, 1000)
    assert play(quotes, (1, 3), (math.inf, 3), (1, 3))[1] == 0


@pytest.mark.parametrize("direct", [1, 5])
def test_a_log_that_has_become_slower_gets_no_copies(direct):
    assert play(300, (1, 3), (direct, 60))[1] == 0


@pytest.mark.parametrize("quotes", [10, 300, 3000])
def test_nor_does_a_leader_that_pauses(quotes):
    worst, hedged = play(quotes, (1, 3), (1, 3), is_paused=lambda now: now % 200 < 60)
    assert worst >= 60 and hedged == 0


def test_an_overloaded_log_may_read_its_backlog_but_a_stall_is_still_noticed():
    hedge = Hedge()
    for batch in range(1, 401):
        hedge.note_sent(3000 * batch, 3600)
    hedge.start_afresh(3600)
    for ms in range(1, 4001):
        now = 3600 + ms / 1000
        if ms % 80 == 0:
            hedge.note_acknowledged(3000 * ms, now)
        hedge.note_sent(3000 * (400 + ms), now)
        assert not hedge.take_question(now)
    assert hedge.take_question(now + 1)
