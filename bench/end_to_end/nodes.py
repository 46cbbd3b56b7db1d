"""A cluster on this machine whose nodes can be killed."""

import argparse
import contextlib
import json
import os
import subprocess
import tempfile
from pathlib import Path

from commands import Comove, Json


def this_machine() -> str:
    """Its line in a file of hosts."""
    gigabytes = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGESIZE") >> 30
    return f"127.0.0.1 {len(os.sched_getaffinity(0))} {gigabytes}\n"


def made_up_machines(count: int, cores: int) -> str:
    """A file of hosts, each of which is another loopback address of this machine."""
    return "".join(f"127.0.{1 + it // 250}.{1 + it % 250} {cores}\n" for it in range(count))


class Nodes:
    """A planned cluster whose nodes are our own processes, so that nothing else restarts them."""

    def __init__(self, options: argparse.Namespace, stack: contextlib.ExitStack, *flags: object,
                 hosts: str = ""):
        self.folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        self.comove = Comove(options.binary, self.folder / "cluster.toml")
        self.log = stack.enter_context((self.folder / "log").open("a"))
        self.stack = stack
        self.processes: dict[str, subprocess.Popen[str]] = {}
        (self.folder / "hosts").write_text(hosts or this_machine())
        plan = [options.binary, "plan", "--hosts", self.folder / "hosts", "--threshold", 0.4]
        plan += ["--out", self.comove.cluster, "--port", options.port]
        plan += ["--instruments", options.instruments, *flags]
        subprocess.run([str(word) for word in plan], check=True, stdout=subprocess.DEVNULL)
        self.start(*(node["name"] for node in self.status()))
        # All at once: among hundreds of busy searchers, one by itself takes long to end.
        stack.callback(self.kill, "")
        # Releases before 0.6.0 found their log by themselves, and refuse this.
        subprocess.run(self.comove.command("gateways", "found", "--wait", 60), capture_output=True)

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
