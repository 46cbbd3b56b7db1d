"""Relays one partition of a Kafka topic. However it is stopped, each message is stored once.

The offset is stored with the quotes, so Kafka's own committed offsets are not used. A message is
JSON such as {"ts": 1773153300000000000, "symbol": "APA", "bid": 21.1, "ask": 21.12}.

Usage: python3 kafka_feed.py CLUSTER_FILE BROKERS TOPIC PARTITION
"""

import json
import sys

from confluent_kafka import OFFSET_BEGINNING, Consumer, KafkaException, TopicPartition

import comove

cluster, brokers, topic, partition = sys.argv[1:]
consumer = Consumer({
    "bootstrap.servers": brokers,
    "group.id": "comove",
    "enable.auto.commit": False,
    "auto.offset.reset": "error",  # If Kafka has deleted what is still to be sent, stop and say so.
})
with comove.Feed(cluster, line=f"{topic}-{partition}") as feed:
    offset = int(feed.stored_cursor() or OFFSET_BEGINNING)
    consumer.assign([TopicPartition(topic, int(partition), offset)])
    while True:
        if (message := consumer.poll(1)) is None:
            continue
        if message.error():
            raise KafkaException(message.error())
        quote = json.loads(message.value())
        feed.send(quote["symbol"], quote["bid"], quote["ask"],
                  time_ns=quote["ts"], cursor=message.offset() + 1)
