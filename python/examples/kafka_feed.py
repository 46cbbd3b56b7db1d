"""Relays a Kafka topic, a line for each partition. However it is stopped, each message is stored
once.

The offset is stored with the quotes, so Kafka's own committed offsets are not used. A message is
JSON such as {"ts": 1773153300000000000, "symbol": "APA", "bid": 21.1, "ask": 21.12}. Any other is
passed over with a warning. Restart this when the topic gains a partition.

Usage: python3 kafka_feed.py CLUSTER_FILE BROKERS TOPIC
"""

import json
import logging
import queue
import sys
import threading
import zlib

from confluent_kafka import (OFFSET_BEGINNING, Consumer, KafkaError, KafkaException, Message,
                             TopicPartition)

import comove

cluster, brokers, topic = sys.argv[1:]
settings = {
    "bootstrap.servers": brokers,
    "group.id": "comove",
    "enable.auto.commit": False,
    "enable.partition.eof": True,
    "auto.offset.reset": "error",  # If Kafka has deleted what is still to be sent, stop and say so.
}


def has_all(consumer: Consumer, partition: int, offset: int) -> bool:
    """Whether the partition's broker answers, and has nothing from `offset` on."""
    try:
        marks = consumer.get_watermark_offsets(TopicPartition(topic, partition), timeout=1)
    except KafkaException:
        return False
    return bool(marks and marks[1] <= offset)


def poll(consumer: Consumer, partition: int, offset: int, feed: comove.Feed) -> Message | None:
    """While the broker is away the line must not say that it is idle, so that results name it."""
    message = consumer.poll(1)
    if message is None:
        with feed.holding_quotes():
            while message is None and not has_all(consumer, partition, offset):
                message = consumer.poll(0.1)
    return message


def relay(partition: int, feed: comove.Feed, stored: str) -> None:
    """A cursor is the next offset, and a checksum of the message before it."""
    start = offset = int(stored.split()[0]) if stored else OFFSET_BEGINNING
    consumer, place = Consumer(settings), TopicPartition(topic, partition)
    is_checkable = " " in stored and consumer.get_watermark_offsets(place)[0] < start
    consumer.assign([TopicPartition(topic, partition, start - 1 if is_checkable else start)])
    while True:
        if (message := poll(consumer, partition, offset, feed)) is None:
            continue
        if error := message.error():
            if error.code() != KafkaError._PARTITION_EOF:
                raise KafkaException(error)
            offset = message.offset()
            if offset < start:
                raise ValueError(f"partition {partition} has lost messages that were relayed")
            feed.go_live()
            continue
        offset = message.offset() + 1
        cursor = f"{offset} {zlib.crc32(message.value() or b'')}"
        if offset <= start:
            if offset == start and cursor != stored:
                raise ValueError(f"partition {partition} is not the one that was relayed up to "
                                 f"offset {start}; a topic that is made anew needs a new name")
            continue
        try:
            quote = json.loads(message.value())
            symbol, bid, ask, ts = (quote[key] for key in ("symbol", "bid", "ask", "ts"))
            if ask is None or ts is None:  # send() would take the bid, or the present time.
                raise ValueError("its ask or its ts is null")
            feed.send(symbol, bid, ask, time_ns=ts, cursor=cursor)
        except (KeyError, RecursionError, TypeError, ValueError) as fault:
            if message.value() is not None:  # A tombstone is no fault.
                logging.warning("partition %d, offset %d: %r", partition, offset - 1, fault)
            feed.send_many([], [], cursor=cursor)


found = Consumer(settings).list_topics(topic, timeout=60).topics[topic]
if found.error:
    raise KafkaException(found.error)
# Every line is open before any sends, and is history until it has caught up with its partition. So
# no window closes on one partition's backlog before the others have passed it too.
feeds = {number: comove.Feed(cluster, f"{topic}-{number}", history=True)
         for number in found.partitions}
starts = [(number, feed, feed.stored_cursor().decode()) for number, feed in feeds.items()]
failures: queue.Queue[BaseException] = queue.Queue()
threading.excepthook = lambda failed: failures.put(failed.exc_value or failed.exc_type())
for start in starts:
    threading.Thread(target=relay, args=start, daemon=True).start()
raise failures.get()
