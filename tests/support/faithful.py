"""Checks that a cluster made of its quotes what a file of the same quotes gives."""

from .cluster import LocalCluster, comove, json_lines, wait_for

SHORT_WINDOW = ["--window", 5, "--min-moves", 2]


def short_window_cluster(folder):
    """A cluster whose graph changes at every version after a few seconds of quotes."""
    return LocalCluster(folder / "cluster", *SHORT_WINDOW, "--searchers", 1)


def digests(output):
    results = [message for message in json_lines(output.stdout) if message["type"] == "result"]
    return {result["version"]: result["digest"] for result in results}


def assert_same_as_file(cluster, file):
    expected = digests(comove("replay", file, "--json", *SHORT_WINDOW))
    assert len(set(expected.values())) > 5
    wait_for(lambda: all(node["version"] == max(expected) for node in cluster.nodes("gateway")))
    assert digests(cluster.run("replay", "--json")) == expected
