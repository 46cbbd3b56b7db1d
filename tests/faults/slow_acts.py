"""Machines that are slow but alive. Each act holds until `status` has named one, and its cause."""

import contextlib
import random
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager

from faults import acts
from faults.rig import Machine, Rig
from support import wait_for

Ailment = Callable[[Rig, Machine], AbstractContextManager]
Pick = Callable[[Rig], list[dict]]


@contextlib.contextmanager
def _repeating(turn: Callable[[], None]) -> Iterator[None]:
    is_over = threading.Event()

    def repeat() -> None:
        while not is_over.is_set():
            turn()

    thread = threading.Thread(target=repeat)
    thread.start()
    try:
        yield
    finally:
        is_over.set()
        thread.join()


def stalls(rig: Rig, machine: Machine) -> AbstractContextManager:
    """For 2 to 20 ms at a time, a quarter of the time."""
    processes = [unit.process for unit in rig.units.values() if unit.machine is machine]
    dice = random.Random(1)

    def turn() -> None:
        with acts.paused(processes):
            time.sleep(dice.uniform(0.002, 0.020))
        time.sleep(dice.uniform(0, 0.066))

    return _repeating(turn)


def syncs_slowly(_: Rig, machine: Machine) -> AbstractContextManager:
    return machine.shimmed("sync_delay_ms", 100)


def loses_packets(_: Rig, machine: Machine) -> AbstractContextManager:
    return machine.dropping(inward="iifname eth0 numgen random mod 100 < 8")


def flaps(_: Rig, machine: Machine) -> AbstractContextManager:
    def turn() -> None:
        with machine.dropping(**acts.EVERYTHING):
            time.sleep(2.3)
        time.sleep(3)

    return _repeating(turn)


def runs_fast(_: Rig, machine: Machine) -> AbstractContextManager:
    return machine.shimmed("clock_offset_s", 2)


def afflict(pick: Pick, ailment: Ailment, cause: str, may_lead: bool = False) -> Callable:
    """The gateway that `pick` gives must come to be named for `cause`, and to follow another."""
    def act(rig: Rig, _: object) -> None:
        [patient] = pick(rig)

        def is_named() -> bool:
            gateways = rig.gateways()
            named = [node["name"] for node in gateways if cause in (node["slow"] or ())]
            leads = gateways[0]["name"] == patient["name"]
            return patient["name"] in named and (may_lead or not leads)

        with ailment(rig, rig.machines[patient["host"]]):
            wait_for(is_named)
            time.sleep(acts.HOLD_S)

    return act
