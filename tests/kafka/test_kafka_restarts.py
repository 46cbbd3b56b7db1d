"""A run of `comove feed kafka://...` goes on as the last would have."""

import json
import time
import zlib

import pytest
from relays import START_NS, bids, failure_of, quote, quotes, relay, relay_until

from support import wait_for
from support.kafka import MockKafka

START = START_NS // 10**9


def relay_all(cluster, broker, *flags):
    """Stops it once it has been told twice that there is no more."""
    broker.empty_fetches = 0
    process = relay(cluster, broker.url, *flags)
    wait_for(lambda: process.poll() is not None or broker.empty_fetches > 2)
    process.terminate()
    errors = process.communicate(timeout=60)[1]
    assert process.returncode == 0, errors


def set_cursor(cluster, text):
    cluster.pipe("--line", "quotes-0").communicate(f"ts,symbol,price\n{START_NS},A,9\n", timeout=60)
    cluster.run("retire", "quotes-0", "--cursor", text)


@pytest.mark.parametrize("flags", [[], ["--twin", "a"], ["--twin", "a", "--skip-bad-rows"]])
def test_after_holds_for_a_partition_that_has_had_no_quote(cluster, broker, flags):
    broker.write(*quotes(1, 2), stamp_ms=START * 1000)
    relay_all(cluster, broker, "--after", START + 600, *flags)
    broker.write(*quotes(599, 601))
    relay_until(cluster, broker, [601], *flags)


def test_a_wrong_after_can_be_put_right_until_the_first_quote(cluster, broker):
    broker.write(*quotes(1, 2), stamp_ms=START * 1000)
    relay_all(cluster, broker, "--after", START + 600)
    relay_until(cluster, broker, [2], "--after", START + 1)


def test_a_partition_that_has_had_no_quote_tells_of_deleted_ones(cluster, broker):
    relay_all(cluster, broker)
    broker.write(*quotes(1, 2, 3))
    broker.keep(2, 3)
    assert "has deleted offsets 0 to 1" in failure_of(cluster, broker)
    relay_until(cluster, broker, [3], "--skip-lost")


def test_a_new_partition_takes_after_from_the_others(cluster):
    with MockKafka() as small, MockKafka() as large:
        process = relay(cluster, small.topic().url, "--after", START + 5)
        assert any("reading 1 partition" in line for line in process.stderr)
        process.terminate()
        process.wait(60)
        topic = large.topic(partitions=2)
        process = relay(cluster, topic.url)
        assert any("reading 2 partitions" in line for line in process.stderr)
        topic.write(*quotes(4, 6), partition=1)
        assert wait_for(lambda: bids(cluster)) == [6]


def test_it_goes_on_from_the_cursor_of_the_relay_of_0_7_0(cluster, broker):
    trade = {"ts": START_NS, "symbol": "A", "price": 7}
    broker.write(*quotes(1), trade, trade, *quotes(2))
    set_cursor(cluster, f"2 {zlib.crc32(json.dumps(trade).encode())}")
    relay_until(cluster, broker, [9, 2], "--skip-bad-rows")


def test_that_cursor_does_not_fit_another_topic(cluster, broker):
    broker.write(*quotes(1, 2, 3))
    set_cursor(cluster, f"2 {zlib.crc32(b'another message')}")
    assert "made anew" in failure_of(cluster, broker, "--skip-bad-rows")


@pytest.mark.parametrize("is_kept", [True, False])
def test_a_restart_reads_the_same_fields(cluster, broker, is_kept):
    def trade(price, **more):
        return {"time": START + price, "ticker": "A", "price": price} | more

    optional = {"mid": 50, "symbol": "B", "ts": START}
    broker.write(trade(1), trade(2, **optional))
    relay_until(cluster, broker, [1, 2])
    broker.keep(0 if is_kept else broker.end, broker.end)
    broker.write(trade(3, **optional), trade(4))
    relay_until(cluster, broker, [1, 2, 3, 4])
    assert {(row[1], int(row[0]) - START_NS) for row in cluster.stored()} == {
        ("A", second * 10**9) for second in (1, 2, 3, 4)}


def test_a_trade_is_no_quote_once_the_last_quote_is_deleted(cluster, broker):
    broker.write(*quotes(1))
    relay_until(cluster, broker, [1])
    broker.keep(broker.end, broker.end)
    broker.write({"ts": time.time_ns(), "symbol": "A", "price": 9}, quote(2))
    relay_until(cluster, broker, [1, 2])


def test_a_cursor_with_no_shape_does_not_settle_between_two_prices(cluster, broker):
    def trade(price, **more):
        return {"ts": START + price, "symbol": "A", "price": price} | more

    broker.write(trade(1), trade(2, mid=2))
    set_cursor(cluster, "1")
    relay_until(cluster, broker, [9, 2])
    broker.write(trade(3))
    assert "give --price-column" in failure_of(cluster, broker)
    relay_until(cluster, broker, [9, 2, 3], "--price-column", "price")


@pytest.mark.parametrize("symbol, name", [("symbol", "B"), ("papier", "B"), ("papier", "PING")])
def test_a_partition_of_unknown_prices_waits_for_its_flags(cluster, kafka, symbol, name):
    topic = kafka.topic(partitions=2)
    topic.write({"ts": START + 7, symbol: name, "kauf": 7, "verk": 8, "seq": 1}, partition=1)
    process = relay(cluster, topic.url)
    assert any("skipped" in line for line in process.stderr)
    for second in 1, 2, 3:
        topic.write(quote(second))
        wait_for(lambda last=second: last in bids(cluster))
    process.terminate()
    process.wait(60)
    relay_until(cluster, topic, [1, 2, 3, 7], "--bid-column", "kauf", "--ask-column", "verk",
                "--symbol-column", symbol)


@pytest.mark.parametrize("message", [
    {"type": "ping", "seq": 7}, {"op": "pong", "id": 7}, {"status": "ok", "seq_no": 7},
    {"type": "keep-alive", "node": "fh2"},
])
def test_a_partition_of_numbered_heartbeats_moves_its_cursor(cluster, kafka, message):
    topic = kafka.topic(partitions=2)
    topic.write(*[message] * 77, partition=1)
    topic.write(quote(1))
    relay(cluster, topic.url)
    # A cursor begins with the next offset and the last.
    wait_for(lambda: any(b"77 76 " in file.read_bytes()
                         for file in cluster.folder.glob("gateway-?/segment-*")))
