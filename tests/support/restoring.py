"""What the tests of the archive do to a cluster."""

import shutil

from support.api import get
from support.cluster import wait_for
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
