"""A seal inside the grace is right if a heartbeat had passed its version, and only then."""

from collections import defaultdict
from types import SimpleNamespace

import pytest

from faults.line import SECOND
from faults.sealing import Sealing

VERSION = 1_700_000_000
MS = SECOND // 1000


def breaches(stamp_ms, sent_ms, last_stamp_ms=38):
    """The seal is 2.8 ms after the close, its result is out at 30 ms, and a quote follows at 38."""
    events = defaultdict(list, settings=[{"settings": {"grace_ms": 5, "max_wait_ms": 200}}])
    events["opened"].append({"symbol": "p", "line": "probe", "at": VERSION - 1})
    quotes = [(-33, -33, 0), (stamp_ms, sent_ms, stamp_ms >= 0), (last_stamp_ms, 38, 1)]
    for number, (stamp, sent, steps_on) in enumerate(quotes, 1):
        quote = {"symbol": "p", "ts": VERSION * SECOND + stamp * MS}
        events["sent"].append(quote | {"number": number, "at": VERSION + sent / 1000})
        events["stored"].append(quote | {"version": VERSION + steps_on})
    result = {"version": VERSION, "stages_ms": {"sealed": 2.8}, "missing_lines": [],
              "silent_lines": []}
    record = SimpleNamespace(
        events=events, rules=SimpleNamespace(step=1), answers={}, run={"lines": []},
        results=lambda *_: [{"message": result, "at": VERSION + 0.03}],
        acknowledgements=dict, standing_answers=list,
    )
    return list(Sealing(record, tolerance_s=0.005).breaches())


def test_a_heartbeat_inside_the_grace_passes_the_version():
    assert breaches(stamp_ms=2, sent_ms=2) == []


@pytest.mark.parametrize(("stamp_ms", "sent_ms"), [(-1, -1), (2, 20)])
def test_one_before_the_close_or_sent_after_the_seal_does_not(stamp_ms, sent_ms):
    [breach] = breaches(stamp_ms, sent_ms)
    assert breach == f"{VERSION} does not name probe, which had not passed it"


@pytest.mark.parametrize(("stamp_ms", "sent_ms", "is_excused"),
                         [(2, 2, True), (-1, -1, False), (2, 20, False)])
def test_only_such_a_heartbeat_excuses_a_late_quote(stamp_ms, sent_ms, is_excused):
    found = breaches(stamp_ms, sent_ms, last_stamp_ms=-5)
    assert any(" lacks p at " in breach for breach in found) != is_excused
