"""The main job on a running cluster, fed by the generator."""

import io
import re
import time

import pytest

from reference import View, Window, read_returns
from support import LocalCluster, json_lines, wait_for

VIEWS = {"default": View(0.4), "neutral": View(0.3, horizon=2, market_neutral=True)}
FLAGS = ["--threshold", 0.4, "--searchers", 2]


def results_of(output):
    return [message for message in json_lines(output.stdout) if message["type"] == "result"]


def generate(cluster, *flags):
    return cluster.spawn("gen", "--profile", "small", "--seed", 5, "--json", *flags)


def stored_quotes(cluster):
    return cluster.run("export", "quotes").stdout.splitlines()[1:]


@pytest.fixture(scope="module")
def live(tmp_path_factory):
    """A cluster that has run for a while, and what a screen of each view received."""
    folder = tmp_path_factory.mktemp("live")
    neutral = "neutral,threshold=0.3,horizon=2,market_neutral"
    with LocalCluster(folder / "data", *FLAGS, "--view", neutral) as cluster:
        generate(cluster, "--truth", folder / "truth.jsonl")
        wait_for(lambda: (result := cluster.latest()) and not result["late"])
        cluster.seen = {
            view: results_of(cluster.run("watch", "--json", "--view", view, "--count", 5))
            for view in VIEWS
        }
        cluster.truth = json_lines((folder / "truth.jsonl").read_text())
        yield cluster


@pytest.mark.parametrize("view", VIEWS)
def test_the_reference_confirms_every_result(live, view):
    returns = read_returns(io.StringIO(live.run("export", "quotes").stdout))
    for result in live.seen[view]:
        assert result["groups"]
        Window(returns, result["version"], VIEWS[view]).check(result)


@pytest.mark.parametrize("view", VIEWS)
def test_a_replay_of_the_log_gives_the_live_digests(live, view):
    digests = {result["version"]: result["digest"] for result in live.seen[view]}
    span = ["--from", min(digests), "--to", max(digests)]
    replayed = results_of(live.run("replay", "--json", "--view", view, *span))
    assert digests.items() <= {r["version"]: r["digest"] for r in replayed}.items()


def test_planted_groups_are_found_and_keep_their_ids(live):
    first, last = live.seen["default"][0], live.seen["default"][-1]
    due = [p for p in live.truth if p["from"] <= first["version"] and last["version"] <= p["to"]]
    assert due
    for plant in due:
        planted = set(plant["members"])
        holders = [
            [g["id"] for g in r["groups"] if len(planted & set(g["members"])) > 0.8 * len(planted)]
            for r in (first, last)
        ]
        assert holders[0] and holders[0] == holders[1]


def test_a_screen_can_resume_and_look_up_what_it_saw(live):
    first, second = live.seen["default"][:2]
    (resumed,) = results_of(live.run("watch", "--json", "--after", first["version"], "--count", 1))
    (stored,) = json_lines(live.get(f"/v1/results/{second['version']}")[1])
    assert resumed["groups"] == stored["groups"] == second["groups"]
    assert resumed["late"]


def test_exports_describe_the_same_graph(live):
    result = live.seen["default"][0]
    graph = live.run("export", "graph", "--version", result["version"]).stdout
    assert f"p edge {result['instruments']} {result['edges']}\n" in graph


def test_status_names_every_role_and_one_leader(live):
    nodes = live.nodes()
    roles = {"gateway", "correlator", "relay", "searcher", "judge", "publisher"}
    assert {node["role"] for node in nodes} == roles
    assert len({node["pid"] for node in nodes}) == len(nodes)
    assert [node["role"] for node in nodes if node["leader"]] == ["gateway"]


def test_a_restarted_producer_and_a_restarted_cluster_lose_nothing(tmp_path):
    with LocalCluster(tmp_path, *FLAGS) as cluster:
        crashed = generate(cluster)
        wait_for(cluster.latest)
        crashed.kill()
        wait_for(lambda: cluster.get("/v1/latest")[0] == 503)
        before = [row.rpartition(",")[0] for row in stored_quotes(cluster)]

        cluster.stop()
        cluster.start()
        # The new run numbers its quotes from 1 again, on the same line.
        sent = [f"{time.time_ns()},NEW,{price},{price}" for price in range(1, 100)]
        (tmp_path / "quotes.csv").write_text("\n".join(["ts,symbol,bid,ask", *sent]))
        cluster.run("feed", tmp_path / "quotes.csv")
        assert before
        assert [row.rpartition(",")[0] for row in stored_quotes(cluster)] == before + sent


def test_a_dead_line_is_named_until_it_is_retired(tmp_path):
    with LocalCluster(tmp_path, *FLAGS, "--line", "gone") as cluster:
        generate(cluster, "--history", 0)
        assert wait_for(cluster.latest)["missing_lines"] == ["gone"]
        misspelt = cluster.run("retire", "goen", check=False)
        assert misspelt.returncode != 0
        assert re.search(r'no line "goen"; the lines are: \S+, gone$', misspelt.stderr.strip())
        cluster.run("retire", "gone")
        wait_for(lambda: (result := cluster.latest()) and not result["missing_lines"])
