"""Results that differ from a file's name the line, and name it for what it is."""

import random
import time

from support import LocalCluster, comove, json_lines, wait_for
from support.faithful import SHORT_WINDOW, digests
from support.nodes import NodeCluster

START = 1_700_000_000
HEADING = "ts,symbol,price\n"
MARKS = "late_quotes", "missing_lines", "silent_lines", "overdue_lines"


def rows(prefix, seconds, symbols=5):
    return "".join(f"{second:.3f},{prefix}{n},{100 + random.randrange(100) / 100}\n"
                   for second in seconds for n in range(symbols))


def write(path, text):
    path.write_text(HEADING + text)
    return path


def unmarked(cluster, file, *flags):
    """The versions that differ from the file's, and name no line."""
    expected = digests(comove("replay", file, "--json", *flags))
    results = [each for each in json_lines(cluster.run("replay", "--json").stdout)
               if each["type"] == "result" and each["version"] in expected]
    assert results
    return [each["version"] for each in results
            if each["digest"] != expected[each["version"]] and not any(map(each.get, MARKS))]


def carry(cluster, seconds, text_of):
    """Writes `text_of(line, elapsed)` to two lines twenty times a second, and leaves them open."""
    pipes = {line: cluster.pipe("--line", line) for line in ("nyse", "arca")}
    for pipe in pipes.values():
        pipe.stdin.write(HEADING)
        pipe.stdin.flush()
    # No result can name a line that has yet to open.
    wait_for(lambda: any(len(node["lines"] or ()) == 2 for node in cluster.nodes("gateway")))
    start = time.time()
    while (elapsed := time.time() - start) < seconds:
        for line, pipe in pipes.items():
            pipe.stdin.write(text_of(line, elapsed))
            pipe.stdin.flush()
        time.sleep(0.05)
    return pipes.values()


def test_a_late_quote_after_the_close_is_marked_for_as_long_as_it_matters(tmp_path):
    random.seed(1)
    close = START + 30
    day = "".join(rows("S", [v], 10) + rows("F", [v], 1) for v in range(START, close))
    rest = f"{close - 0.001:.3f},S0,100.7\n" + rows("F", [close + 2, close + 4], 1) + "".join(
        rows("S", [v], 10) + rows("F", [v], 1) for v in range(close + 7, close + 39))
    flags = "--window", 10, "--min-moves", 3, "--trading-time"
    with LocalCluster(tmp_path / "cluster", *flags) as cluster:
        cluster.run("feed", write(tmp_path / "day.csv", day))
        cluster.run("feed", write(tmp_path / "rest.csv", rest))
        versions = unmarked(cluster, write(tmp_path / "all.csv", day + rest), *flags)
    assert [version for version in versions if version > close] == []


def test_results_that_are_sealed_during_a_long_stall_name_the_line(tmp_path):
    sent, held = [], []

    def text_of(line, elapsed):
        sent.append(rows(line, [time.time()]))
        if line == "nyse":
            return sent[-1]
        held.append(sent[-1])
        return "" if 6 < elapsed < 14 else "".join(held.pop(0) for _ in range(len(held)))

    with NodeCluster(tmp_path / "cluster", "window = 5\nmin_moves = 2") as cluster:
        for pipe in carry(cluster, 17, text_of):
            pipe.communicate(timeout=60)
        versions = unmarked(cluster, write(tmp_path / "all.csv", "".join(sent)), *SHORT_WINDOW)
    assert versions == []
