"""Sealed results never change, so a producer whose quotes come too late for them is told."""

import pytest

from support import LocalCluster
from support.faithful import SHORT_WINDOW

START = 1_700_000_000


@pytest.mark.parametrize("line", ["home-2", "east"])
def test_a_second_file_for_the_same_minute_fails(tmp_path, line):
    for symbol in "AB":
        rows = "".join(f"{(START + n) * 10**9},{symbol},{n + 1},{n + 1}\n" for n in range(60))
        (tmp_path / f"{symbol}.csv").write_text("ts,symbol,bid,ask\n" + rows)
    with LocalCluster(tmp_path / "cluster", *SHORT_WINDOW, "--site", "east") as cluster:
        cluster.run("feed", tmp_path / "A.csv", "--line", "home", "--jumps", "keep")
        second = cluster.run("feed", tmp_path / "B.csv", "--line", line, "--jumps", "keep",
                             check=False)
    assert second.returncode == 1
    assert "60 quotes came after their versions were sealed" in second.stderr


def test_a_later_file_fails_too_unless_only_its_first_window_was_sealed(tmp_path):
    def feed(line, symbol, first, last):
        rows = "".join(f"{START + n / 2:.1f},{symbol},{100 + n}\n" for n in range(first, last))
        (tmp_path / "quotes.csv").write_text("ts,symbol,price\n" + rows)
        return cluster.run("feed", tmp_path / "quotes.csv", "--line", line, "--jumps", "keep",
                           check=False)

    with LocalCluster(tmp_path / "cluster", *SHORT_WINDOW) as cluster:
        assert feed("b", "B", 0, 21).returncode == 0
        assert feed("b", "B", 21, 40).returncode == 0
        assert feed("a", "A", 40, 80).returncode == 0
        second = feed("b", "B", 40, 80)
    assert second.returncode == 1
    assert "40 quotes came after their versions were sealed" in second.stderr


@pytest.mark.parametrize("case", ["next file", "grown file", "same window"])
def test_a_later_file_fails_if_its_only_window_was_sealed(tmp_path, case):
    def feed(line, rows):
        text = "".join(f"{START + second},{symbol},100\n" for second, symbol in rows)
        (tmp_path / "quotes.csv").write_text("ts,symbol,price\n" + text)
        return cluster.run("feed", tmp_path / "quotes.csv", "--line", line, check=False)

    first = [(second, "B") for second in range(10)]
    later = {"next file": [(10, "B")], "grown file": [*first, (10, "B")],
             "same window": [(9.5, "C")]}
    with LocalCluster(tmp_path / "cluster", *SHORT_WINDOW) as cluster:
        assert feed("b", first).returncode == 0
        assert feed("a", [(10, "A")]).returncode == 0
        second = feed("b", later[case])
    assert second.returncode == 1
    assert "1 quotes came after their versions were sealed" in second.stderr
