"""Tries an archive in a real MinIO at the desk's load, on one machine.

    python3 bench/archive/trials.py TRIAL FOLDER

faults   kills, stalls and damages the store, destroys the cluster, and checks what a restore gives.
growth   times restarts, refills, restores and ranges, with an archive of one size and of ten.
latency  times the screens beside an upload every 10 s.
baseline times them with no archive.
"""

import argparse
import contextlib
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2] / "tests"))

# The tests' helpers have no annotations.
from support import LocalCluster, comove, json_lines, wait_for  # type: ignore[import]  # noqa: E402
from support.cluster import BINARY, frozen  # type: ignore[import]  # noqa: E402
from support.faithful import digests  # type: ignore[import]  # noqa: E402
from support.minio import KEYS, Minio  # type: ignore[import]  # noqa: E402
from support.restoring import destroy, newest, restore  # type: ignore[import]  # noqa: E402


@contextlib.contextmanager
def timed(what: str) -> Iterator[None]:
    start = time.monotonic()
    yield
    print(f"{what}: {time.monotonic() - start:.2f} s", flush=True)


def megabytes(folder: Path, pattern: str) -> int:
    total = 0
    for path in folder.glob(pattern):
        with contextlib.suppress(FileNotFoundError):
            total += path.stat().st_size
    return total // 10**6


def hash_of_quotes(command: str) -> str:
    pipe = f"set -o pipefail; {BINARY} {command} | tail -n +2 | cut -d, -f1-4 | cksum"
    return subprocess.check_output(["bash", "-c", pipe], text=True).strip()


def await_archived(cluster: LocalCluster) -> None:
    now = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 3))
    wait_for(lambda: cluster.run("archive", "show").stdout.partition("restores to ")[2] > now, 900)


def await_gateways(cluster: LocalCluster) -> None:
    wait_for(lambda: all(node["ready"] for node in cluster.nodes("gateway")), 300)


def strike(cluster: LocalCluster, store: Minio, fault: str) -> None:
    print(fault, flush=True)
    if fault == "kill the store":
        store.kill()
        time.sleep(20)
        store.start()
    elif fault == "kill a gateway":
        os.kill(random.choice(cluster.nodes("gateway"))["pid"], signal.SIGKILL)
    elif fault == "damage the newest objects":
        for kind in "entries", "history", "index":
            store.overwrite(store.names(f"main/*/*.{kind}")[-1])
    else:
        for pause_s in [25] if fault == "stall the store" else [1] * 20:
            with frozen([{"pid": store.process.pid}]):
                time.sleep(pause_s)
            time.sleep(0.02)
    time.sleep(random.uniform(5, 12))


def faults(cluster: LocalCluster, store: Minio, seconds: int) -> None:
    cluster.run("archive", "set", "--to", store.url, "--every", 3, "--local-hours", 0.01)
    market = f"gen --history 0 --start {int(time.time()) + 2} --seconds {seconds}"
    with open(cluster.folder / "watched", "w") as watched:
        cluster.spawn("watch", "--json", stdout=watched)
    feed = cluster.spawn(*market.split())
    wait_for(lambda: store.names("main/*/*.history"))
    screens = cluster.spawn("screens", "--screens", 20, "--seconds", seconds - 15)
    kinds = ["kill the store", "stall the store", "slow the store", "kill a gateway",
             "damage the newest objects"]
    while feed.poll() is None:
        for fault in random.sample(kinds, len(kinds)):
            if feed.poll() is None:
                strike(cluster, store, fault)
    assert feed.returncode == 0
    print(feed.stdout.read(), screens.stdout.read())
    await_archived(cluster)
    verify = "archive", "verify", "--from", store.url
    wait_for(lambda: comove(*verify, check=False).returncode == 0, 300)
    print(comove(*verify).stdout, megabytes(cluster.folder, "gateway-1/seg*"), "MB on a gateway")
    results = cluster.run("export", "results").stdout
    live = digests(subprocess.CompletedProcess((), 0, Path(watched.name).read_text()))
    sent = hash_of_quotes(f"{market} --out -")
    assert hash_of_quotes(f"export quotes --cluster {cluster.file}") == sent

    destroy(cluster)
    assert restore(cluster, store.url, "--take-over") >= max(live)
    assert hash_of_quotes(f"export quotes --cluster {cluster.file}") == sent
    assert cluster.run("export", "results").stdout == results
    assert digests(cluster.run("replay", "--json", "--effort", 0.01)).items() >= live.items()
    print(f"restored: the quotes ({sent}), {len(json_lines(results))} results, {len(live)} digests")


def time_recovery(cluster: LocalCluster, store: Minio, version: int) -> None:
    for what in "restart", "refill":
        cluster.stop()
        if what == "refill":
            shutil.rmtree(cluster.folder / "gateway-2")
        with timed(what):
            cluster.start()
            await_gateways(cluster)
    destroy(cluster)
    with timed("restore"):
        restore(cluster, store.url, "--take-over")
    span = "--from", version, "--to", version + 9
    for command in ("export", "quotes"), ("export", "results"), ("replay", "--json"):
        with timed(f"ten versions of {' '.join(command)}"):
            assert cluster.run(*command, *span).stdout


def growth(cluster: LocalCluster, store: Minio, seconds: int) -> None:
    cluster.run("archive", "set", "--to", store.url, "--every", 1, "--local-hours", 0)
    start = 1_700_000_000
    for length in seconds, 9 * seconds:
        cluster.run("gen", "--history", 0, "--start", start, "--seconds", length, "--rate", 50_000,
                    "--instruments", 1000, timeout=3000)
        start += length
        await_archived(cluster)
        time.sleep(15)  # For the release.
        print(megabytes(store.folder, "bucket/**/*"), "MB in the archive,",
              megabytes(cluster.folder, "gateway-1/seg*"), "MB on a gateway")
        time_recovery(cluster, store, start - 30)


def baseline(cluster: LocalCluster, _: Minio, seconds: int) -> None:
    cluster.spawn("gen")
    wait_for(lambda: newest(cluster) > time.time() - 2, 300)
    print(cluster.run("screens", "--seconds", seconds, timeout=seconds + 60).stdout)


def latency(cluster: LocalCluster, store: Minio, seconds: int) -> None:
    cluster.run("archive", "set", "--to", store.url, "--every", 10, "--local-hours", 0)
    baseline(cluster, store, seconds)
    busy_ns = sum(int((thread / "schedstat").read_text().split()[0])
                  for node in cluster.nodes("gateway")
                  for thread in Path(f"/proc/{node['pid']}/task").iterdir()
                  if (thread / "comm").read_text().startswith("archive-"))
    print(f"{megabytes(store.folder, 'bucket/**/*')} MB took {busy_ns / 1e9:.2f} processor seconds")


def main() -> None:
    trials = {trial.__name__: trial for trial in (faults, growth, latency, baseline)}
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("trial", choices=trials)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--seconds", type=int, default=300)
    parser.add_argument("--window", type=int, default=300)
    options = parser.parse_args()
    os.environ.update(KEYS)
    cluster = LocalCluster(options.folder / "cluster", "--searchers", 1, "--window", options.window)
    with Minio(options.folder / "s3") as store, cluster:
        trials[options.trial](cluster, store, options.seconds)


if __name__ == "__main__":
    main()
