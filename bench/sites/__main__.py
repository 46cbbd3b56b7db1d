"""Runs one machine's share of a trial of sites, and prints what it measured as JSON lines.

Start it on every machine with the same `--cluster` and `--start`. It runs the nodes that the file
puts on `--host`, the producers of `--parts`, and with `--watch` a screen. The file must declare the
lines part-1 and so on. journal/figures/sites.md has the trials.
"""

import argparse
import contextlib
import json
import re
import shutil
import signal
import ssl
import subprocess
import time
import tomllib
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from summary import SETTLE_S, Json

BINARY = Path(__file__).parents[2] / "build" / "comove"
STRIKE_PHASE_S = 0.002
STRIKE_LENGTH_S = 3
GROWING = ("quotes_total", "sent_bytes_total", "site_bytes_sent_total", "log_bytes",
           "cpu_seconds_total", "leaderships_total")


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))


class Trial:
    def __init__(self, options: argparse.Namespace, stack: contextlib.ExitStack) -> None:
        self._options, self._stack = options, stack
        self._end = options.start + options.seconds
        document = tomllib.loads(options.cluster.read_text())
        self._lines = len(document["settings"]["lines"])
        self._credentials = {
            key: options.cluster.parent / file for key, file in document["credentials"].items()
        }
        self.nodes = list(self._own_nodes(document))

    def _own_nodes(self, document: Json) -> Iterator[tuple[str, int]]:
        """The name and the port for metrics of each node on this machine."""
        counts: dict[str, int] = {}
        for table in document["nodes"]:
            stem = "-".join(filter(None, [table.get("site"), table["role"]]))
            is_wanted = self._options.all_roles or table["role"] == "gateway"
            for host in table["hosts"]:
                for offset in range(table.get("per_host", 1)):
                    counts[stem] = counts.get(stem, 0) + 1
                    if host == self._options.host and is_wanted:
                        yield f"{stem}-{counts[stem]}", table["metrics_port"] + offset

    def _launch(self, *arguments: object) -> "subprocess.Popen[str]":
        words = [self._options.binary, *arguments, "--cluster", self._options.cluster]
        process = subprocess.Popen(list(map(str, words)), stdout=subprocess.PIPE, text=True)
        self._stack.enter_context(process)
        self._stack.callback(process.kill)
        return process

    def _scrape(self, port: int) -> dict[str, float]:
        token = self._credentials["view_token"].read_text().strip()
        request = urllib.request.Request(f"https://{self._options.host}:{port}/metrics",
                                         headers={"Authorization": f"Bearer {token}"})
        tls = ssl.create_default_context(cafile=self._credentials["authority"])
        with urllib.request.urlopen(request, timeout=5, context=tls) as response:
            rows = re.findall(r"(?m)^comove_(\w+)\{(.*)\} (\S+)$", response.read().decode())
        return {
            "/".join([name, *re.findall(r'stage="(\w+)"', labels)]): float(value)
            for name, labels, value in rows
        }

    def run_node(self, name: str, port: int) -> Json | None:
        command = "node", "--name", name, "--data", self._options.data / name
        process = self._launch(*command)
        if name == "gateway-1":
            self._launch("gateways", "found")
        if "gateway" not in name:
            sleep_until(self._end + self._options.linger)
            return None
        sleep_until(self._options.start + SETTLE_S)
        before, struck = self._scrape(port), []
        for strike in self._options.strike:
            site, how, after_s = strike.split(":")
            sleep_until(self._options.start + int(after_s) - 0.3)
            if not name.startswith(f"{site}-") or not self._scrape(port)["leader"]:
                continue
            struck.append(strike)
            sleep_until(self._options.start + int(after_s) + STRIKE_PHASE_S)
            process.send_signal({"kill": signal.SIGKILL, "pause": signal.SIGSTOP}[how])
            time.sleep(STRIKE_LENGTH_S)
            if how == "kill":
                process = self._launch(*command)
            process.send_signal(signal.SIGCONT)
        sleep_until(self._end)
        after = self._scrape(port)
        peak_kb = Path(f"/proc/{process.pid}/status").read_text().partition("VmHWM:")[2].split()[0]
        sleep_until(self._end + self._options.linger)
        report = {"node": name, "leader": after["leader"], "peak_mb": int(peak_kb) >> 10}
        return report | ({"struck": struck} if struck else self._rates(before, after))

    def _rates(self, before: dict[str, float], after: dict[str, float]) -> Json:
        growth = {key: value - before.get(key, 0) for key, value in after.items()}
        seconds = self._options.seconds - SETTLE_S
        rates = {key: round(growth[key] / seconds, 2) for key in GROWING if growth.get(key)}
        means = {
            stage: round(1000 * growth[f"stage_seconds_sum/{stage}"] / count, 1)
            for stage in ("seal", "site_transit")
            if (count := growth.get(f"stage_seconds_count/{stage}"))
        }
        return {"a_second": rates, "mean_ms": means}

    def run_producer(self, part: int) -> Json:
        process = self._launch(
            "gen", "--json", "--start", self._options.start, "--part", f"{part}/{self._lines}",
            "--line", f"part-{part}",
            *self._options.gen,
        )
        sleep_until(self._end)
        process.send_signal(signal.SIGINT)
        return {"part": part, **json.loads(process.communicate()[0].splitlines()[-1])}

    def run_screen(self) -> Json:
        sleep_until(self._options.start)
        process = self._launch("watch", "--json", "--groups-first")
        with ThreadPoolExecutor(1) as reader:
            output = reader.submit(process.communicate)
            sleep_until(self._end)
            process.send_signal(signal.SIGINT)
        fields = "type", "version", "from", "to", "age_ms", "stages_ms", "missing_lines", "digest"
        messages = map(json.loads, output.result()[0].splitlines())
        return {"screen": [{key: m[key] for key in fields if key in m} for m in messages]}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=BINARY)
    parser.add_argument("--cluster", type=Path, required=True)
    parser.add_argument("--host", required=True, help="this machine, as the file names it")
    parser.add_argument("--data", type=Path, required=True, help="a new folder; it is removed")
    parser.add_argument("--start", type=int, required=True, help="when history ends, in Unix time")
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--linger", type=int, default=4, help="seconds that nodes run on")
    parser.add_argument("--all-roles", action="store_true", help="and not only the gateways")
    parser.add_argument("--parts", type=int, nargs="*", default=[])
    parser.add_argument("--watch", action="store_true")
    parser.add_argument("--strike", nargs="*", default=[], metavar="SITE:kill|pause:SECOND",
                        help="stop that site's leader for 3 s, just after a close")
    parser.add_argument("--gen", nargs=argparse.REMAINDER, default=[], help="flags for comove gen")
    options = parser.parse_args()
    options.data.mkdir()
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(64) as threads:
        stack.callback(shutil.rmtree, options.data)
        trial = Trial(options, stack)
        jobs = [threads.submit(trial.run_node, *node) for node in trial.nodes]
        jobs += [threads.submit(trial.run_producer, part) for part in options.parts]
        jobs += [threads.submit(trial.run_screen)] if options.watch else []
        for job in jobs:
            if report := job.result():
                print(json.dumps(report), flush=True)


if __name__ == "__main__":
    main()
