"""No quote is made of the part of a symbol's venues or sides that one partition has."""

import pytest
from relays import START_NS, bids, failure_of, quote, relay, relay_until

from support import wait_for


def at_venue(venue, bid, second, symbol="A"):
    return quote(bid, second, symbol) | {"ask": 200, "venue": venue}


def test_venues_in_two_partitions_stop_it_before_a_false_price(cluster, kafka):
    topic = kafka.topic(partitions=2)
    # X's bid is withdrawn far down the other partition, so 100 is not the best at second 3.
    topic.write(at_venue("X", 100, 1), at_venue("Y", 90, 3))
    topic.write(*[at_venue("X", 7, 0, "B")] * 20_000, at_venue("X", 80, 2), partition=1)
    for flags in [], ["--skip-lost"], ["--skip-bad-rows"]:
        assert "key the topic by symbol" in failure_of(cluster, topic, *flags)
        assert bids(cluster).count(100) <= 1


def test_sides_in_two_partitions_stop_it(cluster, kafka):
    topic = kafka.topic(partitions=2)
    for partition, side in enumerate(["bid", "ask"]):
        topic.write({"ts": START_NS, "symbol": "A", side: 5}, partition=partition)
    assert "key the topic by symbol" in failure_of(cluster, topic, "--missing-side", "unchanged")


@pytest.mark.parametrize("other", [at_venue("Y", 3, 2, "B"), at_venue("X", 3, 2)])
def test_partitions_may_share_venues_or_a_symbol_that_has_one(cluster, kafka, other):
    topic = kafka.topic(partitions=3)
    topic.write(at_venue("X", 1, 1), at_venue("X", 2, 3))
    topic.write(other, partition=1)
    process = relay(cluster, topic.url)
    wait_for(lambda: process.poll() is not None or len(bids(cluster)) == 3)
    assert sorted(bids(cluster)) == [1, 2, 3]


def test_a_symbol_moves_overnight_or_when_that_is_accepted(cluster, kafka):
    topic = kafka.topic(partitions=2)
    topic.write(at_venue("X", 1, 1), at_venue("Y", 2, 2))
    relay_until(cluster, topic, [1, 2])
    topic.write(at_venue("Y", 3, 3), partition=1)
    assert "--skip-lost if it has moved" in failure_of(cluster, topic)
    assert "from partition 0 to 1" in relay_until(cluster, topic, [1, 2, 3], "--skip-lost")
    topic.write(at_venue("X", 4, 4), partition=1)
    relay_until(cluster, topic, [1, 2, 3, 4])
    topic.write(at_venue("X", 5, 60_000))
    relay_until(cluster, topic, [1, 2, 3, 4, 5])


def test_producers_may_move_a_symbol_one_after_the_other(cluster, kafka):
    topic = kafka.topic(partitions=2)
    topic.write(at_venue("X", 1, 1), at_venue("X", 3, 3))
    topic.write(at_venue("Y", 2, 2), partition=1)
    assert "start again once" in failure_of(cluster, topic, "--skip-lost")
    # What shows the move to be over lies many batches further on.
    topic.write(*[at_venue("X", 7, 3, "B")] * 10_000, at_venue("X", 5, 5), partition=1)
    process = relay(cluster, topic.url, "--skip-lost")
    wait_for(lambda: process.poll() is not None or 5 in bids(cluster))
    process.terminate()
    assert "while it moves" in process.communicate(timeout=60)[1]
    topic.write(at_venue("Y", 6, 6), partition=1)
    process = relay(cluster, topic.url)
    wait_for(lambda: process.poll() is not None or 6 in bids(cluster))
    assert sorted(bid for bid in bids(cluster) if bid != 7) == [1, 2, 3, 5, 6]
