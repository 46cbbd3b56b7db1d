"""Plays a firm's list views, screens and changes over any market, and checks sampled results.

    python3 bench/end_to_end/firm.py --profile desk --gen='--tails 4' --views 1000 --screens 2000

It starts a cluster on this machine, or uses the empty one that --cluster names, which has no
credentials. It prints a line of JSON for each phase, and then the worst p99 from close to screen.

    bare       The screens watch the whole market, and there is no list view yet.
    morning    They watch two fifths of the views while the rest are made, ten a second.
    calm       They watch all. From here on, views are changed, made and dropped.
    neighbour  Another desk makes the costliest kind of view, over as many symbols as it may.
    slow       The nodes of --slow are stopped for a quarter of the time, each by itself.
    judge      A judge is killed, and half way through is started again.
    crash      The market crashes.
"""

import argparse
import contextlib
import functools
import json
import math
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import usage
from answers import TESTS
from commands import BINARY, Comove, Json, running
from desks import Api, Desks, watched
from nodes import Nodes

PHASES = ["bare", "morning", "calm", "neighbour", "slow", "judge", "crash"]
MORNING_SHARE, MORNING_RATE = 0.6, 10
FAULT_AFTER_S = 2
"""From the start of its phase."""
HISTORY_S = 360
"""An emerging view looks back further than a window."""
COSTLIEST = {"market_neutral": True, "robust": True, "threshold": 0.0001}
"""Half of all pairs are linked, very many are in doubt, and no search ends before its budget."""
MAX_SYMBOLS = 10_000
COUNTS = "from", "to", "windows", "expected", "late", "skipped", "missing", "stale"


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--binary", type=Path, default=BINARY)
    add("--cluster", type=Path, help="a running cluster with an empty log")
    add("--port", type=int, default=7400, help="for a cluster on this machine")
    add("--instruments", type=int, default=4000, help="the profile's, to plan that cluster for")
    add("--plan", default="--searchers 8", help="further flags for `comove plan`")
    add("--profile", default="desk")
    add("--seed", type=int, default=1)
    add("--gen", default="", help="further flags for the generator")
    add("--phases", nargs="+", choices=PHASES, default=PHASES)
    add("--slow", nargs="+", default=["leader", "judge-1", "publisher-1"], help="nodes' names")
    add("--views", type=int, default=1000)
    add("--screens", type=int, default=2000)
    add("--links", type=int, default=2, help="publishers that each screen listens to at once")
    add("--changes", type=float, default=30, help="views changed, made or dropped in a minute")
    add("--seconds", type=int, default=30, help="windows to measure in each phase")
    add("--warm-up", type=int, default=5, help="seconds for the screens to connect")
    add("--slack", type=int, default=30, help="seconds for starting, by which the crash is put off")
    add("--reference", type=int, default=20, help="results of each phase to recompute from quotes")
    add("--dump", type=Path, help="a folder for bench/lists/independent.py to read the views from")
    options = parser.parse_args()
    if options.cluster and {"slow", "judge"} & set(options.phases):
        parser.error("`slow` and `judge` need a cluster on this machine; name the other --phases")
    return options


def summary(millis: list[float]) -> Json:
    worst = round(max(millis, default=0), 1)
    return {"count": len(millis), "p50": round(statistics.median(millis or [0]), 1), "worst": worst}


class Day:
    """Plays the phases, and keeps what is to be checked."""

    def __init__(self, comove: Comove, desks: Desks, options: argparse.Namespace) -> None:
        self.comove, self.desks, self.options = comove, desks, options
        self.reports: list[Json] = []
        self.samples: list[Json] = []

    def play(self, phase: str, seconds: int, act: Callable[[], None] = lambda: None) -> None:
        options, desks = self.options, self.desks
        nodes = self.comove.json("status", "--wait", 60, "--expect", "quotes")
        screens = ["screens", "--screens", options.screens, "--links", options.links]
        screens += ["--seconds", seconds, "--warm-up", options.warm_up]
        if desks.names:
            screens += ["--view", *watched(desks.names, options.screens, desks.draw)]
        desks.put_ms, desks.first_result_ms = [], []
        sampled = desks.draw.sample(desks.names, min(options.reference, len(desks.names)))
        done = threading.Event()
        with ThreadPoolExecutor(3) as pool:
            playing = pool.submit(self.comove.json, *screens)
            time.sleep(options.warm_up)
            changes = 0 if phase in ("bare", "morning") else options.changes
            acts = [pool.submit(act), pool.submit(desks.keep_changing, changes, done)]
            try:
                used = usage.watch(nodes, seconds)
                seen = playing.result()[0]
            finally:
                done.set()
            for each in acts:
                each.result()
        report = {"phase": phase, "views": len(desks.names)} | {key: seen[key] for key in COUNTS}
        report["disagreements"] = seen["disagreements"]
        report |= {key: seen[key] for key in ("latency_ms", "slowest_view_p99_ms", "stages_ms")}
        report["put_ms"] = summary(desks.put_ms)
        report["first_result_ms"] = summary(desks.first_result_ms)
        if phase != "judge":
            report["cores"] = {role: each["cores"] for role, each in used.items()}
            report["memory_mb"] = {role: each["memory_mb"][-1] for role, each in used.items()}
        print(json.dumps(report), flush=True)
        self.reports.append(seen)
        for name in sampled:
            self.samples.append(desks.result(name, desks.draw.randint(seen["from"], seen["to"])))

    def check(self, folder: Path) -> None:
        """Raises if the second implementation disagrees with a sampled result."""
        (folder / "samples.json").write_text(json.dumps(self.samples))
        command = [sys.executable, "-m", "reference", str(folder / "samples.json"), str(folder)]
        export = self.comove.command("export", "quotes")
        with subprocess.Popen(export, stdout=subprocess.PIPE) as quotes:
            subprocess.run(command, stdin=quotes.stdout, cwd=TESTS, check=True)

    def dump(self, folder: Path) -> None:
        """Adds every view's result to the returns that check() has left there."""
        symbols = json.loads((folder / "symbols.json").read_text())
        column = {symbol: place for place, symbol in enumerate(symbols)}
        version = max(sample["version"] for sample in self.samples)
        with (folder / "views.jsonl").open("w") as file:
            for result in (self.desks.result(name, version) for name in self.desks.names):
                view = result["list"]
                line = {key: view[key] for key in view if key != "symbols"}
                line |= {"market": len(symbols), "columns": [column[s] for s in view["symbols"]]}
                line |= {"neutral": view["market_neutral"], "edges": result["edges"]}
                line["first"] = max((len(each["members"]) for each in result["groups"]), default=0)
                print(json.dumps(line | {"proven": result["proven"]}), file=file)


def lose_judge(nodes: Nodes, seconds: int) -> None:
    # Just after a close, when it has the most to lose.
    time.sleep(FAULT_AFTER_S + (0.01 - time.time()) % 1)
    nodes.kill("judge-1")
    time.sleep(max(0, seconds / 2 - FAULT_AFTER_S))
    nodes.start("judge-1")


def slow_down(nodes: Nodes, names: list[str], seconds: int) -> None:
    leader = next(node["name"] for node in nodes.status() if node.get("leader"))
    pids = [nodes.processes[leader if name == "leader" else name].pid for name in names]
    script = [sys.executable, str(Path(__file__).with_name("steal.py")), str(seconds)]
    with contextlib.ExitStack() as thieves:
        for pid in pids:
            thieves.enter_context(subprocess.Popen([*script, str(pid)]))


def make_neighbour(desks: Desks) -> None:
    time.sleep(FAULT_AFTER_S)
    desks.put_and_await("neighbour", COSTLIEST | {"symbols": list(desks.sectors)[:MAX_SYMBOLS]})


def lengths_of(options: argparse.Namespace) -> dict[str, int]:
    """The seconds of each phase."""
    morning = math.ceil(options.views * MORNING_SHARE / MORNING_RATE)
    return {phase: morning if phase == "morning" else options.seconds for phase in options.phases}


def play_phases(day: Day, nodes: Nodes | None, crash: int) -> None:
    options, desks, lengths = day.options, day.desks, lengths_of(day.options)
    if "bare" in lengths:
        day.play("bare", options.seconds)
    views = desks.plan(options.views)
    early = round(len(views) * (1 - MORNING_SHARE)) if "morning" in lengths else len(views)
    desks.create_at_once(views[:early])
    if morning := lengths.get("morning", 0):
        day.play("morning", morning, lambda: desks.create_over(views[early:], morning))
    if "calm" in lengths:
        day.play("calm", options.seconds)
    if "neighbour" in lengths:
        day.play("neighbour", options.seconds, functools.partial(make_neighbour, desks))
        desks.api.ask("/v1/views/neighbour", "DELETE")
    if "slow" in lengths and nodes:
        act = functools.partial(slow_down, nodes, options.slow, options.seconds)
        day.play("slow", options.seconds, act)
    if "judge" in lengths and nodes:
        day.play("judge", options.seconds, functools.partial(lose_judge, nodes, options.seconds))
    if "crash" in lengths:
        wait = crash - FAULT_AFTER_S - options.warm_up - 1 - time.time()
        if wait < 0:
            sys.exit(f"the crash came {-wait:.0f} s too soon; raise --slack")
        time.sleep(wait)
        day.play("crash", options.seconds)


def main() -> None:
    options = parse_options()
    with contextlib.ExitStack() as stack:
        folder = Path(options.dump or stack.enter_context(tempfile.TemporaryDirectory())).resolve()
        folder.mkdir(parents=True, exist_ok=True)
        nodes = None if options.cluster else Nodes(options, stack, *options.plan.split())
        comove = nodes.comove if nodes else Comove(options.binary, options.cluster)
        comove.run("status", "--wait", 60, "--expect", "up")

        start = int(time.time()) + 1
        crash_at = sum(seconds + options.warm_up + 2 for seconds in lengths_of(options).values())
        crash_at += options.slack - options.seconds
        gen = ["gen", "--json", "--profile", options.profile, "--seed", options.seed]
        gen += ["--start", start, "--history", HISTORY_S, "--names", folder / "names.csv"]
        gen += ["--crash", "--crash-at", crash_at] if "crash" in options.phases else []
        with running(comove.command(*gen, *options.gen.split())) as feed:
            comove.run("status", "--wait", 180, "--expect", "results")
            comove.run("status", "--expect", "ready", "--wait", 180)
            desks = Desks(Api(comove.cluster), folder / "names.csv", options.seed)
            day = Day(comove, desks, options)
            play_phases(day, nodes, start + crash_at)
            feed.send_signal(signal.SIGINT)
            totals = json.loads(feed.communicate()[0].splitlines()[-1])
        if day.samples:
            day.check(folder)
            if options.dump:
                day.dump(folder)
    sizes = {view["name"]: view["size"] for view in desks.definitions.values()}
    report = {"pairs": sum(math.comb(sizes[name], 2) for name in desks.names)}
    report |= {"recomputed": len(day.samples), "proven": sum(s["proven"] for s in day.samples)}
    print(json.dumps(report | {key: totals[key] for key in ("ack_p99_ms", "ack_max_ms")}))
    print("p99", max(seen["latency_ms"]["p99"] or math.inf for seen in day.reports), "ms")
    if any(seen["disagreements"] for seen in day.reports):
        sys.exit("wrong answers")


if __name__ == "__main__":
    main()
