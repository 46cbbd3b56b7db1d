"""A rolling upgrade to the next release, beside list views. The rig's units are machines."""

import re
import signal
import subprocess

from faults import acts, desk
from faults.rig import stop
from faults.target import Target
from support import BINARY, wait_for
from support.cluster import NEXT_BINARY


def _have_views_moved(rig):
    """Whether two judges answer, and both have every list view."""
    found = (re.search(r"(\d+) list view", node["detail"]) for node in rig.nodes("judge"))
    return [int(each[1]) for each in found if each] == [len(desk.VIEWS)] * 2


def _install(rig, unit, binary, how=signal.SIGTERM):
    acts.wait_until(0.95)
    stop([unit], how)
    wait_for(lambda: _have_views_moved(rig))
    unit.machine.binary = binary
    unit.start()
    rig.wait("ready")


def _leaders_unit(rig):
    return rig.units[acts.leader(rig)[0]["host"]]


def _formats(rig):
    return {node["active_format"] for node in rig.nodes("gateway")}


def upgrade_each_machine(rig, _):
    for unit in rig.units.values():
        _install(rig, unit, NEXT_BINARY)
    assert _formats(rig) == {8}


def go_back_and_forth(rig, _):
    unit = _leaders_unit(rig)
    _install(rig, unit, BINARY, signal.SIGKILL)
    _install(rig, unit, NEXT_BINARY)
    assert _formats(rig) == {8}


def finish_and_lose_the_leader(rig, _):
    unit = _leaders_unit(rig)
    Target.binary = NEXT_BINARY  # The clients that are running stay as they are.
    acts.wait_until(0.5)
    subprocess.run(rig.target.command("upgrade", "finish"), check=True, timeout=60)
    _install(rig, unit, NEXT_BINARY, signal.SIGKILL)
    assert _formats(rig) == {9}
