"""Faults that make two nodes do the same work: lost seals, slow nodes and nodes that flap."""

import contextlib
import json
import random
import time
from collections.abc import Callable

from faults import acts
from faults.acts import paused, units_of, wait_until
from faults.recorder import Recorder
from faults.rig import Rig, start, stop
from support import comove, wait_for

Act = Callable[[Rig, Recorder], None]
Pick = Callable[[Rig], list[dict]]
VIEWS_OF_A_USER = 100  # Within `owner_rate`.


def add_list_views(users: int) -> Act:
    """They keep the judges busy for long enough that a standby can overtake the first."""
    def act(rig: Rig, _: Recorder) -> None:
        target, dice = rig.target, random.Random(1)
        with contextlib.closing(target.http(target.publishers[0], 30)) as link:
            symbols = json.loads(target.get(link, "/v1/symbols")[1])["symbols"]
            for user in range(users):
                token = comove("tokens", "create", f"lists{user}", "--rights", "read,create",
                               "--cluster", target.file).stdout.strip()

                def put(name: str, body: str) -> bool:
                    link.request("PUT", f"/v1/views/{name}", body,
                                 {"Authorization": f"Bearer {token}"})
                    answer = link.getresponse()
                    said = answer.read()
                    assert answer.status in (200, 201, 503), said
                    return answer.status != 503

                for number in range(VIEWS_OF_A_USER):
                    body = json.dumps({"symbols": dice.sample(symbols, len(symbols) // 2),
                                       "market_neutral": number % 2 == 0})
                    wait_for(lambda: put(f"list{number}", body))

    return act


def lose_seals_with_a_disk(times: int) -> Act:
    """The leader seals alone, and is wiped. The next seals without the last quotes."""
    def act(rig: Rig, recorder: Recorder) -> None:
        for _ in range(times):
            first, *others = rig.gateways()
            wait_until(0.96)
            stop(units_of(rig, others))
            wait_until(0.1)
            with paused(recorder.load.producers.values()):
                stop(units_of(rig, [first]))
                acts.wipe(rig.data(first), None)
                start(units_of(rig, [first, *others]))
                time.sleep(3)
            rig.wait("ready")
            time.sleep(2)

    return act


def lose_seals_in_a_cut(times: int) -> Act:
    """The leader seals while only judges and producers hear it, and another takes over."""
    def act(rig: Rig, recorder: Recorder) -> None:
        dice = random.Random(times)
        for _ in range(times):
            first, *others = rig.gateways()
            hosts = "{ " + ", ".join(node["host"] for node in others) + " }"
            wait_until(dice.uniform(0.9, 0.98))
            with rig.machines[first["host"]].dropping(f"ip saddr {hosts}", f"ip daddr {hosts}"):
                wait_until(0.05)
                with paused(recorder.load.producers.values()):
                    time.sleep(dice.choice([0.3, 2]))
            rig.wait("ready")
            time.sleep(2)

    return act


def stutter(pick: Pick, seconds: float, share: float, period_s: float = 0.06) -> Act:
    """The nodes stand still for about that share of each period."""
    def act(rig: Rig, _: Recorder) -> None:
        processes = [unit.process for unit in units_of(rig, pick(rig))]
        dice, until = random.Random(1), time.monotonic() + seconds
        while time.monotonic() < until:
            period = period_s * dice.uniform(0.5, 1.5)
            with paused(processes):
                time.sleep(period * share)
            time.sleep(period * (1 - share))

    return act


def jolt(role: str, seconds: float) -> Act:
    """At each close, one node of that role stops for long enough that another steps in."""
    def act(rig: Rig, _: Recorder) -> None:
        units, dice = units_of(rig, rig.nodes(role)), random.Random(1)
        until = time.monotonic() + seconds
        while time.monotonic() < until:
            wait_until(dice.uniform(0.015, 0.05))
            with paused([dice.choice(units).process]):
                time.sleep(dice.choice([0.005, 0.02, 0.05, 0.1, 0.3, 0.8]))

    return act


def flap(pick: Pick, times: int) -> Act:
    def act(rig: Rig, _: Recorder) -> None:
        units, dice = units_of(rig, pick(rig)), random.Random(1)
        for _ in range(times):
            stop(units)
            time.sleep(dice.uniform(0, 1))
            start(units)
            time.sleep(dice.uniform(0.3, 2.5))

    return act
