"""A seal inside the grace is right if a heartbeat had passed its version, and only then."""

from collections import defaultdict
from types import SimpleNamespace

import pytest

from faults.line import SECOND
from faults.sealing import Sealing

VERSION = 1_700_000_000
MS = SECOND // 1000


def breaches(stamp_ms, sent_ms):
    """The seal is 2.8 ms after the close, and its result is out at 30 ms."""
    events = defaultdict(list, settings=[{"settings": {"grace_ms": 5, "max_wait_ms": 200}}])
    events["opened"].append({"symbol": "p", "line": "probe", "at": VERSION - 1})
    for number, (stamp, sent) in enumerate([(-33, -33), (stamp_ms, sent_ms), (38, 38)], 1):
        quote = {"symbol": "p", "ts": VERSION * SECOND + stamp * MS}
        events["sent"].append(quote | {"number": number, "at": VERSION + sent / 1000})
        events["stored"].append(quote | {"version": VERSION + (stamp >= 0)})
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
