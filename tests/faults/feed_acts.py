"""Ways to trouble a load of the kind in exchange.py. Each undoes what it did before it returns."""

import contextlib
import json
import random
import time
from types import SimpleNamespace

from faults.acts import HOLD_S, paused, wait_until
from support import wait_for

SILENCE_S = 13  # Past the default `max_gap`.


def wait(seconds):
    return lambda *_: time.sleep(seconds)


def on_tapes(act):
    """Gives one of these acts only the exchange of a `Mixed` load."""
    return lambda rig, recorder: act(rig, SimpleNamespace(load=recorder.load.exchange))


@contextlib.contextmanager
def without_probe(recorder):
    """The probe keeps to the clock, so while it runs the lines are never all behind or silent."""
    recorder.end_line(recorder.probe)
    try:
        yield
    finally:
        recorder.probe = recorder.open_line("probe")


@contextlib.contextmanager
def _sources_with(recorder, lines, name, value):
    sources = [recorder.load.sources[line] for line in lines]
    before = [getattr(source, name) for source in sources]
    for source in sources:
        setattr(source, name, value)
    try:
        yield
    finally:
        for source, earlier in zip(sources, before):
            setattr(source, name, earlier)


def lag_by(line, lag_ms):
    def act(_, recorder):
        with _sources_with(recorder, [line], "lag_ms", lag_ms):
            time.sleep(HOLD_S + lag_ms / 1000)
        time.sleep(lag_ms / 1000)

    return act


def silence(line):
    def act(_, recorder):
        with _sources_with(recorder, [line], "silent", True):
            time.sleep(SILENCE_S)
        time.sleep(1)

    return act


def silence_all(_, recorder):
    with without_probe(recorder), _sources_with(recorder, recorder.load.lines, "silent", True):
        time.sleep(SILENCE_S + 2)


def kill_producers_at_random(seed, times):
    def act(_, recorder):
        dice = random.Random(seed)
        for _ in range(times):
            line = dice.choice(recorder.load.lines)
            recorder.load.kill_producer(line)
            recorder.load.start_producer(line)
            time.sleep(dice.uniform(0, 0.8))
        time.sleep(1)

    return act


def pause_producer(line, seconds):
    def act(_, recorder):
        wait_until(0.9)
        with paused([recorder.load.producers[line]]):
            time.sleep(seconds)
        time.sleep(1)

    return act


def backfill(_, recorder):
    """Every producer dies in one window, and they return apart, each with its history."""
    load = recorder.load
    with without_probe(recorder), _sources_with(recorder, load.lines, "lag_ms", 20):
        time.sleep(1)
        wait_until(0.5)
        for line in load.lines:
            load.kill_producer(line)
        time.sleep(HOLD_S + 2)
        for line in load.lines:
            load.start_producer(line, history=True)
            time.sleep(0.5)
        time.sleep(1)


def churn_after_junk(line, junk):
    """A burst of junk, and then half of a line's symbols give way to new ones."""
    def act(rig, recorder):
        source = recorder.load.sources[line]
        source.junk = junk
        time.sleep(1)
        for place in range(0, len(source.symbols), 2):
            source.symbols[place] += ".2"
            time.sleep(0.2)

        def is_listed():
            with contextlib.closing(rig.target.http(rig.target.publishers[0], 10)) as connection:
                groups = json.loads(rig.target.get(connection, "/v1/latest")[1]).get("groups", [])
            return any(symbol.endswith(".2") for group in groups for symbol in group["members"])

        wait_for(is_listed)

    return act
