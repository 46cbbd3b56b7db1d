"""Ways to break a zone. As in acts.py, each act undoes what it did before it returns."""

import contextlib
import time
from collections import Counter

from faults import acts
from faults.acts import AT_CLOSE_S, HOLD_S, units_of, wait_until
from faults.rig import Rig, start, stop
from support import wait_for

# Each of these picks a zone.


def named(zone):
    return lambda _: zone


def of_leader(rig):
    return acts.leader(rig)[0]["zone"]


def with_gateways(count):
    def pick(rig):
        counts = Counter(node["zone"] for node in rig.nodes("gateway"))
        return next(zone for zone in counts if counts[zone] == count)

    return pick


def _machines(rig, zone):
    return [machine for machine in rig.machines.values() if machine.zone == zone]


def _nodes(rig, zone):
    return [node for node in rig.nodes() if node["zone"] == zone]


@contextlib.contextmanager
def _dropping(machines, **rules):
    with contextlib.ExitStack() as stack:
        for machine in machines:
            stack.enter_context(machine.dropping(**rules))
        yield


@contextlib.contextmanager
def _lost(rig, zone):
    """As in a power cut, nobody is told that a connection has ended."""
    units = units_of(rig, _nodes(rig, zone))
    wait_until(AT_CLOSE_S)
    with contextlib.ExitStack() as stack:
        with acts.paused([unit.process for unit in units]):
            stack.enter_context(
                _dropping(_machines(rig, zone), inward="iifname != lo", outward="oifname != lo"))
            stop(units)
        yield
    start(units)


def lose(pick):
    def act(rig, _):
        with _lost(rig, pick(rig)):
            time.sleep(HOLD_S)

    return act


def cut_apart(sender, receiver, both_ways):
    def act(rig, _):
        hosts = "{ " + ", ".join(machine.host for machine in _machines(rig, sender)) + " }"
        wait_until(AT_CLOSE_S)
        with _dropping(_machines(rig, receiver), inward=f"ip saddr {hosts}",
                       outward=f"ip daddr {hosts}" if both_ways else None):
            time.sleep(HOLD_S)

    return act


def restart_a_survivor(pick):
    def act(rig, _):
        zone = pick(rig)
        survivor = units_of(rig, [node for node in rig.gateways() if node["zone"] != zone][-1:])
        with _lost(rig, zone):
            time.sleep(HOLD_S)
            stop(survivor)
            start(survivor)
            wait_for(lambda: all(
                node["ready"] for node in rig.nodes("gateway") if node["zone"] != zone
            ))

    return act


def return_damaged(pick, damage):
    def act(rig, _):
        zone = pick(rig)
        gateways = [node for node in _nodes(rig, zone) if node["role"] == "gateway"]
        copies = [acts.old_copy_for(damage, rig, node) for node in gateways]
        with _lost(rig, zone):
            for node, copy in zip(gateways, copies):
                damage(rig.data(node), copy)
            time.sleep(HOLD_S)

    return act


def move_the_leaders_far_away(rig, _):
    zone = of_leader(rig)
    with rig.wan.far(zone):
        wait_for(lambda: of_leader(rig) != zone)
        time.sleep(HOLD_S)
        assert of_leader(rig) != zone, "the lead went back to the far zone"


def lose_the_leaders_while_another_is_far(rig: Rig, recorder: object) -> None:
    near = of_leader(rig)
    with rig.wan.far(next(node["zone"] for node in rig.gateways() if node["zone"] != near)):
        time.sleep(HOLD_S)
        lose(of_leader)(rig, recorder)
