import pytest

from support.kafka import kafka  # noqa: F401
from support.kafka_broker import Broker
from support.nodes import NodeCluster


@pytest.fixture
def cluster(tmp_path):
    with NodeCluster(tmp_path, "window = 30\nmin_moves = 3") as running:
        yield running


@pytest.fixture
def broker():
    with Broker() as running:
        yield running
