"""Times how crowds of screens with two TLS links each connect, and what they then cost.

    python3 bench/end_to_end/crowds.py --screens 20000 --views 4000 --publishers 10

The crowd calls all at once while a few screens are watching. After some calm seconds every
publisher is killed and started again. The floor is what the same number of bare handshakes takes
on these cores, both sides together. Each of --programs plays the publishers and screens in turn.
"""

import argparse
import contextlib
import json
import multiprocessing
import os
import random
import re
import ssl
import subprocess
import time
import tomllib
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import usage
from commands import BINARY, Comove, Json
from delivery import thread_millis
from desks import Api, watched
from nodes import Nodes
from office import OpenDesks, Tokens, view_id

SCREENS_A_PLAYER = 5000
"""A process may open only so many sockets."""
BYSTANDERS = 200
CALM_S = 7


def handshakes_a_second(credentials: Path) -> float:
    client = ssl.create_default_context(cafile=credentials / "authority.pem")
    server = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    server.load_cert_chain(credentials / "node.pem", credentials / "node.key")
    start, made = time.monotonic(), 0
    while time.monotonic() < start + 1:
        there, back = ssl.MemoryBIO(), ssl.MemoryBIO()
        ends = (client.wrap_bio(back, there, server_hostname="127.0.0.1"),
                server.wrap_bio(there, back, server_side=True))
        for end in 2 * ends:
            with contextlib.suppress(ssl.SSLWantReadError):
                end.do_handshake()
        made += 1
    return made / (time.monotonic() - start)


class Trial:
    def __init__(self, options: argparse.Namespace, nodes: Nodes) -> None:
        self.options, self.nodes = options, nodes
        self.credentials = nodes.folder / "credentials"
        file = tomllib.loads(nodes.comove.cluster.read_text())
        port = next(each["metrics_port"] for each in file["nodes"] if each["role"] == "publisher")
        self.ports = range(port, port + options.publishers)
        self.tls = ssl.create_default_context(cafile=self.credentials / "authority.pem")

    def gauge(self, name: str) -> list[int]:
        """Of each publisher, or 0 if it does not answer."""
        token = (self.credentials / "view.token").read_text().strip()

        def read(port: int) -> int:
            request = urllib.request.Request(f"https://127.0.0.1:{port}/metrics",
                                             headers={"Authorization": f"Bearer {token}"})
            with contextlib.suppress(OSError):
                text = urllib.request.urlopen(request, timeout=2, context=self.tls).read().decode()
                if found := re.search(rf"^comove_{name}\w*\{{.*\}} (\S+)$", text, re.MULTILINE):
                    return int(float(found[1]))
            return 0

        with ThreadPoolExecutor(len(self.ports)) as pool:
            return list(pool.map(read, self.ports))

    def await_links(self, start: float) -> Json:
        while sum(links := self.gauge("screens")) < 2 * self.options.screens:
            if time.monotonic() > start + self.options.patience:
                break
            time.sleep(0.3)
        return {"all_links_s": round(time.monotonic() - start, 1), "links": links}

    def play(self, views: list[str], warm_up: int, seconds: int) -> "subprocess.Popen[str]":
        threads = max(2, len(os.sched_getaffinity(0)) * len(views) // self.options.screens)
        flags = ["--screens", len(views), "--links", 2, "--local-clock", "--json"]
        flags += ["--threads", threads]
        flags += ["--warm-up", warm_up, "--seconds", seconds, "--view", *views]
        return self.nodes.spawn("screens", *flags, output=subprocess.PIPE)

    def memory_mb(self, running: list[Json]) -> int:
        return usage.sample_usage(running)["publisher"]["memory"] >> 20

    def costs(self, running: list[Json], views: list[str]) -> Json:
        pids = [node["pid"] for node in running]
        watching = self.play(views[:BYSTANDERS], 2, CALM_S - 2)
        time.sleep(1.5)  # Their handshakes are not to count.
        received, start = sum(self.gauge("received_bytes")), time.monotonic()
        before = thread_millis(pids)
        latency = json.loads(watching.communicate()[0].splitlines()[0])["latency_ms"]
        used, seconds = thread_millis(pids) - before, time.monotonic() - start
        return {
            "latency_ms": latency,
            "views_watched": self.gauge("watched_views"),
            "received_kb_a_close": (sum(self.gauge("received_bytes")) - received) // seconds // 1e3,
            "publishers_ms_a_close": {name: round(ms / seconds) for name, ms in used.items()},
            "memory_mb": self.memory_mb(running),
        }

    def run(self, program: Path) -> Json:
        options, nodes = self.options, self.nodes
        nodes.comove = Comove(program, nodes.comove.cluster)
        nodes.start(*nodes.kill("publisher"))
        running = [node for node in nodes.comove.json("status", "--expect", "ready", "--wait", 60)
                   if node["role"] == "publisher"]
        report: Json = {"program": str(program), "idle_memory_mb": self.memory_mb(running)}
        names = [view_id(number) for number in range(options.views)] or ["default"]
        views = watched(names, options.screens, random.Random(options.seed))
        watching = self.play(views[:BYSTANDERS], 2, options.patience // 2)
        time.sleep(2)
        start = time.monotonic()
        seconds = 2 * options.patience + CALM_S
        players = [self.play(views[first:first + SCREENS_A_PLAYER], 0, seconds)
                   for first in range(0, len(views), SCREENS_A_PLAYER)]
        for each in players:  # Real screens take no time from the nodes.
            os.setpriority(os.PRIO_PROCESS, each.pid, 5)
        report["calling"] = self.await_links(start)
        seen = json.loads(watching.communicate()[0].splitlines()[0])
        report["bystanders"] = {name: seen[name] for name in ("latency_ms", "late", "missing")}
        report["calm"] = self.costs(running, views)
        names = nodes.kill("publisher")
        start = time.monotonic()
        nodes.start(*names)
        report["restart"] = self.await_links(start)
        reports = [json.loads(each.communicate()[0].splitlines()[0]) for each in players]
        counts = "links_made", "moves", "skipped", "disagreements"
        return report | {name: sum(each[name] for each in reports) for name in counts} | {
            name: max(each.get(name, 0) for each in reports)
            for name in ("longest_link_wait_ms", "longest_outage_ms")
        }


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--binary", type=Path, default=BINARY, help="for the other nodes")
    add("--programs", type=Path, nargs="+", default=[BINARY])
    add("--screens", type=int, default=10_000)
    add("--views", type=int, default=1000, help="with none, all watch the whole market")
    add("--publishers", type=int, default=5)
    add("--patience", type=int, default=25, help="seconds that the crowd has to connect")
    add("--seed", type=int, default=1)
    add("--port", type=int, default=7400)
    options = parser.parse_args(namespace=argparse.Namespace(instruments=4000))
    with contextlib.ExitStack() as stack:
        planned = 5000 * (options.publishers - 1)
        nodes = Nodes(options, stack, "--secure", "--searchers", 1, "--screens", planned)
        trial, cores = Trial(options, nodes), len(os.sched_getaffinity(0))
        with multiprocessing.Pool(cores) as pool:
            rate = sum(pool.map(handshakes_a_second, cores * [trial.credentials], 1))
        print(json.dumps({"floor_s": round(2 * options.screens / rate, 1)}), flush=True)
        names = nodes.folder / "names.csv"
        nodes.spawn("gen", "--profile", "desk", "--tails", 4, "--seed", options.seed, "--start",
                    int(time.time()) + 1, "--history", 320, "--names", names)
        nodes.comove.run("status", "--expect", "ready", "--wait", 120)
        desks = OpenDesks(Api(nodes.comove.cluster, Tokens(nodes.comove)), names, options.seed)
        # Short lists leave the cores to the publishers.
        with ThreadPoolExecutor(8) as threads:
            bodies = [desks.body(desks.draw.uniform(0.1, 0.6)) for _ in range(options.views)]
            list(threads.map(desks.put, (f"list-{n}" for n in range(options.views)), bodies))
        for program in options.programs:
            print(json.dumps(trial.run(program.resolve())), flush=True)


if __name__ == "__main__":
    main()
