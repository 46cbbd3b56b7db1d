"""A restore abandons a history. Its disks are set aside, and those who knew of it are told."""

import asyncio
import json
import random
import shutil
import signal
import subprocess
import time

import pytest
import websockets

import comove
from comove import Error, Feed
from support import json_lines, wait_for
from support.nodes import NodeCluster

START_NS = 1_700_000_000 * 10**9
GATEWAYS = "gateway-1", "gateway-2", "gateway-3"


@pytest.fixture
def cluster(tmp_path):
    with NodeCluster(tmp_path, "window = 30\nmin_moves = 3") as running:
        yield running


def store(cluster, symbol, count=1):
    with Feed(cluster.file, line=symbol.lower()) as feed:
        feed.send_many([symbol] * count, range(1, count + 1))


def symbols(cluster):
    return [row[1] for row in cluster.stored()]


def restart(cluster, name):
    cluster.stop_nodes(name)
    cluster.start_nodes(name)
    cluster.wait_for_gateways()


def back_up(cluster, copy):
    """Of the leader, which has all that was acknowledged."""
    name = wait_for(cluster.leader)
    cluster.stop_nodes(name)
    shutil.copytree(cluster.folder / name, cluster.folder / copy)
    cluster.start_nodes(name)
    cluster.wait_for_gateways()


def put_back(cluster, copy, name, *emptied):
    cluster.stop_nodes(name, *emptied)
    for each in (name, *emptied):
        shutil.rmtree(cluster.folder / each)
    shutil.copytree(cluster.folder / copy, cluster.folder / name)
    cluster.start_nodes(name, *emptied)
    if emptied:
        cluster.found()
        cluster.wait_for_gateways()


def await_refusal(cluster, name):
    wait_for(lambda: cluster.node(name)["state"] == "other log")


def start_empty(cluster, name):
    cluster.stop_nodes(name)
    shutil.rmtree(cluster.folder / name)
    cluster.start_nodes(name)
    cluster.wait_for_gateways()


def await_checkpoints(cluster):
    """A folder says that its entries are committed only once a checkpoint covers them."""
    began = time.time()

    def are_new():
        with Feed(cluster.file, line="idle") as feed:
            feed.flush()
        files = [cluster.folder / name / "checkpoint" for name in GATEWAYS]
        return all(file.exists() and file.stat().st_mtime > began + 1 for file in files)

    wait_for(are_new)


def replace(cluster, name, port):
    command = cluster.spawn("gateways", "replace", name, "127.0.0.1", "--port", port, "--wait", 60)
    assert "now lists" in command.stdout.readline()
    cluster.stop_nodes(name)
    cluster.start_nodes(name)
    assert command.wait(60) == 0
    cluster.wait_for_gateways()


def rows(numbers):
    return "".join(f"{n},{START_NS + n * 10**7},S{n % 7},{n}\n" for n in numbers)


def write(producer, text):
    producer.stdin.write(text)
    producer.stdin.flush()


def test_a_backup_of_the_abandoned_history_is_refused(cluster):
    store(cluster, "MON")
    back_up(cluster, "first")
    for _ in range(10):
        store(cluster, "TUE")
    await_checkpoints(cluster)
    back_up(cluster, "second")
    put_back(cluster, "first", *GATEWAYS)
    store(cluster, "WED")
    unlucky = next(name for name in GATEWAYS if name != cluster.leader())
    put_back(cluster, "second", unlucky)
    await_refusal(cluster, unlucky)
    assert symbols(cluster) == ["MON", "WED"]
    assert any(b"TUE" in file.read_bytes() for file in (cluster.folder / unlucky).glob("segment-*"))
    start_empty(cluster, unlucky)
    for name in GATEWAYS:
        restart(cluster, name)
        assert symbols(cluster) == ["MON", "WED"]


def test_such_a_backup_does_not_bring_back_its_change_of_gateways(cluster):
    first_file = cluster.file.read_text()
    back_up(cluster, "first")
    replace(cluster, "gateway-2", cluster.port + 6)
    await_checkpoints(cluster)
    back_up(cluster, "second")
    cluster.file.write_text(first_file)
    put_back(cluster, "first", *GATEWAYS)
    store(cluster, "WED")
    await_checkpoints(cluster)
    put_back(cluster, "second", "gateway-1")
    await_refusal(cluster, "gateway-1")
    assert symbols(cluster) == ["WED"]
    start_empty(cluster, "gateway-1")
    assert symbols(cluster) == ["WED"]


def test_producers_notice_though_the_abandoned_history_had_more_elections(cluster):
    piped = cluster.pipe("--line", "piped")
    write(piped, "ts,symbol,price\n")
    feed = Feed(cluster.file, line="python")
    back_up(cluster, "backup")
    for _ in range(4):
        restart(cluster, wait_for(cluster.leader))
    write(piped, f"{time.time_ns()},PIPED,1\n")
    feed.send("PYTHON", 1)
    feed.flush()
    wait_for(lambda: len(symbols(cluster)) == 2)
    put_back(cluster, "backup", *GATEWAYS)
    assert piped.wait(60) == 1
    with pytest.raises(Error):
        wait_for(lambda: feed.send("PYTHON", 1))


def test_a_twin_notices_though_another_has_gone_past_the_loss(cluster):
    piped = cluster.pipe("--twin", "day", "--numbered")
    write(piped, "number,ts,symbol,price\n" + rows(range(1, 11)))
    wait_for(lambda: len(symbols(cluster)) == 10)
    back_up(cluster, "backup")
    write(piped, rows(range(11, 21)))
    wait_for(lambda: len(symbols(cluster)) == 20)
    time.sleep(1)  # Its receipt is on the way.
    piped.send_signal(signal.SIGSTOP)
    put_back(cluster, "backup", *GATEWAYS)
    other = cluster.pipe("--twin", "day", "--numbered")
    write(other, "number,ts,symbol,price\n" + rows(range(21, 31)))
    wait_for(lambda: len(symbols(cluster)) == 20)
    piped.send_signal(signal.SIGCONT)
    assert "as by a restore" in piped.communicate(rows(range(21, 31)), timeout=60)[1]
    assert piped.returncode == 1


@pytest.mark.parametrize("twin", ["", "day"])
def test_an_idle_producer_notices_that_its_stored_cursor_is_lost(cluster, twin):
    def send(number):
        with Feed(cluster.file, twin=twin) as feed:
            feed.send("A", number, time_ns=START_NS + number, number=number if twin else None,
                      cursor=number)

    send(1)
    back_up(cluster, "backup")
    send(2)
    idle = Feed(cluster.file, twin=twin)
    assert idle.stored_cursor() == b"2"
    put_back(cluster, "backup", *GATEWAYS)
    with pytest.raises(Error, match="as by a restore"):
        wait_for(lambda: not idle.flush())


def open_lines(cluster):
    """None while no gateway leads."""
    leaders = [node for node in cluster.nodes("gateway") if node.get("leader")]
    return leaders[0].get("lines", []) if leaders else None


def test_an_idle_twin_of_the_command_notices_too(cluster):
    header = "number,ts,symbol,price\n"
    cluster.pipe("--twin", "day", "--numbered").communicate(header + rows([1]), timeout=60)
    back_up(cluster, "backup")
    cluster.pipe("--twin", "day", "--numbered").communicate(header + rows([2]), timeout=60)
    wait_for(lambda: open_lines(cluster) == [])
    idle = cluster.pipe("--twin", "day", "--numbered")
    write(idle, header)
    wait_for(lambda: open_lines(cluster))
    put_back(cluster, "backup", *GATEWAYS)
    assert idle.wait(60) == 1 and "as by a restore" in idle.stderr.read()


@pytest.mark.parametrize("loses_quotes", [False, True])
def test_a_python_twin_stops_only_if_its_own_quotes_are_lost(cluster, loses_quotes):
    feed = Feed(cluster.file, twin="day")

    def send(number):
        feed.send("A", number, time_ns=START_NS + number, number=number)
        feed.flush()

    send(1)
    back_up(cluster, "backup")
    store(cluster, "OTHER")
    if loses_quotes:
        send(2)
    put_back(cluster, "backup", *GATEWAYS)
    if loses_quotes:
        with pytest.raises(Error, match="as by a restore"):
            send(3)
    else:
        send(2)
        feed.close()
        assert symbols(cluster) == ["A", "A"]


@pytest.mark.parametrize("is_restored", [False, True])
def test_an_export_that_spans_a_restore_fails(cluster, is_restored):
    back_up(cluster, "backup")
    with Feed(cluster.file, line="lost") as feed:
        feed.send_many(["LOST"] * 10**6, [pow(7, n, 10**9 + 7) for n in range(10**6)])
    flags = "quotes", "--cluster", cluster.file
    export = cluster._launch("export", *flags, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    export.stdout.read(1000)
    if is_restored:
        put_back(cluster, "backup", *GATEWAYS)
    else:
        cluster.stop_nodes(*GATEWAYS)
        cluster.start_nodes(*GATEWAYS)
        cluster.wait_for_gateways()
    store(cluster, "AFTER")
    _, said = export.communicate(timeout=120)
    assert (export.returncode, "as by a restore" in said) == (int(is_restored), is_restored)


def test_a_restarted_publisher_shows_its_screens_that_there_was_a_restore(cluster):
    async def read_settings():
        url = f"ws://127.0.0.1:{cluster.port}/v1/stream?settings=true"
        async with websockets.connect(url) as socket:
            while (message := json.loads(await socket.recv()))["type"] != "settings":
                pass
            return message

    def log_after_restart():
        cluster.stop_nodes("publisher-1")
        cluster.start_nodes("publisher-1")
        wait_for(lambda: cluster.node("publisher-1")["pid"])
        return asyncio.run(asyncio.wait_for(read_settings(), 60))["log"]

    back_up(cluster, "backup")
    before = log_after_restart()
    assert log_after_restart() == before
    put_back(cluster, "backup", *GATEWAYS)
    assert log_after_restart() != before


def test_producers_find_gateways_that_a_restore_has_moved_back(cluster):
    first_file = cluster.file.read_text()
    piped = cluster.pipe("--line", "piped")
    write(piped, "ts,symbol,price\n")
    feed = Feed(cluster.file, line="python")
    back_up(cluster, "backup")
    for rank, name in enumerate(GATEWAYS):
        replace(cluster, name, cluster.port + 6 + rank)
    write(piped, f"{time.time_ns()},PIPED,1\n")
    feed.send("PYTHON", 1)
    feed.flush()
    wait_for(lambda: len(symbols(cluster)) == 2)
    cluster.file.write_text(first_file)
    put_back(cluster, "backup", *GATEWAYS)
    assert piped.wait(60) == 1
    with pytest.raises(Error):
        wait_for(lambda: feed.send("PYTHON", 1))


@pytest.mark.parametrize("client", ["watch", "python"])
@pytest.mark.parametrize("newest_is_the_same", [False, True])
def test_a_follower_with_a_position_is_told_which_results_are_void(
        cluster, client, newest_is_the_same):
    start = START_NS // 10**9

    def store_seconds(seconds, seed):
        chance = random.Random(seed)
        with Feed(cluster.file, line="history", every_version=True) as feed:
            for second in seconds:
                feed.send_many([*"ABC"], [100 + chance.random()] * 3,
                               times_ns=[START_NS + second * 10**9] * 3)

    def follow(count):
        """Each result's version, and each notice's as a negative number."""
        file = cluster.folder / "position"
        if client == "watch":
            flags = "--json", "--after", start, "--position", file, "--count", count
            return [each["version"] if each["type"] == "result" else -each["after"]
                    for each in json_lines(cluster.run("watch", *flags, timeout=60).stdout)
                    if each["type"] in ("result", "restored")]
        seen = []
        for each in comove.follow(cluster.file, after=start, position=file):
            if sum(version > 0 for version in seen) == count:
                return seen
            if isinstance(each, comove.Result | comove.Restored):
                seen.append(-each.after if isinstance(each, comove.Restored) else each.version)

    store_seconds(range(20), 1)
    assert follow(10) == list(range(start + 1, start + 11))
    back_up(cluster, "backup")
    store_seconds(range(20, 30), 2)
    assert follow(20) == list(range(start + 11, start + 31))
    if newest_is_the_same:  # Its window has none of the seconds that will differ.
        store_seconds(range(30, 70), 4)
        assert follow(40) == list(range(start + 31, start + 71))
    put_back(cluster, "backup", *GATEWAYS)
    store_seconds(range(20, 30), 3)
    store_seconds(range(30, 70), 4)
    store_seconds(range(70, 90), 5)
    notice, *again = follow(15)
    assert start + (0 if newest_is_the_same else 10) <= -notice <= start + 20
    assert again == list(range(1 - notice, 16 - notice))
