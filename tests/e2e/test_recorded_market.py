"""One-minute closes of US stocks, for which the graphs and largest cliques are known."""

import pytest

from support import LocalCluster, comove, json_lines, wait_for

KNOWN = [
    (1644438600, 0.5, 2_258, 20),
    (1644505200, 0.7, 1_826, 12),
    (1644611400, 0.5, 116_912, 220),
]


@pytest.fixture
def closes(market_data):
    return market_data / "us_1min_2022" / "close_wide.csv.gz"


def replay_at(closes, version, threshold):
    flags = ["--step", 60, "--threshold", threshold, "--from", version, "--to", version, "--json"]
    (result,) = json_lines(comove("replay", closes, *flags).stdout)
    return result


@pytest.mark.parametrize("version, threshold, edges, largest", KNOWN)
def test_replay_gives_the_known_values(closes, version, threshold, edges, largest):
    result = replay_at(closes, version, threshold)
    assert (result["edges"], len(result["groups"][0]["members"])) == (edges, largest)


def test_the_file_runs_through_a_cluster_as_history(closes, tmp_path):
    version, threshold, edges, largest = KNOWN[2]
    with LocalCluster(tmp_path, "--step", 60, "--threshold", threshold) as cluster:
        cluster.spawn("feed", closes, "--live-from", version + 1)
        digest = replay_at(closes, version, threshold)["digest"]
        live = wait_for(lambda: (r := cluster.latest()) and r["digest"] == digest and r, 120)
        assert (live["edges"], len(live["groups"][0]["members"])) == (edges, largest)

        earlier = KNOWN[0][0] + live["version"] - version
        graph = cluster.run("export", "graph", "--version", earlier).stdout
        assert sum(line.startswith("e ") for line in graph.splitlines()) == KNOWN[0][2]
