"""Times builds of comove and the floor in turn, and prints each leg of the path beside its floor.

    python3 bench/path --layout 3x4 --jobs desk views --builds new=build/comove old=/tmp/comove

plays three machines of four cores on this one, each on its own cores, and the feed and the screens
on the cores that are left. With --layout 1xN, all share N cores. Every link has TLS.

On real machines, whose clocks must agree, name them with --hosts, --cores and --players. Run that
command once with --plans DIR, and copy DIR to all. Then run it on each, adding its own --host and
one --start. No machine commands another: each follows the timetable, and prints its own rows.
"""

import argparse
import contextlib
import os
import tempfile
import time
from pathlib import Path

import table
from jobs import JOBS
from turns import Machine, Turn

BUILD = Path(__file__).parents[2] / "build"


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--jobs", nargs="+", choices=JOBS, default=["desk", "views"])
    add("--builds", nargs="*", metavar="NAME=BINARY", default=[f"new={BUILD / 'comove'}"])
    add("--floor", type=Path, default=BUILD / "bench_floor")
    add("--no-floor", action="store_true")
    add("--seconds", type=int, default=30, help="windows to measure")
    add("--rounds", type=int, default=1, help="each has the next seed")
    add("--seed", type=int, default=1)
    add("--screens", type=int, default=200)
    add("--gen", default="", help="further flags for the generator")
    add("--plan", default="", help="further flags for `comove plan`")
    add("--quality", type=int, default=3, help="results to compare with a far longer search")
    add("--digests", type=int, default=5, help="windows to compare with a replay")
    add("--port", type=int, default=7400)
    add("--data", type=Path, help="the folder under which the nodes keep their data")
    add("--plans", type=Path, help="a folder for the cluster files, logs and full reports")
    add("--keep", action="store_true", help="leave the screens' records there too")
    add("--layout", default="3x4", help="machines x cores, played on this machine")
    add("--hosts", nargs="+", help="real machines")
    add("--cores", type=int, help="of each of those")
    add("--players", nargs="+", help="the machines that play the screens; the first feeds too")
    add("--host", help="this machine")
    add("--start", type=int, help="the Unix second at which the timetable begins")
    add("--check-seconds", type=int, default=30, help="its time for checking a turn's answers")
    options = parser.parse_args()
    options.builds = dict(build.split("=", 1) for build in options.builds)
    return options


def divide_this_machine(options: argparse.Namespace) -> list[Machine]:
    """The servers, and then the player."""
    count, options.cores = map(int, options.layout.split("x"))
    cores = [str(core) for core in sorted(os.sched_getaffinity(0))]
    if len(cores) < count * options.cores + (count > 1):
        raise SystemExit(f"{len(cores)} cores are too few for {options.layout}")
    ends = [*range(0, (count + 1) * options.cores, options.cores), len(cores)]
    shares = [cores[first:last] for first, last in zip(ends, ends[1:])]
    if count == 1:
        shares[1] = shares[0]
    machines = [Machine(f"127.0.0.{i + 1}", ",".join(share)) for i, share in enumerate(shares)]
    options.hosts = [machine.host for machine in machines[:-1]]
    options.players = [machines[-1].host]
    return machines


def list_turns(options: argparse.Namespace) -> list[Turn]:
    builds = [*options.builds, *([] if options.no_floor else ["floor"])]
    seeds = range(options.seed, options.seed + options.rounds)
    return [Turn(options, job, b, seed) for job in options.jobs for seed in seeds for b in builds]


def write_plans(turns: list[Turn]) -> None:
    for turn in turns:
        if turn.build != "floor" and not turn.cluster.exists():
            turn.plan()


def run_here(turns: list[Turn], machines: list[Machine]) -> None:
    for turn in turns:
        if turn.build == "floor":
            turn.run_floor(machines, int(time.time()) + 1)
            continue
        with contextlib.ExitStack() as stack:
            for machine in machines[:-1]:
                stack.enter_context(turn.serving(machine))
            turn.play(machines[-1])


def follow_timetable(turns: list[Turn], options: argparse.Namespace) -> None:
    machine, start = Machine(options.host), options.start
    for turn in turns:
        time.sleep(max(0, start - time.time()))
        if turn.build == "floor":
            turn.run_floor([machine], start)
        elif machine.host == options.players[0]:
            turn.play(machine)
        elif machine.host in options.players:
            turn.play_screens(machine)
        else:
            with turn.serving(machine):
                turn.watch_usage(machine)
                time.sleep(max(0, start + turn.seconds - 3 - time.time()))
        start += turn.seconds


def main() -> None:
    options = parse_options()
    with tempfile.TemporaryDirectory() as folder:
        options.plans = options.plans or Path(folder)
        machines = [] if options.hosts else divide_this_machine(options)
        turns = list_turns(options)
        write_plans(turns)
        if machines:
            table.print_headings()
            run_here(turns, machines)
        elif options.host:
            follow_timetable(turns, options)
        else:
            print(f"The timetable takes {sum(turn.seconds for turn in turns)} s.")


if __name__ == "__main__":
    main()
