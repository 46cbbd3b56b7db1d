"""What the log has lost is not called stored, and does not hide the rest."""

import contextlib
import os
import re
import subprocess
import sys
import time

from faults.acts import flip_bit, segments
from operations.test_procedures import await_gateways, send
from operations.test_released_formats import MOVED, RELEASES, SYMBOLS, file_of, has_moves, restore
from operations.test_upgraded_site import RELEASE
from support import BINARY, json_lines, wait_for
from support.nodes import NodeCluster
from support.python_client import install_python_client

PRINT_STORED_NUMBER = """
import sys, comove
with comove.Feed(sys.argv[1], line="twins", twin="day", history=True) as twin:
    print(twin.stored_number())
"""


def found_after_the_loss(cluster):
    wait_for(lambda: "damaged or missing" in cluster.node("gateway-1")["detail"])
    assert cluster.node("gateway-1")["state"] == "no log"
    assert "forgotten how far each line was fed" in cluster.found()
    cluster.wait_for_gateways()


def damage_the_precious_entry(cluster, entries=1):
    folder, fed_at = cluster.folder / "gateway-1", time.time()
    # The checkpoint must cover the file, and one is saved only after a new entry.
    cluster.spawn("gen", "--instruments", 5, "--history", 0, "--seconds", 8)
    checkpoint = folder / "checkpoint"
    wait_for(lambda: checkpoint.exists() and checkpoint.stat().st_mtime > fed_at + 3)
    cluster.stop_nodes("gateway-1")
    [segment] = segments(folder)
    for found in list(re.finditer(b"PRECIOUS", segment.read_bytes()))[:entries]:
        flip_bit(segment, found.start())
    cluster.start_nodes("gateway-1")
    found_after_the_loss(cluster)


def test_feed_does_not_vouch_for_an_entry_that_a_lone_gateway_has_lost(tmp_path):
    start = int(time.time()) - 600
    file = tmp_path / "quotes.csv"
    file.write_text("ts,symbol,bid,ask\n" + "".join(
        f"{start + n},PRECIOUS,{100 + n % 7}.00,{100 + n % 7}.01\n" for n in range(20)))
    with NodeCluster(tmp_path / "cluster", "window = 2\nmin_moves = 1", gateway=1) as cluster:
        cluster.run("feed", file)
        damage_the_precious_entry(cluster)

        again = cluster.run("feed", file, check=False)
        assert again.returncode == 1 and "--from-start" in again.stderr

        # What is stored after the loss is known to be there.
        cluster.run("feed", file, "--from-start", check=False)  # They are late by now.
        cluster.run("feed", file)
        assert cluster.run("export", "quotes", check=False).stdout.count(",PRECIOUS,") == 20


def test_books_whose_positions_are_lost_hide_no_other_and_can_be_dropped_or_put_anew(tmp_path):
    file = tmp_path / "book.csv"
    file.write_text("Symbol,Value\nPRECIOUS,5\n")
    with NodeCluster(tmp_path / "cluster", "window = 2\nmin_moves = 1", gateway=1) as cluster:
        for name in "abc":
            cluster.run("books", "put", name, file)
        cluster.stop_nodes("publisher-1")
        damage_the_precious_entry(cluster, entries=3)
        cluster.start_nodes("publisher-1")
        cluster.run("status", "--wait", 60, "--expect", "up")

        assert "Dropped" in cluster.run("books", "drop", "a").stdout
        cluster.run("books", "put", "b", file)
        listed = cluster.run("books", "list", "--json")
        assert [book["id"] for book in json_lines(listed.stdout)] == ["b"]
        assert "leaves out book c," in listed.stderr
        cluster.spawn("gen", "--instruments", 50, "--history", 0, "--line", "more")

        def rank():
            done = cluster.run("books", "exposure", "--positions", "now", "--json", check=False)
            return done.returncode == 0 and done

        ranked = wait_for(rank)
        assert json_lines(ranked.stdout)[0]["count"] == 1 and "leaves out book c," in ranked.stderr
        drop = "import sys, comove; it = comove.Books(sys.argv[1]); it.find(); it.drop('c')"
        done = subprocess.run([sys.executable, "-c", drop, cluster.file], check=True, timeout=120,
                              env=os.environ | {"PYTHONPATH": str(install_python_client(tmp_path))},
                              capture_output=True, text=True)
        assert "leaves out c," in done.stderr
        assert [book["name"] for book in cluster.json("/v1/books")["books"]] == ["b"]


def test_a_twin_is_not_told_that_a_lost_entry_is_stored(tmp_path):
    start = int(time.time()) - 600

    def send(rows):
        twin = cluster.pipe("--numbered", "--twin", "day", "--line", "twins")
        text = "".join(f"{n},{start + n},PRECIOUS,100\n" for n in range(1, rows + 1))
        out, said = twin.communicate("seq,ts,symbol,price\n" + text, timeout=120)
        return json_lines(out)[0]["acked"], said

    environment = os.environ | {"PYTHONPATH": install_python_client(tmp_path / "client")}

    def stored_number():
        command = [sys.executable, "-c", PRINT_STORED_NUMBER, cluster.file]
        return int(subprocess.check_output(command, env=environment, timeout=120))

    with NodeCluster(tmp_path, "window = 2\nmin_moves = 1", gateway=1) as cluster:
        assert send(20)[0] == 20
        assert stored_number() == 20
        damage_the_precious_entry(cluster)
        assert stored_number() == 0
        acked, said = send(25)
        assert acked == 5 and "may or may not be stored" in said


def test_feed_does_not_vouch_for_the_oldest_segment_of_a_lone_gateway_that_lacks_it(tmp_path):
    start = int(time.time()) - 600
    file = tmp_path / "quotes.csv"
    file.write_text("ts,symbol,bid,ask\n" + "".join(
        f"{start + n},PRECIOUS,{100 + n % 7}.00,{100 + n % 7}.01\n" for n in range(20)))
    with NodeCluster(tmp_path / "cluster", "window = 2\nmin_moves = 1", gateway=1) as cluster:
        cluster.run("feed", file)
        folder = cluster.folder / "gateway-1"
        bulk = cluster.spawn("gen", "--profile", "small", "--rate", 2000000, "--history", 0)
        oldest = min(wait_for(lambda: list(folder.glob("segment-*-*.*")), 240))
        bulk.kill()
        # The checkpoint must cover the segment, and so must have a symbol that came after it.
        cluster.spawn("gen", "--instruments", 5, "--history", 0, "--line", "more")
        later = tmp_path / "later.csv"
        later.write_text(f"ts,symbol,bid,ask\n{time.time_ns()},AFTERWARDS,10.00,10.01\n")
        cluster.spawn("feed", later, "--line", "later")
        checkpoint = folder / "checkpoint"
        wait_for(lambda: checkpoint.exists() and b"AFTERWARDS" in checkpoint.read_bytes(), 240)
        cluster.stop_nodes("gateway-1")
        oldest.unlink()
        cluster.start_nodes("gateway-1")
        found_after_the_loss(cluster)
        again = cluster.run("feed", file, check=False)
        assert again.returncode == 1 and "--from-start" in again.stderr
        exported = subprocess.run([BINARY, "export", "quotes", "--cluster", cluster.file],
                                  stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
        assert exported.returncode == 1 and "the log has lost the" in exported.stderr


def test_quotes_after_damage_that_nobody_can_repair_are_exported(tmp_path):
    cluster = restore(RELEASE, tmp_path, "gateway-[23]/*")
    [sealed] = tmp_path.glob("gateway-1/segment-*-*.*")
    flip_bit(sealed, sealed.stat().st_size // 2)
    with cluster:
        await_gateways(cluster)
        send(cluster, "LATER")
        exported = cluster.run("export", "quotes", check=False)
        assert ",LATER," in exported.stdout
        assert exported.returncode == 1 and "no gateway has a sound copy" in exported.stderr


def test_feed_does_not_vouch_for_a_log_that_0_5_0_had_moved_the_line_from(tmp_path):
    [release] = filter(has_moves, RELEASES)
    cluster = restore(release, tmp_path, "east-gateway-?/*")
    with contextlib.ExitStack() as ending:
        ending.push(cluster)
        cluster.spawn("up", "--host", "127.0.0.1", "--data", tmp_path)
        assert "site east is founded" in cluster.found()
        cluster.run("retire", "site.east")
        file = file_of(cluster, [*MOVED["ose"], 40])
        for expected in (SYMBOLS, 0, 2 * SYMBOLS), (0, SYMBOLS, 2 * SYMBOLS):
            [totals] = json_lines(cluster.run("feed", file, "--line", "ose", "--json").stdout)
            keys = "acked", "resumed_after", "left_out"
            assert tuple(totals.get(key, 0) for key in keys) == expected
