"""Kafka for tests: librdkafka's mock cluster, or the brokers that COMOVE_KAFKA names."""

import ctypes
import json
import os
import uuid

import confluent_kafka
import pytest
from confluent_kafka.admin import AdminClient, NewTopic

REAL_BROKERS = os.environ.get("COMOVE_KAFKA")


class Topic:
    def __init__(self, brokers, name, compression="none"):
        self.brokers = brokers
        self.name = name
        self.url = f"kafka://{brokers}/{name}"
        self._producer = confluent_kafka.Producer({
            "bootstrap.servers": brokers, "enable.idempotence": True, "log_level": 0,
            "reconnect.backoff.max.ms": 200, "compression.type": compression,
        })

    def write(self, *messages, partition=0):
        for message in messages:
            value = json.dumps(message) if isinstance(message, dict) else message
            self._producer.produce(self.name, value, partition=partition)
        assert self._producer.flush(60) == 0

    def read(self, only=None):
        """The key and the value of each message, a partition at a time, or of `only` that one."""
        consumer = confluent_kafka.Consumer({
            "bootstrap.servers": self.brokers, "group.id": "test", "enable.auto.commit": False,
            "enable.partition.eof": True, "fetch.wait.max.ms": 5,
        })
        found = {n: [] for n in consumer.list_topics(self.name, 60).topics[self.name].partitions}
        consumer.assign([confluent_kafka.TopicPartition(self.name, n, 0) for n in found])
        for _ in found:
            while not (message := consumer.poll(60)).error():
                found[message.partition()].append((message.key(), message.value()))
        consumer.close()
        return [pair for n, pairs in found.items() if only in (None, n) for pair in pairs]


class MockKafka:
    """Its brokers listen on loopback, count from 1, and keep 5 MiB of each partition."""

    def __init__(self, brokers=1):
        self._library = library = ctypes.CDLL("librdkafka.so.1")
        library.rd_kafka_new.restype = library.rd_kafka_mock_cluster_new.restype = ctypes.c_void_p
        library.rd_kafka_mock_cluster_bootstraps.restype = ctypes.c_char_p
        self._client = ctypes.c_void_p(library.rd_kafka_new(0, None, None, ctypes.c_size_t(0)))
        self._cluster = ctypes.c_void_p(library.rd_kafka_mock_cluster_new(self._client, brokers))
        self.brokers = self.call("cluster_bootstraps").decode()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.call("cluster_destroy")
        self._library.rd_kafka_destroy(self._client)

    def call(self, name, *arguments):
        return getattr(self._library, f"rd_kafka_mock_{name}")(self._cluster, *arguments)

    def topic(self, partitions=1, name="quotes", compression="none"):
        self.call("topic_create", name.encode(), partitions, 1)
        return Topic(self.brokers, name, compression)


class RealKafka:
    brokers = REAL_BROKERS

    def topic(self, partitions=1, name="quotes"):
        name = f"comove-test-{name}-{uuid.uuid4().hex[:8]}"
        admin = AdminClient({"bootstrap.servers": self.brokers})
        admin.create_topics([NewTopic(name, partitions, 1)])[name].result()
        return Topic(self.brokers, name)


@pytest.fixture
def kafka():
    if REAL_BROKERS:
        yield RealKafka()
        return
    with MockKafka() as mock:
        yield mock
