"""Measures what symbol churn and junk cost, against the same market without them.

    python3 bench/slots/churn.py SCRATCH_FOLDER [--days 252] [--bars 26]

The generator's seconds stand for bars, so a day is `--bars` versions. Each market is replayed from
a file, and then fed to a local cluster. Time is processor time, and memory the peak resident size;
for a cluster, both are summed over its nodes.
"""

import argparse
import os
import subprocess
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

sys.path.insert(0, str(Path(__file__).parents[2] / "tests"))

# The tests' helpers have no annotations.
from support import BINARY, LocalCluster, comove, wait_for  # type: ignore[import]  # noqa: E402

INSTRUMENTS = 4000
START = 1_700_000_000


class Cost(NamedTuple):
    seconds: float
    megabytes: float


def write_market(path: Path, history: int, seconds: int, flags: list[str]) -> Path:
    market = f"--profile desk --rate {INSTRUMENTS} --start {START} --history {history}"
    comove("gen", *market.split(), "--seconds", seconds, *flags, "--out", path, timeout=3600)
    return path


def replay(market: Path, _last: int) -> Cost:
    command = [str(BINARY), "replay", str(market), "--in-order", "--json"]
    process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    _, status, usage = os.wait4(process.pid, 0)
    assert status == 0, command
    return Cost(usage.ru_utime + usage.ru_stime, usage.ru_maxrss / 1000)


def cost_of(pid: str) -> Cost:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    peak_kb = Path(f"/proc/{pid}/status").read_text().partition("VmHWM:")[2].split()[0]
    ticks = int(fields[11]) + int(fields[12])
    return Cost(ticks / os.sysconf("SC_CLK_TCK"), int(peak_kb) / 1000)


def live(market: Path, last: int) -> Cost:
    with tempfile.TemporaryDirectory(dir=market.parent) as folder:
        with LocalCluster(folder, "--searchers", "1") as cluster:
            cluster.run("feed", market, "--in-order", timeout=3600)
            wait_for(lambda: cluster.get(f"/v1/results/{last}")[0] == 200)
            threads = Path(f"/proc/{cluster.supervisor.pid}/task")
            nodes = " ".join(path.read_text() for path in threads.glob("*/children")).split()
            return Cost(*map(sum, zip(*map(cost_of, nodes))))


def compare(name: str, folder: Path, history: int, seconds: int, flags: list[str]) -> None:
    plain = write_market(folder / f"{name}-plain.csv.zst", history, seconds, [])
    rough = write_market(folder / f"{name}-rough.csv.zst", history, seconds, flags)
    measures: list[Callable[[Path, int], Cost]] = [replay, live]
    for measure in measures:
        a, b = (measure(market, START + seconds) for market in (plain, rough))
        print(
            f"{name:6}{measure.__name__:7}"
            f"{a.seconds:7.1f} s {b.seconds:7.1f} s  x{b.seconds / a.seconds:.2f}"
            f"{a.megabytes:7.0f} MB {b.megabytes:5.0f} MB  x{b.megabytes / a.megabytes:.2f}",
            flush=True,
        )
    plain.unlink()
    rough.unlink()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--days", type=int, default=252)
    parser.add_argument("--bars", type=int, default=26, help="versions in a day")
    parser.add_argument("--only", choices=["junk", "churn"])
    options = parser.parse_args()
    if options.only != "churn":
        # The generator sends its junk once a minute, so this has one burst.
        compare("junk", options.folder, 300, 60, ["--junk", "100000"])
    if options.only != "junk":
        churn = ["--churn", str(INSTRUMENTS / 100 / options.bars)]
        compare("churn", options.folder, 0, options.days * options.bars, churn)


if __name__ == "__main__":
    main()
