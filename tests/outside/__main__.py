"""A second check of the promises, which shares no code with the product or its other tests.

It needs only Python's standard library. `plan` and `record` are for machines that you break
yourself. `campaigns` runs several clusters on this one, and breaks them. `ties` breaks nothing,
and feeds one from lossy twins with coarse stamps.
"""

import argparse
import asyncio
import concurrent.futures
import re
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from checker import Checker
from link import Cluster
from nemesis import Nemesis
from recorder import cast, cast_ties, play

# The gateways of the main log, and of a site.
SHAPES = {"three": (3, 3), "five": (5, 0), "one": (1, 0)}


def plan(binary, folder, hosts, gateways, port):
    folder.mkdir(parents=True, exist_ok=True)
    (folder / "hosts").write_text("".join(f"{host}\n" for host in hosts))
    file = folder / "cluster.toml"
    lines = ["plain", "twins"] + ["east-plain", "east-twins"] * any("@east" in h for h in hosts)
    subprocess.run([binary, "plan", "--hosts", folder / "hosts", "--out", file, "--searchers=1",
                    f"--gateways={gateways}", f"--port={port}", "--instruments=300", "--window=8",
                    "--min-moves=4", *(f"--line={line}" for line in lines)],
                   check=True, stdout=subprocess.DEVNULL)
    file.write_text(re.sub(r"max_gap = \d+", "max_gap = 3", file.read_text()))
    return Cluster(file)


def record(options, cluster, meanwhile=lambda start: None):
    start = int(time.time() + 3 + options.seconds * options.rate / 15_000)
    make = cast_ties if options.job == "ties" else cast
    made = make(options.binary, cluster, start, options.seconds, options.rate, options.seed)
    print(f"feeding from {start} until {start + options.seconds}", flush=True)
    with concurrent.futures.ThreadPoolExecutor() as pool:
        faults = pool.submit(meanwhile, start)
        asyncio.run(play(cluster, made, start + options.seconds + 60))
        faults.result()
    subprocess.run([options.binary, "status", "--cluster", cluster.path, "--wait=60",
                    "--expect=up"], stdout=subprocess.DEVNULL, check=False)
    return Checker(options.binary, cluster, made).run()


def campaign(options):
    main, site = SHAPES[options.shape]
    hosts = [f"127.0.0.{i + 1} 4 8" for i in range(max(main, 3))]
    hosts += [f"127.0.0.{i + 6} 4 8 @east" for i in range(site)]
    folder = Path(tempfile.mkdtemp(prefix=f"outside-{options.shape}-"))
    cluster = plan(options.binary, folder, hosts, main, options.port)
    (folder / "faults.log").touch()
    nemesis = Nemesis(options.binary, cluster, options.seed)

    def rage(start):
        if options.job == "ties":
            return
        time.sleep(max(start + 12 - time.time(), 0))
        nemesis.rage(start + options.seconds - 16)

    try:
        nemesis.start_all()
        is_well = record(options, cluster, rage)
    finally:
        crashed = nemesis.stop_all()
    logs = "".join(log.read_text() for log in folder.glob("*.log"))
    print(f"{len((folder / 'faults.log').read_text().splitlines())} faults,",
          f"{logs.count('log: elected')} elections,",
          f"{logs.count('was not committed')} steps taken back")
    if crashed or not is_well:
        print(f"FAILED; crashed: {crashed}; see {folder}")
        return False
    shutil.rmtree(folder)
    return True


def campaigns(options):
    runs = {shape: subprocess.Popen(
        [sys.executable, Path(__file__).parent, "campaign", options.binary, f"--shape={shape}",
         f"--port={options.port + 40 * i}", f"--seconds={options.seconds}",
         f"--rate={options.rate}", f"--seed={options.seed + i}"],
        stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        for i, shape in enumerate(SHAPES)}
    for shape, run in runs.items():
        print(f"== {shape}\n{run.communicate()[0]}", flush=True)
    return not any(run.returncode for run in runs.values())


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("job", choices=["campaigns", "campaign", "ties", "plan", "record"])
    parser.add_argument("binary")
    parser.add_argument("--shape", choices=SHAPES, default="three")
    parser.add_argument("--folder", type=Path, help="of the cluster file, for plan and record")
    parser.add_argument("--hosts", nargs="+", help="for plan: one for each gateway")
    parser.add_argument("--port", type=int, default=9440)
    parser.add_argument("--seconds", type=int, default=180)
    parser.add_argument("--rate", type=int, default=500, help="quotes a second on each line")
    parser.add_argument("--seed", type=int, default=int(time.time()))
    options = parser.parse_args()
    print("seed", options.seed)
    if options.job == "plan":
        return plan(options.binary, options.folder, options.hosts, len(options.hosts), options.port)
    if options.job == "record":
        return record(options, Cluster(options.folder / "cluster.toml"))
    return campaigns(options) if options.job == "campaigns" else campaign(options)


sys.exit(0 if main() else 1)
