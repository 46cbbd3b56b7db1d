"""Ways to lose the end of the log, under a load of the kind in exchange.py.

The promises about the lost versions are void. All that the cluster says afterwards must still agree
with the log as it then is, though nodes that ran on have seen another.
"""

import contextlib
import signal
import time

from faults.acts import (
    HOLD_S, copy_of, flip_bit, follower, put_back, segments, units_of, wait_until, wipe,
)
from faults.rig import start, stop

LOST_S = 4


@contextlib.contextmanager
def _losing_the_tail(rig, recorder, since, units, backfills):
    """Stops `units` for the body, which destroys what the log took after the time `since`.

    The probe's lost quotes never come again, so no lost window is sealed a second time as it was.
    Unless the producers `backfill`, the probe gets in first, and all their lost quotes count late.
    """
    load = recorder.load
    time.sleep(LOST_S)
    wait_until(0.5)
    recorder.kill_line(recorder.probe)
    for line in load.lines:
        load.kill_producer(line)
    stop(units)
    time.sleep(HOLD_S)
    yield
    recorder.note_lost_tail(since)
    start(units)
    with recorder.restoring():
        rig.found()
    if not backfills:
        recorder.probe = recorder.open_line("probe")
        time.sleep(2)
    for line in load.lines:
        load.start_producer(line, history=backfills)
    if backfills:
        time.sleep(2)
        recorder.probe = recorder.open_line("probe")
    time.sleep(HOLD_S)


def flip_a_lone_gateways_bit(backfills):
    """The checkpoint is held at a time before the bit. A later one would have kept the cursors."""
    def act(rig, recorder):
        [node] = rig.gateways()
        since, checkpoint = time.time(), rig.data(node) / "checkpoint"
        saved, newest = checkpoint.read_bytes(), segments(rig.data(node))[-1]
        offset = newest.stat().st_size
        with _losing_the_tail(rig, recorder, since, units_of(rig, [node]), backfills):
            flip_bit(newest, offset + 100)
            checkpoint.write_bytes(saved)
            rig.restore_folder(node)

    return act


def restore(spared, backfills):
    """Restores an older backup while the nodes that `spared` picks run on."""
    def act(rig, recorder):
        [node], gateways = follower(rig), rig.gateways()
        running = units_of(rig, spared(rig))
        since, units = time.time() - 1, units_of(rig, [node])
        stop(units, signal.SIGTERM)
        backup = copy_of(rig, node)
        start(units)
        stopped = [unit for unit in rig.units.values() if unit not in running]
        with _losing_the_tail(rig, recorder, since, stopped, backfills):
            for other in gateways:
                if other["name"] != node["name"]:
                    wipe(rig.data(other), None)
            put_back(rig.data(node), backup)

    return act


def all_but_gateways(rig):
    return [node for node in rig.nodes() if node["role"] != "gateway"]
