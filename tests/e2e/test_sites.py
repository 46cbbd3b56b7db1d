"""Sites, as the operators and producers of a real cluster meet them."""

import os
import shutil
import subprocess
import sys
import time
from random import Random

import pytest

from support import LocalCluster, comove, wait_for
from support.cluster import frozen
from support.faithful import SHORT_WINDOW, digests
from support.python_client import install_python_client

LINES = ["home", "east", "nyse", "west-1"]
SITES = ["--site", "east=nyse", "--site", "west"]
PYTHON_PRODUCER = """
import sys, time, comove
with comove.Feed(sys.argv[1], line=sys.argv[2]) as feed:
    feed.send(sys.argv[2].upper(), 1.0, 1.0)
"""


def deal_market(folder, lines):
    """A market with churn and junk. Its rows go to the lines in turn, so all share each symbol."""
    whole = folder / "whole.csv"
    comove("gen", "--profile", "small", "--churn", 2, "--junk", 20, "--history", 0,
           "--seconds", 30, "--out", whole)
    header, *rows = whole.read_text().splitlines(keepends=True)
    # Only a file has an order for two quotes of one symbol and time.
    rows = list({tuple(row.split(",")[:2]): row for row in rows}.values())
    whole.write_text(header + "".join(rows))
    for turn, line in enumerate(lines):
        (folder / f"{line}.csv").write_text(header + "".join(rows[turn::len(lines)]))
    return whole, rows


def exported(cluster, *flags):
    return [row.split(",") for row in cluster.run("export", "quotes", *flags).stdout.split()[1:]]


def gateways_of(cluster, site):
    return [node for node in cluster.nodes("gateway") if node["site"] == site]


def test_files_through_sites_give_the_digests_of_one_file(tmp_path):
    whole, rows = deal_market(tmp_path, LINES)
    expected = digests(comove("replay", whole, "--json", *SHORT_WINDOW))
    assert len(set(expected.values())) > 20
    declared = [word for line in LINES for word in ("--line", line)]
    with LocalCluster(tmp_path / "cluster", *SHORT_WINDOW, *SITES, *declared) as cluster:
        feeds = [cluster.spawn("feed", tmp_path / f"{line}.csv", "--line", line) for line in LINES]
        assert [feed.wait(120) for feed in feeds] == [0] * len(LINES)
        wait_for(lambda: gateways_of(cluster, None)[0]["version"] == max(expected))
        assert digests(cluster.run("replay", "--json")) == expected

        stored = exported(cluster)
        assert sorted(",".join(row[:4]) + "\n" for row in stored) == sorted(rows)
        assert all(int(row[4]) == int(row[0]) // 10**9 + 1 for row in stored)
        assert len(exported(cluster, "--site", "west")) == len(rows[3::4])


def test_an_export_breaks_ties_between_logs_as_the_main_log_did(tmp_path):
    declared = [word for line in LINES for word in ("--line", line)]
    random = Random(1)
    rows = {line: [f"{(1_700_000_000 + second) * 10**9},{symbol},{price},{price}"
                   for second in range(30) for symbol in "ABCDEF"
                   for price in random.sample(range(1000, 1010), 2)] for line in LINES}
    with LocalCluster(tmp_path / "cluster", *SHORT_WINDOW, *SITES, *declared) as cluster:
        feeds = []
        # The main log's line comes last, and is the first in an export.
        for line in reversed(LINES):
            file = tmp_path / f"{line}.csv"
            file.write_text("\n".join(["ts,symbol,bid,ask", *rows[line], ""]))
            feeds.append(cluster.spawn("feed", file, "--line", line))
            wait_for(lambda: len(exported(cluster)) == len(feeds) * len(rows["home"]))
        for feed in feeds:
            feed.wait(120)
        wait_for(lambda: gateways_of(cluster, None)[0]["version"] == 1_700_000_030)
        assert sorted(",".join(row[:4]) for row in exported(cluster)) == sorted(
            row for line in LINES for row in rows[line])
        (tmp_path / "export.csv").write_text(cluster.run("export", "quotes").stdout)
        expected = digests(cluster.run("replay", "--json"))
    assert len(set(expected.values())) > 20
    assert digests(comove("replay", tmp_path / "export.csv", "--json", *SHORT_WINDOW)) == expected


def test_a_site_is_added_to_a_running_cluster_and_outlasts_the_main_log(tmp_path):
    with LocalCluster(tmp_path / "cluster", *SHORT_WINDOW, "--searchers", 1) as cluster:
        cluster.spawn("gen", "--profile", "small", "--history", 10, "--line", "home")
        wait_for(cluster.latest)
        hosts = ["127.0.0.1"] * 3
        assert "--only tokyo" in cluster.run("sites", "add", "tokyo", *hosts).stdout
        assert "CANNOT take quotes at tokyo" in cluster.run("status", check=False).stdout
        cluster.spawn("up", "--host", hosts[0], "--only", "tokyo", "--data", cluster.folder)
        cluster.found()
        cluster.run("status", "--wait", 60, "--expect", "up")
        assert cluster.run("gateways", "list").stdout.count("tokyo-gateway-") == 3

        def produce_in_python(line):
            environment = os.environ | {"PYTHONPATH": str(client)}
            command = [sys.executable, "-c", PYTHON_PRODUCER, cluster.file, line]
            subprocess.run(command, env=environment, check=True, timeout=60)

        client = os.environ.get("COMOVE_PYTHON_SITE") or install_python_client(tmp_path / "client")
        with frozen(gateways_of(cluster, None)):
            produce_in_python("tokyo-2")
            cluster.run("gen", "--instruments", 20, "--history", 0, "--seconds", 2,
                        "--line", "tokyo-3")
            wait_for(lambda: all("CUT OFF" in n["detail"] for n in gateways_of(cluster, "tokyo")))
        wait_for(lambda: all(row[4] for row in exported(cluster, "--site", "tokyo")))
        assert "TOKYO-2" in {row[1] for row in exported(cluster, "--site", "tokyo")}

        cluster.spawn("gen", "--instruments", 20, "--history", 0, "--line", "tokyo")
        wait_for(lambda: "tokyo" in {
            line["name"] for line in (cluster.latest() or {}).get("lines", [])
        })
        with frozen(gateways_of(cluster, "tokyo")):
            names = ["tokyo", "site.tokyo"]
            wait_for(lambda: (cluster.latest() or {}).get("missing_lines") == names)
            failed = cluster.run("export", "quotes", check=False)
            assert failed.returncode == 1 and "site tokyo" in failed.stderr
        wait_for(lambda: (cluster.latest() or {}).get("missing_lines") == [])


def test_a_site_that_starts_empty_is_missing_until_it_is_retired(tmp_path):
    def missing():
        return set((cluster.latest() or {}).get("missing_lines", ["no result"]))

    flags = *SHORT_WINDOW, "--searchers", 1, "--site", "east=*", "--line", "nyse"
    market = "gen", "--instruments", 20, "--history", 0, "--line"
    with LocalCluster(tmp_path / "cluster", *flags) as cluster:
        cluster.run(*market, "nyse", "--seconds", 2)
        cluster.stop()
        for folder in cluster.folder.glob("east-gateway-?"):
            shutil.rmtree(folder)
        cluster.spawn("up", "--host", "127.0.0.1", "--data", cluster.folder)
        cluster.found()
        wait_for(lambda: "retire site.east" in cluster.run("status", check=False).stdout)
        cluster.run("retire", "site.east")
        cluster.run("status", "--wait", 60, "--expect", "up")
        cluster.spawn(*market, "cme")
        wait_for(lambda: missing() == {"nyse"})
        cluster.spawn(*market, "nyse")
        wait_for(lambda: missing() == set())


def test_retention_at_a_site_waits_for_the_main_log(tmp_path):
    """The market fills several segments, and the site is told to keep none."""
    # A large file is stored far ahead of its seals. The thin one puts prices in the first segment.
    expected, files = {}, {}
    for start, rate, seconds in (1_699_990_000, 1000, 10), (1_700_000_000, 25_000, 1200):
        file = files[start + seconds] = tmp_path / f"east-{start}.csv.zst"
        comove("gen", "--profile", "small", "--rate", rate, "--history", 0, "--seconds", seconds,
               "--start", start, "--out", file)
        expected |= digests(comove("replay", file, "--json", "--effort", 0.01, *SHORT_WINDOW))

    def main_log_has(version):
        return all(node["version"] == version for node in gateways_of(cluster, None))

    def has_dropped_its_start():
        folders = [cluster.folder / node["name"] for node in gateways_of(cluster, "east")]
        return not any(any(folder.glob("segment-0000000000000001.*")) for folder in folders)

    with LocalCluster(tmp_path / "cluster", *SHORT_WINDOW, "--site", "east") as cluster:
        cluster.stop()
        text = cluster.file.read_text()
        cluster.file.write_text(text.replace("retention_bytes = 0", "retention_bytes = 1"))
        cluster.start()
        with frozen(gateways_of(cluster, None)):
            for last, file in files.items():
                cluster.spawn("feed", file, "--line", file.name)
                wait_for(lambda: gateways_of(cluster, "east")[0]["version"] == last, 120)
            time.sleep(3)
            assert not has_dropped_its_start()
        wait_for(lambda: main_log_has(max(expected)), 120)
        assert digests(cluster.run("replay", "--json", "--effort", 0.01)) == expected
        cluster.run("gen", "--instruments", 20, "--history", 0, "--seconds", 3, "--line", "east")
        wait_for(has_dropped_its_start)

        # The main log starts empty, and now lacks prices that the site no longer has.
        newest = gateways_of(cluster, "east")[0]["version"]
        cluster.stop()
        for folder in cluster.folder.glob("gateway-?"):
            shutil.rmtree(folder)
        cluster.founds = True
        cluster.start()
        wait_for(lambda: main_log_has(newest), 120)


def plan(folder, hosts, *flags, check=True):
    (folder / "hosts").write_text(hosts)
    file = folder / "cluster.toml"
    return comove("plan", "--hosts", folder / "hosts", "--out", file, *flags, check=check), file


def test_a_plan_makes_sites_of_places(tmp_path):
    hosts = "".join(f"{place}{n} 8 @{place}\n" for place in ("ny", "tokyo") for n in range(3))
    _, file = plan(tmp_path, hosts, "--site", "tokyo=tse,ose-*")
    listed = comove("sites", "list", "tse", "ose-1", "tokyo", "ny", "--cluster", file).stdout
    assert [line.split()[-1] for line in listed.splitlines()] == ["tokyo."] * 3 + ["log."]


def test_both_clients_share_lines_out_alike(tmp_path):
    hosts = "".join(f"m{n} 8\n" for n in range(15))
    _, file = plan(tmp_path, hosts, "--rate", 30_000_000, "--line", "nyse", "--line", "cme")
    lines = ["nyse", "cme", "default", "a0", "7", "x" + "9" * 40, *(f"part-{n}" for n in range(9))]
    listed = comove("sites", "list", *lines, "--cluster", file).stdout
    sites = [line.split()[-1].rstrip(".") for line in listed.splitlines()]
    assert sites[:2] == ["site-1", "site-2"] and sites[-4:] == [f"site-{n}" for n in range(1, 5)]

    client = os.environ.get("COMOVE_PYTHON_SITE") or install_python_client(tmp_path / "client")
    program = (
        "import sys, comove; cluster = comove.Cluster.load(sys.argv[1]);"
        "print(*(cluster.for_line(line).id.split('/')[1] for line in sys.argv[2:]))"
    )
    found = subprocess.run([sys.executable, "-c", program, file, *lines], capture_output=True,
                           text=True, env=os.environ | {"PYTHONPATH": str(client)}, check=True)
    assert found.stdout.split() == sites


@pytest.mark.parametrize(("hosts", "flags", "cause"), [
    ("a\nb\nc\nd\n", ["--rate", 30_000_000], "need 4 sites, and so 15 machines"),
    ("root@a\n", [], "hosts:1: a host has no user name"),
    ("a @x 8\n", [], "the place must come last"),
    ("a\n", ["--site", "x=nyse", "--site", "y=nyse"], 'x and y both list "nyse"'),
    ("a\n", ["--site", "x=n*e"], "its start and then a *"),
])
def test_a_plan_that_cannot_have_its_sites_says_why(tmp_path, hosts, flags, cause):
    done, file = plan(tmp_path, hosts, *flags, check=False)
    assert cause in done.stderr and not file.exists()


def test_a_site_that_would_break_the_file_is_not_added(tmp_path):
    _, file = plan(tmp_path, "a\nb\nc\n", "--site", "east=*")
    before = file.read_text()
    for arguments, cause in (
        (["east", "d"], "two sites named east"),
        (["west", "d", "e"], "2 gateways at site west"),
        (["west", "d", "--lines", "*"], "would move its lines"),
        (["west", "a", "--port", 7401], "both listen on"),
    ):
        assert cause in comove("sites", "add", *arguments, "--cluster", file, check=False).stderr
    assert file.read_text() == before
