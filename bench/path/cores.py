"""Shows what the cores of a cluster's machines do in each part of the second after a close.

    python3 bench/path/cores.py record SECONDS OUT.json.gz          # on each machine, with perf
    python3 bench/path/cores.py table FROM_MS TO_MS *.json.gz --symbols gateway-1/main

A sample counts as sending or as disk by the kernel's call chain, and a core with none was waiting.
"""

import argparse
import gzip
import json
import os
import re
import subprocess
import tempfile
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

SAMPLES_A_SECOND = 997
SLICE_MS = 5
KERNEL_WORK = {"sending": re.compile(r" (sock_|inet_|tcp_|udp_|tun_|net_rx_|__napi_)"),
               "disk": re.compile(r" (ext4_|jbd2_|blk_|vfs_fsync)")}
HEAD = re.compile(r"\s*(?P<name>.*?) +(?P<pid>\d+)/(?P<tid>\d+) +\d+\.(?P<ms>\d{3})")


def node_names() -> dict[str, str]:
    listing = subprocess.check_output(["ps", "-eo", "pid,args"], text=True)
    return dict(re.findall(r"^ *(\d+) .* node .*--name (\S+)", listing, re.MULTILINE))


def stolen_seconds() -> float:
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def record(options: argparse.Namespace) -> None:
    nodes, stolen = node_names(), stolen_seconds()
    with tempfile.TemporaryDirectory() as folder:
        command = f"perf record -q -a -e cpu-clock -F {SAMPLES_A_SECOND} -k realtime -g "
        command += f"-- sleep {options.seconds}"
        subprocess.run(command.split(), cwd=folder, check=True)
        stolen = stolen_seconds() - stolen
        os.nice(19)
        text = subprocess.check_output("perf script -F comm,pid,tid,time,ip,sym".split(),
                                       cwd=folder, text=True)
    samples: Counter[tuple[int, str, str, str]] = Counter()
    for sample in text.split("\n\n"):
        if not (head := HEAD.match(sample)) or head["pid"] == "0":
            continue
        thread = "main" if head["pid"] == head["tid"] else head["name"]
        owner = f"{nodes[head['pid']]}/{thread}" if head["pid"] in nodes else head["name"]
        work = next((it for it, calls in KERNEL_WORK.items() if calls.search(sample)), "computing")
        symbol = "".join(sample.strip().splitlines()[1:2]).strip().partition(" ")[2][:100]
        samples[int(head["ms"]) // SLICE_MS * SLICE_MS, owner, work, symbol] += 1
    machine = {"cores": os.cpu_count(), "seconds": options.seconds, "stolen": stolen,
               "nodes": sorted(nodes.values()), "samples": [[*k, n] for k, n in samples.items()]}
    options.out.write_bytes(gzip.compress(json.dumps(machine).encode()))


def table(options: argparse.Namespace) -> None:
    print("| Machine | Nodes | Computing | Sending | Disk | Waiting | Stolen, all the time "
          "| Busiest threads, in ms a close |\n|---|---|" + 5 * "--:|" + "---|")
    symbols: dict[str, dict[str, float]] = defaultdict(lambda: defaultdict(float))
    for path in options.machines:
        machine: dict[str, Any] = json.loads(gzip.decompress(path.read_bytes()))
        works: dict[str, float] = dict.fromkeys(["computing", *KERNEL_WORK], 0)
        owners: dict[str, float] = defaultdict(float)
        for ms, owner, work, symbol, count in machine["samples"]:
            if options.first <= ms < options.last:
                spent = 1e3 * count / SAMPLES_A_SECOND / machine["seconds"]
                works[work] += spent / machine["cores"] / (options.last - options.first)
                owners[owner] += spent
                symbols[owner][symbol] += spent
        shares = [*works.values(), 1 - sum(works.values()),
                  machine["stolen"] / machine["seconds"] / machine["cores"]]
        print("|", path.name.partition(".")[0], "|", " ".join(machine["nodes"]), "|",
              *(f"{share:.0%} |" for share in shares), ", ".join(largest(owners, 4)), "|")
    for owner in options.symbols:
        print(f"\n{owner}", *largest(symbols[owner], 40), sep="\n  ")


def largest(millis: dict[str, float], count: int) -> list[str]:
    names = sorted(millis, key=millis.__getitem__, reverse=True)[:count]
    return [f"{name} {millis[name]:.1f}" for name in names]


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = parser.add_subparsers(dest="command", required=True)
    add = commands.add_parser("record").add_argument
    add("seconds", type=int)
    add("out", type=Path)
    add = commands.add_parser("table").add_argument
    add("first", type=int, metavar="FROM_MS")
    add("last", type=int, metavar="TO_MS")
    add("machines", type=Path, nargs="+")
    add("--symbols", nargs="*", default=[], metavar="NODE/THREAD")
    options = parser.parse_args()
    (record if options.command == "record" else table)(options)


if __name__ == "__main__":
    main()
