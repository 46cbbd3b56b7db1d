"""`feed --follow` makes a pipe or a growing file a live line."""

import signal
import subprocess
import time

import pytest

from support import BINARY, LocalCluster, json_lines, wait_for

HEADER = "ts,symbol,bid,ask\n"


@pytest.fixture
def cluster(tmp_path):
    with LocalCluster(tmp_path / "cluster", "--searchers", 1) as running:
        yield running


def row(bid, lag_ms=0):
    return f"{time.time_ns() - lag_ms * 10**6},A,{bid},{bid}\n"


def await_bids(cluster, bids):
    def stored():
        lines = cluster.run("export", "quotes").stdout.splitlines()[1:]
        return [float(line.split(",")[2]) for line in lines]

    wait_for(lambda: len(stored()) >= len(bids))
    assert stored() == bids


def append(file, text):
    with file.open("a") as end:
        end.write(text)


def test_each_row_of_a_pipe_is_sent_as_it_comes_and_windows_close_in_between(cluster):
    command = [BINARY, "feed", "-", "--follow", "--json", "--cluster", cluster.file]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
    with subprocess.Popen(command, **pipes) as feed:
        feed.stdin.write((HEADER + row(10)).encode())
        await_bids(cluster, [10])
        feed.stdin.write((row(11) + row(12, lag_ms=30)).encode())
        await_bids(cluster, [10, 11, 12])
        quiet_from = time.time()
        wait_for(lambda: (result := cluster.latest()) and result["version"] > quiet_from + 1)
        output, _ = feed.communicate(row(13).encode(), timeout=60)
    assert feed.returncode == 0 and json_lines(output)[0]["acked"] == 4
    await_bids(cluster, [10, 11, 12, 13])


def test_a_pipe_that_is_behind_the_newest_version_says_so_while_it_runs(cluster, tmp_path):
    (file := tmp_path / "live.csv").write_text(HEADER + row(10, lag_ms=60_000))
    cluster.run("feed", file)
    command = [BINARY, "feed", "-", "--follow", "--line", "w", "--cluster", cluster.file]
    log = tmp_path / "log"
    with log.open("w") as errors:
        with subprocess.Popen(command, stdin=subprocess.PIPE, stderr=errors, bufsize=0) as feed:
            feed.stdin.write((HEADER + row(11, lag_ms=4 * 3_600_000)).encode())
            wait_for(lambda: "older than the cluster's newest version" in log.read_text())
            feed.communicate(row(12, lag_ms=4 * 3_600_000).encode(), timeout=60)
    assert feed.returncode == 0 and log.read_text().count("give --zone") == 1
    timely = subprocess.run(command, input=HEADER + row(13), capture_output=True, text=True)
    assert timely.returncode == 0 and "older" not in timely.stderr


def test_a_growing_file_resumes_and_a_half_written_row_waits(cluster, tmp_path):
    (file := tmp_path / "live.csv").write_text(HEADER + row(10) + row(11, lag_ms=30))
    feed = cluster.spawn("feed", file, "--follow")
    await_bids(cluster, [10, 11])
    last = row(1234)
    append(file, row(12) + last[:-3])
    await_bids(cluster, [10, 11, 12])
    feed.kill()
    feed.wait()

    feed = cluster.spawn("feed", file, "--follow", "--json")
    append(file, last[-3:] + row(14)[:-2])
    await_bids(cluster, [10, 11, 12, 1234])
    feed.send_signal(signal.SIGTERM)
    (totals,) = json_lines(feed.communicate(timeout=60)[0])
    assert (feed.returncode, totals["resumed_after"], totals["acked"]) == (0, 3, 1)


@pytest.mark.parametrize("event", ["rotated", "cut short", "fenced"])
def test_a_follower_that_can_send_no_more_fails(cluster, tmp_path, event):
    (file := tmp_path / "live.csv").write_text(HEADER + row(10))
    feed = cluster.spawn("feed", file, "--follow")
    await_bids(cluster, [10])
    if event == "rotated":
        file.rename(tmp_path / "old.csv")
    elif event == "cut short":
        file.write_text("")
    else:
        cluster.run("retire", "default")
    assert feed.wait(60) == 1
