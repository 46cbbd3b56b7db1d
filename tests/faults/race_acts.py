"""Faults that make two nodes do the same work: lost seals, slow nodes and nodes that flap."""

import contextlib
import json
import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPException

from faults import acts
from faults.acts import paused, units_of, wait_until
from faults.recorder import Recorder
from faults.rig import Rig, start, stop
from faults.target import Target
from support import comove, json_lines, wait_for

Act = Callable[[Rig, Recorder], None]
Pick = Callable[[Rig], list[dict]]
VIEWS_OF_A_USER = 100  # Within `owner_rate`.


class Lists:
    """Views that keep the judges busy for long enough that a standby can overtake the first."""

    def __init__(self) -> None:
        self._dice, self._ids, self._token = random.Random(1), [], ""

    def _ask(self, target: Target, method: str, path: str, body: str | None = None) -> dict:
        def attempt() -> dict | None:
            link = target.http(random.choice(target.publishers), 5)
            with contextlib.closing(link), contextlib.suppress(OSError, HTTPException):
                link.request(method, path, body, {"Authorization": f"Bearer {self._token}"})
                answer = link.getresponse()
                said = json.loads(answer.read())
                assert answer.status in (200, 201, 503), said
                return said if answer.status != 503 else None

        return wait_for(attempt)

    def _add(self, target: Target) -> None:
        number = len(self._ids)
        if number % VIEWS_OF_A_USER == 0:
            self._token = comove("tokens", "create", f"lists{number}", "--rights", "read,create",
                                 "--cluster", target.file).stdout.strip()
        symbols = self._ask(target, "GET", "/v1/symbols")["symbols"]
        body = {"symbols": self._dice.sample(symbols, len(symbols) // 2),
                "market_neutral": number % 2 == 0, "horizon": 1 + number % 3}
        self._ids.append(self._ask(target, "PUT", f"/v1/views/v{number}", json.dumps(body))["id"])

    def add(self, rig: Rig, _: Recorder) -> None:
        while len(self._ids) <= 2 * VIEWS_OF_A_USER:
            self._add(rig.target)

    def growing(self, act: Act) -> Act:
        """Views are added meanwhile, so that some begin at a version whose seal is lost."""
        def both(rig: Rig, recorder: Recorder) -> None:
            with ThreadPoolExecutor(1) as pool:
                acting = pool.submit(act, rig, recorder)
                while not acting.done():
                    wait_until(self._dice.uniform(0.85, 1))
                    self._add(rig.target)
                acting.result()

        return both

    def compare(self, rig: Rig, _: Recorder) -> None:
        """The recorder follows only its own views. A sample of these must equal their replays."""
        for view in self._ids[::10] + self._ids[2 * VIEWS_OF_A_USER::2]:
            words = "--view", view, "--cluster", rig.target.file
            live = _digests(comove("export", "results", *words).stdout)
            assert len(live) == max(live) - min(live) + 1, f"{view} skipped a version"
            span = "--from", min(live), "--to", max(live)
            replayed = _digests(comove("replay", "--json", "--threads", 1, *span, *words).stdout)
            assert live == replayed, f"{view} differs at {sorted(live.items() - replayed.items())}"


def _digests(text: str) -> dict[int, str]:
    return {it["version"]: it["digest"] for it in json_lines(text) if it["type"] == "result"}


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
