"""What one machine does in one turn: a build's, or the floor's."""

import argparse
import contextlib
import json
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import jobs
import table

END_TO_END = Path(__file__).parents[1] / "end_to_end"
START_S = 8
"""For a cluster to come up, or the floor to connect and finish."""
ACK_S = 5
DIALS_PER_S = 300


@dataclass(frozen=True)
class Machine:
    host: str
    cores: str = ""
    """A list for taskset, or empty for all."""

    def start(self, *command: object) -> "subprocess.Popen[str]":
        pinned = ["taskset", "--cpu-list", self.cores] if self.cores else []
        return subprocess.Popen([*pinned, *map(str, command)], stdout=subprocess.PIPE, text=True)


@dataclass(frozen=True)
class Turn:
    options: argparse.Namespace
    job_name: str
    build: str
    seed: int

    @property
    def job(self) -> jobs.Job:
        return jobs.JOBS[self.job_name]

    @property
    def binary(self) -> Path:
        return Path(self.options.builds[self.build]).resolve()

    @property
    def cluster(self) -> Path:
        return Path(self.options.plans, f"{self.job_name}-{self.build}", "cluster.toml")

    @property
    def connect_seconds(self) -> int:
        """The floor dials its screens one after another."""
        return int(START_S // 2 + self.options.screens // DIALS_PER_S)

    @property
    def seconds(self) -> int:
        """Its place in a timetable."""
        if self.build == "floor":
            return int(2 * self.connect_seconds + START_S + self.options.seconds + ACK_S)
        checks = self.options.check_seconds
        return int(START_S + self.job.first_second + self.options.seconds + checks)

    def plan(self) -> None:
        options, folder = self.options, self.cluster.parent
        folder.mkdir(parents=True)
        (folder / "hosts").write_text("".join(f"{h} {options.cores}\n" for h in options.hosts))
        command = [self.binary, "plan", "--hosts", folder / "hosts", "--out", self.cluster]
        command += ["--secure", "--threshold", 0.4, "--port", options.port]
        command += ["--instruments", self.job.instruments, "--screens", options.screens]
        command += [word for view in self.job.views for word in ("--view", view)]
        words = [*map(str, command), *options.plan.split()]
        subprocess.run(words, check=True, stdout=subprocess.DEVNULL)

    @contextlib.contextmanager
    def serving(self, machine: Machine) -> Iterator[None]:
        with tempfile.TemporaryDirectory(dir=self.options.data) as data:
            log = self.cluster.with_name(f"{machine.host}.log")
            up = ["sh", "-c", 'exec "$@" >"$0" 2>&1', log, self.binary, "up", "--data", data]
            with machine.start(*up, "--cluster", self.cluster, "--host", machine.host) as process:
                try:
                    yield
                finally:
                    process.send_signal(signal.SIGINT)

    def watch_usage(self, machine: Machine) -> None:
        time.sleep(START_S + self.job.first_second)
        arguments = (self.binary, self.cluster, self.options.seconds - START_S)
        watcher = machine.start(sys.executable, END_TO_END / "usage.py", *arguments)
        if usage := watcher.communicate()[0]:
            table.print_usage(self.job_name, self.build, json.loads(usage))

    def play(self, machine: Machine) -> None:
        """Feeds the cluster, plays this machine's share of the screens, and checks the answers."""
        options, job = self.options, self.job
        # Releases before 0.6.0 found their log by themselves, and refuse this.
        found = ["gateways", "found", "--cluster", str(self.cluster), "--wait", "60"]
        subprocess.run([self.binary, *found], capture_output=True)
        command = [sys.executable, END_TO_END, "--binary", self.binary, "--cluster", self.cluster]
        command += ["--profile", job.profile, "--seed", self.seed, f"--gen={job.gen} {options.gen}"]
        command += ["--screens", options.screens // len(options.players), "--links", 2]
        command += ["--after", job.first_second, "--seconds", options.seconds, "--lines", job.lines]
        command += ["--views", *(view.partition(",")[0] for view in job.views)]
        command += ["--reference", 0, "--quality", options.quality, "--digests", options.digests]
        command += ["--keep", self.cluster.with_name(f"seed-{self.seed}")] if options.keep else []
        player = machine.start(*command)
        lines = player.communicate()[0].splitlines()
        if player.returncode != 0:
            table.print_row(self.job_name, self.build, "failed")
            return
        with self.cluster.with_name("reports.jsonl").open("a") as reports:
            print(*lines[:-1], sep="\n", file=reports)
        table.print_product(self.job_name, self.build, [json.loads(line) for line in lines[:-1]])

    def play_screens(self, machine: Machine) -> None:
        time.sleep(START_S)
        options = self.options
        command = [self.binary, "screens", "--cluster", self.cluster, "--json", "--links", 2]
        command += ["--screens", options.screens // len(options.players)]
        command += ["--warm-up", self.job.first_second, "--seconds", options.seconds - START_S]
        if report := machine.start(*command).communicate()[0]:
            table.print_row(self.job_name, self.build, *table.latency_cells(json.loads(report)))

    def run_floor(self, machines: list[Machine], start: int) -> None:
        options, acks = self.options, ACK_S * 1000 // jobs.ACK_PERIOD_MS
        path = jobs.result_path(self.job, options.hosts, options.players, options.screens)
        result = self._time_path(machines, start, "--versions", options.seconds, *path)
        path = jobs.ack_path(self.job, options.hosts, options.players[0])
        start += self.connect_seconds + options.seconds + START_S // 2
        flags = ("--versions", acks, "--period", jobs.ACK_PERIOD_MS)
        ack = self._time_path(machines, start, *flags, *path)
        if result:
            table.print_floor(self.job_name, result, ack)

    def _time_path(self, machines: list[Machine], start: int, *flags: object) -> table.Json | None:
        """What the screens saw, if any of these machines plays them."""
        time.sleep(max(0, start - time.time()))
        with tempfile.TemporaryDirectory(dir=self.options.data) as folder:
            first = start + self.connect_seconds
            command = [self.options.floor, "--start", first, "--port", self.options.port]
            running = [
                machine.start(*command, "--folder", folder, "--host", machine.host, *flags)
                for machine in machines
            ]
            printed = "".join(process.communicate()[0] for process in running)
        return dict(json.loads(printed)) if printed else None
