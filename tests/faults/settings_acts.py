"""Changes of settings on a running rig. The nodes' own copy of the cluster file stays as it was."""

import time

from faults.acts import units_of, wait_until
from faults.rig import start, stop


def view(name, **options):
    return {"name": name, "threshold": 0.5} | options


def _change(recorder, **changes):
    wait_until(0.3)
    recorder.apply(**changes)
    time.sleep(0.7)


def _views_but(recorder, name):
    return [each for each in recorder.target.views if each["name"] != name]


def change(**changes):
    def act(_, recorder):
        _change(recorder, **changes)
        time.sleep(2)

    return act


def add(*views, first=False):
    def act(rig, recorder):
        others = recorder.target.views
        change(views=[*views, *others] if first else [*others, *views])(rig, recorder)

    return act


def remove(name):
    return lambda rig, recorder: change(views=_views_but(recorder, name))(rig, recorder)


def replace_in_turn_and_add_again(name, count):
    """The name comes back as another view, after more names than there may be views."""
    def act(_, recorder):
        others = _views_but(recorder, name)
        for number in range(count):
            _change(recorder, views=[*others, view(f"passing-{number}")])
        _change(recorder, views=[*others, view(name, threshold=0.6, horizon=2)])
        time.sleep(2)

    return act


def restart(pick, late=lambda _: []):
    """The `late` nodes among those picked start 4 s after the others."""
    def act(rig, _):
        units, laggards = units_of(rig, pick(rig)), units_of(rig, late(rig))
        stop(units)
        start(unit for unit in units if unit not in laggards)
        time.sleep(4 if laggards else 1)
        start(laggards)

    return act


def in_turn(*acts):
    def act(rig, recorder):
        for each in acts:
            each(rig, recorder)

    return act
