"""A replay is whole or fails, an export replays as its log does, and both give true reasons."""

import datetime
import random
import re
from pathlib import Path
from subprocess import PIPE, Popen

import pytest

from support import BINARY, LocalCluster, comove, json_lines, wait_for
from support.vendor_files import START, text

SHORT = ["--window", 10, "--min-moves", 3]
ODD_SYMBOLS = ["@ES", "+CL", "-1", "=1+1", "'@ES", "''=x", "'A", "ES ", " ES", " @ES", "NA", "a,b",
               'say "a"', "#1", "END", "symbol", "007", "É", "A;B|C"]


def digests(output):
    return {result["version"]: result["digest"] for result in json_lines(output)}


def plain_file(path, quotes):
    """From (seconds, symbol, bid, ask), as comove writes it, so that it is taken as it is."""
    def cell(symbol):
        guard = "'" * bool(re.match("'* *[=+@-]", symbol))
        return '"' + guard + symbol.replace('"', '""') + '"'
    rows = [f"{time * 10**9},{cell(symbol)},{bid:.4f},{ask:.4f},"
            for time, symbol, bid, ask in quotes]
    path.write_text(text("ts,symbol,bid,ask,version", rows))
    return path


def odd_market(draw, step):
    """Odd symbols, with jumps and lone sides, at one hour of five days of the week if daily."""
    symbols = draw.sample(ODD_SYMBOLS, 12)
    prices = dict.fromkeys(symbols, 100.0)
    shut = draw.choice([(4, 5), (5, 6), (3, 4)])
    first = START // 86_400 * 86_400 + draw.choice([0, 13, 15.5, 22]) * 3600
    for time in range(int(first), int(first) + 40 * step, step):
        if datetime.datetime.utcfromtimestamp(time).weekday() in shut and step == 86_400:
            continue
        shared = draw.gauss(0, 0.01)
        for symbol in symbols:
            prices[symbol] *= draw.choice([0.5, 3] + [1] * 60) * (1 + shared + draw.gauss(0, 0.003))
            bid, ask = draw.choice([(0, 1), (1, 0)] + [(1, 1)] * 8)
            yield time, symbol, prices[symbol] * bid, prices[symbol] * ask


@pytest.mark.parametrize("seed, step", enumerate([1, 60, 3600, 86_400, 86_400, 86_400]))
def test_an_export_read_again_gives_the_digests_of_its_log(tmp_path, seed, step):
    market = list(odd_market(random.Random(seed), step))
    with LocalCluster(tmp_path / "data", "--searchers", 1, "--step", step, *SHORT) as cluster:
        cluster.run("feed", plain_file(tmp_path / "q.csv", market))
        logged = digests(cluster.run("replay", "--json").stdout)
        (tmp_path / "export.csv").write_text(cluster.run("export", "quotes").stdout)
        graph = cluster.run("export", "graph", "--version", max(logged)).stdout
    assert list(logged) == sorted({(quote[0] // step + 1) * step for quote in market})
    assert set(re.findall(r"(?m)^c v \d+ (.*)$", graph)) == {quote[1] for quote in market}
    flags = ["--step", step, "--jumps", "keep"]
    (tmp_path / "read.csv").write_text(comove("read", tmp_path / "export.csv", *flags).stdout)
    for name, more in ("export.csv", flags[:2]), ("read.csv", flags):
        assert digests(comove("replay", tmp_path / name, "--json", *more, *SHORT).stdout) == logged


def test_a_replay_that_retention_overtakes_stops_where_it_is(tmp_path):
    replay = ["replay", "--stored-returns", "--json", "--effort", 0.01, "--threads", 1,
              "--from", START + 2000, "--to", START + 5000]
    flags = ["--searchers", 1, "--window", 20, "--min-moves", 5, "--threshold", 0.7]
    with LocalCluster(tmp_path / "data", *flags) as cluster:
        cluster.run("gen", "--profile", "desk", "--instruments", 2000, "--rate", 2000, "--churn", 2,
                    "--start", START + 5200, "--history", 5200, "--seconds", 0)
        wait_for(lambda: cluster.run("export", "graph", "--version", START + 5200,
                                     check=False).returncode == 0)
        command = list(map(str, [BINARY, *replay, "--cluster", cluster.file]))
        with Popen(command, stdout=PIPE, stderr=PIPE, text=True) as slow:
            first_line = slow.stdout.readline()
            cluster.stop()
            cluster.file.write_text(
                cluster.file.read_text().replace("\nretention_bytes = 0", "\nretention_bytes = 1"))
            cluster.start()
            folders = [Path(node["data"]) for node in cluster.nodes("gateway")]
            wait_for(lambda: not any(any(one.glob("segment-0000000000000001.*"))
                                     for one in folders))
            versions = list(digests(first_line + slow.stdout.read()))
            said = slow.stderr.read()
        assert slow.returncode == 1
        assert versions == list(range(START + 2000, START + 2000 + len(versions)))
        first = int(re.search(r"--from (\d+)", said)[1])
        assert digests(cluster.run(*replay[:-4], "--from", first, "--to", first + 50).stdout)


@pytest.fixture(scope="module")
def stepwise(tmp_path_factory):
    """A cluster whose five names are quoted every second but for a pause, and move every 20 s."""
    folder, draw, price, quotes = tmp_path_factory.mktemp("stepwise"), random.Random(1), 100, []
    for second in range(400):
        price += draw.gauss(0, 0.1) if second % 20 == 0 else 0
        if not 100 <= second < 105:
            quotes += [(START + second, f"S{i}", price + i, price + i) for i in range(5)]
    flags = ["--searchers", 1, "--window", 40, "--min-moves", 8]
    with LocalCluster(folder / "data", *flags) as cluster:
        cluster.run("feed", plain_file(folder / "q.csv", quotes))
        yield cluster


def test_an_empty_version_is_not_blamed_on_retention(stepwise):
    said = stepwise.run("export", "graph", "--version", START + 103, check=False).stderr
    assert f"earlier one is {START + 100}; the nearest later one is {START + 106}" in said


@pytest.mark.parametrize("flags", [[], ["--stored-returns"]])
def test_a_longer_window_does_not_call_quoted_names_quiet(stepwise, flags):
    done = stepwise.run("replay", "--json", "--window", 300, "--from", START + 350, *flags)
    groups = [result["groups"][0] for result in json_lines(done.stdout)]
    assert len(groups) == 51 and not any(group.get("quiet") for group in groups)


def test_seals_that_do_not_name_the_quiet_make_no_quoted_name_quiet(tmp_path):
    """Too many names fall quiet at once for a seal to list them. Earlier releases listed none."""
    draw, price, rows = random.Random(1), 100, []
    for second in range(400):
        price += draw.gauss(0, 0.1) if second % 20 == 0 else 0
        rows += [f"{START + second},S{i},{price + i:.4f}" for i in range(5)]
        if second == 365:
            rows += [f"{START + second},N{i:063},100" for i in range(1200)]
    path = tmp_path / "q.csv"
    path.write_text(text("ts,symbol,price", rows))
    with LocalCluster(tmp_path / "data", "--searchers", 1, "--window", 40,
                      "--min-moves", 8) as cluster:
        cluster.run("feed", path)
        done = cluster.run("replay", "--stored-returns", "--json", "--window", 300,
                           "--from", START + 350)
    quiet = [result["groups"][0].get("quiet") for result in json_lines(done.stdout)]
    assert len(quiet) == 51 and not any(quiet)
