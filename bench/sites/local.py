"""Runs trials of sites on this machine, over TLS, and prints a JSON line for each.

Every host is a loopback address, and all share the cores, so it needs an idle machine of 32.
"""

import argparse
import asyncio
import json
import subprocess
import sys
import tempfile
import time
import tomllib
from dataclasses import dataclass
from pathlib import Path

from ocean import Ocean
from summary import Json, summarize

BINARY = Path(__file__).parents[2] / "build" / "comove"
MAIN = "127.0.100."
CUT_AT_S = 10
INSTRUMENTS = {"desk": 4_000, "market": 12_000, "world": 100_000}
"""A plan for too few leaves the rest without slots, and then every seal lists them by name."""


@dataclass(frozen=True)
class Trial:
    sites: int
    millions: float
    profile: str = "world"
    seconds: int = 20
    lines_a_site: int = 3
    all_roles: bool = False
    round_trips_ms: tuple[int, ...] = ()
    cut_s: int = 0
    """For how long the last site is cut off."""
    strikes: tuple[str, ...] = ()


STRIKES = tuple(f"s{n % 3 + 1}:{('kill', 'pause')[n % 2]}:{8 + 4 * n}" for n in range(12))
TRIALS = {
    "none": Trial(0, 7.5),
    "one": Trial(1, 7.5),
    "two": Trial(2, 15),
    "four": Trial(4, 30),
    "overload": Trial(1, 40, lines_a_site=8),
    "desk-none": Trial(0, 0.3, "desk", lines_a_site=1),
    "desk-one": Trial(1, 0.3, "desk", lines_a_site=1),
    "near": Trial(3, 1, "market", 30, 1, True),
    "distance": Trial(3, 1, "market", 30, 1, True, (0, 80, 200)),
    "cut": Trial(3, 1, "market", 85, 1, True, (0, 0, 0), cut_s=60),
    "strikes": Trial(3, 1, "market", 60, 1, True, strikes=STRIKES),
}


def hosts_of(trial: Trial) -> dict[str, int]:
    """The site of each host, with 0 for the main log."""
    hosts = {f"{MAIN}{n}": 0 for n in range(1, 4)}
    return hosts | {f"127.0.{s}.{n}": s for s in range(1, trial.sites + 1) for n in range(1, 4)}


def plan(options: argparse.Namespace, trial: Trial, folder: Path, lines: int) -> Path:
    hosts, file = folder / "hosts", folder / "cluster.toml"
    hosts.write_text("".join(
        f"{host} 8 64 {f'@s{site}' if site else ''}\n" for host, site in hosts_of(trial).items()
    ))
    flags = ["--secure", "--port", options.port, "--searchers", 2]
    flags += ["--instruments", INSTRUMENTS[trial.profile]]
    flags += [word for s in range(trial.sites) for word in ("--site", f"s{s + 1}=part-*")]
    flags += [word for n in range(lines) for word in ("--line", f"part-{n + 1}")]
    command = [options.binary, "plan", "--hosts", hosts, "--out", file, *flags]
    subprocess.run(list(map(str, command)), check=True, stdout=subprocess.DEVNULL)
    return file


async def put_overseas(file: Path, site: int, ocean: Ocean) -> tuple[Path, list[asyncio.Server]]:
    """A cluster file in which the main log lies beyond the ocean, and the relays for it."""
    near, text = f"127.1.{site}.", file.read_text()
    table = next(each for each in tomllib.loads(text)["nodes"] if each["role"] == "gateway")
    relays = [
        await ocean.bridge(host.replace(MAIN, near), host, table["port"]) for host in table["hosts"]
    ]
    own = file.with_name(f"s{site}.toml")
    own.write_text(text.replace(MAIN, near))
    return own, relays


async def play(options: argparse.Namespace, trial: Trial, folder: Path) -> Json:
    logs = max(trial.sites, 1)
    lines = logs * trial.lines_a_site
    file = plan(options, trial, folder, lines)
    start = int(time.time()) + (12 if trial.all_roles else 8)
    files, relays = {}, []
    for site, round_trip_ms in enumerate(trial.round_trips_ms, 1):
        cut_at = start + CUT_AT_S + 0.5
        outage = cut_at, cut_at + (trial.cut_s if site == trial.sites else 0)
        files[site], some = await put_overseas(file, site, Ocean(round_trip_ms / 2000, outage))
        relays += some

    async def share(host: str, site: int) -> list[Json]:
        words: list[object] = [
            sys.executable, Path(__file__).parent, "--binary", options.binary, "--host", host,
            "--cluster", files.get(site, file), "--data", folder / host, "--start", start,
            "--seconds", trial.seconds, "--strike", *trial.strikes,
        ]
        if trial.all_roles:
            words += ["--all-roles", *(["--watch"] if host == f"{MAIN}1" else [])]
        if host.endswith(".1") and (site or not trial.sites):
            words += ["--parts", *range(max(site, 1), lines + 1, logs)]
        words += ["--gen", "--profile", trial.profile, "--rate", round(trial.millions * 1e6),
                  "--seed", options.seed, "--history", 300 if trial.all_roles else 30]
        process = await asyncio.create_subprocess_exec(*map(str, words), stdout=subprocess.PIPE)
        return [json.loads(line) for line in (await process.communicate())[0].splitlines()]

    shares = await asyncio.gather(*(share(*each) for each in hosts_of(trial).items()))
    for relay in relays:
        relay.close()
    return summarize([report for reports in shares for report in reports], start)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("trials", nargs="*", default=list(TRIALS), help=", ".join(TRIALS))
    parser.add_argument("--binary", type=Path, default=BINARY)
    parser.add_argument("--seed", type=int, default=77)
    parser.add_argument("--port", type=int, default=7400)
    parser.add_argument("--data", type=Path, help="where the logs go; up to 15 GB at a time")
    options = parser.parse_args()
    for name in options.trials:
        with tempfile.TemporaryDirectory(dir=options.data) as folder:
            summary = asyncio.run(play(options, TRIALS[name], Path(folder)))
        print(json.dumps({"trial": name} | summary), flush=True)


if __name__ == "__main__":
    main()
