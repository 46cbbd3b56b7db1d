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

from confluent_kafka import OFFSET_BEGINNING, Consumer, KafkaError, KafkaException, TopicPartition

import comove

cluster, brokers, topic = sys.argv[1:]
settings = {
    "bootstrap.servers": brokers,
    "group.id": "comove",
    "enable.auto.commit": False,
    "enable.partition.eof": True,
    "auto.offset.reset": "error",  # If Kafka has deleted what is still to be sent, stop and say so.
}


def relay(partition: int, feed: comove.Feed, offset: int) -> None:
    consumer = Consumer(settings)
    consumer.assign([TopicPartition(topic, partition, offset)])
    while True:
        if (message := consumer.poll(1)) is None:
            continue
        if error := message.error():
            if error.code() != KafkaError._PARTITION_EOF:
                raise KafkaException(error)
            feed.go_live()
            continue
        cursor = message.offset() + 1
        try:
            quote = json.loads(message.value())
            symbol, bid, ask, ts = (quote[key] for key in ("symbol", "bid", "ask", "ts"))
            if ask is None or ts is None:  # send() would take the bid, or the present time.
                raise ValueError("its ask or its ts is null")
            feed.send(symbol, bid, ask, time_ns=ts, cursor=cursor)
        except (KeyError, TypeError, ValueError) as fault:
            if message.value() is not None:  # A tombstone is no fault.
                logging.warning("partition %d, offset %d: %r", partition, cursor - 1, fault)
            feed.send_many([], [], cursor=cursor)


found = Consumer(settings).list_topics(topic, timeout=60).topics[topic]
if found.error:
    raise KafkaException(found.error)
# Every line is open before any sends, and is history until it has caught up with its partition. So
# no window closes on one partition's backlog before the others have passed it too.
feeds = {number: comove.Feed(cluster, f"{topic}-{number}", history=True)
         for number in found.partitions}
starts = [(number, feed, int(feed.stored_cursor() or OFFSET_BEGINNING))
          for number, feed in feeds.items()]
failures: queue.Queue[BaseException] = queue.Queue()
threading.excepthook = lambda failed: failures.put(failed.exc_value or failed.exc_type())
for start in starts:
    threading.Thread(target=relay, args=start, daemon=True).start()
raise failures.get()
