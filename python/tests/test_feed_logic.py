"""The feed's parts that need no cluster."""

import random
from decimal import Decimal

import pytest

from comove.feed_pb2 import Receipt
from comove.outbox import BATCH_QUOTES, MAX_BATCH_QUOTES, TABLE_SYMBOLS, Marks, Outbox, Position
from comove.pulse import Basis, Pulse
from comove.values import to_cursor, to_nanos, to_time


def drain(outbox, position):
    return list(iter(lambda: outbox.next_batch(position), None))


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


@pytest.mark.parametrize("unit", [1, 10**3, 10**6, 10**12])
def test_a_time_in_another_unit_is_refused(unit):
    with pytest.raises(ValueError, match="nanoseconds"):
        to_time(1_773_153_300 * unit)


def test_a_cursor_is_bytes_text_or_a_number():
    assert [to_cursor(cursor) for cursor in (b"\0", "é", 0)] == [b"\0", "é".encode(), b"0"]
    for cursor in ("", b"x" * 4097, 1.5):
        with pytest.raises((ValueError, TypeError)):
            to_cursor(cursor)


@pytest.mark.parametrize("symbol", ["", "x" * 65, "a\nb", "\ud800", 600103])
def test_a_bad_symbol_uses_up_no_number(symbol):
    outbox = Outbox()
    with pytest.raises((ValueError, TypeError)):
        outbox.add(symbol, 1, 1, 1, b"cursor")
    assert outbox.sent == 0 and drain(outbox, Position()) == []


def test_a_new_connection_gets_the_symbols_the_unacknowledged_and_the_marks():
    outbox = Outbox()
    for number in range(BATCH_QUOTES + 5):
        outbox.add("NA", number, 1, 2)
    outbox.marks = Marks(heartbeat_ns=99, ends=True)
    assert [batch.ends for batch in drain(outbox, Position())] == [False, False, True]

    outbox.take_receipt(Receipt(through=BATCH_QUOTES))
    symbols, rest = drain(outbox, Position())
    assert symbols.new_symbols == ["NA"]
    assert (rest.first, len(rest.quotes.bid), rest.heartbeat_ns) == (BATCH_QUOTES + 1, 5, 99)

    outbox.take_receipt(Receipt(through=outbox.sent))
    (marks,) = drain(outbox, Position())
    assert (marks.first, marks.heartbeat_ns, marks.ends) == (outbox.sent + 1, 99, True)


def test_symbols_and_cursors_hold_through_churn():
    outbox, chance, sent = Outbox(), random.Random(1), []
    for size in [1, 9000, 1, MAX_BATCH_QUOTES, 1, 0, 30_000, 30_000, 1, *[60_000] * 5]:
        names = [f"S{chance.randrange(chance.choice([50, 10**9, 10**9]))}" for _ in range(size)]
        sent += names
        if size == 1:
            outbox.add(names[0], 1, 1, 1, b"%d" % len(sent))
        else:
            outbox.add_columns(names, [1] * size, [1] * size, [1] * size, b"%d" % len(sent))
    table, stored = [], []
    for batch in drain(outbox, Position()):
        table = ([] if batch.forgets_symbols else table) + list(batch.new_symbols)
        assert len(table) <= TABLE_SYMBOLS and len(batch.quotes.symbol) <= MAX_BATCH_QUOTES
        stored += [table[place] for place in batch.quotes.symbol]
        assert batch.cursor == (b"%d" % len(stored) if batch.quotes.symbol else b"")
    assert stored == sent and len(set(sent)) > TABLE_SYMBOLS


def test_each_symbol_of_the_largest_market_is_defined_once():
    outbox, ones = Outbox(), [1] * 8192
    for first in [*range(0, 131_072, 8192)] * 2:
        outbox.add_columns([f"S{first + i}" for i in range(8192)], ones, ones, ones)
    assert sum(len(batch.new_symbols) for batch in drain(outbox, Position())) == 131_072


def test_only_a_line_that_stamps_every_quote_vouches_for_its_clock():
    pulse = Pulse()
    assert pulse.is_idle(1) and not pulse.take_heartbeat(1, 10**9)
    pulse.note_quotes(1, Basis.CLOCK)
    assert [pulse.take_heartbeat(2, second * 10**9) for second in (2, 2, 3)] == [True, False, True]
    pulse.note_quotes(3, Basis.SOURCE)
    pulse.note_quotes(3, Basis.CLOCK)
    assert not pulse.take_heartbeat(4, 4 * 10**9)
    assert not pulse.is_idle(3.001) and pulse.is_idle(4)


def test_a_process_that_was_paused_lets_its_caller_catch_up_first():
    pulse = Pulse()
    pulse.beat(1)
    pulse.beat(4)
    assert not pulse.is_idle(4)
    pulse.beat(4.02)
    assert pulse.is_idle(4.02)
