"""What the tests of the archive and of restores do to a cluster."""

import shutil
import subprocess
import tempfile
import tomllib
from pathlib import Path

from support.api import get
from support.cluster import LocalCluster, wait_for
from support.faithful import SHORT_WINDOW, digests

FLAGS = (*SHORT_WINDOW, "--searchers", 1)
MARKET = ("gen", "--instruments", 30, "--rate", 2000, "--history", 0)


def newest(cluster):
    return wait_for(cluster.latest)["version"]


def goes_on(cluster, versions=2):
    target = newest(cluster) + versions
    wait_for(lambda: newest(cluster) >= target)


def answers(cluster, last):
    return (cluster.run("export", "quotes").stdout,
            digests(cluster.run("replay", "--json", "--to", last)),
            get(cluster, f"/v1/results?from={last - 100}&to={last}")["results"])


def stop_feeding(cluster, feed):
    """Returns a version that has its whole result, once all quotes have been sealed."""
    last = newest(cluster)
    feed.terminate()
    feed.wait(60)
    wait_for(lambda: ",\n" not in cluster.run("export", "quotes").stdout)
    return last


def place(parent, name):
    (parent / name).mkdir()
    return parent / name


def snapshot(folder, to):
    """Copies a gateway's folder as a snapshot of its disk would, with no sign of being a copy."""
    shutil.copytree(folder, to, ignore=shutil.ignore_patterns("born"))


def destroy(cluster):
    cluster.stop()
    for folder in cluster.folder.glob("*-[0-9]/"):
        shutil.rmtree(folder)


def restore(cluster, source, use):
    """Returns the last version that the main log is said to have."""
    said = cluster.run("restore", "--from", source, "--data", cluster.folder, use).stdout
    cluster.founds = True
    cluster.start()
    wait_for(lambda: all(node["ready"] for node in cluster.nodes("gateway")))
    return int(said.split("up to version ")[1].split(",")[0])


def move_away(cluster: LocalCluster, site: str | None = None) -> list[Path]:
    """Takes the folders of a log's gateways, which are stopped, and returns those with files."""
    pattern = f"{site}-gateway-?" if site else "gateway-?"
    kept = Path(tempfile.mkdtemp(dir=cluster.folder, prefix="kept-"))
    folders = sorted([*cluster.folder.glob(pattern), *cluster.folder.glob(f"127.*/{pattern}")])
    moved = []
    for number, folder in enumerate(folders):
        (kept / str(number)).mkdir()
        moved.append(folder.rename(kept / str(number) / folder.name))
    return [folder for folder in moved if any(folder.iterdir())]


def restore_words(cluster: LocalCluster, sources: list[Path], *flags: str,
                  site: str | None = None) -> list:
    """The arguments that restore those folders for the log's first gateway."""
    tables = tomllib.loads(cluster.file.read_text())["nodes"]
    host = next(table["hosts"][0] for table in tables
                if table["role"] == "gateway" and table.get("site") == site)
    data = cluster.folder if host == "127.0.0.1" else cluster.folder / host
    use = [] if {"--drill", "--read-only"} & set(flags) else ["--take-over"]
    return ["restore", "--from", *sources, "--data", data, "--host", host, *use, *flags]


def restore_folders(cluster: LocalCluster, *flags: str, site: str | None = None) -> str:
    """Restores a log from the folders of its gateways, which are stopped. Returns what it says.

    With `--accept-loss`, it must first be refused without that, and for the same losses."""
    sources = move_away(cluster, site)

    def run(*given: str) -> subprocess.CompletedProcess:
        return cluster.run(*restore_words(cluster, sources, *given, site=site), check=False)

    losses = ""
    if "--accept-loss" in flags:
        refused = run(*(flag for flag in flags if flag != "--accept-loss"))
        assert refused.returncode == 1 and "--accept-loss" in refused.stderr, refused
        losses = refused.stdout
    done = run(*flags)
    assert done.returncode == 0 and done.stdout.startswith(losses), done
    return done.stdout
