"""Times a cluster's way back to live results, on this machine's cores.

    python3 bench/end_to_end/recovery.py outage --profile stress --instruments 40000 --seconds 60
    python3 bench/end_to_end/recovery.py reconnect --screens 10000 --seconds 30

`outage` kills every gateway for --seconds while the feed goes on. `reconnect` restarts every
publisher under screens that have two TLS connections each, and watches for --seconds.
"""

import argparse
import contextlib
import json
import os
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path

import usage
from commands import BINARY, Comove, Json

PATIENCE_S = 180
PLAYERS = 4
"""Processes that share the screens, since each may open only so many sockets."""


class Nodes:
    """A planned cluster whose nodes are our own processes, so that nothing else restarts them."""

    def __init__(self, options: argparse.Namespace, stack: contextlib.ExitStack, *flags: object):
        self.folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        self.comove = Comove(options.binary, self.folder / "cluster.toml")
        self.log = stack.enter_context((self.folder / "log").open("a"))
        self.stack = stack
        self.processes: dict[str, subprocess.Popen[str]] = {}
        (self.folder / "hosts").write_text(f"127.0.0.1 {len(os.sched_getaffinity(0))} 60\n")
        plan = [options.binary, "plan", "--hosts", self.folder / "hosts", "--threshold", 0.4]
        plan += ["--out", self.comove.cluster, "--port", options.port]
        plan += ["--instruments", options.instruments, *flags]
        subprocess.run([str(word) for word in plan], check=True, stdout=subprocess.DEVNULL)
        self.start(*(node["name"] for node in self.status()))
        # Releases before 0.6.0 found their log by themselves, and refuse this.
        subprocess.run(self.comove.command("gateways", "found", "--wait", 60), capture_output=True)
        self.spawn("gen", "--profile", options.profile, "--seed", options.seed)
        self.comove.run("status", "--expect", "ready", "--wait", PATIENCE_S)

    def status(self) -> list[Json]:
        run = subprocess.run(self.comove.command("status", "--json"), capture_output=True)
        return [json.loads(line) for line in run.stdout.splitlines()]

    def spawn(self, *arguments: object, output: int | None = None) -> "subprocess.Popen[str]":
        command = self.comove.command(*arguments)
        process = subprocess.Popen(command, stdout=output or self.log, stderr=self.log, text=True)
        self.stack.enter_context(process)
        self.stack.callback(process.kill)
        return process

    def start(self, *names: str) -> None:
        for name in names:
            self.processes[name] = self.spawn("node", "--name", name, "--data", self.folder / name)

    def kill(self, role: str) -> list[str]:
        names = [name for name in self.processes if name.startswith(role)]
        for name in names:
            self.processes[name].kill()
        for name in names:
            self.processes[name].wait()
        return names

    def elections(self) -> int:
        return (self.folder / "log").read_text().count("log: elected")


def await_live(port: int) -> None:
    """Waits for a whole result that is not late."""
    deadline = time.monotonic() + PATIENCE_S
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError):
            with urllib.request.urlopen(f"http://127.0.0.1:{port}/v1/latest", timeout=3) as answer:
                if not json.load(answer)["late"]:
                    return
        time.sleep(0.1)
    raise SystemExit("never live")


def outage(options: argparse.Namespace, stack: contextlib.ExitStack) -> Json:
    nodes = Nodes(options, stack)
    await_live(options.port)
    time.sleep(3)
    others = [node for node in nodes.status() if node["role"] != "gateway"]
    gateways = nodes.kill("gateway")
    time.sleep(options.seconds)
    elections, before, start = nodes.elections(), usage.sample_usage(others), time.monotonic()
    nodes.start(*gateways)
    await_live(options.port)
    seconds = time.monotonic() - start
    used = usage.summarise_usage([before, usage.sample_usage(others)], seconds)
    return {
        "live_after_s": round(seconds, 1),
        "elections": nodes.elections() - elections,
        "cores": {role: each["cores"] for role, each in used.items()},
    }


def reconnect(options: argparse.Namespace, stack: contextlib.ExitStack) -> Json:
    nodes = Nodes(options, stack, "--secure", "--screens", options.screens)
    flags = ["--screens", options.screens // PLAYERS, "--links", 2, "--local-clock", "--json"]
    flags += ["--warm-up", options.seconds, "--seconds", options.seconds]
    players = [nodes.spawn("screens", *flags, output=subprocess.PIPE) for _ in range(PLAYERS)]
    time.sleep(options.seconds + 2)
    nodes.start(*nodes.kill("publisher"))
    reports = [json.loads(player.communicate()[0].splitlines()[0]) for player in players]
    counts = "links_made", "failed_dials", "expected", "late", "missing"
    return {name: sum(report[name] for report in reports) for name in counts} | {
        "longest_link_wait_ms": max(report["longest_link_wait_ms"] for report in reports)
    }


def main() -> None:
    jobs = {"outage": outage, "reconnect": reconnect}
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("job", choices=jobs)
    add("--binary", type=Path, default=BINARY)
    add("--profile", default="desk")
    add("--instruments", type=int, default=4000, help="the profile's")
    add("--screens", type=int, default=10_000)
    add("--seconds", type=int, default=30)
    add("--seed", type=int, default=1)
    add("--port", type=int, default=7400)
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        print(json.dumps(jobs[options.job](options, stack)))


if __name__ == "__main__":
    main()
