"""The Python subscriber against a stand-in publisher, and a caller that takes its time."""

import asyncio
import contextlib
import json
import queue
import threading
import time

import pytest
import websockets

import comove
from comove import subscriber
from comove.messages import parse_message
from comove.tracker import MAX_AWAITED, Tracker

VERSION = 1_800_000_000


def result(version, step=1, **more):
    return dict(type="result", version=version, late=False, age_ms=0, view="a", step=step,
                threshold=0.5, warming_up=False, instruments=0, edges=0, digest="", searchers=1,
                missing_lines=[], groups=[]) | more


def graph(version, **more):
    return {"type": "graph", "version": version, "edges": 1, "digest": "00"} | more


@contextlib.contextmanager
def publisher(outgoing):
    """Sends what is put in the queue, and heartbeats. Gives its cluster and its connections."""
    started, stop, connections = queue.Queue(), threading.Event(), []

    async def publish(link, *_):
        connections.append(link)
        with contextlib.suppress(websockets.ConnectionClosed):
            while not stop.is_set():
                message = {"type": "heartbeat"} if outgoing.empty() else outgoing.get()
                await link.send(json.dumps(message))
                await asyncio.sleep(0.3)

    async def serve():
        async with websockets.serve(publish, "127.0.0.1", 0, close_timeout=0.1) as server:
            started.put(next(iter(server.sockets)).getsockname()[1])
            while not stop.is_set():
                await asyncio.sleep(0.05)

    threading.Thread(target=asyncio.run, args=(serve(),), daemon=True).start()
    try:
        yield comove.Cluster(publishers=(comove.Address("127.0.0.1", started.get()),)), connections
    finally:
        stop.set()


def test_the_callers_turn_is_no_silence_of_the_publishers():
    outgoing = queue.Queue()
    with publisher(outgoing) as (cluster, connections):
        with contextlib.closing(comove.subscribe(cluster)) as messages:
            outgoing.put({"type": "settings", "view": "a", "step": 600})
            for turn in range(3):
                outgoing.put(result(VERSION + 600 * turn, step=600))
                assert isinstance(next(messages), comove.Result)
                time.sleep(4 if turn < 2 else 0)
    assert len(connections) == 1


def test_leaving_ends_a_link_that_swallows_its_cancellation(monkeypatch):
    async def run(*_):
        with contextlib.suppress(asyncio.CancelledError):
            await asyncio.sleep(3600)
        await asyncio.sleep(3600)

    async def leave():
        cluster = comove.Cluster(publishers=(comove.Address("127.0.0.1", 1),))
        messages = comove.subscribe_async(cluster)
        assert isinstance(await anext(messages), comove.Stale)
        await asyncio.wait_for(messages.aclose(), 60)

    monkeypatch.setattr(subscriber._Reader, "run", run)
    asyncio.run(leave())


def tracked(*sent, after=None):
    """What is shown of (link, message) pairs."""
    tracker = Tracker(1, 0, after, "a")
    for link in range(2):
        tracker.dialing(link, 0)
    return [each for link, message in sent
            for each in tracker.receive(link, parse_message(message), 0)]


def test_a_graph_is_given_up_once_every_publisher_has_passed_over_it():
    groups = [(link, result(VERSION + n, graph_pending=True)) for n in range(3) for link in (0, 1)]
    shown = tracked(*groups, (1, graph(VERSION + 2)), (0, graph(VERSION + 1)))
    assert [(each.version - VERSION, each.not_kept) for each in shown[3:]] == [
        (0, True), (1, False), (2, False)]


def test_a_graph_is_given_up_once_no_publisher_can_hold_it():
    shown = tracked(*((0, result(VERSION + n, graph_pending=True)) for n in range(MAX_AWAITED + 1)))
    assert shown[-2] == comove.Graph(VERSION, not_kept=True)


def test_the_step_is_the_streams():
    skip = {"type": "skipped", "from": VERSION + 10, "to": VERSION + 50, "reason": "not kept"}
    shown = tracked((0, {"type": "settings", "view": "a", "step": 10}), (0, skip), after=VERSION)
    assert shown == [comove.Skipped(VERSION + 10, VERSION + 50, "not kept")]


@pytest.mark.parametrize("form", [result, graph])
def test_disputed_groups_are_named(form):
    assert parse_message(form(VERSION, disputed=[7])).disputed == [7]


def test_views_on_one_connection_resume_and_go_stale_each_by_itself():
    def tagged(view, message):
        return {"for": view} | message

    outgoing = queue.Queue()
    shared = "b@user:ann"
    outgoing.put(tagged("a", result(VERSION + 1, step=600)))
    outgoing.put(tagged(shared, result(VERSION, step=600, view="b")))
    outgoing.put(tagged("a", {"type": "stale", "last_version": 0, "reason": "view not in force"}))
    with publisher(outgoing) as (cluster, connections):
        messages = comove.subscribe_many(cluster, ["a", shared], after={"a": VERSION})
        with contextlib.closing(messages):
            told = (each for each in messages if getattr(each[1], "reason", "") in
                    ("", "view not in force"))
            shown = [next(told) for _ in range(3)]
    assert [(view, type(message)) for view, message in shown] == [
        ("a", comove.Result), (shared, comove.Result), ("a", comove.Stale)]
    assert f"views=a,b%40user%3Aann&after={VERSION}," in connections[0].path


def test_a_turn_spent_on_a_skip_counts_towards_the_age_of_the_result_behind_it():
    outgoing = queue.Queue()
    outgoing.put(result(VERSION + 1200, step=600))
    with publisher(outgoing) as (cluster, _):
        with contextlib.closing(comove.subscribe(cluster, "a", after=VERSION)) as messages:
            next(each for each in messages if isinstance(each, comove.Skipped))
            time.sleep(2.1)
            behind = next(messages)
    assert behind.late and behind.age_ms >= 2100


def test_a_view_that_stops_is_called_stale_while_others_keep_the_caller_busy(monkeypatch):
    async def run(reader, link):
        async def say(view, message):
            await reader._news.put(lambda: reader._deliver(link, view, parse_message(message)))

        reader.serving.add(link)
        await reader._tell_all(Tracker.dialing, link, time.monotonic())
        await say("a", result(VERSION, step=600))
        await say("a", {"type": "stale", "last_version": VERSION, "reason": "view not in force"})
        for turn in range(100):
            await say("b", result(VERSION + turn, view="b"))
        await asyncio.sleep(3600)

    monkeypatch.setattr(subscriber._Reader, "run", run)
    cluster = comove.Cluster(publishers=(comove.Address("127.0.0.1", 1),))
    with contextlib.closing(comove.subscribe_many(cluster, ["a", "b"])) as messages:
        for view, message in messages:
            if isinstance(message, comove.Stale) and view == "a":
                break
            assert getattr(message, "version", 0) < VERSION + 99
            time.sleep(0.05)
    assert message.reason == "view not in force"
