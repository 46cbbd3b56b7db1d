"""What the log has lost is not called stored, and does not hide the rest."""

import contextlib
import os
import re
import shutil
import subprocess
import sys
import time
from pathlib import Path

from faults.acts import flip_bit, segments
from operations.test_procedures import await_gateways, send, stored
from operations.test_released_formats import MOVED, RELEASES, SYMBOLS, file_of, has_moves, restore
from operations.test_upgraded_site import RELEASE
from support import BINARY, json_lines, wait_for
from support.nodes import NodeCluster
from support.python_client import install_python_client
from support.restoring import move_away, restore_folders, restore_words, snapshot
from support.small_market import BANKS, ENERGY, START, write_prices

PRINT_STORED_NUMBER = """
import sys, comove
with comove.Feed(sys.argv[1], line="twins", twin="day", history=True) as twin:
    print(twin.stored_number())
"""

RESUME = """
import sys, time, comove
with comove.Feed(sys.argv[1], line=sys.argv[2], history=True) as feed:
    done = int(feed.stored_cursor() or 0)
    for number in range(done + 1, 11):
        feed.send(sys.argv[2], 100, 101, time_ns=time.time_ns(), cursor=number)
print(done)
"""


def refusal_to_found(cluster: NodeCluster) -> str:
    refused = cluster.run("gateways", "found", "--wait", 60, check=False)
    assert refused.returncode == 1
    return refused.stderr


def found_after_the_loss(cluster):
    wait_for(lambda: "damaged or missing" in cluster.node("gateway-1")["detail"])
    assert cluster.node("gateway-1")["state"] == "no log"
    assert "comove restore" in refusal_to_found(cluster)
    assert "forgotten how far each line was fed" in cluster.restore("--accept-loss")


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


def test_a_producer_whose_cursor_is_void_is_refused_until_a_person_decides(tmp_path):
    environment = os.environ | {"PYTHONPATH": install_python_client(tmp_path / "client")}

    def resume(line):
        command = [sys.executable, "-c", RESUME, cluster.file, line]
        done = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=120)
        return int(done.stdout) if done.returncode == 0 else done.stderr

    with NodeCluster(tmp_path, "window = 2\nmin_moves = 1", gateway=1) as cluster:
        assert [resume(line) for line in ("PRECIOUS", "SOUND", "SOUND")] == [0, 0, 10]
        damage_the_precious_entry(cluster)
        cluster.run("retire", "SOUND")
        cluster.stop_nodes("gateway-1")
        cluster.start_nodes("gateway-1")
        for line in ("PRECIOUS", "SOUND"):
            assert f"`comove retire {line} --cursor TEXT`" in resume(line)

        cluster.run("retire", "SOUND", "--cursor", 10)
        cluster.run("retire", "PRECIOUS", "--cursor", "")
        assert [resume(line) for line in ("PRECIOUS", "SOUND", "NEW")] == [0, 10, 0]
        refused = cluster.run("retire", "NEW", "--cursor", "", check=False)
        assert "keeps its cursor" in refused.stderr
        rewound = cluster.run("retire", "SOUND", "--cursor", 4, check=False)
        assert "keeps its cursor" in rewound.stderr
        cluster.run("retire", "SOUND", "--cursor", 10)
        assert resume("SOUND") == 10
        exported = cluster.run("export", "quotes", check=False).stdout
        assert exported.count(",SOUND,") == 10


def test_a_void_cursor_can_be_set_though_its_line_has_lost_its_place(tmp_path):
    environment = os.environ | {"PYTHONPATH": install_python_client(tmp_path / "client")}
    with NodeCluster(tmp_path, "window = 2\nmin_moves = 1", gateway=1) as cluster:
        resume = [sys.executable, "-c", RESUME, cluster.file, "SOUND"]
        subprocess.run(resume, env=environment, check=True, timeout=120)
        cluster.run("retire", "SOUND")
        quotes = cluster.folder / "day.csv"
        for day in range(70):
            quotes.write_text(f"ts,symbol,price\n{int(time.time()) - 5},DAY{day},10\n")
            cluster.run("feed", quotes, "--line", f"day-{day}", check=False)
        send(cluster, "PRECIOUS")
        damage_the_precious_entry(cluster)
        cluster.run("retire", "SOUND", "--cursor", 7)
        assert subprocess.check_output(resume, env=environment, timeout=120).strip() == b"7"


def test_a_producer_that_runs_on_through_a_loss_is_stopped(tmp_path):
    start = int(time.time()) - 600
    file = tmp_path / "quotes.csv"
    file.write_text("ts,symbol,bid,ask\n" + "".join(
        f"{start + n},PRECIOUS,100.00,100.01\n" for n in range(20)))
    with NodeCluster(tmp_path / "cluster", "window = 2\nmin_moves = 1", gateway=1) as cluster:
        command = [BINARY, "feed", file, "--follow", "--line", "file", "--cluster", cluster.file]
        follower = cluster.adopt(subprocess.Popen(command, stderr=subprocess.PIPE, text=True))
        wait_for(lambda: cluster.run("export", "quotes", check=False).stdout.count("PRECI") == 20)
        damage_the_precious_entry(cluster)
        assert "a restore has found entries lost" in follower.communicate(timeout=120)[1]
        assert follower.returncode == 1


def test_a_damaged_backup_on_every_gateway_does_not_hide_its_loss(tmp_path):
    with NodeCluster(tmp_path, "window = 2\nmin_moves = 1") as cluster:
        send(cluster, "PRECIOUS")
        cluster.spawn("gen", "--instruments", 5, "--history", 0)
        folder = tmp_path / "gateway-1"
        checkpoint = folder / "checkpoint"
        wait_for(lambda: checkpoint.exists() and b"PRECIOUS" in checkpoint.read_bytes())
        cluster.stop_nodes(*cluster.names("gateway"))
        [segment] = segments(folder)
        flip_bit(segment, segment.read_bytes().index(b"PRECIOUS"))
        for name in ("gateway-2", "gateway-3"):
            shutil.rmtree(tmp_path / name)
            snapshot(folder, tmp_path / name)
        cluster.start_nodes(*cluster.names("gateway"))
        found_after_the_loss(cluster)


def test_a_loss_is_told_again_after_the_gateways_have_restarted(tmp_path):
    with NodeCluster(tmp_path, "window = 2\nmin_moves = 1", gateway=1) as cluster:
        send(cluster, "PRECIOUS")
        damage_the_precious_entry(cluster)
        cluster.stop_nodes("gateway-1")
        cluster.start_nodes("gateway-1")
        cluster.wait_for_gateways()
        assert "entries lost" in cluster.found()
        assert "entries lost" in cluster.restore()


def test_a_restore_says_that_it_stops_at_damage_after_the_checkpoint(tmp_path):
    with NodeCluster(tmp_path) as cluster:
        for symbol in "BEFORE", "PRECIOUS", "AFTER":
            send(cluster, symbol)
        [segment] = segments(tmp_path / "gateway-1")
        wait_for(lambda: b"AFTER" in segment.read_bytes())
        cluster.stop_nodes(*cluster.names("gateway"))
        (tmp_path / "gateway-1" / "checkpoint").unlink(missing_ok=True)
        flip_bit(segment, segment.read_bytes().index(b"PRECIOUS"))
        for name in ("gateway-2", "gateway-3"):
            shutil.rmtree(tmp_path / name)
        cluster.start_nodes(*cluster.names("gateway"))
        assert "comove restore" in refusal_to_found(cluster)
        assert "The later quotes are left out" in cluster.restore("--accept-loss")
        assert stored(cluster) == ["BEFORE"]


def test_so_does_one_of_damaged_copies_that_have_elected_a_leader(tmp_path: Path) -> None:
    with NodeCluster(tmp_path) as cluster:
        names, backup = cluster.names("gateway"), tmp_path / "gateway-1"
        for symbol in "BEFORE", "PRECIOUS", "AFTER":
            send(cluster, symbol)
        wait_for(lambda: any(b"AFTER" in file.read_bytes() for file in segments(backup)))
        cluster.stop_nodes(*names)
        (backup / "checkpoint").unlink(missing_ok=True)
        segment = next(file for file in segments(backup) if b"PRECIOUS" in file.read_bytes())
        flip_bit(segment, segment.read_bytes().index(b"PRECIOUS"))
        for name in names[1:]:
            shutil.rmtree(tmp_path / name)
            snapshot(backup, tmp_path / name)
        cluster.start_nodes(*names)
        cluster.wait_for_gateways()
        assert "The later quotes are left out" in cluster.restore("--accept-loss")
        assert "BEFORE" in stored(cluster)


def put_in_a_nameless_folder(cluster, *up_to_date):
    """Leaves all stopped, and gateway-1 with another log's folder that has lost its identity."""
    folder = cluster.folder
    for _ in range(4):
        send(cluster, "OTHER")
    for _ in range(3):  # Its era is then likely to be the higher.
        cluster.stop_nodes(*cluster.names())
        cluster.start()
    cluster.stop_nodes(*cluster.names())
    for name in cluster.names("gateway"):
        (folder / name).rename(folder / f"other-{name}")
    cluster.founds = True
    cluster.start()
    send(cluster, "PRECIOUS")
    wait_for(lambda: all(b"PRECIOUS" in segments(folder / name)[0].read_bytes()
                         for name in up_to_date))
    cluster.stop_nodes(*cluster.names())
    shutil.rmtree(folder / "gateway-1")
    shutil.copytree(folder / "other-gateway-1", folder / "gateway-1",
                    ignore=shutil.ignore_patterns("vote", "roster"))


def test_a_folder_that_has_lost_its_identity_does_not_overwrite_another_log(tmp_path):
    with NodeCluster(tmp_path) as cluster:
        put_in_a_nameless_folder(cluster)
        cluster.start()
        assert [row[1] for row in cluster.stored()] == ["PRECIOUS"]


def test_nor_does_it_if_it_restarts_once_it_has_heard_one_peer(tmp_path):
    with NodeCluster(tmp_path) as cluster:
        put_in_a_nameless_folder(cluster)
        cluster.start_nodes("gateway-1")
        wait_for(lambda: cluster.node("gateway-1")["state"] == "no log")
        cluster.start_nodes("gateway-2")
        wait_for(lambda: cluster.node("gateway-1")["state"] != "no log")
        time.sleep(1)  # For whatever it may store.
        cluster.stop_nodes("gateway-1", "gateway-2")
        cluster.start()
        assert [row[1] for row in cluster.stored()] == ["PRECIOUS"]


def test_nor_does_it_by_a_restore(tmp_path):
    with NodeCluster(tmp_path) as cluster:
        put_in_a_nameless_folder(cluster, "gateway-2")
        shutil.rmtree(tmp_path / "gateway-3")
        cluster.start_nodes(*cluster.names())
        assert re.search("gateway-1 .* does not say which log it has", refusal_to_found(cluster))
        cluster.stop_nodes(*cluster.names("gateway"))
        nameless, named, *_ = move_away(cluster)
        refused = cluster.run(*restore_words(cluster, [nameless, named]), check=False)
        assert f"{nameless} does not say which log it has" in refused.stderr
        named.rename(tmp_path / "gateway-2")
        cluster.start_nodes(*cluster.names("gateway"))
        assert "restored from gateway-2" in cluster.found()
        cluster.wait_for_gateways()
        assert [row[1] for row in cluster.stored()] == ["PRECIOUS"]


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
        assert exported.returncode == 1 and "the log has lost" in exported.stderr


def test_a_restore_that_has_lost_steps_serves_the_rest_and_computes_fed_history(tmp_path):
    def feed(seconds):
        prices = write_prices(tmp_path / "prices.csv", (ENERGY, BANKS), seconds=seconds)
        return cluster.run("feed", prices, "--after", "stored", check=False)

    with NodeCluster(tmp_path / "cluster", "window = 20\nmin_moves = 5") as cluster:
        assert feed(100).returncode == 0
        folder = cluster.folder / "gateway-1"
        [segment], checkpoint = segments(folder), folder / "checkpoint"
        cluster.wait_until_sealed(START + 100)
        sealed_at = time.time()
        cluster.run("retire", "default")  # A checkpoint is saved only after a new entry.
        wait_for(lambda: checkpoint.exists() and checkpoint.stat().st_mtime > sealed_at)
        cluster.stop_nodes(*cluster.names("gateway", "publisher"))
        for name in ("gateway-2", "gateway-3"):
            shutil.rmtree(cluster.folder / name)
        os.truncate(segment, len(segment.read_bytes().rstrip(b"\0")) * 2 // 3)
        assert "entries are lost" in cluster.restore("--accept-loss")

        cluster.start_nodes("publisher-1")
        wait_for(lambda: cluster.node("publisher-1")["version"] == START + 100)
        for _ in range(10):
            time.sleep(0.2)
            assert cluster.get(f"/v1/results/{START + 20}")[0] == 200
        assert cluster.log("publisher-1").count("starts afresh") <= 1

        feed(300)
        wait_for(lambda: cluster.get(f"/v1/results/{START + 300}")[0] == 200)
        # Once the window is whole, every version has its turn again.
        assert feed(400).returncode == 0

        assert "or it was lost" in str(cluster.get(f"/v1/results/{START + 95}")[1])
        for first in (150, 300):
            replayed = json_lines(cluster.run("replay", "--json", "--from", START + first).stdout)
            assert replayed[0]["version"] == START + first


def test_quotes_after_damage_that_nobody_can_repair_are_exported(tmp_path):
    cluster = restore(RELEASE, tmp_path, "gateway-[23]/*")
    [sealed] = tmp_path.glob("gateway-1/segment-*-*.*")
    flip_bit(sealed, sealed.stat().st_size // 2)
    assert "entries are lost" in restore_folders(cluster, "--accept-loss")
    with cluster:
        await_gateways(cluster)
        send(cluster, "LATER")
        exported = cluster.run("export", "quotes", check=False)
        assert ",LATER," in exported.stdout
        assert exported.returncode == 1 and "the log has lost some of the quotes" in exported.stderr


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


def test_a_later_restore_without_a_checkpoint_says_that_it_cannot_pass_the_loss(tmp_path):
    file = tmp_path / "quotes.csv"
    file.write_text(f"ts,symbol,bid,ask\n{int(time.time()) - 600},PRECIOUS,100.00,100.01\n")
    with NodeCluster(tmp_path / "cluster", "window = 2\nmin_moves = 1", gateway=1) as cluster:
        cluster.run("feed", file)
        damage_the_precious_entry(cluster)
        cluster.stop_nodes("gateway-1")
        for checkpoint in (cluster.folder / "gateway-1").glob("checkpoint*"):
            checkpoint.unlink()
        assert "The later quotes are left out" in cluster.restore("--accept-loss")
        send(cluster, "AFTER")
        assert stored(cluster) == ["AFTER"]
