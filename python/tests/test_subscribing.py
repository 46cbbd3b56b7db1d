"""`watch` and the Python subscriber keep to one cluster and one view, and get its events."""

import contextlib
import gc
import json
import os
import random
import re
import signal
import socket
import time
from dataclasses import asdict, replace

import pytest

import comove
from comove.cluster import as_cluster
from support.cluster import LocalCluster, comove as run, json_lines, wait_for


def apply_views(cluster, *names):
    """From an operator's copy of the file, so that the nodes' own stays as it was."""
    copy = cluster.folder / "operator.toml"
    text = re.sub(r"\[\[views\]\]\n(\w.*\n)+", "", cluster.file.read_text())
    copy.write_text(text + "".join(f'\n[[views]]\nname = "{name}"\n' for name in names))
    run("settings", "--apply", "--cluster", copy)


def until(messages, wanted):
    """The messages up to the first that is wanted."""
    seen = []
    for message in messages:
        seen.append(message)
        if wanted(message):
            return seen
        assert len(seen) < 100, seen
    raise AssertionError(f"the stream ended after {seen}")


def is_result(message):
    return isinstance(message, comove.Result)


@pytest.fixture
def cluster(tmp_path):
    with LocalCluster(tmp_path, "--searchers", 1) as running:
        yield running


@pytest.fixture
def live(cluster):
    cluster.spawn("gen", "--profile", "small")
    wait_for(cluster.latest)
    return cluster


def test_an_unnamed_view_stays_the_same_when_another_becomes_the_first(live):
    messages = comove.subscribe(live.file)
    watched = map(json.loads, live.spawn("watch", "--json").stdout)
    seen = until(messages, is_result)
    shown = until(watched, lambda message: message["type"] == "result")
    apply_views(live, "other", "default")
    wait_for(lambda: live.latest("other"))
    for publisher in live.nodes("publisher"):
        os.kill(publisher["pid"], signal.SIGKILL)
    end = time.time() + 4
    seen += until(messages, lambda message: is_result(message) and message.version > end)
    shown += until(watched, lambda message: message.get("version", 0) > end)
    assert {message.view for message in seen if is_result(message)} == {"default"}
    assert {message["view"] for message in shown if "view" in message} == {"default"}


def test_a_view_that_only_the_log_knows_outlasts_a_restart_and_its_own_absence(live):
    apply_views(live, "default", "added")
    first = wait_for(lambda: live.latest("added"))["version"]
    messages = comove.subscribe(live.file, view="added", after=first - 1)
    until(messages, is_result)

    apply_views(live, "default")
    until(messages, lambda message: getattr(message, "reason", "") == "view not in force")
    assert live.get(f"/v1/results/{first}?view=added")[0] == 200
    for publisher in live.nodes("publisher"):
        os.kill(publisher["pid"], signal.SIGKILL)
    wait_for(live.latest)
    apply_views(live, "default", "added")
    seen = until(messages, lambda message: is_result(message) and not message.late)
    skips = [message for message in seen if isinstance(message, comove.Skipped)]
    absence = max(skips, key=lambda skip: skip.last - skip.first)
    assert absence.reason == "view not in force"
    wait_for(lambda: live.latest("added"))  # The stream may be the other publisher's.
    status, body = live.get(f"/v1/results/{absence.last}?view=added")
    assert (status, json.loads(body)["cause"]) == (404, "view not in force")


def test_groups_come_first_and_their_graphs_follow(tmp_path):
    with LocalCluster(tmp_path, "--searchers", 1) as cluster:
        cluster.spawn("gen", "--profile", "small")
        with contextlib.closing(comove.subscribe(cluster.file, groups_first=True)) as messages:
            groups = next(m for m in messages if isinstance(m, comove.Groups))
            graph = next(m for m in messages if isinstance(m, comove.Graph))
        stored = json.loads(cluster.get(f"/v1/results/{groups.version}")[1])
    assert not isinstance(groups, comove.Result)
    assert graph == comove.Graph(groups.version, stored.get("edges"), stored.get("digest"))
    assert [group.members for group in groups.groups] == [g["members"] for g in stored["groups"]]


def test_a_producer_whose_source_has_died_makes_screens_stale(cluster):
    with comove.Feed(cluster.file) as feed:
        feed.send("A", 1)
        messages = comove.subscribe(cluster.file)
        last = until(messages, is_result)[-1]
        seen = until(messages, lambda message: getattr(message, "reason", "") == "no quotes")
        assert isinstance(seen[-1], comove.Stale) and seen[-1].last_version >= last.version
        assert not any(node["ready"] for node in cluster.nodes("publisher"))
        feed.send("A", 2)
        *_, skip, _ = until(messages, is_result)
    assert (skip.first, skip.reason) == (seen[-1].last_version + 1, "no quotes")


def test_another_clusters_file_is_refused(cluster):
    mine = comove.Cluster.load(cluster.file)
    with pytest.raises(comove.Error, match="another cluster"):
        until(comove.subscribe(replace(mine, id="another")), is_result)
    copy = cluster.folder / "another.toml"
    copy.write_text(cluster.file.read_text().replace(mine.id, "another"))
    done = run("watch", "--cluster", copy, check=False, timeout=60)
    assert done.returncode != 0 and "another cluster" in done.stderr


def test_a_crowd_is_one_event_to_every_reader(tmp_path):
    """Twelve names start to move together 75 bars into a file, whose last bar is just past."""
    noise = random.Random(1)
    start = int(time.time()) - 105
    prices = [100.0] * 20
    rows = ["ts,symbol,price"]
    for bar in range(100):
        common = noise.gauss(0, 0.05) if bar >= 75 else 0
        for index in range(len(prices)):
            prices[index] += noise.gauss(0, 0.002) + (common if index < 12 else 0)
            rows.append(f"{start + bar},S{index},{prices[index]:.4f}")
    quotes = tmp_path / "quotes.csv"
    quotes.write_text("\n".join(rows) + "\n")
    settings = ["--window", 30, "--threshold", 0.8]
    [replayed] = json_lines(run("replay", quotes, *settings, "--events", "--json").stdout)
    assert (replayed["type"], replayed["kind"], replayed["size"]) == ("event", "formed", 12)

    with LocalCluster(tmp_path / "data", "--searchers", 1, *settings) as cluster:
        cluster.run("feed", quotes)
        cluster.spawn("gen", "--profile", "small")
        after = replayed["version"] - 2
        seen = until(comove.subscribe(cluster.file, after=after),
                     lambda message: is_result(message) and message.version > after + 5)
        text = cluster.run("watch", "--after", after, "--count", 5).stdout
        [listed] = json.loads(cluster.get(f"/v1/events?from={start}&to={after + 5}")[1])["events"]
    [event] = [event for message in seen if is_result(message) for event in message.events]
    assert asdict(event) == {"rests_on": None} | listed
    assert (event.version, event.sample) == (replayed["version"], replayed["sample"])
    assert text.count("formed: 0 to 12 members") == 1


def test_leaving_while_a_link_is_being_made_leaves_no_task_behind(live, caplog):
    with socket.create_server(("127.0.0.1", 0)) as mute:
        cluster = as_cluster(live.file)
        publishers = cluster.publishers[0], comove.Address(*mute.getsockname())
        for _ in range(10):
            messages = comove.subscribe(replace(cluster, publishers=publishers))
            until(messages, is_result)
            messages.close()
        gc.collect()
    assert "Task was destroyed" not in caplog.text
