"""`comove feed kafka://...` against real nodes."""

import json
import random
import signal
import threading
import time

import pytest
from relays import START_NS, bids, failure_of, quote, relay, relay_until

from support import comove, wait_for
from support.kafka import MockKafka


def test_a_long_backlog_in_one_partition_makes_no_quote_late(cluster, kafka):
    topic = kafka.topic(partitions=3)
    topic.write(*(quote(1, second, "A") for second in range(60) for _ in range(500)))
    topic.write(None, *(quote(1, second, "B") for second in range(60)), partition=1)
    relay(cluster, topic.url)
    wait_for(lambda: sum(bool(row[4]) for row in cluster.stored()) == 60 * 501)
    assert {int(row[4]) - int(row[0]) // 10**9 for row in cluster.stored()} == {1}


@pytest.mark.parametrize("bad", ["{", "oops", json.dumps(quote("1x", 1))])
def test_a_bad_message_stops_it_at_its_offset_unless_it_is_skipped(cluster, kafka, bad):
    topic = kafka.topic(partitions=2)
    registered = b"\0\0\0\0\7" + json.dumps(quote(1, 0)).encode()
    topic.write(registered, json.dumps(quote(2, 0), indent=2), bad, quote(3, 2), bad, quote(4, 3),
                partition=1)
    for _ in range(2):
        assert "partition 1, offset 2: " in failure_of(cluster, topic)
        assert bids(cluster) == [1, 2]
    errors = relay_until(cluster, topic, [1, 2, 3, 4], "--skip-bad-rows")
    assert "offset 2: skipped" in errors and "offset 4: skipped" in errors


def test_a_null_or_a_message_that_is_nested_too_deeply_stores_nothing(cluster, kafka):
    topic = kafka.topic()
    nulls = [quote(2) | {field: None} for field in quote(2)]
    topic.write(quote(1), *nulls, '{"a":' + "[" * 100_000, quote(3))
    errors = relay_until(cluster, topic, [1, 3], "--skip-bad-rows")
    assert all(f"a row with no {part}" in errors for part in ("time", "symbol", "price"))


def test_messages_without_a_time_are_refused_as_that(cluster, kafka):
    topic = kafka.topic()
    topic.write({"symbol": "A", "price": 5})
    assert "found no time among the fields symbol, price" in failure_of(cluster, topic)


def test_a_csv_message_is_stored_whole_or_not_at_all(cluster, kafka):
    topic = kafka.topic()
    topic.write("1700000000,A,1,1", "1700000001,A,2,2\r\n1700000002,A,3,3\r\n",
                "1700000003,A,4,4\n1700000004,A,5x,5")
    assert "--header" in failure_of(cluster, topic)
    assert "offset 2: " in failure_of(cluster, topic, "--header", "ts,symbol,bid,ask")
    assert bids(cluster) == [1, 2, 3]


def test_a_message_may_have_more_quotes_than_a_cursor_covers(cluster, kafka):
    topic = kafka.topic()
    rows = "".join(f"1700000000,A,{1 + row % 7}\n" for row in range(66_000))
    wanted = [1 + row % 7 for row in range(66_000)]
    for count in 1, 2:
        topic.write(rows)
        relay_until(cluster, topic, wanted * count, "--header", "ts,symbol,price")


def test_messages_with_no_symbol_are_refused(cluster, kafka):
    topic = kafka.topic()
    topic.write({"ts": START_NS, "papier": "A", "bid": 1, "ask": 1})
    assert "--symbol-column" in failure_of(cluster, topic)
    relay_until(cluster, topic, [1], "--symbol-column", "papier")


def test_wrong_flags_skip_nothing_for_good(cluster, kafka):
    topic = kafka.topic()
    topic.write({"kind": "hello"},
                {"kind": "quote", "data": {"ts": START_NS, "symbol": "A", "b": 1}})
    wrong = relay(cluster, topic.url, "--skip-bad-rows")
    assert any("offset 1: skipped" in line for line in wrong.stderr)
    wrong.terminate()
    wrong.wait(60)
    relay_until(cluster, topic, [1], "--where", "kind=quote", "--time-column", "data.ts",
                "--symbol-column", "data.symbol", "--price-column", "data.b")


def test_a_second_process_stands_by(cluster, kafka):
    topic = kafka.topic(partitions=2)
    first, second = (relay(cluster, topic.url, "--twin", "a") for _ in range(2))
    for process in first, second:
        assert any("reading 2 partitions" in line for line in process.stderr)
    topic.write(quote(1), None, quote(2))
    wait_for(lambda: len(bids(cluster)) == 2)
    first.kill()
    topic.write(None, quote(3))
    wait_for(lambda: len(bids(cluster)) == 3)
    second.kill()
    topic.write(None, quote(4))
    relay_until(cluster, topic, [1, 2, 3, 4], "--twin", "a")


def test_offsets_that_kafka_has_deleted_are_an_error(cluster):
    with MockKafka() as kafka:
        topic = kafka.topic()
        topic.write(quote(1, 0))
        relay_until(cluster, topic, [1])
        topic.write(quote(2, 1))
        for _ in range(7):
            topic.write(" " * 900_000)
        topic.write(quote(3, 2))
        assert "has deleted offsets 1 to " in failure_of(cluster, topic)
        relay_until(cluster, topic, [1, 3], "--skip-lost")


@pytest.mark.parametrize("count", [1, 3])
def test_a_topic_that_was_made_anew_is_refused(cluster, count):
    with MockKafka() as old, MockKafka() as new:
        topic, other = old.topic(), new.topic()
        topic.write(quote(1, 0), quote(2, 1))
        relay_until(cluster, topic, [1, 2])
        other.write(*[quote(7, 2)] * count)
        assert "made anew" in failure_of(cluster, other)
        assert bids(cluster) == [1, 2]


def test_a_new_partition_is_picked_up(cluster):
    # The mock cannot add one, so a second mock with more takes the first one's place.
    with MockKafka() as small, MockKafka() as large:
        small.topic(partitions=1)
        large.topic(partitions=2).write(quote(1), partition=1)
        large.call("broker_set_down", 1)
        process = relay(cluster, f"kafka://{small.brokers},{large.brokers}/quotes")
        assert any("reading 1 partition" in line for line in process.stderr)
        small.call("broker_set_down", 1)
        large.call("broker_set_up", 1)
        wait_for(lambda: bids(cluster) == [1])


def test_results_name_a_partition_whose_broker_is_away_and_no_idle_one(cluster):
    def missing():
        return (cluster.latest() or {}).get("missing_lines")

    with MockKafka(brokers=2) as kafka:
        topic = kafka.topic(partitions=2)
        for partition in 0, 1:
            kafka.call("partition_set_leader", b"quotes", partition, partition + 1)
            # A quote that is only a second old would give its line that lag for good.
            topic.write(quote(1) | {"ts": time.time_ns() - 30 * 10**9}, partition=partition)
        relay(cluster, topic.url)
        wait_for(lambda: len(bids(cluster)) == 2)
        cluster.spawn("gen", "--profile", "small", "--history", 0)
        wait_for(lambda: missing() == [])
        kafka.call("broker_set_down", 2)
        wait_for(lambda: missing() == ["quotes-1"])
        kafka.call("broker_set_up", 2)
        wait_for(lambda: missing() == [])


def test_each_message_is_stored_once_through_kills_of_every_side(cluster):
    chance, done = random.Random(1), threading.Event()

    def produce(topic):
        for first in range(1, 10**9, 50):
            topic.write(*map(quote, range(first, first + 50)), partition=first // 50 % 3)
            if done.wait(0.02):
                return

    with MockKafka(brokers=3) as kafka:
        # Plain messages would outgrow what the mock keeps if the faults took 80 s.
        topic = kafka.topic(partitions=3, compression="gzip")
        producer = threading.Thread(target=produce, args=[topic], daemon=True)
        producer.start()
        process = cluster.spawn("feed", topic.url)
        try:
            for fault in ["feed", "leader", "broker", "fenced", "gateways"] * 3:
                time.sleep(chance.uniform(0.1, 0.6))
                if fault == "broker":
                    lost, heir = chance.sample([1, 2, 3], 2)
                    kafka.call("broker_set_down", lost)
                    kafka.call("partition_set_leader", b"quotes", chance.randrange(3), heir)
                    time.sleep(0.2)
                    kafka.call("broker_set_up", lost)
                elif fault in ("feed", "fenced"):
                    process.send_signal(signal.SIGKILL if fault == "feed" else signal.SIGSTOP)
                    old, process = process, cluster.spawn("feed", topic.url)
                    time.sleep(0.3)
                    if fault == "fenced":
                        count = len(bids(cluster))
                        wait_for(lambda: len(bids(cluster)) > count + 500)
                    old.send_signal(signal.SIGCONT)
                else:
                    lead = [wait_for(cluster.leader)]
                    names = lead if fault == "leader" else cluster.names("gateway")
                    cluster.stop_nodes(*names, how=signal.SIGKILL)
                    cluster.start_nodes(*names)
                    cluster.wait_for_gateways()
        finally:
            done.set()
            producer.join()
        written = sorted(json.loads(value)["bid"] for _, value in topic.read())
        wait_for(lambda: len(bids(cluster)) >= len(written))
        assert len(written) > 1000 and sorted(bids(cluster)) == written


@pytest.mark.parametrize(("url", "properties", "cause"), [
    ("kafka://quotes", "", "kafka://HOST:PORT"),
    ("kafka://127.0.0.1:1/quotes", "\ufeff# ours\r\nsasl.pasword = secret\r\n", "properties:2: No"),
    ("kafka://127.0.0.1:1/quotes", "security.protocol=ssl\nssl.ca.location=/none", "ssl.ca."),
])
def test_a_mistake_in_the_address_or_the_properties_is_named(cluster, url, properties, cause):
    (file := cluster.folder / "properties").write_text(properties)
    done = comove("feed", url, "--kafka-properties", file, "--cluster", cluster.file, check=False)
    assert done.returncode == 1 and cause in done.stderr and "secret" not in done.stderr
