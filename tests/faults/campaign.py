"""Runs one campaign in namespaces of its own, and leaves its record and report in a folder."""

import dataclasses
import itertools
import json
import os
import subprocess
import sys
import time
import traceback
from pathlib import Path

from faults import acts, report
from faults.audits import AUDITS
from faults.campaigns import CAMPAIGNS
from faults.loads import Generated
from faults.record import Fault, Record
from faults.recorder import Recorder
from faults.rig import Rig, stop
from support import wait_for

ALL = CAMPAIGNS | AUDITS
CORES = len(os.sched_getaffinity(0))
CORES_FOR_FULL_LOAD = 6
FULL_LOAD = CORES >= CORES_FOR_FULL_LOAD
SMALL_CROWD = 20
TIME_LIMIT_S = 900


def launch(name, folder, only=""):
    """Returns the report. `only` limits it to the scenarios whose names contain that text."""
    namespaces = ["unshare", "--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child"]
    with (folder / "campaign.log").open("w") as log:
        done = subprocess.run(
            [*namespaces, sys.executable, "-m", "faults.campaign", name, folder.resolve(), only],
            env=os.environ | {"PYTHONPATH": Path(__file__).parents[1], "OPENBLAS_NUM_THREADS": "1"},
            stdout=log, stderr=log, timeout=TIME_LIMIT_S,
        )
    assert done.returncode == 0, (folder / "campaign.log").read_text()[-4000:]
    return json.loads((folder / "report.json").read_text())


def _play(scenario, rig, recorder):
    """Returns what went wrong outside the record, such as a crash, or None."""
    try:
        scenario.act(rig, recorder)
        assert not rig.crashed(), f"{rig.crashed()} ended by themselves"
        rig.wait("ready")
        wait_for(lambda: recorder.load.has_given_up() or acts.is_current(rig.target))
        assert not recorder.load.has_given_up(), "a producer gave up"
    except (AssertionError, OSError):
        trouble = traceback.format_exc()
        rig.restore()
        return trouble
    return None


def _prepare(campaign, folder):
    """Returns a running rig, and a recorder for it that has yet to start."""
    if campaign.light_load:
        load = campaign.light_load()
        declared = [word for line in load.lines for word in ("--line", line)]
        rig = Rig(folder, campaign.machines, campaign.supervised, [*campaign.flags, *declared],
                  campaign.zones)
        return rig, Recorder(rig.target, folder, load, SMALL_CROWD, uses_python_client=True,
                             has_desk=True)
    rig = Rig(folder, campaign.machines, campaign.supervised, campaign.flags, campaign.zones)
    if FULL_LOAD:
        return rig, Recorder(rig.target, folder, Generated(), has_desk=True)
    return rig, Recorder(rig.target, folder, Generated("small"), SMALL_CROWD, has_desk=True)


def _run(campaign, folder, only):
    rig, recorder = _prepare(campaign, folder)
    faults, troubles = [], {}
    with recorder, open(folder / "timeline", "w") as file:
        for scenario in campaign.scenarios:
            if only not in scenario.name or scenario.needs_full_load and not FULL_LOAD:
                continue
            acts.wait_until(0.5)
            start = time.time()
            print(f"{start:.3f} {scenario.name}", flush=True)
            troubles[scenario.name] = _play(scenario, rig, recorder)
            time.sleep(1)
            faults.append(Fault(scenario.name, start, time.time(), scenario.single,
                                scenario.holds_messages, scenario.lag_ms))
            print(json.dumps(dataclasses.asdict(faults[-1])), file=file, flush=True)
            time.sleep(0.5)
        os.nice(19)  # Other campaigns are still being timed.
        recorder.finish()
    stop(list(rig.units.values()))
    verdict = report.judge(Record(folder), faults, samples=4, tolerance_s=0.02)
    for scenario, row in itertools.product(campaign.scenarios, verdict["faults"]):
        if row["name"] == scenario.name and not troubles[scenario.name]:
            unseen = {key: row[key] for key, test in scenario.shows.items() if not test(row[key])}
            troubles[scenario.name] = f"it shows {unseen}" if unseen else None
    (folder / "report.json").write_text(json.dumps(verdict | {"troubles": troubles}))


if __name__ == "__main__":
    _run(ALL[sys.argv[1]], Path(sys.argv[2]), sys.argv[3])
