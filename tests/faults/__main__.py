"""Records a cluster under load while you break it, then checks the record."""

import argparse
import json
import signal
import sys
import threading
from pathlib import Path

from faults import campaign, drill, report
from faults.loads import Generated
from faults.record import Record, read_timeline
from faults.recorder import Recorder
from faults.target import Target


def _set_by_sigterm():
    stop = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop.set())
    return stop


def record(options):
    stop = _set_by_sigterm()
    target = Target(options.cluster)
    load = Generated(options.profile, options.seed)
    with Recorder(target, options.folder, load, options.screens) as run:
        print("recording: start the faults", flush=True)
        stop.wait(options.seconds)
        print("collecting: the whole cluster must be up", flush=True)
        target.json_lines("status", "--wait", 300, "--expect", "ready")
        run.finish()
    print("recorded")


def record_drill(options):
    drill.record(options.cluster, options.spares, options.start, options.folder, options.seed,
                 _set_by_sigterm())
    print("recorded")


def run_machine(options):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    drill.run_machine(options.cluster, options.spares, options.start, options.host, options.data)


def run_campaign(options):
    options.folder.mkdir(parents=True)
    verdict = campaign.launch(options.name, options.folder, options.only)
    print(report.to_text(verdict))
    troubles = {name: trouble for name, trouble in verdict["troubles"].items() if trouble}
    for name, trouble in troubles.items():
        print(f"{name}: {trouble}")
    sys.exit(bool(troubles) or not verdict["passed"])


def check(options):
    faults = read_timeline(options.timeline) if options.timeline else []
    verdict = report.judge(
        Record(options.folder), sorted(faults, key=lambda fault: fault.start),
        samples=options.samples, tolerance_s=options.clock_tolerance_ms / 1000,
    )
    print(json.dumps(verdict) if options.json else report.to_text(verdict))
    sys.exit(not verdict["passed"])


def main():
    parser = argparse.ArgumentParser("audit", description=__doc__)
    commands = parser.add_subparsers(required=True)
    command = commands.add_parser("record", help="load a new cluster and record it")
    command.set_defaults(run=record)
    command.add_argument("folder")
    command.add_argument("--cluster", required=True)
    command.add_argument("--seconds", type=float, default=60, help="SIGTERM ends it sooner")
    command.add_argument("--profile", default="busy")
    command.add_argument("--seed", type=int, default=1)
    command.add_argument("--screens", type=int, default=200)
    shared = argparse.ArgumentParser(add_help=False)
    shared.add_argument("--cluster", required=True, help="a copy that the drill may change")
    shared.add_argument("--spares", nargs=3, required=True, metavar="HOST")
    shared.add_argument("--start", type=int, required=True, help="the drill's first Unix second")
    command = commands.add_parser("drill", parents=[shared], help="load and record the drill")
    command.set_defaults(run=record_drill)
    command.add_argument("folder")
    command.add_argument("--seed", type=int, default=1)
    command = commands.add_parser("machine", parents=[shared], help="be a machine in the drill")
    command.set_defaults(run=run_machine)
    command.add_argument("--host", required=True)
    command.add_argument("--data", required=True)
    command = commands.add_parser("campaign", help="run one campaign on this machine, as root")
    command.set_defaults(run=run_campaign)
    command.add_argument("name", choices=campaign.ALL)
    command.add_argument("folder", type=Path)
    command.add_argument("--only", default="", help="the scenarios whose names contain this")
    command = commands.add_parser("check", help="judge a record; needs no cluster")
    command.set_defaults(run=check)
    command.add_argument("folder")
    command.add_argument("--timeline", help="a line of JSON for each fault")
    command.add_argument("--samples", type=int, default=10, help="further graphs to recompute")
    command.add_argument("--clock-tolerance-ms", type=float, default=50)
    command.add_argument("--json", action="store_true")
    options = parser.parse_args()
    options.run(options)


if __name__ == "__main__":
    main()
