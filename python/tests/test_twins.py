"""Twin producers, in Python and as `comove feed --follow`, and runs that follow one another."""

import json
import subprocess

import pytest

from comove import Error, Feed
from comove.twin_numbers import TwinNumbers
from support import BINARY, wait_for
from support.faithful import short_window_cluster

SECOND = 10**9
START_NS = 1_700_000_000 * SECOND


@pytest.fixture
def cluster(tmp_path):
    with short_window_cluster(tmp_path) as running:
        yield running


def time_ns(number):
    return START_NS + number * 10**7


def send(feed, numbers):
    """Each quote's price is its number."""
    feed.send_many([f"S{n % 7}" for n in numbers], numbers, times_ns=map(time_ns, numbers),
                   numbers=numbers)


def stored(cluster):
    rows = cluster.run("export", "quotes").stdout.splitlines()[1:]
    return [int(float(row.split(",")[2])) for row in rows]


def follow(cluster, numbers, *flags):
    rows = "".join(f"{n},{time_ns(n)},S{n % 7},{n}\n" for n in numbers)
    command = [BINARY, "feed", "-", "--follow", "--cluster", cluster.file, "--twin", "day", *flags]
    return subprocess.run(command, input=f"seq,ts,symbol,price\n{rows}", text=True,
                          capture_output=True, timeout=60)


def test_twins_that_are_ahead_and_behind_store_each_quote_once(cluster):
    numbers = range(1_000, 70_000, 3)
    with Feed(cluster.file, twin="day") as one, Feed(cluster.file, twin="day") as other:
        send(one, numbers[:100])
        one.flush()
        send(other, numbers[15_000:])
        for number in numbers[100:15_001]:
            one.send(f"S{number % 7}", number, time_ns=time_ns(number), number=number)
        assert other.flush().acked == len(numbers) - 15_000
        with Feed(cluster.file, twin="day") as third:
            assert third.stored_number() == numbers[-1]
            send(third, numbers)
    assert third.totals().acked == len(numbers)
    assert stored(cluster) == list(numbers)


def test_what_one_twin_has_missed_comes_from_the_other(cluster):
    with Feed(cluster.file, twin="day") as one, Feed(cluster.file, twin="day") as other:
        other.stored_number()
        send(one, range(1, 10))
        one.note_gap()
        send(one, range(20, 30))
        send(other, range(1, 25))
    assert stored(cluster) == list(range(1, 30))


def test_quotes_that_the_line_went_on_without_are_stored_when_they_come(cluster):
    with Feed(cluster.file, twin="day") as one:
        send(one, range(50, 60))
    with Feed(cluster.file, twin="day") as other:
        send(other, range(40, 70))
    assert (other.totals().acked, other.totals().refused) == (30, 0)
    assert sorted(stored(cluster)) == list(range(40, 70))


def test_a_twin_far_behind_fills_what_the_other_lost_unawares(cluster):
    numbers = range(1, 600_000, 2)
    for own in ([n for n in numbers if n != 51], numbers):
        with Feed(cluster.file, twin="day") as twin:
            send(twin, own)
        assert twin.totals().acked == len(own)
    assert sorted(stored(cluster)) == list(numbers)


def test_each_twin_is_told_of_its_own_refusals_and_the_other_may_fill_them(cluster):
    for spoilt in ({3, 4, 8}, {4}):
        with Feed(cluster.file, twin="day") as twin:
            for n in range(1, 10):
                twin.send(f"S{n % 7}", n, time_ns=4 * 10**18 if n in spoilt else time_ns(n),
                          number=n)
        assert (twin.totals().acked, twin.totals().refused) == (9 - len(spoilt), len(spoilt))
    assert stored(cluster) == [1, 2, 5, 6, 7, 9, 3, 8]


def test_thousands_of_refusals_are_counted_exactly(cluster):
    with Feed(cluster.file, twin="day") as twin:
        for n in range(1, 100_001):
            twin.send("S", n, time_ns=4 * 10**18 if n % 50 == 0 else time_ns(n), number=n)
    assert (twin.totals().acked, twin.totals().refused) == (98_000, 2000)


def test_a_pipe_fills_the_row_that_another_lost(cluster):
    assert follow(cluster, [n for n in range(1, 21) if n != 8], "--numbered").returncode == 0
    assert follow(cluster, range(1, 21), "--numbered").returncode == 0
    assert sorted(stored(cluster)) == list(range(1, 21))


def test_twins_that_return_to_a_retired_line_store_nothing_twice(cluster):
    assert follow(cluster, range(1, 1001), "--numbered").returncode == 0
    cluster.run("retire", "default")
    assert follow(cluster, range(1, 1011), "--numbered").returncode == 0
    assert stored(cluster) == list(range(1, 1011))


def test_a_twin_that_differs_gets_an_error_even_after_the_other_has_gone(cluster):
    def expect_to_differ_at(number):
        with pytest.raises(Error, match=f"differ at number {number}"):
            with Feed(cluster.file, twin="day") as other:
                other.send(f"S{number % 7}", number + 0.01, time_ns=time_ns(number), number=number)

    with Feed(cluster.file, twin="day") as one:
        send(one, range(1, 10))
        one.flush()
        expect_to_differ_at(5)
        send(one, range(10, 20))
    expect_to_differ_at(15)
    assert stored(cluster) == list(range(1, 20))


def test_a_later_leader_notices_one_price_of_a_twin_that_sends_only_a_part(cluster):
    assert follow(cluster, range(1, 201), "--numbered").returncode == 0
    cluster.stop()
    cluster.start()
    for number in 150, 151, 152:
        with pytest.raises(Error, match=f"differ at number {number}:"):
            with Feed(cluster.file, twin="day") as other:
                send(other, range(149, number))
                other.send(f"S{number % 7}", 999, time_ns=time_ns(number), number=number)
    assert follow(cluster, range(149, 201), "--numbered").returncode == 0


@pytest.mark.parametrize("call, named", [(Feed.resume, []), (Feed.stored_number, ["default"])])
def test_only_a_twin_that_resumes_vouches_for_the_numbers_before_its_first(cluster, call, named):
    for seconds in range(1, 6), range(6, 11):
        with Feed(cluster.file, twin="day", every_version=True) as twin:
            assert call(twin) == (seconds[0] - 1) ** 2
            for n in seconds:
                twin.send("A", n, time_ns=START_NS + n * SECOND, number=n * n)
    path = f"/v1/results/{START_NS // SECOND + 11}"
    wait_for(lambda: cluster.get(path)[0] == 200)
    assert json.loads(cluster.get(path)[1])["missing_lines"] == named


def test_a_twin_that_resumes_knows_where_it_stands_before_its_first_quote():
    numbers = TwinNumbers()
    numbers.resume_after(7)
    assert numbers.next == 8
    numbers.note_gap()
    assert numbers.next == 0


def test_a_twin_that_is_misused_says_how_and_takes_nothing(cluster):
    with Feed(cluster.file, twin="day") as twin, Feed(cluster.file, line="plain") as plain:
        send(twin, [7])
        for feed, options, text in (
            (twin, {"number": 8}, "number and time"),
            (twin, {"time_ns": START_NS}, "number and time"),
            (twin, {"time_ns": START_NS, "number": 7}, "7 follows 7"),
            (plain, {"number": 1}, "only a twin"),
        ):
            with pytest.raises(ValueError, match=text):
                feed.send("A", 1, **options)
    assert stored(cluster) == [7]


def test_a_pipe_of_numbered_rows_is_the_twin_of_a_program(cluster):
    with Feed(cluster.file, twin="day") as feed:
        send(feed, range(2, 500, 2))
        feed.flush()
        assert follow(cluster, range(300, 900, 2), "--numbered").returncode == 0
        counted = follow(cluster, range(300, 900, 2))
        assert counted.returncode == 1 and "twins" in counted.stderr
        disordered = follow(cluster, [900, 899], "--numbered")
        assert disordered.returncode == 1 and ":3: the rows' numbers" in disordered.stderr
    assert stored(cluster)[:449] == list(range(2, 900, 2))


def test_a_second_run_with_nothing_to_send_lets_the_results_go_on(cluster):
    first = Feed(cluster.file, every_version=True)
    times = range(START_NS, START_NS + 2_000 * SECOND, SECOND // 2)
    first.send_many([f"S{n % 2}" for n in range(len(times))], range(1, len(times) + 1),
                    times_ns=times)
    first.flush()
    first.close()
    Feed(cluster.file, every_version=True).finish()
    wait_for(lambda: all(node["version"] == 1_700_002_000 for node in cluster.nodes("gateway")))
