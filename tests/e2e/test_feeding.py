"""`gen` and `feed` against a running cluster."""

import signal
import time

import pytest

from support import LocalCluster, comove, json_lines, wait_for
from support.planned import PlannedCluster

SMALL = ("--profile", "small", "--json")


@pytest.fixture
def cluster(tmp_path):
    with LocalCluster(tmp_path / "cluster", "--threshold", 0.4, "--searchers", 1) as running:
        yield running


def stored_quotes(cluster):
    rows = cluster.run("export", "quotes").stdout.splitlines()[1:]
    return [row.split(",")[:4] for row in rows]


def as_numbers(quotes, shift_s=0):
    return sorted((int(ts) + shift_s * 10**9, symbol, float(bid), float(ask))
                  for ts, symbol, bid, ask in quotes)


def written_quotes(*flags):
    rows = comove("gen", *SMALL, *flags, "--out", "-").stdout.splitlines()[1:]
    return [row.split(",") for row in rows]


def result_from(cluster, version):
    return wait_for(lambda: (last := cluster.latest()) and last["version"] >= version and last)


def test_the_parts_of_a_market_add_up_to_its_file(tmp_path):
    # Undeclared, a part that starts a moment late finds its history sealed already.
    lines = [word for part in (1, 2, 3) for word in ("--line", f"part-{part}")]
    with LocalCluster(tmp_path, "--searchers", 1, *lines) as cluster:
        flags = ("--start", int(time.time()), "--seconds", 2, "--history", 30)
        parts = [cluster.spawn("gen", *SMALL, *flags, "--part", f"{i}/3") for i in (1, 2, 3)]
        acked = sum(json_lines(part.communicate(timeout=60)[0])[0]["acked"] for part in parts)
        expected = written_quotes(*flags)
        assert acked == len(expected)
        assert as_numbers(stored_quotes(cluster)) == as_numbers(expected)


def test_a_file_is_shifted_to_now_and_paced(cluster, tmp_path):
    flags = ("--start", 1_700_000_000, "--seconds", 3, "--history", 10)
    comove("gen", *SMALL, *flags, "--out", tmp_path / "quotes.csv.gz")
    done = cluster.run("feed", tmp_path / "quotes.csv.gz", "--live-from", 1_700_000_000, "--json")
    (totals,) = json_lines(done.stdout)
    expected = as_numbers(written_quotes(*flags), totals["shift_s"])
    assert time.time_ns() > expected[-1][0]
    assert totals["acked"] == len(expected)
    assert as_numbers(stored_quotes(cluster)) == expected


def test_refused_quotes_fail_the_feed(cluster, tmp_path):
    (tmp_path / "future.csv").write_text("ts,symbol,bid,ask\n2090-01-01T00:00Z,A,1,1.01\n")
    done = cluster.run("feed", tmp_path / "future.csv", "--json", check=False)
    (totals,) = json_lines(done.stdout)
    assert (done.returncode, totals["acked"], totals["refused"]) == (1, 0, 1)


def test_a_feed_can_start_while_it_is_cut_from_the_leader_alone(tmp_path):
    flags = ("--start", 1_700_000_000, "--seconds", 1, "--history", 10)
    comove("gen", *SMALL, *flags, "--out", tmp_path / "quotes.csv")
    with PlannedCluster(tmp_path / "cluster") as cluster, cluster.cut_from_leader() as file:
        comove("feed", tmp_path / "quotes.csv", "--cluster", file, timeout=30)
        assert as_numbers(stored_quotes(cluster)) == as_numbers(written_quotes(*flags))


def test_a_restarted_generator_makes_no_group_of_its_price_jump(cluster):
    # A crash has moved every price by the end of this run, and has left the window since.
    end = int(time.time())
    cluster.run("gen", "--profile", "shock", "--instruments", 200, "--rate", 0,
                "--start", end - 330, "--seconds", 330)
    before = result_from(cluster, end - 1)

    again = cluster.spawn("gen", "--profile", "shock", "--instruments", 200, "--json")
    after = result_from(cluster, before["version"] + 16)
    again.send_signal(signal.SIGTERM)
    (totals,) = json_lines(again.communicate(timeout=30)[0])
    assert again.returncode == 0
    assert totals["acked"] == totals["sent"] > 0
    assert after["edges"] < 1.5 * before["edges"]


def test_a_generator_that_was_held_up_closes_no_window_ahead_of_its_quotes(cluster):
    start = int(time.time())
    flags = ("--start", start, "--history", 0, "--seconds", 6, "--rate", 50_000)
    generator = cluster.spawn("gen", *SMALL, *flags)
    result_from(cluster, start + 2)
    generator.send_signal(signal.SIGSTOP)
    time.sleep(2.5)
    generator.send_signal(signal.SIGCONT)
    generator.communicate(timeout=60)
    result_from(cluster, start + 6)

    rows = [row.split(",") for row in cluster.run("export", "quotes").stdout.splitlines()[1:]]
    assert {int(version) - int(ts) // 10**9 for ts, *_, version in rows} == {1}
