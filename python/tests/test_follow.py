"""Subscriptions that miss nothing: `comove.follow`, and `comove watch` to a file or to Kafka."""

import itertools
import json
import time

import pytest

import comove
import support
from support import json_lines, wait_for
from support.kafka import MockKafka, kafka  # noqa: F401
from support.nodes import NodeCluster

BACK = 290
"""More than two pages of history, and far more than a publisher holds."""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with NodeCluster(tmp_path_factory.mktemp("follow"), "window = 60") as running:
        market, start = running.folder / "market.csv", int(time.time()) - 401
        flags = "--profile", "small", "--rate", 1000, "--start", start, "--history", 0
        support.comove("gen", *flags, "--seconds", 400, "--out", market)
        running.run("feed", market)
        running.spawn("gen", "--profile", "small", "--history", 0)
        wait_for(lambda: (running.latest() or {}).get("late") is False)
        running.after = start + 395 - BACK
        yield running


def history(cluster, after, count):
    """The version, the digest and the events' ids of each of those results."""
    events = cluster.json(f"/v1/events?from={after + 1}&to={after + count}")["events"]
    return [(version, cluster.json(f"/v1/results/{version}")["digest"],
             [event["id"] for event in events if event["version"] == version])
            for version in range(after + 1, after + count + 1)]


def outline(messages):
    return [(each["version"], each["digest"], [event["id"] for event in each.get("events", [])])
            for each in messages if each["type"] == "result"]


def test_python_fills_a_gap_and_goes_on_from_its_position(cluster, tmp_path):
    def take(count):
        stream = comove.follow(cluster.file, after=after, position=tmp_path / "position")
        return list(itertools.islice((m for m in stream if not isinstance(m, comove.Stale)), count))

    after = cluster.after
    *results, unhandled = take(131)
    results += take(BACK - 130)
    assert results[130].version == unhandled.version
    assert results[0].history and results[0].late
    assert [(each.version, each.digest, [event.id for event in each.events])
            for each in results] == history(cluster, after, BACK)


def test_watch_does_the_same(cluster, tmp_path):
    after = cluster.after
    flags = "watch", "--json", "--after", after, "--position", tmp_path / "position", "--count"
    text = cluster.run(*flags, 130).stdout + cluster.run(*flags, BACK - 130).stdout
    assert outline(json_lines(text)) == history(cluster, after, BACK)


def test_a_topic_gets_each_result_and_event_under_one_key_through_kills(
    cluster, kafka, tmp_path  # noqa: F811
):
    topic, after = kafka.topic(partitions=3, name="groups"), cluster.after
    for count in 50, 150, BACK:
        watch = cluster.spawn("watch", "--view", "default", "--after", after, "--to", topic.url,
                              "--position", tmp_path / "position")
        wait_for(lambda: f"default/result/{after + count}".encode() in dict(topic.read()))
        watch.terminate() if count == BACK else watch.kill()
        watch.wait()
    messages = [json.loads(value) for value in dict(topic.read()).values()]
    wanted = history(cluster, after, BACK)
    assert outline(messages)[:BACK] == wanted
    events = [(each["version"], each["id"]) for each in messages
              if each["type"] == "event" and each["version"] <= after + BACK]
    assert events and events == [(version, id) for version, _, ids in wanted for id in ids]


def test_a_view_keeps_its_partition_when_the_topic_gets_more(cluster, tmp_path):
    for partitions in 1, 7:
        with MockKafka() as brokers:
            topic = brokers.topic(partitions=partitions, name="groups")
            cluster.run("watch", "--view", "default", "--after", cluster.after, "--to", topic.url,
                        "--position", tmp_path / "position", "--count", 2)
            assert topic.read(only=0) == topic.read() != []


@pytest.mark.parametrize(("text", "cause"), [
    ("ts,symbol", "is no position"),
    ('{"cluster": "other", "views": {}, "marks": {}}', "another cluster"),
])
def test_a_file_that_is_no_position_here_is_refused_and_kept(cluster, tmp_path, text, cause):
    (file := tmp_path / "position").write_text(text)
    assert cause in cluster.run("watch", "--position", file, check=False).stderr
    with pytest.raises(comove.Error, match=cause):
        next(comove.follow(cluster.file, position=file))
    assert file.read_text() == text
