"""An operator's ordinary slips cost the archive, a backup and a restored log nothing."""

import contextlib
import os
import re
import shutil
import socket
import subprocess
import sys
import time

import pytest

from faults import wire
from operations.test_procedures import send, stored
from support import LocalCluster, comove, wait_for
from support.api import ask
from support.nodes import NodeCluster
from support.python_client import install_python_client
from support.restoring import FLAGS, destroy, move_away, place, restore, restore_words

SETTINGS = "window = 20\nmin_moves = 5"


def refusal(cluster, *words):
    done = cluster.run(*words, check=False)
    assert done.returncode == 1, done
    return done.stdout + done.stderr


def await_upload(cluster, tmp_path):
    shutil.rmtree(tmp_path / "unused", ignore_errors=True)
    cluster.run("backup", "--to", place(tmp_path, "unused"))


def test_a_stale_folder_hides_the_archive_only_by_consent_and_that_can_be_undone(tmp_path):
    archive = place(tmp_path, "archive")
    with NodeCluster(tmp_path / "cluster", SETTINGS, gateway=3) as cluster:
        gateways = [f"gateway-{number}" for number in (1, 2, 3)]
        cluster.run("archive", "set", "--to", archive, "--every", 1)
        send(cluster, "FIRST")
        await_upload(cluster, tmp_path)
        wait_for(lambda: b"archive/state" in (cluster.folder / "gateway-1/checkpoint").read_bytes())
        cluster.stop_nodes("gateway-1")
        send(cluster, "SECOND")
        await_upload(cluster, tmp_path)
        cluster.stop_nodes(*gateways[1:])
        for name in gateways[1:]:
            shutil.rmtree(cluster.folder / name)
        cluster.start_nodes(*gateways)
        assert f"{archive} goes further" in refusal(cluster, "gateways", "found")

        def start_from(sources, *flags):
            said = cluster.run(*restore_words(cluster, sources, "--accept-loss", *flags)).stdout
            cluster.start_nodes(*gateways)
            cluster.found()
            await_upload(cluster, tmp_path)
            found = stored(cluster)
            cluster.stop_nodes(*gateways)
            move_away(cluster)
            return said, found

        cluster.stop_nodes(*gateways)
        said, found = start_from(move_away(cluster)[:1])
        assert "`--displaced 1` restores" in said and found == ["FIRST"]
        assert start_from([archive], "--displaced", 1)[1] == ["FIRST", "SECOND"]


@contextlib.contextmanager
def added_site(cluster):
    """Runs the single gateway of site `east`, which the file gets unless it has it."""
    if '"east"' not in cluster.file.read_text():
        cluster.run("sites", "add", "east", "127.0.0.1", "--port", cluster.port + 40)
    cluster.start_nodes("east-gateway-1")
    cluster.found("--site", "east")
    yield
    cluster.stop_nodes("east-gateway-1")


def without_sites(cluster, tmp_path):
    """The cluster file as it was before its site was added."""
    tables = cluster.file.read_text().split("\n[[")
    older = tmp_path / "older.toml"
    older.write_text("\n[[".join(table for table in tables if '"east"' not in table))
    return older


def test_no_command_leaves_out_a_live_site_or_needs_a_gone_one(tmp_path):
    archive, backup, other = (place(tmp_path, name) for name in ("archive", "backup", "other"))
    with LocalCluster(tmp_path / "cluster", *FLAGS, "--site", "east") as cluster:
        send(cluster, "EAST", "--line", "east")
        cluster.run("archive", "set", "--to", archive, "--every", 1)
        cluster.run("backup", "--to", backup)
        older = without_sites(cluster, tmp_path)
        for words in (("archive", "set", "--to", other), ("archive", "off", "--forget"),
                      ("backup", "--to", other), ("export", "quotes"), ("upgrade", "finish")):
            done = comove(*words, "--cluster", older, check=False)
            assert done.returncode == 1 and "lacks site east" in done.stderr, words
        for words in ("status",), ("gateways", "list"):
            assert "lacks site east" in comove(*words, "--cluster", older, check=False).stderr
        assert not list(other.iterdir())
        restoring = ("restore", "--read-only", "--cluster", older, "--data")
        refused = comove(*restoring, tmp_path / "a", "--from", backup, check=False)
        assert refused.returncode == 1 and "lacks site east" in refused.stderr
        comove(*restoring, tmp_path / "b", "--from", backup, "--main")


def test_a_site_with_another_step_takes_no_quotes(tmp_path):
    with NodeCluster(tmp_path / "cluster", SETTINGS, gateway=1) as cluster:
        cluster.write(SETTINGS + "\nstep = 2")
        cluster.run("sites", "add", "east", "127.0.0.1", "--port", cluster.port + 40)
        cluster.start_nodes("east-gateway-1")
        cluster.run("gateways", "found", "--site", "east", "--wait", 10, check=False)
        wait_for(lambda: "so its quotes cannot count" in cluster.node("east-gateway-1")["detail"])
        for _ in range(20):  # The main log hangs up on it again and again.
            assert not cluster.node("east-gateway-1")["ready"]
            time.sleep(0.1)


def test_a_removed_site_stops_no_backup_or_restore(tmp_path):
    archive, backup = place(tmp_path, "archive"), place(tmp_path, "backup")
    with NodeCluster(tmp_path / "cluster", SETTINGS, gateway=1) as cluster:
        older = shutil.copy(cluster.file, tmp_path / "older.toml")
        with added_site(cluster):
            send(cluster, "EAST", "--line", "east")
            cluster.run("archive", "set", "--to", archive, "--every", 1)
        cluster.run("retire", "site.east", "--gone")
        cluster.run("backup", "--to", backup)
        assert "site" not in comove("archive", "verify", "--from", backup).stdout
        for number, file in enumerate((older, cluster.file)):
            comove("restore", "--read-only", "--from", backup, "--cluster", file, "--data",
                   tmp_path / str(number))


def test_a_site_that_is_founded_anew_goes_on_in_the_same_places(tmp_path):
    archive = place(tmp_path, "archive")
    restoring = ("restore", "--from", archive, "--read-only", "--site", "east", "--data")
    with NodeCluster(tmp_path / "cluster", SETTINGS, gateway=1) as cluster:
        with added_site(cluster):
            send(cluster, "FORMER", "--line", "east")
            cluster.run("archive", "set", "--to", archive, "--every", 1, "--days", 9)
            await_upload(cluster, tmp_path)
        move_away(cluster, "east")
        with added_site(cluster):
            assert "started empty" in refusal(cluster, "archive", "set", "--to", archive)
            cluster.run("retire", "site.east")
            send(cluster, "LATER", "--line", "east-2")
            wait_for(lambda: "founded anew" in cluster.run(
                *restoring, tmp_path / str(time.time_ns()), check=False).stdout)
            said = cluster.run("archive", "set", "--to", archive).stdout
            assert "--displaced 1" in said and said.count("history for 9 days") == 2
            await_upload(cluster, tmp_path)
        cluster.run(*restoring, tmp_path / "later")
        cluster.run(*restoring, tmp_path / "former", "--displaced", 1)


@pytest.mark.parametrize("source", ["folder", "backup", "archive"])
def test_a_restore_has_a_sites_later_quotes_or_says_that_it_lacks_them(tmp_path, source):
    archive, backup = place(tmp_path, "archive"), place(tmp_path, "backup")

    def main_reach():
        said = comove("archive", "verify", "--from", archive, check=False).stdout
        return int(re.search(r"main log: up to version (\d+)", said)[1])

    with NodeCluster(tmp_path / "cluster", SETTINGS, gateway=1) as cluster:
        with added_site(cluster):
            send(cluster, "FIRST", "--line", "east")
            cluster.run("archive", "set", "--to", archive, "--every", 1)
            cluster.run("backup", "--to", backup)
        folders = move_away(cluster, "east")
        sources = {"folder": folders, "backup": [backup], "archive": [archive]}[source]
        use = "--read-only" if source == "folder" else "--take-over"
        cluster.run("restore", "--site", "east", "--from", *sources, use, "--data", cluster.folder)
        with added_site(cluster):
            sent_at = time.time()
            send(cluster, "LATER", "--line", "east-2")
            wait_for(lambda: main_reach() > sent_at)
        checked = comove("archive", "verify", "--from", archive, check=False)
        words = "restore", "--from", archive, "--read-only", "--data", tmp_path / "new"
        if source == "archive":
            assert checked.returncode == 0
            cluster.run(*words)
        else:
            assert checked.returncode == 1 and "restored from elsewhere" in checked.stderr
            assert "restored from elsewhere" in refusal(cluster, *words)
            cluster.run(*words, "--accept-loss")


def test_a_line_is_not_restored_beside_a_site_that_has_taken_it_since(tmp_path):
    with NodeCluster(tmp_path / "cluster", SETTINGS, gateway=1) as cluster:
        def copy_main(name):
            cluster.stop_nodes("gateway-1")
            shutil.copytree(cluster.folder / "gateway-1", tmp_path / name)
            cluster.start_nodes("gateway-1")
            cluster.wait_for_gateways()

        def restore_main(name, *flags):
            cluster.run(*restore_words(cluster, [tmp_path / name], *flags))
            cluster.start_nodes("gateway-1")
            cluster.found("--main")

        copy_main("early")
        send(cluster, "XOM", "--line", "east")
        copy_main("late")
        cluster.stop_nodes("gateway-1")
        move_away(cluster)
        restore_main("early")
        with added_site(cluster):
            send(cluster, "XOM", "--line", "east")
            cluster.stop_nodes("gateway-1")
            move_away(cluster)
            said = refusal(cluster, *restore_words(cluster, [tmp_path / "late"]))
            assert "it has the line east, and so has site east" in said
            restore_main("late", "--accept-loss")
            assert "line east is stored by main log and by site east" in refusal(
                cluster, "export", "quotes")


def drill_beside(cluster, tmp_path, name, port, *flags):
    """Runs a drill of that single gateway on another port. Returns the drill's cluster file."""
    cluster.run("archive", "set", "--to", place(tmp_path, "archive"), "--every", 1)
    cluster.run("backup", "--to", place(tmp_path, "backup"))
    file = tmp_path / "drill.toml"
    text = re.sub(r"metrics_port = \d+\n", "", cluster.file.read_text())
    file.write_text(text.replace(f"port = {port}\n", f"port = {cluster.port + 45}\n"))
    comove("restore", "--from", tmp_path / "backup", "--drill", "--data", tmp_path, *flags,
           "--cluster", file)
    cluster._launch("node", "--cluster", file, "--name", name, "--data", tmp_path / name)
    comove("gateways", "found", *flags, "--cluster", file)
    return file


def test_a_drill_of_a_site_is_refused_by_the_real_main_log(tmp_path):
    with NodeCluster(tmp_path / "cluster", SETTINGS, gateway=1) as cluster, added_site(cluster):
        send(cluster, "EAST", "--line", "east")
        file = drill_beside(cluster, tmp_path, "east-gateway-1", cluster.port + 40,
                            "--site", "east")
        wait_for(lambda: "that site is a drill" in comove(
            "status", "--json", "--cluster", file, check=False).stdout)


def test_a_drill_of_the_main_log_leaves_the_real_sites_archive_alone(tmp_path):
    with NodeCluster(tmp_path / "cluster", SETTINGS, gateway=1) as cluster, added_site(cluster):
        send(cluster, "EAST", "--line", "east")
        file = drill_beside(cluster, tmp_path, "gateway-1", cluster.port + 2, "--main")
        done = comove("archive", "set", "--to", place(tmp_path, "own"), "--cluster", file)
        assert "site east is left alone" in done.stderr
        assert str(tmp_path / "own") not in cluster.run("archive", "show").stdout
        comove("split", "EAST", "2:1", "--at", int(time.time()) + 60, "--cluster", file)
        assert "2:1" not in cluster.run("export", "quotes").stdout
        assert "left alone" in comove("retire", "east", "--cluster", file, check=False).stderr


def test_a_site_that_is_added_to_a_drill_is_archived_with_it(tmp_path):
    archive = place(tmp_path, "archive")
    with NodeCluster(tmp_path / "cluster", SETTINGS, gateway=1) as cluster:
        cluster.restore("--drill")
        with added_site(cluster):
            send(cluster, "EAST", "--line", "east")
            assert "site east" in cluster.run("archive", "set", "--to", archive).stdout


def test_the_nodes_of_a_drill_go_on_once_a_gateway_is_replaced(tmp_path):
    with NodeCluster(tmp_path / "cluster", SETTINGS) as cluster:
        cluster.restore("--drill")
        cluster.stop_nodes("publisher-1")
        cluster.start_nodes("publisher-1")
        cluster.run("status", "--wait", 60, "--expect", "ready")
        replacing = cluster.spawn("gateways", "replace", "gateway-2", "127.0.0.9")
        wait_for(lambda: "127.0.0.9" in cluster.file.read_text())
        cluster.spawn("node", "--name", "gateway-2", "--data", tmp_path / "new")
        assert replacing.wait(120) == 0
        cluster.stop_nodes("gateway-2")
        assert wait_for(lambda: ask(cluster, "PUT", "/v1/books/a", {"positions": {}})[0] < 300)


def test_a_restore_does_not_make_a_lost_place_pass_for_whole(tmp_path):
    first, second = place(tmp_path, "first"), place(tmp_path, "second")
    with NodeCluster(tmp_path / "cluster", SETTINGS, gateway=1) as cluster:
        cluster.run("archive", "set", "--to", first, "--to", second, "--every", 1)
        await_upload(cluster, tmp_path)
        await_upload(cluster, tmp_path)
        send(cluster, "LATER")
        await_upload(cluster, tmp_path)  # The checkpoint now knows of a restore point.
        cluster.stop_nodes("gateway-1")
        shutil.rmtree(second / "main")
        cluster.restore("--accept-loss")
        wait_for(lambda: f"{second} has missed" in cluster.run("archive", "show").stdout)


@pytest.mark.parametrize("host, shift", [("127.0.0.1", 1), ("localhost", 2)])
def test_a_drill_at_a_dead_gateways_address_gets_no_real_quote(tmp_path, host, shift):
    with NodeCluster(tmp_path / "cluster", SETTINGS) as cluster:
        send(cluster, "REAL")
        cluster.stop_nodes(*cluster.names())
        file = tmp_path / "drill.toml"
        text = re.sub(r"metrics_port = \d+\n", "", cluster.file.read_text())
        first = cluster.port + 2
        text = text.replace("127.0.0.1", host)
        file.write_text(text.replace(f"port = {first}\n", f"port = {first + shift}\n"))
        comove("restore", "--from", *move_away(cluster), "--drill", "--data", cluster.folder,
               "--cluster", file)
        cluster.start_nodes(*cluster.names("gateway"), file=file)
        comove("gateways", "found", "--cluster", file)
        assert "REAL" in comove("export", "quotes", "--cluster", file).stdout
        assert "is a drill's" in refusal(cluster, "export", "quotes")
        script = f"from comove import *; Feed('{cluster.file}', patience_s=2).stored_cursor()"
        client = os.environ | {"PYTHONPATH": install_python_client(tmp_path / "client")}
        fed = subprocess.run([sys.executable, "-c", script], env=client, capture_output=True)
        assert fed.returncode == 1 and b"Error" in fed.stderr and b"TypeError" not in fed.stderr


def test_a_drill_takes_no_producer_that_cannot_tell_it_from_the_real_log(tmp_path):
    with NodeCluster(tmp_path / "cluster", SETTINGS, gateway=1) as cluster:
        cluster.restore("--drill")
        hello = {1: 1, 2: f"nodes{cluster.port}".encode(), 3: b"old", 4: wire.PURPOSE_FEED}
        with socket.create_connection(("127.0.0.1", cluster.port + 2), timeout=60) as producer:
            producer.sendall(wire.frame({wire.HELLO: hello}))
            assert b"is a drill's" in producer.recv(4096)
        send(cluster, "TRIAL")


def test_the_books_outlast_an_archive_that_is_switched_off_just_after_a_restore(tmp_path):
    backup = place(tmp_path, "backup")
    with LocalCluster(tmp_path / "cluster", *FLAGS) as cluster:
        cluster.run("archive", "set", "--to", place(tmp_path, "archive"), "--every", 1)
        quotes = "".join(f"{int(time.time()) - 99 + n},XOM,{n + 9},{n + 9}\n" for n in range(50))
        (tmp_path / "quotes.csv").write_text("ts,symbol,bid,ask\n" + quotes)
        cluster.run("feed", tmp_path / "quotes.csv")
        book = {"positions": {"XOM": 5}}
        wait_for(lambda: ask(cluster, "PUT", "/v1/books/alpha", book)[0] == 201)
        cluster.run("backup", "--to", backup)
        destroy(cluster)
        restore(cluster, backup, "--read-only")
        cluster.run("archive", "off", "--forget")
        shutil.rmtree(backup)
        cluster.stop()
        cluster.start()
        status, _, _ = wait_for(
            lambda: (got := ask(cluster, "GET", "/v1/books/alpha"))[0] != 503 and got)
        assert status == 200


@pytest.mark.parametrize("runs", [False, True])
def test_a_gateway_that_is_run_alone_takes_in_what_is_restored_into_its_folder(tmp_path, runs):
    backup = place(tmp_path, "backup")
    with NodeCluster(tmp_path / "cluster", SETTINGS, gateway=1) as cluster:
        own = cluster.folder / "gateway-1"
        words = ("restore", "--from", backup, "--read-only", "--data", own)
        cluster.run("archive", "set", "--to", place(tmp_path, "archive"), "--every", 1)
        send(cluster, "KEPT")
        cluster.run("backup", "--to", backup)
        assert "is not empty" in refusal(cluster, *words)
        cluster.stop_nodes("gateway-1")
        assert "is not empty" in refusal(cluster, *words)
        move_away(cluster)
        if runs:
            cluster.start_nodes("gateway-1")
            wait_for(lambda: cluster.node("gateway-1")["state"] == "no log")
        cluster.run(*words)
        if not runs:
            cluster.start_nodes("gateway-1")
        cluster.found()
        assert stored(cluster) == ["KEPT"]


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give files away")
def test_what_root_restores_belongs_to_the_service(tmp_path):
    archive, data = place(tmp_path, "archive"), place(tmp_path, "data")
    with NodeCluster(tmp_path / "cluster", SETTINGS, gateway=1) as cluster:
        cluster.run("archive", "set", "--to", archive, "--every", 1)
        await_upload(cluster, tmp_path)
        cluster.stop_nodes("gateway-1")
        for path in data, *archive.rglob("*"):
            os.chown(path, 65532, 65532)
        cluster.run("restore", "--from", archive, "--take-over", "--data", data)
    assert {path.stat().st_uid for path in (*data.rglob("*"), *archive.rglob("*"))} == {65532}
