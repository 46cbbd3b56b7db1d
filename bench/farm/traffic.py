"""Prints what each role of a running cluster sends, receives and spends for one version.

    python3 bench/farm/traffic.py CLUSTER_FILE [--seconds 20] [--json]

It scrapes every node twice. Each figure is the median over the role's nodes and then the largest,
for each version that the node went through. Bytes are before encryption, and leave out screens.
A searcher's overhead is the share of its processor time that went on anything but searching and
applying the graph; one of the two scrapes is part of it, so give it twenty seconds or more.
"""

import argparse
import json
import re
import ssl
import statistics
import subprocess
import time
import tomllib
import urllib.request
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

Series = dict[str, float]
SAMPLE = re.compile(r'^comove_(\w+?)(?:_total)?\{(?:.*stage="(\w+)")?[^}]*\} (\S+)$', re.MULTILINE)
COUNTERS = ("sent_messages", "sent_bytes", "received_messages", "received_bytes")


class Scraper:
    def __init__(self, cluster: Path) -> None:
        file = tomllib.loads(cluster.read_text())
        self.step_s: int = file.get("settings", {}).get("step", 1)
        self.tls: ssl.SSLContext | None = None
        self.headers: dict[str, str] = {}
        if credentials := file.get("credentials"):
            self.tls = ssl.create_default_context(cafile=cluster.parent / credentials["authority"])
            token = (cluster.parent / credentials["view_token"]).read_text().strip()
            self.headers["Authorization"] = f"Bearer {token}"

    def scrape(self, address: str) -> Series | None:
        url = f"{'https' if self.tls else 'http'}://{address}/metrics"
        request = urllib.request.Request(url, headers=self.headers)
        try:
            with urllib.request.urlopen(request, timeout=10, context=self.tls) as response:
                text = response.read().decode()
        except OSError:
            return None
        samples = SAMPLE.findall(text)
        return {f"{name} {stage}".strip(): float(value) for name, stage, value in samples}


def figures(before: Series, after: Series, step_s: int) -> Series:
    rise = defaultdict(float, {name: after[name] - before.get(name, 0) for name in after})
    versions = max(rise["version"] / step_s, 1)
    found = {name: rise[name] / versions for name in COUNTERS}
    found["cpu_ms"] = 1000 * rise["cpu_seconds"] / versions
    found["resident_mb"] = after["resident_bytes"] / 2**20
    if rise["search_seconds"] > 0:
        useful_s = rise["search_seconds"] + rise["apply_seconds"]
        found["apply_cpu_ms"] = 1000 * rise["apply_seconds"] / versions
        found["overhead_percent"] = 100 * (1 - useful_s / rise["cpu_seconds"])
    for name in after:
        kind, _, stage = name.partition(" ")
        if kind == "stage_seconds_count" and rise[name] > 0:
            found[f"{stage}_ms"] = 1000 * rise[f"stage_seconds_sum {stage}"] / rise[name]
    return found


def measure(binary: Path, cluster: Path, seconds: float) -> dict[str, dict[str, list[float]]]:
    status = [str(binary), "status", "--cluster", str(cluster), "--json"]
    lines = subprocess.run(status, stdout=subprocess.PIPE, text=True).stdout.splitlines()
    nodes = [json.loads(line) for line in lines]
    addresses = [f"{node['host']}:{node['metrics_port']}" for node in nodes]
    scraper = Scraper(cluster)
    with ThreadPoolExecutor(16) as pool:
        first = list(pool.map(scraper.scrape, addresses))
        time.sleep(seconds)
        second = list(pool.map(scraper.scrape, addresses))
    roles: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    for node, before, after in zip(nodes, first, second):
        if before and after:
            for name, value in figures(before, after, scraper.step_s).items():
                roles[node["role"]][name].append(value)
    return roles


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("cluster", type=Path)
    add("--binary", type=Path, default=Path(__file__).parents[2] / "build" / "comove")
    add("--seconds", type=float, default=20)
    add("--json", action="store_true")
    options = parser.parse_args()
    for role, series in measure(options.binary, options.cluster, options.seconds).items():
        nodes = len(series["cpu_ms"])
        summary = {name: (statistics.median(all), max(all)) for name, all in series.items()}
        if options.json:
            print(json.dumps({"role": role, "nodes": nodes} | summary))
            continue
        print(f"{f'{role}: {nodes} answered':<30}{'median':>12}{'largest':>14}")
        for name, (median, largest) in summary.items():
            print(f"  {name:<26}{median:>14,.1f}{largest:>14,.1f}")


if __name__ == "__main__":
    main()
