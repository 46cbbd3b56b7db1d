"""Times the way from a list result's decision to screens with two TLS links each.

    python3 bench/end_to_end/delivery.py --views 1000 --screens 5000 --rounds new=build/comove
    python3 bench/end_to_end/delivery.py --ailments calm stalls flaps crowded

Once the views are made, the publishers get a third of the cores, the screens another, and all other
nodes the rest. Each round starts the publishers anew with its program, and prints a line of JSON
for each ailment of the first publisher:

    stalls   It is stopped for 2 to 20 ms at a time, for a quarter of the time.
    flaps    It is stopped for 2 s in every 5.
    crowded  The other publishers but one start only once the screens have connected.
"""

import argparse
import contextlib
import json
import os
import random
import re
import signal
import subprocess
import threading
import time
from collections import Counter
from pathlib import Path

from commands import BINARY, Comove, Json
from desks import Api, watched
from nodes import Nodes
from office import OpenDesks, Tokens, view_id
from steal import steal

KEPT = "latency_ms", "delivery_ms", "missing", "skipped", "disagreements", "disconnects", "moves"


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--binary", type=Path, default=BINARY, help="for all but the publishers")
    add("--rounds", nargs="+", default=[f"this={BINARY}"], metavar="NAME=PROGRAM")
    add("--ailments", nargs="+", default=["calm"], choices=["calm", "stalls", "flaps", "crowded"])
    add("--views", type=int, default=1000)
    add("--screens", type=int, default=2000)
    add("--links", type=int, default=2)
    add("--publishers", type=int, default=2, help="up to six")
    add("--warm-up", type=int, default=8, help="seconds for the screens to connect")
    add("--seconds", type=int, default=15, help="windows to measure each time")
    add("--seed", type=int, default=1)
    add("--port", type=int, default=7400)
    return parser.parse_args(namespace=argparse.Namespace(instruments=4000))


def thread_millis(pids: list[int]) -> Counter[str]:
    """The processor time of their threads, by name."""
    used: Counter[str] = Counter()
    for task in (task for pid in pids for task in Path(f"/proc/{pid}/task").iterdir()):
        with contextlib.suppress(OSError):
            name = "main" if int(task.name) in pids else (task / "comm").read_text().strip()
            used[name] += int((task / "schedstat").read_text().split()[0]) // 10**6
    return used


def afflict(process: "subprocess.Popen[str]", ailment: str, done: threading.Event) -> None:
    while ailment == "stalls" and not done.is_set():
        steal([process.pid], 1)
    while ailment == "flaps" and not done.is_set():
        process.send_signal(signal.SIGSTOP)
        time.sleep(2)
        process.send_signal(signal.SIGCONT)
        done.wait(3)


class Rig:
    def __init__(self, options: argparse.Namespace, nodes: Nodes) -> None:
        self.options, self.nodes = options, nodes
        self.publishers = [name for name in nodes.processes if name.startswith("publisher")]
        self.cores = sorted(os.sched_getaffinity(0))
        self.third = max(1, len(self.cores) // 3)
        for name in nodes.processes.keys() - self.publishers:
            for task in Path(f"/proc/{nodes.processes[name].pid}/task").iterdir():
                os.sched_setaffinity(int(task.name), self.cores[2 * self.third:] or self.cores)

    def start(self, names: list[str], program: Path) -> None:
        usual = self.nodes.comove
        self.nodes.comove = Comove(program, usual.cluster)
        os.sched_setaffinity(0, self.cores[:self.third])
        self.nodes.start(*names)
        os.sched_setaffinity(0, self.cores[self.third:2 * self.third] or self.cores)
        self.nodes.comove = usual

    def play(self, program: Path, ailment: str) -> Json:
        options, nodes = self.options, self.nodes
        nodes.kill("publisher")
        early = 2 if ailment == "crowded" else len(self.publishers)
        self.start(self.publishers[:early], program)
        time.sleep(1)
        views = watched([view_id(number) for number in range(options.views)], options.screens,
                        random.Random(options.seed))
        screens = nodes.spawn(
            "screens", "--json", "--local-clock", "--screens", options.screens, "--links",
            options.links, "--warm-up", options.warm_up, "--seconds", options.seconds, "--view",
            *views, output=subprocess.PIPE)
        done = threading.Event()
        ailing = nodes.processes[self.publishers[0]]
        afflicting = threading.Thread(target=afflict, args=(ailing, ailment, done))
        time.sleep(options.warm_up)
        self.start(self.publishers[early:], program)
        afflicting.start()
        pids = [nodes.processes[name].pid for name in self.publishers]
        before, seconds = (thread_millis(pids), thread_millis([screens.pid])), options.seconds - 2
        time.sleep(seconds)
        used, played = thread_millis(pids) - before[0], thread_millis([screens.pid]) - before[1]
        links = [re.match(r"\d*", node["detail"]) for node in nodes.status()
                 if node["role"] == "publisher"]
        seen = json.loads(screens.communicate()[0].splitlines()[0])
        done.set()
        afflicting.join()
        return {key: seen.get(key) for key in KEPT} | {
            "links": [found and found[0] for found in links],
            "publishers_ms_a_close": {name: round(ms / seconds, 1) for name, ms in used.items()},
            "screens_ms_a_close": round(played.total() / seconds),
        }


def main() -> None:
    options = parse_options()
    with contextlib.ExitStack() as stack:
        planned = 5000 * (options.publishers - 1)
        nodes = Nodes(options, stack, "--secure", "--searchers", 1, "--screens", planned)
        names = nodes.folder / "names.csv"
        nodes.spawn("gen", "--profile", "desk", "--tails", 4, "--seed", options.seed, "--start",
                    int(time.time()) + 1, "--history", 360, "--names", names)
        nodes.comove.run("status", "--expect", "ready", "--wait", 120)
        desks = OpenDesks(Api(nodes.comove.cluster, Tokens(nodes.comove)), names, options.seed)
        desks.create_at_once(desks.plan(options.views))
        rig = Rig(options, nodes)
        for name, _, program in (each.partition("=") for each in options.rounds):
            for ailment in options.ailments:
                report = rig.play(Path(program), ailment)
                print(json.dumps({"round": name, "ailment": ailment} | report), flush=True)


if __name__ == "__main__":
    main()
