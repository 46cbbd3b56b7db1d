import random
import time

from support import LocalCluster, comove, json_lines, wait_for
from support.bugs import known_bug, promised
from support.faithful import SHORT_WINDOW, digests
from support.nodes import NodeCluster

START = 1_700_000_000
HEADING = "ts,symbol,price\n"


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
    return [each["version"] for each in results if each["digest"] != expected[each["version"]]
            and not (each["late_quotes"] or each["missing_lines"] or each["silent_lines"])]


@known_bug(47)
def test_results_name_a_backfill_that_came_after_them(tmp_path):
    random.seed(1)
    files = {line: rows(line, range(START, START + 60)) for line in "ab"}
    with LocalCluster(tmp_path / "cluster", *SHORT_WINDOW) as cluster:
        for line, text in files.items():
            cluster.run("feed", write(tmp_path / f"{line}.csv", text), "--line", line, check=False)
        versions = unmarked(cluster, write(tmp_path / "all.csv", "".join(files.values())),
                            *SHORT_WINDOW)
    with promised():
        assert versions == []


@known_bug(154)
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
    with promised():
        assert [version for version in versions if version > close] == []


def carry(cluster, seconds, text_of):
    """Writes `text_of(line, elapsed)` to two lines twenty times a second, and leaves them open."""
    pipes = {line: cluster.pipe("--line", line) for line in ("nyse", "arca")}
    for pipe in pipes.values():
        pipe.stdin.write(HEADING)
    start = time.time()
    while (elapsed := time.time() - start) < seconds:
        for line, pipe in pipes.items():
            pipe.stdin.write(text_of(line, elapsed))
            pipe.stdin.flush()
        time.sleep(0.05)
    return pipes.values()


@known_bug("core-5", always=False)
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
    with promised():
        assert versions == []


@known_bug("core-6", always=False)
def test_a_line_whose_last_quote_was_held_up_is_silent_and_not_missing(tmp_path):
    held = []

    def text_of(line, elapsed):
        if line == "nyse" or elapsed < 5:
            held[:] = [rows("arca", [time.time() + 0.05])] if line == "arca" else held
            return rows(line, [time.time()])
        return held.pop() if held and elapsed > 7.5 else ""

    with NodeCluster(tmp_path / "cluster", "window = 5\nmin_moves = 2") as cluster:
        carry(cluster, 20, text_of)
        newest = wait_for(cluster.latest)
    with promised():
        assert "arca" not in newest["missing_lines"]
