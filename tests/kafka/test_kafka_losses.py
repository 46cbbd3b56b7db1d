"""Every message is stored once, or `comove feed` stops and says which offsets it cannot have."""

import datetime
import json
import pathlib
import time

import pytest
from relays import START_NS, bids, failure_of, quote, quotes, relay, relay_until

from support import wait_for
from support.kafka_broker import PASSWORD, Broker
from support.nodes import NodeCluster


@pytest.mark.parametrize("count", [1, 5])
def test_a_log_that_is_cut_under_a_running_feed_stops_it(
    cluster: NodeCluster, broker: Broker, count: int
) -> None:
    broker.write(*quotes(1, 2, 3))
    process = relay(cluster, broker.url)
    wait_for(lambda: broker.empty_fetches)
    with broker.lock:
        broker.keep(0, 1)
        broker.write(*quotes(*range(10, 10 + count)))
    said = process.communicate(timeout=60)[1], failure_of(cluster, broker)
    assert all("offsets before 3 are not as they were read" in each for each in said)
    assert (process.returncode, bids(cluster)) == (1, [1, 2, 3])


@pytest.mark.parametrize("policy", ["delete", None])
def test_a_new_topic_with_a_marker_at_the_cursor_is_not_the_old(
    cluster: NodeCluster, broker: Broker, policy: str | None
) -> None:
    broker.policy = policy
    broker.write(*quotes(1, 2))
    relay_until(cluster, broker, [1, 2])
    broker.keep(0, 0)
    broker.transact(*quotes(7))
    broker.transact(*quotes(8))
    assert "made anew" in failure_of(cluster, broker) and bids(cluster) == [1, 2]


def test_markers_and_aborted_messages_are_no_loss_even_once_deleted(
    cluster: NodeCluster, broker: Broker
) -> None:
    broker.transact(*quotes(1, 2))
    broker.transact(*quotes(9), commits=False)
    broker.transact(*quotes(3))
    process = relay(cluster, broker.url)
    wait_for(lambda: broker.empty_fetches > 2 and len(bids(cluster)) == 3)
    broker.transact(*quotes(4))
    wait_for(lambda: broker.empty_fetches > 2 and len(bids(cluster)) == 4)
    process.terminate()
    assert "offsets" not in process.communicate(timeout=60)[1] and process.returncode == 0
    broker.keep(broker.end, broker.end)
    broker.transact(*quotes(5))
    assert "offsets" not in relay_until(cluster, broker, [1, 2, 3, 4, 5])


@pytest.mark.parametrize("compacted", [[2, 3], [1, 2, 3]])
def test_compaction_of_unread_messages_stops_it(
    cluster: NodeCluster, broker: Broker, compacted: list[int]
) -> None:
    broker.policy = "compact,delete"
    broker.write(*quotes(1, 2))
    relay_until(cluster, broker, [1, 2])
    broker.write(*quotes(3, 4, 5))
    for offset in compacted:
        del broker.batches[offset]
    assert "no offsets 2 to 3, which were not read" in failure_of(cluster, broker)
    assert "offsets 2 to 3" in relay_until(cluster, broker, [1, 2, 5], "--skip-lost")


def test_a_gap_that_may_be_compaction_is_warned_of(cluster: NodeCluster, broker: Broker) -> None:
    broker.policy = None
    broker.transact(*quotes(1))
    broker.transact(*quotes(2))
    assert "DescribeConfigs" in relay_until(cluster, broker, [1, 2])


def test_a_damaged_batch_is_not_stored(cluster: NodeCluster, broker: Broker) -> None:
    broker.write(*quotes(1, 5, 3))
    broker.batches[1] = broker.batches[1].replace(b'"bid": 5', b'"bid": 4')
    assert "offset 1 is in a damaged batch" in failure_of(cluster, broker)
    assert bids(cluster) == [1]
    relay_until(cluster, broker, [1, 3], "--skip-lost")


@pytest.mark.parametrize("flags", [[], ["--twin", "a"]])
def test_a_refused_quote_stops_it_and_is_sent_again(
    cluster: NodeCluster, broker: Broker, flags: list[str]
) -> None:
    ahead = quote(2) | {"ts": time.time_ns() + 3600 * 10**9}
    broker.write(*quotes(1), ahead, *quotes(3))
    for _ in range(2):
        assert "refused quotes of offsets 1 to 1" in failure_of(cluster, broker, *flags)
        assert bids(cluster) == [1, 3]
    # An hour is too long to wait, so the message is given a time that has come.
    with broker.lock:
        last = broker.batches[2]
        broker.keep(0, 1)
        broker.write(*quotes(2, 3, 4))
        broker.batches[2] = last
    relay_until(cluster, broker, [1, 3, 2, 4], *flags)
    broker.write(ahead, *quotes(5))
    said = relay_until(cluster, broker, [1, 3, 2, 4, 5], "--skip-bad-rows", *flags)
    assert "refused quotes of offsets 4 to 4" in said


def test_refused_quotes_are_not_sought_under_other_flags(
    cluster: NodeCluster, broker: Broker
) -> None:
    broker.write([quote(1, 0, "B"), quote(2) | {"ts": time.time_ns() + 3600 * 10**9}, quote(3, 1)])
    assert "offsets 0 to 0" in failure_of(cluster, broker)
    assert "now give other quotes" in failure_of(cluster, broker, "--where", "symbol=A")
    broker.write(*quotes(4))
    assert "skipped" in relay_until(cluster, broker, [1, 3, 4], "--skip-bad-rows")


def test_after_goes_by_the_quotes_times_in_later_runs_too(
    cluster: NodeCluster, broker: Broker
) -> None:
    start = START_NS // 10**9
    broker.write(b"too old to be read", stamp_ms=(start - 600) * 1000)
    for second, delay in (1, 3), (2, 3), (3, -3), (4, 0):
        broker.write(quote(second, second), stamp_ms=(start + second + delay) * 1000)
    relay_until(cluster, broker, [3, 4], "--after", start + 2)
    broker.write(*quotes(2, 5))
    relay_until(cluster, broker, [3, 4, 5])


@pytest.mark.parametrize("is_kept", [True, False])
@pytest.mark.parametrize("other", [
    {"type": "HEARTBEAT", "ts": START_NS}, {"symbol": "A", "bid": 9, "ask": 9},
    {"ts": START_NS, "symbol": "A", "halted": True},
])
def test_a_run_passes_over_at_its_start_what_the_last_would_have(
    cluster: NodeCluster, broker: Broker, other: object, is_kept: bool
) -> None:
    broker.write(*quotes(1), other, *quotes(2))
    relay_until(cluster, broker, [1, 2])
    broker.keep(0 if is_kept else broker.end, broker.end)
    broker.write(other, *quotes(3))
    relay_until(cluster, broker, [1, 2, 3])


def test_a_run_that_starts_at_a_trade_goes_on_with_quotes(
    cluster: NodeCluster, broker: Broker
) -> None:
    trade = {"ts": START_NS, "symbol": "A", "price": 9}
    broker.write(*quotes(1), trade)
    relay_until(cluster, broker, [1])
    broker.write(trade, *quotes(2))
    relay_until(cluster, broker, [1, 2])


def test_a_side_alone_is_asked_about_at_once_and_carried_over_a_restart(
    cluster: NodeCluster, broker: Broker
) -> None:
    def bid_alone(bid: int) -> object:
        return {"ts": START_NS + bid, "symbol": "A", "bid": bid}

    broker.write(quote(100, 0) | {"ask": 104}, bid_alone(101))
    assert "offset 1: " in (said := failure_of(cluster, broker)) and "--missing-side" in said
    relay_until(cluster, broker, [100, 101], "--missing-side", "unchanged")
    broker.write(bid_alone(102))
    relay_until(cluster, broker, [100, 101, 102], "--missing-side", "unchanged")
    assert {row[3] for row in cluster.stored()} == {"104"}


def test_a_side_outlasts_a_restart_however_many_messages_ago_it_came(
    cluster: NodeCluster, broker: Broker
) -> None:
    unchanged, others = ("--missing-side", "unchanged"), 160_000
    broker.write(quote(100, 0) | {"ask": 104})
    for _ in range(others // 1000):
        broker.write(*[quote(7, 1, "B")] * 1000)
    relay_until(cluster, broker, [100] + [7] * others, *unchanged)
    broker.write({"ts": quote(0, 2)["ts"], "symbol": "A", "bid": 101})
    relay_until(cluster, broker, [100] + [7] * others + [101], *unchanged)
    assert cluster.stored()[-1][3] == "104"


def test_a_topic_keeps_to_its_lines_kind_of_price(cluster: NodeCluster, broker: Broker) -> None:
    broker.write(*quotes(1))
    relay_until(cluster, broker, [1], "--prices", "traded")
    broker.write(*quotes(2))
    relay_until(cluster, broker, [1, 2])
    broker.write(*quotes(3))
    assert "the line has traded prices" in failure_of(cluster, broker, "--prices", "adjusted")
    relay_until(cluster, broker, [1, 2, 3], "--prices", "traded")


def test_rows_that_wait_in_a_repeated_hour_outlast_a_restart(
    cluster: NodeCluster, broker: Broker
) -> None:
    def row(clock: str, price: int) -> object:
        return {"time": f"2023-11-05 {clock}", "symbol": "A", "price": price}

    zone = "--zone", "America/New_York"
    broker.write(row("00:59:00", 1), row("01:30:00", 2), row("01:59:00", 3))
    relay_until(cluster, broker, [1], *zone)
    broker.write(row("01:00:00", 4))
    relay_until(cluster, broker, [1, 2, 3, 4], *zone)
    clocks = [datetime.datetime.fromtimestamp(int(each[0]) / 1e9, datetime.UTC).strftime("%H:%M")
              for each in cluster.stored()]
    assert clocks == ["04:59", "05:30", "05:59", "06:00"]


def test_a_stated_split_is_announced_once(cluster: NodeCluster, broker: Broker) -> None:
    def bar(day: int, close: int, split: int = 1) -> object:
        return {"ts": START_NS + day * 86400 * 10**9, "symbol": "A", "close": close, "split": split}

    def splits() -> list[str]:
        return [row[5] for row in cluster.stored() if len(row) > 5 and row[5]]

    for count, messages in (5, [bar(0, 100), bar(1, 100), bar(2, 50, 2), bar(3, 50)]), \
            (6, [bar(4, 50)]):
        broker.write(*messages)
        process = relay(cluster, broker.url, "--jumps", "rescale")
        wait_for(lambda: process.poll() is not None or len(cluster.stored()) == count)
        process.terminate()
        errors = process.communicate(timeout=60)[1]
        assert (process.returncode, splits()) == (0, ["2:1"]), errors


def test_lists_and_registries_prefixes_and_byte_order_marks_are_read(
    cluster: NodeCluster, broker: Broker
) -> None:
    prefixes = b"\0\0\0\0\7", bytes(8) + b"\7", b"\3\0" + bytes(range(16)), b"\xef\xbb\xbf"
    for number, prefix in enumerate(prefixes):
        pair = quotes(2 * number + 1, 2 * number + 2)
        broker.write(prefix + json.dumps(pair, indent=1).encode())
    broker.write(b"\0\0\0\0\7\2A\x80\1")
    assert "offset 4: has a schema registry's prefix" in failure_of(cluster, broker)
    assert bids(cluster) == list(range(1, 9))


def test_an_offset_is_a_cursor(cluster: NodeCluster, broker: Broker) -> None:
    broker.write(*quotes(1, 2, 3))
    cluster.pipe("--line", "quotes-0").communicate(f"ts,symbol,price\n{START_NS},A,9\n", timeout=60)
    cluster.run("retire", "quotes-0", "--cursor", 2)
    relay_until(cluster, broker, [9, 3])


def test_scram_signs_in_to_a_broker_as_strict_as_kafka_4(
    cluster: NodeCluster, broker: Broker, tmp_path: pathlib.Path
) -> None:
    (file := tmp_path / "properties").write_text(
        "security.protocol=sasl_plaintext\nsasl.mechanism=SCRAM-SHA-512\nsasl.username=comove\n"
        f"sasl.password={PASSWORD}\n")
    broker.write(*quotes(1))
    relay_until(cluster, broker, [1], "--kafka-properties", file)
