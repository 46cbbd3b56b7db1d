"""Offers quotes at given rates to gateways on this machine, over TLS, with no other role.

Prints a JSON line for each rate: the quotes acknowledged a second, the time from a quote's due
time to its acknowledgement, and what each thread of the leader and of a follower cost. A rate past
the log's limit shows that limit. Any release can be measured. The baseline needs its own
generator, and `--profile stress --instruments 40000`.
"""

import argparse
import contextlib
import json
import signal
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from threads import cost_of_threads, peak_memory_mb, sample_threads

Json = dict[str, Any]

BINARY = Path(__file__).parents[2] / "build" / "comove"
HISTORY_S = 30
"""Enough for the instruments to get their slots before the full rate begins."""
LEAD_S = 6
"""From starting the producers to the full rate."""


@contextlib.contextmanager
def running(*command: object) -> Iterator["subprocess.Popen[str]"]:
    words = [str(word) for word in command]
    with subprocess.Popen(words, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.kill()


def run(*command: object) -> None:
    words = [str(word) for word in command]
    subprocess.run(words, check=True, stdout=subprocess.DEVNULL)


def plan(options: argparse.Namespace, folder: Path) -> Path:
    """Writes the cluster file, and returns its path."""
    cluster, hosts = folder / "cluster.toml", folder / "hosts"
    hosts.write_text("".join(f"127.0.0.{2 + host} 8\n" for host in range(options.gateways)))
    flags = ["--secure", "--port", options.port, "--instruments", options.instruments]
    flags += ["--gateways", options.gateways]
    flags += [word for line in range(options.lines) for word in ("--line", f"part-{line + 1}")]
    run(options.binary, "plan", "--hosts", hosts, "--out", cluster, *flags)
    return cluster


def play(options: argparse.Namespace, cluster: Path, rate: int, gateways: list[int]) -> Json:
    start = int(time.time()) + LEAD_S
    gen = [options.generator, "gen", "--json", "--cluster", cluster, "--profile", options.profile]
    gen += ["--instruments", options.instruments, "--rate", rate, "--seed", options.seed]
    gen += ["--start", start, "--history", HISTORY_S, *options.gen.split()]
    with contextlib.ExitStack() as stack:
        feeds = [
            stack.enter_context(
                running(*gen, "--line", f"part-{line}", "--part", f"{line}/{options.lines}")
            )
            for line in range(1, options.lines + 1)
        ]
        time.sleep(start - time.time())
        before = [sample_threads(pid) for pid in gateways]
        time.sleep(options.seconds)
        for feed in feeds:
            feed.send_signal(signal.SIGINT)
        totals = [json.loads(feed.communicate()[0].splitlines()[-1]) for feed in feeds]
        seconds = time.time() - start
        after = [sample_threads(pid) for pid in gateways]

    quotes = sum(total["acked"] for total in totals) - HISTORY_S * options.instruments
    report: Json = {"offered": rate, "acked_per_s": round(quotes / seconds)}
    # A producer that never caught up with its market has timed nothing.
    for name in ("ack_p50_ms", "ack_p99_ms", "ack_max_ms"):
        times = [total.get(name) if total["live"] else None for total in totals]
        report[name] = None if None in times else max(times)
    costs = [cost_of_threads(*samples, quotes) for samples in zip(before, after)]
    costs.sort(key=lambda threads: sum(threads.values()))
    report["ns_a_quote"] = {"leader": costs[-1], "follower": costs[0]}
    report["peak_memory_mb"] = max(peak_memory_mb(pid) for pid in gateways)
    return report


def measure(options: argparse.Namespace, rate: int) -> Json:
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.data)))
        cluster = plan(options, folder)
        node = [options.binary, "node", "--cluster", cluster]
        gateways = [
            stack.enter_context(running(*node, "--name", name, "--data", folder / name)).pid
            for name in (f"gateway-{rank + 1}" for rank in range(options.gateways))
        ]
        run(options.binary, "gateways", "found", "--cluster", cluster, "--wait", 60)
        report = play(options, cluster, rate, gateways)
    return report


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=BINARY, help="the gateways' program")
    parser.add_argument("--generator", type=Path, default=BINARY, help="the producers' program")
    parser.add_argument("--rate", type=float, nargs="+", default=[10, 40], help="millions a second")
    parser.add_argument("--profile", default="world")
    parser.add_argument("--instruments", type=int, default=100_000)
    parser.add_argument("--lines", type=int, default=4, help="producers, each with a line")
    parser.add_argument("--gateways", type=int, choices=[3, 5], default=3)
    parser.add_argument("--gen", default="", help="further flags for the generator")
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--port", type=int, default=7400)
    parser.add_argument("--data", type=Path, help="where the logs go; about 18 bytes a quote")
    options = parser.parse_args()
    for rate in options.rate:
        print(json.dumps(measure(options, round(rate * 1e6))), flush=True)


if __name__ == "__main__":
    main()
