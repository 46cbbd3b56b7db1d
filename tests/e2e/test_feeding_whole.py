"""`feed` stores whole rows and whole windows, or fails and says so."""

import os
import signal
import subprocess
import time

import pytest

from support import BINARY, LocalCluster, comove, json_lines, wait_for

START = 1_700_000_000
HEADER = "ts,symbol,price\n"
SETTINGS = ("--window", 10, "--min-moves", 2)


@pytest.fixture
def cluster(tmp_path):
    with LocalCluster(tmp_path / "cluster", "--searchers", 1, *SETTINGS) as running:
        yield running


def rows(first, end, symbol="A", rest=""):
    """Each price is 100 and the row's number."""
    return "".join(f"{START + n},{symbol},{100 + n}{rest}\n" for n in range(first, end))


def prices(first, end):
    return [100 + n for n in range(first, end)]


def stored(cluster):
    lines = cluster.run("export", "quotes").stdout.splitlines()[1:]
    return [float(line.split(",")[2]) for line in lines]


def await_stored(cluster, expected):
    wait_for(lambda: len(stored(cluster)) >= len(expected))
    assert stored(cluster) == expected


def pipe(cluster, text, *flags):
    command = [BINARY, "feed", "-", "--follow", "--cluster", cluster.file, *flags]
    return subprocess.run(command, input=text, text=True, capture_output=True, timeout=120)


@pytest.mark.parametrize("ending", [f"{START + 50},A,15", "connection reset\n" + rows(50, 60)])
@pytest.mark.parametrize("is_numbered", [False, True])
def test_a_pipe_is_stored_up_to_a_row_that_is_torn_or_bad(cluster, ending, is_numbered):
    text, flags = HEADER + rows(0, 50) + ending, []
    if is_numbered:
        text = "".join(f"{n or 'seq'},{line}" for n, line in enumerate(text.splitlines(True)))
        flags = ["--twin", "today", "--numbered"]
    done = pipe(cluster, text, *flags)
    assert done.returncode == 1 and "standard input:52:" in done.stderr
    assert stored(cluster) == prices(0, 50)


@pytest.mark.parametrize("headings, cells, flag", [
    ("ts;symbol;price", ["A;1", "A;1,001"], "--decimal"),
    ("ts,symbol,price,adj close", ["A,1,", "A,1,2"], "--price-column"),
    ("ts,symbol,bid,ask", ["A,1,1", *["A,1,", "A,,1"] * 4, "A,1,"], "--missing-side"),
    ("ts,symbol,close", ["A,1"] * 3, "--bar-seconds 300"),
])
def test_a_follower_fails_at_a_row_that_shows_another_reading(cluster, headings, cells, flag):
    text = "".join(f"{START + 300 * n}{headings[2]}{row}\n" for n, row in enumerate(cells))
    done = pipe(cluster, f"{headings}\n{text}")
    assert done.returncode == 1 and flag in done.stderr
    assert f"standard input:{len(cells) + 1}:" in done.stderr


def test_books_with_one_side_before_the_open_stop_no_follower(cluster):
    early = "".join(f"{START},S{n},{'1,' if n % 2 else ',1'}\n" for n in range(30))
    assert pipe(cluster, f"ts,symbol,bid,ask\n{early}{START},A,2,2\n").returncode == 0
    assert stored(cluster) == [2]


SLOW_CLOCK = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec -= 600;
  return result;
}
"""


def test_a_follower_with_a_slow_clock_that_is_killed_stores_no_quote_twice(cluster, tmp_path):
    shim, file = tmp_path / "slow.so", tmp_path / "live.csv"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim], input=SLOW_CLOCK.encode(),
                   check=True)
    command = [BINARY, "feed", file, "--follow", "--cluster", cluster.file]
    with file.open("w", buffering=1) as text:
        text.write(HEADER)
        for run in range(20):
            with subprocess.Popen(command, env=os.environ | {"LD_PRELOAD": str(shim)}) as feed:
                for price in range(200 * run + 1, 200 * run + 201):
                    text.write(f"{time.time_ns()},A,{price}\n")
                    time.sleep(0.001)
                feed.kill()
    cluster.spawn("feed", file, "--follow")
    await_stored(cluster, list(range(1, 4001)))


def test_a_twin_that_lacks_the_venues_earlier_quotes_stores_nothing(cluster):
    def text(first):
        return "seq,ts,symbol,exchange,bid,ask\n" + "".join(
            f"{n},{START + n},A,{'NM'[n > 1]},{101 - (n > 1)},102\n" for n in range(first, 9))

    late = pipe(cluster, text(3), "--twin", "today", "--numbered")
    assert late.returncode == 1 and "from row 1" in late.stderr
    assert pipe(cluster, text(1), "--twin", "today", "--numbered").returncode == 0
    assert set(stored(cluster)) == {101}


@pytest.mark.parametrize("name", ['Acme "A shares', '"Acme', '"Acme\nand sons"'])
def test_a_stray_double_quote_holds_back_no_later_row(cluster, tmp_path, name):
    text = rows(0, 10, rest=",Acme") + rows(10, 11, rest=f",{name}") + rows(11, 20, rest=",Acme")
    (file := tmp_path / "live.csv").write_text("ts,symbol,price,name\n" + text)
    cluster.spawn("feed", file, "--follow")
    await_stored(cluster, prices(0, 20))


@pytest.mark.parametrize("size", [100, 150])
def test_a_follower_fails_if_its_file_is_overwritten(cluster, tmp_path, size):
    (file := tmp_path / "live.csv").write_text(HEADER + rows(0, 100))
    feed = cluster.spawn("feed", file, "--follow")
    await_stored(cluster, prices(0, 100))
    with file.open("r+") as text:
        text.write(HEADER + rows(200, 200 + size))
    assert feed.wait(60) == 1
    assert stored(cluster) == prices(0, 100)


def test_a_follower_waits_for_zeros_to_be_filled_in(cluster, tmp_path):
    start = HEADER + rows(0, 100)
    (file := tmp_path / "live.csv").write_text(start + "\0" * 2**20)
    cluster.spawn("feed", file, "--follow")
    await_stored(cluster, prices(0, 100))
    with file.open("r+") as text:
        text.seek(len(start))
        text.write(rows(100, 400))
    await_stored(cluster, prices(0, 400))


def test_a_file_on_standard_input_resumes(cluster, tmp_path):
    command = [BINARY, "feed", "-", "--follow", "--cluster", cluster.file]
    for end in (10, 20):
        (file := tmp_path / "live.csv").write_text(HEADER + rows(0, end))
        with file.open() as text, subprocess.Popen(command, stdin=text) as feed:
            try:
                await_stored(cluster, prices(0, end))
            finally:
                feed.terminate()


@pytest.mark.parametrize("cut", [2, 5, 6])
def test_a_row_that_looks_cut_waits_for_the_next_run(cluster, tmp_path, cut):
    text = HEADER + rows(0, 200, rest=".25")
    (file := tmp_path / "quotes.csv").write_text(text[:-cut])
    assert cluster.run("feed", file, check=False).returncode == 1
    file.write_text(text)
    cluster.run("feed", file)
    assert stored(cluster) == [price + 0.25 for price in prices(0, 200)]


def test_a_row_that_is_still_being_written_waits_for_the_next_run(cluster, tmp_path):
    with (file := tmp_path / "quotes.csv").open("w") as text:
        print(HEADER + rows(0, 5).rstrip(), end="", file=text, flush=True)
        assert cluster.run("feed", file, check=False).returncode == 1
        text.write(".5")
    cluster.run("feed", file)
    assert stored(cluster) == [*prices(0, 4), 104.5]


def test_a_row_that_grows_with_no_writer_in_sight_waits_for_the_next_run(cluster, tmp_path):
    """As when the writer is another user's, or on another machine."""
    (file := tmp_path / "quotes.csv").write_text(HEADER + rows(0, 5).rstrip() + ".")
    written = [time.monotonic()]
    with subprocess.Popen([BINARY, "feed", file, "--cluster", cluster.file]) as feed:
        while feed.poll() is None:
            time.sleep(0.3)
            with file.open("a") as text:
                text.write("0")
            written.append(time.monotonic())
    if max(b - a for a, b in zip(written, written[1:])) > 1.5:
        pytest.skip("the writer was held up for so long that it seemed to have finished")
    assert feed.returncode == 1 and stored(cluster) == prices(0, 4)


def test_a_last_row_that_seemed_whole_is_put_right_when_the_file_grows(cluster, tmp_path):
    (file := tmp_path / "quotes.csv").write_text(HEADER + rows(0, 5).rstrip())
    for _ in range(2):
        cluster.run("feed", file)
    assert stored(cluster) == prices(0, 5)
    file.write_text(HEADER + rows(0, 4) + rows(4, 5, rest=".5") + rows(5, 8))
    for _ in range(2):
        cluster.run("feed", file)
    assert stored(cluster) == [*prices(0, 5), 104.5, *prices(5, 8)]


def test_a_whole_last_row_is_not_sent_again_for_an_earlier_one_after_it(cluster, tmp_path):
    text = HEADER + rows(0, 5) + rows(6, 7)
    (file := tmp_path / "quotes.csv").write_text(text.rstrip())
    cluster.run("feed", file)
    file.write_text(text + rows(5, 6))
    assert cluster.run("feed", file, check=False).returncode == 1
    assert stored(cluster) == [*prices(0, 5), 106]


def test_a_follower_of_a_delayed_source_that_is_stopped_leaves_its_line_open(tmp_path):
    (file := tmp_path / "live.csv").write_text(HEADER + rows(0, 3))
    with LocalCluster(tmp_path / "cluster", "--searchers", 1, "--step", 3600) as cluster:
        command = [BINARY, "feed", file, "--follow", "--cluster", cluster.file]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as feed:
            try:
                await_stored(cluster, prices(0, 3))
                time.sleep(1.5)
            finally:
                feed.terminate()
            assert "left open" in feed.stderr.read()


def test_a_refused_quote_is_sent_again_by_the_next_run(cluster, tmp_path):
    soon = int(time.time()) + 6
    text = HEADER + rows(0, 5) + f"{soon},A,7\n4000000000,A,8\n"
    (file := tmp_path / "quotes.csv").write_text(text)
    assert cluster.run("feed", file, check=False).returncode == 1
    wait_for(lambda: time.time() > soon)
    for _ in range(2):
        done = cluster.run("feed", file, "--json", check=False)
        (totals,) = json_lines(done.stdout)
        assert (done.returncode, totals["refused"]) == (1, 1)
        assert totals["resumed_after"] + totals["acked"] == 6
    assert stored(cluster) == [*prices(0, 5), 7]


def test_a_loop_over_files_goes_on_after_what_is_stored(cluster, tmp_path):
    for number in range(10):
        (tmp_path / f"{number}.csv").write_text(HEADER + rows(5 * number, 5 * number + 5))
    for number in [*range(6), *range(10)]:
        cluster.run("feed", tmp_path / f"{number}.csv", "--after", "stored")
    assert stored(cluster) == prices(0, 50)


@pytest.mark.parametrize("files, flags", [(100, []), (5, ["--follow"])])
def test_a_file_is_stored_once_however_many_came_after_it(cluster, tmp_path, files, flags):
    file = tmp_path / "quotes.csv"
    for number in range(files):
        file.write_text(HEADER + rows(number, number + 1))
        cluster.run("feed", file)
    file.write_text(HEADER + rows(files, files + 1))
    with subprocess.Popen([BINARY, "feed", file, *flags, "--cluster", cluster.file]) as feed:
        try:
            await_stored(cluster, prices(0, files + 1))
        finally:
            feed.terminate()
    file.write_text(HEADER + rows(0, 1))
    done = cluster.run("feed", file, check=False)
    assert done.returncode == 1 and "Nothing was sent" in done.stderr
    assert stored(cluster) == prices(0, files + 1)
    file.write_text(HEADER + rows(0, 1, "B"))
    assert "Nothing was sent" in cluster.run("feed", file, check=False).stderr
    cluster.run("feed", file, "--from-start")
    assert stored(cluster) == [*prices(0, files + 1), 100]


def test_a_file_is_known_again_with_each_times_quotes_in_another_order(cluster, tmp_path):
    for symbols in ("ABC", "CBA"):
        text = HEADER + "".join(rows(0, 20, symbol) for symbol in symbols)
        (file := tmp_path / "quotes.csv").write_text(text)
        cluster.run("feed", file)
    assert len(stored(cluster)) == 60


def test_a_file_that_is_stopped_part_way_gives_the_results_of_the_whole(cluster, tmp_path):
    ticks = tmp_path / "ticks.csv"
    comove("gen", "--profile", "small", "--rate", 20_000, "--history", 0, "--seconds", 100,
           "--out", ticks)
    text = ticks.read_text()
    middle = text.index("\n", len(text) // 200 * 51) + 1
    command = [BINARY, "feed", "-", "--in-order", "--read-threads", "1", "--cluster", cluster.file]
    with subprocess.Popen(command, stdin=subprocess.PIPE, text=True) as feed:
        feed.stdin.write(text[:middle])
        feed.stdin.flush()
        wait_for(lambda: cluster.run("export", "quotes").stdout.count("\n") > 100_000)
        feed.send_signal(signal.SIGTERM)
        feed.communicate(text[middle:], timeout=60)
    time.sleep(2)
    (totals,) = json_lines(cluster.run("feed", ticks, "--json").stdout)
    assert totals["resumed_after"] > 0 < totals["sent"]
    replayed = json_lines(comove("replay", ticks, *SETTINGS, "--json").stdout)
    _, body = cluster.get(f"/v1/results?from={replayed[0]['version']}&to={replayed[-1]['version']}")
    live = json_lines(body)[0]["results"]
    assert [result["digest"] for result in live] == [result["digest"] for result in replayed]


def test_a_generator_with_a_new_start_leaves_a_gap(cluster):
    market = ("gen", "--profile", "small", "--rate", 500, "--history", 0)
    cluster.run(*market, "--start", START, "--seconds", 20)
    wait_for(lambda: cluster.get(f"/v1/results/{START + 20}")[0] == 200)
    cluster.run(*market, "--start", START + 20, "--seconds", 30)
    rows = cluster.run("export", "quotes").stdout.splitlines()[1:]
    seconds = {int(row.split(",")[0]) // 10**9 - START for row in rows}
    assert seconds == {*range(20), *range(32, 50)}


@pytest.mark.parametrize("command", ["settings", "status", "watch"])
def test_output_that_cannot_be_written_is_an_error(cluster, command):
    with open("/dev/full", "w") as full:
        done = subprocess.run([BINARY, command, "--cluster", cluster.file], stdout=full, timeout=60)
    assert done.returncode == 1
