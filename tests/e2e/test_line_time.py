"""Lines that carry the exchange's times, and arrive late, give what their quotes give as a file."""

import time

import pytest

from support import comove, wait_for
from support.faithful import assert_same_as_file, short_window_cluster


@pytest.fixture
def cluster(tmp_path):
    with short_window_cluster(tmp_path) as running:
        yield running


def test_cpp_lines_give_the_digests_of_their_file(cluster, tmp_path):
    market = ["--profile", "small", "--lag", "20,150,900", "--jitter", 30, "--disorder", 20,
              "--history", 0, "--seconds", 10, "--start", int(time.time()) + 1]
    cluster.run("gen", *market)
    comove("gen", *market, "--out", tmp_path / "quotes.csv")
    assert_same_as_file(cluster, tmp_path / "quotes.csv")


def test_status_shows_a_line_that_is_too_far_behind(cluster):
    cluster.spawn("gen", "--profile", "small", "--lag", "20,3000", "--history", 0)

    def lines_once_some_are_late():
        lines = [line for node in cluster.nodes("gateway") for line in node["lines"] or []]
        return any(line["late_quotes"] for line in lines) and lines

    timely, behind = wait_for(lines_once_some_are_late)
    assert (timely["name"], timely["late_quotes"]) == ("part-1", 0)
    assert behind["name"] == "part-2" and behind["lag_ms"] >= 3000
