"""A fixed timetable of faults for real machines, which each follow it by their own clocks.

Machines 1 to 3 are the hosts of the gateways that were planned, and 4 to 6 are the spares. Every
gateway but the first deletes old quotes. The first keeps its disk, so that all can be exported.
"""

import dataclasses
import itertools
import json
import subprocess
import time
import traceback
from dataclasses import dataclass
from pathlib import Path
from typing import Callable

from faults import acts, feed_acts
from faults.drill_machine import Machine, set_quote_retention
from faults.loads import Mixed
from faults.record import Fault
from faults.recorder import Recorder
from faults.settings_acts import view
from faults.target import Target

INSTRUMENTS = 2000
QUOTE_BYTES = 1_000_000  # Less than a segment, so each is thinned as soon as it may be.
LEADER, RECORDER = "leader", "recorder"
ALL = 1, 2, 3, 4, 5, 6
# A step begins with this long for finding the leader.
LOOK_S = 1
# Moments after a window's close: as the slowest line passes it, and just after its seal.
AT_PASSING_S, AT_RESULT_S = 0.92, 0.95


@dataclass(frozen=True)
class Step:
    """Each of `who` calls `act`: a machine with itself and all hosts, the recorder with itself."""

    name: str
    who: tuple
    act: Callable = None
    seconds: int = 6
    phase_s: float = AT_PASSING_S
    single: bool = True
    holds_messages: bool = False
    lag_ms: int = 0


def _do(method, *arguments, **options):
    return lambda machine, _: method(machine, *arguments, **options)


def _cut(name, who, *arguments, **options):
    return Step(name, who, _do(Machine.cut, *arguments), holds_messages=True, **options)


def _returns_with(name, who, damage):
    act = _do(Machine.return_damaged, damage)
    return Step(f"machine {who} returns with {name}", (who,), act, seconds=9)


def _settings(name, remove=(), add=(), **changes):
    def act(recorder):
        views = [each for each in recorder.target.views if each["name"] not in remove]
        recorder.apply(views=[*views, *add], **changes)

    return Step(name, (RECORDER,), act, seconds=2, phase_s=0.3)


def _tapes(name, act, seconds, **options):
    """`act` is one of feed_acts.py, which expect the exchange to be the whole load."""
    return Step(name, (RECORDER,), lambda recorder: feed_acts.on_tapes(act)(None, recorder),
                seconds, **options)


def _replacement(hosts):
    return "replace", "gateway-2", hosts[3]


def _growth(hosts):
    return "add", *hosts[4:]


def _cut_from_clients(machine, hosts):
    machine.cut(["input"], f"ip saddr != {{ {', '.join(hosts)} }}")


def _replace(machine, hosts):
    machine.join(*_replacement(hosts))


def _grow(machine, hosts):
    (machine.join if machine.host == hosts[4] else machine.follow)(*_growth(hosts))


def _strikes_at_the_leader(size):
    return [
        Step(f"{size}: leader's machine killed", (LEADER,), _do(Machine.kill), 7),
        Step(f"{size}: leader's machine paused", (LEADER,), _do(Machine.pause),
             phase_s=AT_RESULT_S, holds_messages=True),
        _cut(f"{size}: leader's machine cut off", (LEADER,), phase_s=0.89),
        Step(f"{size}: leader crashes", (LEADER,), _do(Machine.crash, "gateway"), 4, AT_RESULT_S),
    ]


STEPS = [
    Step("machine 3 is backed up", (3,), _do(Machine.copy_disk)),
    *_strikes_at_the_leader("three"),
    _settings("two views are added", add=[
        view("slow", threshold=0.7, horizon=3), view("both", robust=True, market_neutral=True),
    ]),
    _cut("leader's machine hears nothing", (LEADER,), ["input"], phase_s=0.1),
    _cut("leader's machine is not heard", (LEADER,), ["output"]),
    _cut("leader's machine loses 2% of packets", (LEADER,), ["input"], "numgen random mod 50 == 0"),
    # The small line knows no way through a follower, so windows wait for it as for one that lags.
    Step("leader's machine hears no client", (LEADER,), _cut_from_clients, 7,
         holds_messages=True, lag_ms=1500),
    _settings("a view is removed, and the window shortened", remove=["neutral"], window=45),
    Step("machine 2's farm crashes", (2,), _do(Machine.crash, "corr|relay|search|judge"), 4),
    Step("machine 3's farm is paused", (3,), _do(Machine.pause, "corr|relay|search|publ"), 5,
         holds_messages=True),
    _settings("a view returns, and the window is lengthened", remove=["both"], window=75,
              add=[view("neutral", market_neutral=True)]),
    _returns_with("an empty disk", 2, acts.wipe),
    _tapes("producers are killed", feed_acts.kill_producers_at_random(1, 8), 7, single=False),
    _tapes("a line falls 3 s behind", feed_acts.lag_by("tape.near", 3000), 11, lag_ms=1500),
    _returns_with("an old disk", 3, acts.put_back),
    Step("three: every machine is killed", ALL[:3], _do(Machine.kill, 2), 10, AT_RESULT_S, False),
    Step("a gateway is replaced", (4,), _replace, 9),
    Step("leader crashes after the replacement", (LEADER,), _do(Machine.crash, "gateway"), 5),
    Step("three gateways become five", (5, 6), _grow, 12),
    *_strikes_at_the_leader("five"),
    Step("five: leader and another are killed", (LEADER, 6), _do(Machine.kill), 8, single=False),
    _returns_with("a torn tail", 4, acts.tear_tail),
    _returns_with("an empty disk", 5, acts.wipe),
    _cut("five: three gateways are cut off", (1, 4, 6), single=False, seconds=9),
]


def _timetable(start):
    return zip(itertools.accumulate((step.seconds for step in STEPS), initial=start), STEPS)


def _sleep_until(moment):
    time.sleep(max(0, moment - time.time()))


def _hosts(file, spares):
    """Machines 1 to 6, from the cluster file as it was planned."""
    planned = file.with_name("planned.toml")
    if not planned.exists():
        planned.write_text(file.read_text())
    return [*(host for host, _ in Target(planned).gateways), *spares]


def run_machine(file, spares, start, host, data):
    """Runs until it is ended. Started again, it takes up the timetable where that now is."""
    machine, hosts = Machine(file, host, data), _hosts(Path(file), spares)
    number = hosts.index(host) + 1
    set_quote_retention(machine.file, QUOTE_BYTES if number > 1 else 0)
    try:
        if machine.has_gateway():
            machine.start()
        for at, step in _timetable(start):
            if time.time() > at + LOOK_S:
                continue
            _sleep_until(at + LOOK_S / 2)
            if number in step.who or LEADER in step.who and machine.leads():
                _sleep_until(at + LOOK_S + step.phase_s)
                print(f"{time.time():.3f} drill: {step.name}", flush=True)
                try:
                    step.act(machine, hosts)
                except (AssertionError, OSError, subprocess.SubprocessError):
                    traceback.print_exc()
        while True:
            time.sleep(60)
    finally:
        machine.stop()


def _play(recorder, start, stop):
    """Yields each fault as it begins. Before and after the timetable, the operator may do any."""
    yield Fault("the operator's own, with three", time.time(), start, False, True)
    for at, step in _timetable(start):
        begins, ends = at + LOOK_S + step.phase_s, at + step.seconds
        _sleep_until(begins)
        yield Fault(step.name, begins, ends, step.single, step.holds_messages, step.lag_ms)
        if RECORDER in step.who:
            step.act(recorder)
    _sleep_until(ends)
    print("the timetable is over: SIGTERM ends the record", flush=True)
    stop.wait()
    yield Fault("the operator's own, with five", ends + LOOK_S, time.time(), False, True)


def record(file, spares, start, folder, seed, stop):
    """Leaves a record and its timeline. All clients keep the cluster file that was planned."""
    target, hosts = Target(file), _hosts(Path(file), spares)
    # The small lines do not learn of new gateways, which the certificate does not name either.
    target.gateways += [(host, target.gateways[0][1]) for host in spares]
    target.tls.check_hostname = False
    subprocess.run(target.command("gateways", "found", "--wait", 60), check=True)
    target.json_lines("status", "--wait", 60, "--expect", "up")
    recorder = Recorder(target, folder, Mixed("busy", seed, INSTRUMENTS), uses_python_client=True)
    with recorder, open(Path(folder) / "timeline.jsonl", "w") as timeline:
        for fault in _play(recorder, start, stop):
            print(f"{fault.start:.3f} {fault.name}", flush=True)
            print(json.dumps(dataclasses.asdict(fault)), file=timeline, flush=True)
        # These only bring this copy of the file up to date, for `status`.
        for change in _replacement(hosts), _growth(hosts):
            subprocess.run(target.command("gateways", *change, "--wait", 120), check=True)
        target.json_lines("status", "--wait", 120, "--expect", "ready")
        recorder.finish()
