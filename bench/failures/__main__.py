"""Strikes a cluster with one kind of fault, again and again, at the close of a window.

    python3 bench/failures machine --cluster F --host H --data DIR --fault paused --start T

runs one machine's share of the cluster, as root. Give every machine the same Unix second T. No
machine commands another: each follows the timetable, and strikes itself when it is its turn.
Meanwhile bench/end_to_end feeds the cluster and plays the screens, and afterwards

    python3 bench/failures report --run FOLDER --start T

prints what those screens saw.
"""

import argparse
import json
import math
import time
from collections import defaultdict
from pathlib import Path

from faults import FAULTS
from share import Share

PERIOD_S = 5
LENGTH_S = 1
EARLIEST_S, LATEST_S = -0.020, 0.030
"""Strikes are spread evenly over this time from the close, in which its result is being made."""


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))


def is_victim(share: Share, fault: str, turn: int) -> bool:
    """The leader's machine is struck three times in four, and the fourth goes round all."""
    if fault == "screen":
        return bool(share.own_ports("publisher")) and turn % 2 == share.rank_among("publisher") % 2
    if turn % 4 == 3 and fault != "producer":
        return share.hosts[turn // 4 % len(share.hosts)] == share.host
    return share.leads()


def run_machine(options: argparse.Namespace) -> None:
    share = Share(options.binary, options.cluster, options.host, options.data)
    try:
        for turn in range(options.strikes if options.fault else 0):
            close = options.start + turn * PERIOD_S + options.lag / 1000
            sleep_until(close - 0.4)
            if not is_victim(share, options.fault, turn):
                continue
            led = share.leads()
            with FAULTS[options.fault](share, turn) as strike:
                sleep_until(close + EARLIEST_S + (LATEST_S - EARLIEST_S) * turn / options.strikes)
                strike()
                at_ms = round((time.time() - close) * 1000, 1)
                print(json.dumps({"turn": turn, "at_ms": at_ms, "led": led}), flush=True)
                time.sleep(LENGTH_S)
        sleep_until(options.start + options.strikes * PERIOD_S + options.linger)
    finally:
        share.stop()


def quantiles(values: list[float]) -> dict[str, float]:
    ordered = sorted(values)
    shares = {"least": 1e-9, "p50": 0.5, "p90": 0.9, "worst": 1}
    return {name: ordered[math.ceil(share * len(ordered)) - 1] for name, share in shares.items()}


def report(options: argparse.Namespace) -> None:
    whole = json.loads((options.run / "report.json").read_text())
    arrivals: dict[int, dict[int, float]] = defaultdict(dict)
    with (options.run / "screens.jsonl").open() as lines:
        for line in map(json.loads, lines):
            if version := line.get("version"):
                millis = round(line["arrival_ns"] / 1e6 - version * 1e3, 1)
                arrivals[version].setdefault(line["screen"], millis)

    def slowest(version: int) -> float:
        seen = arrivals[version]
        return max(seen.values()) if len(seen) == whole["screens"] else math.inf

    closes = range(options.start, options.start + options.strikes * PERIOD_S, PERIOD_S)
    if not whole["from"] <= closes[0] <= closes[-1] + PERIOD_S <= whole["to"] + 1:
        raise SystemExit("the screens did not play through all the strikes")
    # A strike is charged with every version up to the next, so that its healing counts too.
    each = [[slowest(close + later) for later in range(PERIOD_S)] for close in closes]
    worst = [max(versions) for versions in each]
    print(json.dumps(whole | {"strikes_ms": each, "worst_of_strike_ms": quantiles(worst)}))


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = parser.add_subparsers(required=True)
    machine, reporter = commands.add_parser("machine"), commands.add_parser("report")
    for command, run in ((machine, run_machine), (reporter, report)):
        command.set_defaults(run_command=run)
        command.add_argument("--start", type=int, required=True, help="of the first strike")
        command.add_argument("--strikes", type=int, default=24)
    add = machine.add_argument
    add("--binary", type=Path, default=Path(__file__).parents[2] / "build" / "comove")
    add("--cluster", type=Path, required=True)
    add("--host", required=True)
    add("--data", type=Path, required=True, help="a folder that does not exist yet")
    add("--fault", choices=FAULTS, help="without one, the machine only runs")
    add("--lag", type=int, default=0, help="milliseconds by which the feed delays each seal")
    add("--linger", type=int, default=30, help="seconds to stay up for the checks at the end")
    reporter.add_argument("--run", type=Path, required=True, help="bench/end_to_end's --keep")
    options = parser.parse_args()
    options.run_command(options)


if __name__ == "__main__":
    main()
