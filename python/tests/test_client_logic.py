from decimal import Decimal
from importlib.resources import files

import pytest

import comove
from comove.feed_pb2 import Receipt
from comove.outbox import BATCH_QUOTES, Cursor, Outbox, to_nanos
from comove.tracker import Tracker


def result(version):
    return comove.Result("default", version, 1, 0.5, False, 40, False, 0, 0, "", 1, [], [])


def drain(outbox, cursor):
    return list(iter(lambda: outbox.next_batch(cursor), None))


def test_the_package_is_marked_as_typed():
    assert files("comove").joinpath("py.typed").is_file()


@pytest.mark.parametrize(
    "price, nanos",
    [(0.29, 290_000_000), (7, 7 * 10**9), ("1.0000000019", 10**9 + 1),
     (Decimal("612345.67"), 612_345_670_000_000), (123456789.01, 123_456_789_010_000_000)],
)
def test_prices_are_exact(price, nanos):
    assert to_nanos(price) == nanos


@pytest.mark.parametrize("price", [float("nan"), float("inf"), "1,5", None, 1e10, "1e999999"])
def test_what_is_not_a_price_is_refused(price):
    with pytest.raises(ValueError, match="not a price"):
        to_nanos(price)


@pytest.mark.parametrize("symbol", ["", "x" * 65, "a\nb", "\ud800", 600103])
def test_a_bad_symbol_uses_up_no_number(symbol):
    outbox = Outbox()
    with pytest.raises((ValueError, TypeError)):
        outbox.add(symbol, 1, 1, 1)
    assert outbox.sent == 0 and drain(outbox, Cursor(0)) == []


def test_a_new_connection_gets_the_symbols_the_unacknowledged_and_the_marks():
    outbox = Outbox()
    for number in range(BATCH_QUOTES + 5):
        outbox.add("NA", number, 1, 2)
    outbox.heartbeat_ns, outbox.ending = 99, True
    assert [batch.ends for batch in drain(outbox, Cursor(0))] == [False, False, True]

    outbox.take_receipt(Receipt(through=BATCH_QUOTES))
    symbols, rest = drain(outbox, Cursor(BATCH_QUOTES))
    assert symbols.new_symbols == ["NA"]
    assert (rest.first, len(rest.quotes.bid), rest.heartbeat_ns) == (BATCH_QUOTES + 1, 5, 99)

    outbox.take_receipt(Receipt(through=outbox.sent))
    _, marks = drain(outbox, Cursor(0))
    assert (marks.first, marks.ends) == (outbox.sent + 1, True)


def test_each_version_is_covered_once_whatever_publishers_send():
    tracker = Tracker(1, now=0, after=100)
    assert tracker.take_result(result(100), 0, 0) == []
    assert tracker.take_result(result(101), 0, 0) == [result(101)]
    assert tracker.take_skip(comove.Skipped(99, 103, "slow")) == [comove.Skipped(102, 103, "slow")]
    assert tracker.take_result(result(103), 0, 0) == []
    gap, _ = tracker.take_result(result(106), 0, 0)
    assert (gap.first, gap.last) == (104, 105)


def test_a_result_that_lay_in_a_buffer_is_late_whatever_it_says():
    tracker = Tracker(1, now=0)
    assert tracker.take_result(result(1000), dialed=0, now=5)[0].late
    tracker.learn_time(1005, asked=5)
    assert tracker.take_result(result(1001), dialed=0, now=5)[0].age_ms == 4000
    assert not tracker.take_result(result(1006), dialed=0, now=6.05)[-1].late


def test_silence_is_announced_once():
    tracker = Tracker(1, now=0)
    tracker.take_result(result(7), 0, 0)
    assert tracker.check(1.9) == []
    assert tracker.check(2.1) == [comove.Stale(7, "no new version")]
    assert tracker.check(9) == []


def test_a_bad_cluster_file_is_named(tmp_path):
    (tmp_path / "cluster.toml").write_text("format = 2")
    with pytest.raises(comove.Error, match="cluster.toml: .*format = 1"):
        comove.Cluster.load(tmp_path / "cluster.toml")
