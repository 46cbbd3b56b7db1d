"""`gen` with the flags that make its feed as untidy as a real one."""

import time

import pytest

from support import LocalCluster, comove, json_lines

MARKET = ("--profile", "rough", "--instruments", 60, "--rate", 600, "--history", 30, "--json")


def quotes_in(text):
    rows = (row.split(",") for row in text.splitlines()[1:])
    return sorted((int(row[0]), row[1], float(row[2]), float(row[3])) for row in rows)


@pytest.mark.parametrize("delay_s", [0, 900])
def test_rough_lines_store_the_quotes_of_their_file(tmp_path, delay_s):
    with LocalCluster(tmp_path, "--searchers", 1) as cluster:
        start = int(time.time()) - delay_s
        flags = (*MARKET, "--start", start, "--seconds", 6, "--lag", "20,150,900",
                 "--delay", delay_s, "--silence", "1/4", "--churn", 2)
        totals = json_lines(cluster.run("gen", *flags).stdout)
        assert time.time() > start + delay_s + 6.8
        expected = quotes_in(comove("gen", *flags, "--out", "-").stdout)
        assert len(totals) == 3
        assert sum(line["acked"] for line in totals) == len(expected)
        assert quotes_in(cluster.run("export", "quotes").stdout) == expected


@pytest.mark.parametrize("flags, advice", [
    (("--silence", "60/60"), "S to be less than P"),
    (("--lag", "20,150", "--part", "1/3"), "--part I/2"),
    (("--profile", "hard", "--churn", 1), "buried groups"),
])
def test_flags_that_do_not_go_together_are_refused(flags, advice):
    done = comove("gen", *flags, "--out", "-", check=False)
    assert done.returncode != 0
    assert advice in done.stderr
