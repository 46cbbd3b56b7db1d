"""Ways to break a running rig. Each act undoes what it did before it returns."""

import contextlib
import json
import os
import random
import shutil
import signal
import time

from faults.line import SECOND
from faults.rig import CLIENT, start, stop
from support import wait_for

HOLD_S = 3
# Moments after a window's close: before its seal, and between its seal and its result.
AT_CLOSE_S, AT_RESULT_S = 0.002, 0.025


def wait_until(phase_s):
    time.sleep((phase_s - time.time()) % 1)


# Each of these picks nodes of a rig.


def leader(rig):
    return rig.gateways()[:1]


def follower(rig):
    return rig.gateways()[1:2]


def leader_and_follower(rig):
    return rig.gateways()[:2]


def some(role=None, count=None):
    return lambda rig: rig.nodes(role)[:count]


def machine_of(pick):
    def beside(rig):
        hosts = {node["host"] for node in pick(rig)}
        return [node for node in rig.nodes() if node["host"] in hosts]

    return beside


def units_of(rig, nodes):
    return [rig.units[node["name"]] for node in nodes]


def _machine(rig, pick):
    return rig.machines[pick(rig)[0]["host"]]


# Processes


def kill(pick, phase_s=AT_CLOSE_S, hold_s=HOLD_S):
    def act(rig, _):
        units = units_of(rig, pick(rig))
        wait_until(phase_s)
        stop(units)
        time.sleep(hold_s)
        start(units)

    return act


@contextlib.contextmanager
def paused(processes):
    for process in processes:
        process.send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        for process in processes:
            process.send_signal(signal.SIGCONT)


def pause(pick, phase_s=AT_CLOSE_S, hold_s=HOLD_S):
    def act(rig, _):
        processes = [unit.process for unit in units_of(rig, pick(rig))]
        wait_until(phase_s)
        with paused(processes):
            time.sleep(hold_s)

    return act


def slow_tenfold(pick):
    def act(rig, _):
        processes = [unit.process for unit in units_of(rig, pick(rig))]
        for _ in range(HOLD_S * 40):
            with paused(processes):
                time.sleep(0.027)
            time.sleep(0.003)

    return act


def restart_while_another_is_down(rig, _):
    down, restarted = units_of(rig, rig.gateways()[1:3])
    stop([down])
    time.sleep(1)
    stop([restarted])
    restarted.start()
    time.sleep(HOLD_S)
    down.start()


# Networks and clocks

EVERYTHING = {"inward": "iifname eth0", "outward": "oifname eth0"}
INWARD = {"inward": "iifname eth0"}
OUTWARD = {"outward": "oifname eth0"}
ALL_BUT_CLIENTS = {
    "inward": f"iifname eth0 ip saddr != {CLIENT}", "outward": f"oifname eth0 ip daddr != {CLIENT}"
}
ONE_PERCENT = {"inward": "iifname eth0 numgen random mod 100 == 0"}


def cut(pick, rules, phase_s=AT_CLOSE_S, hold_s=HOLD_S):
    def act(rig, _):
        machine = _machine(rig, pick)
        wait_until(phase_s - 0.01)  # nft takes about this long.
        with machine.dropping(**rules):
            time.sleep(hold_s)

    return act


def cut_leader_from_one_follower(rig, _):
    first, second = leader_and_follower(rig)
    with rig.machines[first["host"]].dropping(inward=f"ip saddr {second['host']}"):
        time.sleep(HOLD_S)


def shim(pick, control, value=1, meanwhile=lambda *_: time.sleep(HOLD_S)):
    def act(rig, recorder):
        machine = _machine(rig, pick)
        wait_until(AT_CLOSE_S)
        with machine.shimmed(control, value):
            meanwhile(rig, recorder)

    return act


def storm(seed, seconds):
    """Kills, pauses and cuts at random, several at once, with the gateways hit the most."""
    def act(rig, _):
        dice, until = random.Random(seed), time.monotonic() + seconds
        gateways = units_of(rig, rig.nodes("gateway"))
        while time.monotonic() < until:
            hit = [dice.choice(gateways), *dice.sample(list(rig.units.values()), 2)]
            killed, *held = dice.sample(hit, len(hit))
            rules = dice.choice([EVERYTHING, INWARD, OUTWARD, ALL_BUT_CLIENTS])
            with dice.choice(gateways).machine.dropping(**rules):
                time.sleep(dice.uniform(0, 0.3))
                stop([killed])
                with paused([unit.process for unit in held if unit.process]):
                    time.sleep(dice.uniform(0, 0.6))
                killed.start()
            time.sleep(dice.uniform(0, 0.8))

    return act


# Disks


def fill_disks(pick):
    def act(rig, _):
        nodes = pick(rig)
        names = {node["name"] for node in nodes}
        with contextlib.ExitStack() as stack:
            for node in nodes:
                stack.enter_context(rig.machines[node["host"]].disk_full())
            wait_for(lambda: any(
                node["name"] in names and node["state"] == "disk error" for node in rig.nodes()
            ))
            time.sleep(HOLD_S)

    return act


def segments(folder):
    return sorted(folder.glob("segment-*"))


def wipe(folder, _):
    shutil.rmtree(folder)


def put_back(folder, old_copy):
    shutil.rmtree(folder)
    shutil.move(old_copy, folder)


def tear_tail(folder, _):
    """Loses about a second of synced entries, and leaves rubbish in their place."""
    newest = segments(folder)[-1]
    size = newest.stat().st_size
    os.truncate(newest, size - min(3_000_001, size // 4))
    with newest.open("ab") as file:
        file.write(os.urandom(777))


def ruin_header(folder, _):
    """Leaves only rubbish of the newest segment."""
    segments(folder)[-1].write_bytes(os.urandom(777))


def flip_header_bit(folder, _):
    flip_bit(segments(folder)[-1], 0)


def flip_bit(path, offset):
    with path.open("r+b") as file:
        [byte] = os.pread(file.fileno(), 1, offset)
        os.pwrite(file.fileno(), bytes([byte ^ 4]), offset)


def flip_recent_bit(folder, _):
    newest = segments(folder)[-1]
    size = newest.stat().st_size
    flip_bit(newest, size - 1 - min(1_000_000, size // 4))


def copy_of(rig, node):
    """What the gateway's disk holds now. It must be stopped or paused."""
    copy = rig.machines[node["host"]].disk / "copy"
    shutil.rmtree(copy, ignore_errors=True)
    return shutil.copytree(rig.data(node), copy)


def old_copy_for(damage, rig, node):
    if damage is not put_back:
        return None
    units = units_of(rig, [node])
    stop(units, signal.SIGTERM)
    copy = copy_of(rig, node)
    start(units)
    rig.wait("ready")
    time.sleep(1)
    return copy


def return_damaged(pick, damage):
    def act(rig, _):
        [node] = pick(rig)
        copy, units = old_copy_for(damage, rig, node), units_of(rig, [node])
        stop(units)
        damage(rig.data(node), copy)
        start(units)

    return act


def return_damaged_while_the_other_holder_is_down(damage):
    """Leaves a majority that lacks acknowledged quotes, and that must therefore wait."""
    def act(rig, recorder):
        damaged = follower(rig)[0]
        copy = old_copy_for(damage, rig, damaged)
        others = [node for node in rig.gateways() if node["name"] != damaged["name"]]
        holder, behind = others
        with rig.machines[behind["host"]].dropping(**EVERYTHING):
            time.sleep(2)
            stop(units_of(rig, [holder, damaged]))
            damage(rig.data(damaged), copy)
            start(units_of(rig, [damaged]))
        time.sleep(HOLD_S + 1)
        start(units_of(rig, [holder]))

    return act


def flip_old_bit(while_down):
    def act(rig, _):
        [node] = follower(rig)
        folder, units = rig.data(node), units_of(rig, [node])
        wait_for(lambda: len(segments(folder)) > 1)
        oldest = segments(folder)[0]
        offset = oldest.stat().st_size // 10
        sound = _bytes_at(oldest, offset)
        if while_down:
            stop(units)
        flip_bit(oldest, offset)
        start(units)
        wait_for(lambda: _bytes_at(segments(folder)[0], offset) == sound, 120)

    return act


def _bytes_at(path, offset):
    with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
        return os.pread(file.fileno(), 64, offset)


# Feeds and screens


def with_line(name, misbehave):
    """A further line joins, misbehaves, and then ends. `misbehave` may return a new run of it."""
    def act(_, recorder):
        line = recorder.open_line(name)
        time.sleep(1)
        recorder.end_line(misbehave(recorder, line) or line)

    return act


def die(recorder, line):
    recorder.kill_line(line)
    time.sleep(HOLD_S + 1)
    successor = recorder.open_line(line.name)
    time.sleep(1)
    return successor


def stamp_off_by(seconds):
    def misbehave(_, line):
        line.lag_ns = int(-seconds * SECOND)
        time.sleep(HOLD_S)
        line.lag_ns = 0
        time.sleep(0.5)

    return misbehave


def resend(_, line):
    for _ in range(8):
        line.resends = True
        time.sleep(0.3)


def be_replaced(recorder, line):
    successor = recorder.open_line(line.name)
    recorder.lines.pop(line).result(10)  # The old run is still sending, and must be fenced.
    time.sleep(1)
    return successor


def fall_silent(seconds):
    def act(_, recorder):
        recorder.probe.muted = True
        with paused([recorder.load.process]):
            time.sleep(seconds)
            recorder.probe.muted = False
            time.sleep(1)

    return act


def stop_reading(_, recorder):
    publishers = recorder.target.publishers[:1]
    screen = recorder.open_screen("deaf", recorder.views[0], publishers, buffer_bytes=16384)
    time.sleep(1)
    screen.set_deaf(True)
    time.sleep(HOLD_S)


def read_again(_, recorder):
    recorder.screens["deaf"].set_deaf(False)
    time.sleep(HOLD_S)


def is_current(target):
    """Whether every line and the pipeline have caught up with the clock."""
    with contextlib.closing(target.http(target.publishers[0], 10)) as connection:
        status, body = target.get(connection, "/v1/latest")
    latest = json.loads(body)
    return status == 200 and not latest["missing_lines"] and not latest["late"]


# The operator's procedures in docs/, for a rig whose units are machines.


def restart_each_machine(rig, _):
    for unit in rig.units.values():
        wait_until(0.95)
        stop([unit], signal.SIGTERM)
        unit.start()
        rig.wait("ready")


def resume_from_before_a_restart(rig, recorder):
    """Every gateway and publisher has lost the results that it held in memory."""
    after = int(time.time()) - 15
    restart_each_machine(rig, recorder)
    for number, address in enumerate(rig.target.publishers):
        for view in recorder.views:
            recorder.open_screen(f"resuming-{number}/{view}", view, [address], after=after)


def replace_leaders_machine(rig, _):
    [node] = leader(rig)
    unit = rig.units[node["host"]]
    wait_until(AT_CLOSE_S)
    stop([unit])
    time.sleep(HOLD_S)
    shutil.rmtree(rig.data(node))
    unit.start()


def back_up_a_follower(rig, _):
    [node] = follower(rig)
    unit = rig.units[node["host"]]
    stop([unit], signal.SIGTERM)
    copy_of(rig, node)
    unit.start()


def restore_from_backup(rig, recorder):
    """The backup is of the last gateway to stop, so that no acknowledged quote may be missing."""
    gateways = rig.gateways()
    last = rig.units[gateways[0]["host"]]
    stop([unit for unit in rig.units.values() if unit is not last])
    time.sleep(0.5)
    stop([last], signal.SIGTERM)
    backup = copy_of(rig, gateways[0])
    for node in gateways[1:]:
        wipe(rig.data(node), None)
    put_back(rig.data(gateways[0]), backup)
    start(rig.units.values())
    with recorder.restoring():
        rig.found()
