"""A line that sends a batch each millisecond, to a leader that answers at most two in that time."""

import math
from collections import deque

import pytest

from comove.hedge import Hedge

SPARE_MS = 3


def play(quotes, *phases, is_paused=lambda now: False):
    """Each phase is a second, with the direct way's round trip, the time of a commit and perhaps
    the spare way's round trip, in ms. Returns the longest wait and the time hedged in the last."""
    hedge, batches, answers, now = Hedge(), deque(), [], 1000
    for phase in phases:
        direct, commit, spare = (*phase, SPARE_MS)[:3]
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
                answers += (now + direct, False), (now + spare, True)
            hedged += hedge.is_on
            for batch in batches if hedge.is_on else ():
                batch["answered"] = min(batch["answered"], now + spare + commit)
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


@pytest.mark.parametrize("seconds", [1, 2])
def test_nor_does_one_that_is_slow_to_reach_by_both_ways(seconds):
    assert play(300, (1, 3), *[(60, 3, 62)] * seconds) == (63, 0)


@pytest.mark.parametrize("quotes", [10, 300, 3000])
def test_nor_does_a_leader_that_pauses(quotes):
    worst, hedged = play(quotes, (1, 3), (1, 3), is_paused=lambda now: now % 200 < 60)
    assert worst >= 60 and hedged == 0


def test_an_overloaded_log_gets_few_copies_but_a_stall_is_still_noticed():
    hedge, hedged_ms, asked_behind = Hedge(), 0, deque()

    def is_hedging(now, sent):
        """At worst the main way's question waits behind the backlog, and the spare has none."""
        if hedge.take_question(now):
            asked_behind.append(sent)
            hedge.note_spare_answer()
        return hedge.is_on

    for ms in range(1, 4001):
        now = 3600 + ms / 1000
        if ms % 40 == 0:
            hedge.note_acknowledged(1500 * ms, now)
            while asked_behind and asked_behind[0] <= 1500 * ms:
                asked_behind.popleft()
                hedge.start_afresh(now)
        hedged_ms += is_hedging(now, 3000 * (ms - 1))
        hedge.note_sent(3000 * ms, now)
    assert hedged_ms < 200 and not hedge.is_on
    assert any(is_hedging(now + ms / 1000, 3000 * 4000) for ms in range(1000))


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
