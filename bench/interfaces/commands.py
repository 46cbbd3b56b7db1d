"""Times each command and the Python client on a small and a large input, as a Markdown table.

Usage: python3 bench/interfaces/commands.py [PORT]

It needs the Python client installed, and 2 GB in TMPDIR. Each figure is the median of three runs.
"""

import contextlib
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import comove

BINARY = Path(__file__).parents[2] / "build" / "comove"
PORT = sys.argv[1] if len(sys.argv) > 1 else "7400"
START = 1_700_000_000
RUNS = 3


@dataclass(frozen=True)
class Size:
    profile: str
    seconds: int
    hosts: int
    python_quotes: int


SIZES = [Size("small", 5, 3, 100), Size("desk", 60, 1000, 2_000_000)]


def run(*arguments: object, out: Path = Path("/dev/null")) -> None:
    with out.open("w") as file:
        command = [str(BINARY), *map(str, arguments)]
        subprocess.run(command, stdout=file, stderr=subprocess.DEVNULL, check=True)


@contextlib.contextmanager
def running_cluster(data: Path) -> Iterator[Path]:
    flags = ["--data", str(data), "--port", PORT, "--threshold", "0.4", "--searchers", "2"]
    file = data / "cluster.toml"
    quiet = subprocess.DEVNULL
    with subprocess.Popen([str(BINARY), "up", *flags], stdout=quiet, stderr=quiet) as up:
        try:
            while not file.exists() and up.poll() is None:
                time.sleep(0.005)
            run("status", "--cluster", file, "--wait", 30, "--expect", "up")
            yield file
        finally:
            up.terminate()


def columns(quotes: int) -> tuple[list[str], list[float], list[float]]:
    symbols = [f"S{number % 4000}" for number in range(quotes)]
    bids = [100 + number % 7 / 100 for number in range(quotes)]
    return symbols, bids, [bid + 0.02 for bid in bids]


def receive_one(cluster: Path) -> None:
    next(each for each in comove.subscribe(cluster) if isinstance(each, comove.Result))


def measure(size: Size, folder: Path) -> dict[str, float]:
    """Milliseconds for each job, in one run of them all."""
    times_ms = {}

    @contextlib.contextmanager
    def timed(job: str) -> Iterator[None]:
        start = time.perf_counter()
        yield
        times_ms[job] = 1000 * (time.perf_counter() - start)

    def command(job: str, *arguments: object) -> None:
        with timed(job):
            run(*arguments)

    quotes, graph, hosts = folder / "quotes.csv", folder / "graph.clq", folder / "hosts"
    span = "--start", START, "--seconds", size.seconds
    last = "--version", START + size.seconds
    hosts.write_text("".join(f"machine-{number} 4\n" for number in range(size.hosts)))
    command("`plan`", "plan", "--hosts", hosts, "--out", folder / "plan/cluster.toml")
    command("`gen --out`", "gen", "--profile", size.profile, *span, "--out", quotes)
    command("`replay FILE`", "replay", quotes, "--threshold", 0.4, "--json")
    command("`export graph FILE`", "export", "graph", quotes, "--threshold", 0.4, *last)
    with contextlib.ExitStack() as stack:
        with timed("`up`, until it takes quotes"):
            file = stack.enter_context(running_cluster(folder / "data"))
        cluster = "--cluster", file
        command("`feed`, to the last version's result", "feed", quotes, *cluster)
        command("`status`", "status", *cluster, "--expect", "up")
        command("`settings`", "settings", *cluster)
        command("`replay --cluster`", "replay", *cluster, "--json")
        command("`export quotes`", "export", "quotes", *cluster)
        command("`export correlations`", "export", "correlations", *cluster, *last)
        with timed("`export graph`"):
            run("export", "graph", *cluster, *last, out=graph)
        command("`solve --target 10` on that graph", "solve", graph, "--target", 10)
        with subprocess.Popen([BINARY, "gen", "--profile", size.profile, "--cluster", file],
                              stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as market:
            run("status", *cluster, "--wait", 60, "--expect", "results")
            time.sleep(3)
            command("`watch`, to the first result", "watch", *cluster, "--count", 1)
            with timed("Python `subscribe`, to the first result"):
                receive_one(file)
            market.terminate()
        symbols, bids, asks = columns(size.python_quotes)
        with timed("Python `send`, until durable"), comove.Feed(file, "python") as feed:
            for quote in zip(symbols, bids, asks):
                feed.send(*quote)
        with timed("Python `send_many`, until durable"), comove.Feed(file, "python") as feed:
            feed.send_many(symbols, bids, asks)
    return times_ms


def medians_ms(size: Size) -> dict[str, float]:
    runs = []
    for _ in range(RUNS):
        with tempfile.TemporaryDirectory() as folder:
            runs.append(measure(size, Path(folder)))
    return {job: statistics.median(each[job] for each in runs) for job in runs[0]}


def main() -> None:
    small, large = map(medians_ms, SIZES)
    print("| Job | Small, ms | Large, ms |\n|---|--:|--:|")
    for job in small:
        print(f"| {job} | {small[job]:,.0f} | {large[job]:,.0f} |")


if __name__ == "__main__":
    main()
