"""Plays a share of a broker's load on this machine, over TLS, and checks sampled answers.

    python3 bench/end_to_end/broker.py --share 0.25

The whole load is 100,000 instruments in three views, 3 million quotes a second, 4,000 list views
with 120 changes a minute, 20,000 screens, and 20,000 books with 5,000 trades a second. It needs
about 80 cores. This prints what office.py does, a table of arrivals before and in a market crash,
what the nodes used, the checks, and last the p99 from close to screen before the crash.
"""

import argparse
import contextlib
import gzip
import json
import signal
import subprocess
import sys
import time
from collections.abc import Iterable
from pathlib import Path

import arrivals
import recompute
import usage
from commands import BINARY, Json, running
from firm import HISTORY_S
from nodes import Nodes
from traders import DESKS

WHOLE = {"instruments": 100_000, "rate": 3_000_000, "views": 4000, "changes": 120,
         "screens": 20_000, "books": 20_000, "trades": 5000}
POSITIONS = 500
FURTHER_VIEWS = "neutral,market_neutral", "emerging,emerging"


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--share", type=float, default=0.25, help="of each part of the load")
    for name, whole in WHOLE.items():
        add(f"--{name}", type=int, help=f"in place of the share of {whole}")
    add("--binary", type=Path, default=BINARY)
    add("--port", type=int, default=7400)
    add("--plan", default="--searchers 8", help="further flags for `comove plan`")
    add("--seed", type=int, default=1)
    add("--set-up", type=int, help="seconds to fill the window and make the views, books and rules")
    add("--seconds", type=int, default=60, help="windows to measure before the crash")
    add("--crash", type=int, default=15, help="windows to measure in it, or 0 for no crash")
    add("--symbols", type=int, default=1000, help="the most whose quotes each check reads")
    options = parser.parse_args()
    for name, whole in WHOLE.items():
        if getattr(options, name) is None:
            setattr(options, name, round(whole * options.share))
    # A book's rule watches a view of the same desk.
    options.views = max(1, round(options.views / DESKS)) * DESKS
    options.set_up = options.set_up or round(15 + 240 * options.share)
    return options


def flags(**values: object) -> list[str]:
    return [word for name, value in values.items()
            for word in (f"--{name.replace('_', '-')}", str(value))]


def script(name: str, *arguments: object) -> list[str]:
    return [sys.executable, str(Path(__file__).with_name(name)), *map(str, arguments)]


def read_until(lines: Iterable[str], last: str) -> list[Json]:
    """Prints and returns what office.py has done, up to `last` or its end."""
    done = []
    for line in lines:
        print(line, end="", flush=True)
        done.append(json.loads(line))
        if done[-1]["done"] == last:
            break
    return done


class Run:
    """The spans are seconds after the market's start."""

    def __init__(self, options: argparse.Namespace, nodes: Nodes) -> None:
        self.options, self.comove, self.folder = options, nodes.comove, nodes.folder
        self.start = int(time.time()) + 1
        first = options.set_up + arrivals.WARM_UP_S + 2
        self.calm = range(first, first + options.seconds)
        self.crash = range(self.calm.stop, self.calm.stop + options.crash)
        self.common = flags(binary=options.binary, cluster=self.comove.cluster, start=self.start,
                            seed=options.seed, views=options.views)

    def feed(self) -> list[str]:
        options = self.options
        crash = ["--crash", "--crash-at", self.crash.start] if self.crash else []
        return self.comove.command("gen", "--json", *crash, *flags(
            profile="world", instruments=options.instruments, rate=options.rate, tails=4,
            seed=options.seed, start=self.start, history=HISTORY_S, names=self.folder / "names"))

    def office(self) -> list[str]:
        options = self.options
        return script("office.py", *self.common, *flags(
            names=self.folder / "names", out=self.folder, until=self.crash.stop + 2,
            changes=options.changes, books=options.books, positions=POSITIONS,
            trades=options.trades, probes=options.seconds, port=options.port - 1,
        ), "--sample-at", self.calm[-1], *self.crash[-1:])

    def watch(self) -> tuple[Json, Json]:
        """Plays the screens. Returns their arrivals, and what the nodes used before the crash."""
        out = self.folder / "arrivals.json.gz"
        command = script("arrivals.py", "play", "1/1", f"{self.calm.start}-{self.crash.stop - 1}",
                         *self.common, *flags(screens=self.options.screens, out=out))
        nodes = self.comove.json("status", "--wait", 60, "--expect", "quotes")
        with running(command) as screens:
            time.sleep(max(0, self.start + self.calm.start - time.time()))
            used = usage.watch(nodes, len(self.calm) - 1)
            screens.communicate()
        return json.loads(gzip.decompress(out.read_bytes())), {
            "cores": {role: each["cores"] for role, each in used.items()},
            "memory_mb": {role: each["memory_mb"][-1] for role, each in used.items()}}

    def check(self) -> Json:
        """Raises if the second implementation disagrees."""
        lists, books = (json.loads((self.folder / name).read_text())
                        for name in ("samples.json", "books.json"))
        report = {"recomputed": recompute.recompute(self.comove, lists, self.options.symbols)}
        if self.options.books:
            report |= recompute.exposures(self.comove, books, self.options.symbols)
        return report


def main() -> None:
    options = parse_options()
    plan = flags(screens=options.screens, list_views=options.views, books=options.books)
    plan += [word for view in FURTHER_VIEWS for word in ("--view", view)]
    with contextlib.ExitStack() as stack:
        run = Run(options, Nodes(options, stack, "--secure", *plan, *options.plan.split()))
        feed = stack.enter_context(running(run.feed()))
        office = stack.enter_context(running(run.office()))
        assert office.stdout
        done = read_until(office.stdout, "books" if options.books else "views")
        if office.poll() is not None or time.time() > run.start + options.set_up:
            sys.exit("the views and books were not made in time; give a longer --set-up")
        seen, used = run.watch()
        done += read_until(office.stdout, "samples")
        feed.send_signal(signal.SIGINT)
        totals = json.loads(feed.communicate()[0].splitlines()[-1])
        spans = {"calm": run.calm} | ({"crash": run.crash} if run.crash else {})
        rows = arrivals.print_table([seen], spans)
        print(json.dumps(used | {key: totals[key] for key in ("ack_p50_ms", "ack_p99_ms")}))
        done += read_until(office.stdout, "")
        if office.wait():
            raise subprocess.CalledProcessError(office.returncode, office.args)
        print(json.dumps(run.check()))
    first = run.calm.start - seen["first"]
    millis = [each for screen in seen["millis"] for each in screen[first:first + len(run.calm)]]
    print("p99", *arrivals.quantiles(millis, 0.99), "ms")
    if any(row[-1] for row in rows) or not all(all(it.get("same_digest", [])) for it in done):
        sys.exit("wrong answers")
    if any(it.get("failures") for it in done):
        sys.exit("the desks' work failed")


if __name__ == "__main__":
    main()
