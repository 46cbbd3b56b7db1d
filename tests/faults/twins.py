"""An exchange whose lines each have twin producers, and ways to trouble one twin at a time."""

import contextlib
import random
import time

from faults.acts import HOLD_S, paused, wait_until
from faults.exchange import Exchange

REJOIN_S = 2  # For a twin to start and catch up, before its sibling may be struck.


class Twinned(Exchange):
    """`producers` has a twin for each line and place, as "line/0" and "line/1"."""

    KINDS = {"python": ("python",) * 2, "piped": ("feed",) * 2, "mixed": ("feed", "python")}

    def __init__(self):
        super().__init__(["piped", "piped/0", "piped/1", "mixed/0"], python=20, piped=5, mixed=10)

    def start_producer(self, line, history=False):
        for place in range(2):
            self.start_twin(f"{line}/{place}")

    def start_twin(self, twin):
        line, place = twin.split("/")
        tape, recorder = self.sources[line].file, self._recorder
        if self.KINDS[line][int(place)] == "feed":
            process = recorder.launch("feed", tape, "--follow", "--line", line, "--twin", "tape")
        else:
            process = recorder.launch_python("twin", line, tape)
        self.producers[twin] = process


@contextlib.contextmanager
def _dead(load, twin):
    load.kill_producer(twin)
    try:
        yield
    finally:
        load.start_twin(twin)
        time.sleep(REJOIN_S)


@contextlib.contextmanager
def _paused(load, twin):
    with paused([load.producers[twin]]):
        yield
    time.sleep(0.5)


def _in_turn(line, strike, meanwhile):
    """Both are struck, so that the one whose quotes come first is among them."""
    def act(rig, recorder):
        for place in range(2):
            wait_until(0.99)
            with strike(recorder.load, f"{line}/{place}"):
                meanwhile(rig, recorder)

    return act


def _hold(*_):
    time.sleep(HOLD_S)


def kill(line, meanwhile=_hold):
    return _in_turn(line, _dead, meanwhile)


def pause(line):
    return _in_turn(line, _paused, _hold)


def stop_cleanly(line):
    @contextlib.contextmanager
    def stopped(load, twin):
        process = load.producers.pop(twin)
        process.terminate()
        assert process.wait(30) == 0
        yield
        load.start_twin(twin)
        time.sleep(REJOIN_S)

    return _in_turn(line, stopped, _hold)


def strike_at_random(seed, times):
    def act(_, recorder):
        dice = random.Random(seed)
        for _ in range(times):
            twin = dice.choice(sorted(recorder.load.producers))
            with dice.choice([_dead, _paused])(recorder.load, twin):
                time.sleep(dice.uniform(0, 1))

    return act
