"""`comove.follow` and `watch --position` record every result, though they are often restarted."""

import contextlib
import dataclasses
import json
import subprocess
import time
from typing import Any

from faults.firm.breaches import Json
from faults.firm.crowd import mark
from faults.firm.people import People

VIEWS = "default", "list0"
RUN_S = 3, 25


def start(people: People) -> None:
    for view in VIEWS:
        people.spawn(_follow, people, view)
        people.spawn(_watch, people, view)


def _note(people: People, tape: str, view: str, message: Json) -> None:
    if "groups" in message:
        message = {"version": message["version"],
                   "mark": mark(message["digest"], message["groups"])}
    people.note("tape", tape=tape, view=view, message=message)


def _follow(people: People, view: str) -> None:
    import comove
    folder = people.world.folder
    while not people.ended:
        until = time.time() + people.draw.uniform(*RUN_S)
        messages = comove.follow(folder / "user-ann/cluster.toml", view,
                                 position=folder / f"followed-{view}")
        with contextlib.suppress(comove.Error), contextlib.closing(messages):
            for message in messages:
                if isinstance(message, (comove.Result, comove.Restored)):
                    _note(people, "follow", view, dataclasses.asdict(message))
                if time.time() > until and not people.ending:
                    break
        time.sleep(people.draw.uniform(0, 4))


def _watch(people: People, view: str) -> None:
    folder = people.world.folder
    while not people.ended:
        watch = subprocess.Popen(
            ["timeout", "-sKILL", str(0 if people.ending else people.draw.uniform(*RUN_S)),
             people.world.binary, "watch", "--json", "--cluster", folder / "user-ann/cluster.toml",
             "--view", view, "--position", folder / f"watched-{view}"], stdout=subprocess.PIPE)
        for line in watch.stdout or ():
            if line.endswith(b"\n") and (it := json.loads(line))["type"] in ("result", "restored"):
                _note(people, "watch", view, it)
        watch.wait()
        time.sleep(people.draw.uniform(0, 4))


def check(checks: Any) -> None:
    tapes: dict[tuple[str, str], dict[int, int]] = {}
    for note in checks.notes["tape"]:
        tape, message = tapes.setdefault((note["tape"], note["view"]), {}), note["message"]
        if "mark" in message:
            # A run that is killed may not have saved its last few.
            checks.hold("tapes: in order", message["version"] > max(tape, default=0)
                        or tape.get(message["version"]) == message["mark"], note)
            tape[message["version"]] = message["mark"]
        else:
            checks.hold("tapes: void only by a restore", checks.era(note["at"]), note)
            for version in [each for each in tape if each > message["after"]]:
                del tape[version]
    for (name, view), tape in tapes.items():
        for version in range(checks.first, checks.last + 1):
            result = checks.history.get((view, version), {})
            due = mark(result["digest"], result["groups"]) if "digest" in result else None
            checks.hold("tapes: equal to history", tape.get(version) == due
                        or result.get("no_quotes"), name, view, version, tape.get(version), due)
