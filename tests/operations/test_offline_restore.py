"""`comove restore` gives back what a cluster had, and a drill leaves the original alone."""

import json
import shutil
from pathlib import Path

import pytest

from operations import test_released_formats as released
from operations.test_procedures import send, stored
from support import LocalCluster, json_lines, wait_for
from support.api import ask, get
from support.cluster import frozen
from support.minio import KEYS, Minio
from support.nodes import NodeCluster
from support.restoring import (
    FLAGS, MARKET, answers, destroy, goes_on, move_away, place, restore, restore_folders,
    restore_words, stop_feeding,
)
from support.small_market import START, start_feed
from support.webhook import Webhook

SETTINGS = "window = 20\nmin_moves = 5"


def put(cluster: LocalCluster, path: str, body: dict) -> None:
    status, said, _ = wait_for(lambda: (got := ask(cluster, "PUT", path, body))[0] != 503 and got)
    assert status == 201, said


def put_a_book_and_a_rule(cluster: LocalCluster, rule: str, *destinations: str) -> None:
    put(cluster, f"/v1/books/{rule}", {"positions": {"XOM": 9e6, "KO": -1e6}})
    put(cluster, f"/v1/rules/{rule}", {"view": "default", "when": "share", "book": rule,
                                       "above": 0.5, "to": destinations})


@pytest.mark.skipif(not shutil.which("micromamba"), reason="MinIO comes from conda-forge")
def test_a_bucket_has_all_up_to_the_version_that_is_stated(
        tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    def belongings() -> tuple:
        rule = get(cluster, "/v1/rules/crowded")
        return (get(cluster, "/v1/books/crowded")["positions"],
                [rule[key] for key in ("view", "when", "book", "above")])

    for name, value in KEYS.items():
        monkeypatch.setenv(name, value)
    with Minio(tmp_path / "s3") as store, LocalCluster(tmp_path / "cluster", *FLAGS) as cluster:
        feed = cluster.spawn(*MARKET)
        cluster.run("archive", "set", "--to", store.url, "--every", 1)
        put_a_book_and_a_rule(cluster, "crowded")
        goes_on(cluster, 3)
        cluster.run("backup", "--to", place(tmp_path, "unused"))  # It waits for an upload.
        # The market goes on beyond the last upload.
        store.kill()
        goes_on(cluster, 3)
        last = stop_feeding(cluster, feed)
        quotes, digests, results = answers(cluster, last)
        before = belongings()
        destroy(cluster)

        store.start()
        stated = restore(cluster, store.url, "--take-over")
        assert stated < last and belongings() == before

        def is_stated(row: str) -> bool:
            return row.split(",")[-1].isdigit() and int(row.split(",")[-1]) <= stated

        kept = cluster.run("export", "quotes").stdout.splitlines()
        assert list(filter(is_stated, kept)) == list(filter(is_stated, quotes.splitlines())) != []
        replayed = json_lines(cluster.run("replay", "--json", "--to", stated).stdout)
        assert replayed[-1]["version"] == stated
        assert all(digests[it["version"]] == it["digest"] for it in replayed)
        assert answers(cluster, stated - 1)[2] == [it for it in results if it["version"] < stated]


@pytest.mark.parametrize("way", ["--drill", "found"])
def test_a_drill_from_a_folder_pages_nobody_and_writes_to_no_archive(
        tmp_path: Path, way: str) -> None:
    archive = place(tmp_path, "archive")
    with Webhook() as hook:
        with NodeCluster(tmp_path / "original", SETTINGS) as original:
            original.run("archive", "set", "--to", archive, "--every", 1)
            start_feed(original, history_s=30)
            original.run("backup", "--to", place(tmp_path, "unused"))  # It waits for an upload.
            # No checkpoint need have this yet.
            put(original, "/v1/destinations/pager",
                {"kind": "webhook", "url": hook.url, "secret": "x" * 16})
            put_a_book_and_a_rule(original, "crowded", "pager")
            wait_for(hook.alerts)
            leader = original.leader()
        drill = NodeCluster(tmp_path / "drill", SETTINGS)
        drill.file.write_text(drill.file.read_text().replace(f"nodes{drill.port}",
                                                             f"nodes{original.port}"))
        shutil.copytree(original.folder / leader, drill.folder / "gateway-1")
        files, paged = {it: it.stat().st_mtime_ns for it in archive.rglob("*")}, hook.alerts()
        if way == "--drill":
            restore_folders(drill, way)
        with drill:
            assert "only reads" in drill.run("archive", "set", "--every", 2, check=False).stderr
            if way == "--drill":
                assert get(drill, "/v1/destinations")["destinations"] == []
            to = get(drill, "/v1/rules/crowded")["to"] if way == "found" else []
            put_a_book_and_a_rule(drill, "again", *to)
            start_feed(drill, history_s=30)
            wait_for(lambda: "again" in json.dumps(get(drill, "/v1/alerts?after=0")))
            goes_on(drill, 8)
            assert hook.alerts() == paged
            assert {it: it.stat().st_mtime_ns for it in archive.rglob("*")} == files
            drill.run("archive", "set", "--to", own := place(tmp_path, "own"))
            wait_for(lambda: list(own.glob("main/restore-*")))


@pytest.mark.parametrize("source", ["archive", "folder"])
def test_a_take_over_has_fenced_the_old_cluster_by_its_end(tmp_path: Path, source: str) -> None:
    archive = place(tmp_path, "archive")
    with NodeCluster(tmp_path / "old", SETTINGS, gateway=1) as old:
        old.run("archive", "set", "--to", archive, "--every", 1)
        start_feed(old, history_s=30)
        old.run("backup", "--to", place(tmp_path, "unused"))  # It waits for an upload.
        old.stop_nodes("gateway-1")
        sources = [archive if source == "archive" else old.folder / "gateway-1"]
        old.run("restore", "--from", *sources, "--data", tmp_path / "new", "--take-over")
        files = {it: it.stat().st_mtime_ns for it in archive.rglob("*")}
        old.start_nodes("gateway-1")
        wait_for(lambda: "belongs to log" in old.node("gateway-1").get("detail", ""))
        assert {it: it.stat().st_mtime_ns for it in archive.rglob("*")} == files


def test_an_older_folder_does_not_take_over_an_archive_that_goes_further(tmp_path: Path) -> None:
    archive, unused = place(tmp_path, "archive"), place(tmp_path, "unused")
    with NodeCluster(tmp_path / "cluster", SETTINGS, gateway=1) as cluster:
        cluster.run("archive", "set", "--to", archive, "--every", 1)
        for symbol in "FIRST", "SECOND":
            send(cluster, symbol)
            cluster.run("backup", "--to", unused)  # It waits for an upload.
            cluster.stop_nodes("gateway-1")
            shutil.copytree(cluster.folder / "gateway-1", tmp_path / symbol)
            cluster.start_nodes("gateway-1")
            cluster.wait_for_gateways()
        cluster.stop_nodes("gateway-1")
        move_away(cluster)
        owner = (archive / "main" / "owner").read_bytes()
        refused = cluster.run(*restore_words(cluster, [tmp_path / "FIRST"]), check=False)
        assert refused.returncode == 1 and "goes further than these folders" in refused.stdout
        assert (archive / "main" / "owner").read_bytes() == owner

        (archive / "main").rename(tmp_path / "unmounted")
        refused = cluster.run(*restore_words(cluster, [tmp_path / "SECOND"]), check=False)
        assert refused.returncode == 1 and f"{archive} cannot be read" in refused.stdout
        assert not list(archive.iterdir())
        cluster.run(*restore_words(cluster, [tmp_path / "FIRST"], "--read-only"))


def test_of_two_places_the_further_is_taken_over_and_both_go_on(tmp_path: Path) -> None:
    first, second, unused = (place(tmp_path, name) for name in ("first", "second", "unused"))
    with NodeCluster(tmp_path / "cluster", SETTINGS, gateway=1) as cluster:
        cluster.run("archive", "set", "--to", first, "--to", second, "--every", 1)
        send(cluster, "BOTH")
        cluster.run("backup", "--to", unused)  # It waits for an upload.
        with frozen(cluster.nodes("gateway")):
            first.rename(tmp_path / "unmounted")
        send(cluster, "ONE")
        cluster.run("backup", "--to", unused)
        assert f"{first} has missed uploads" in cluster.run("archive", "show").stdout
        cluster.stop_nodes("gateway-1")
        move_away(cluster)
        (tmp_path / "unmounted").rename(first)

        refused = cluster.run(*restore_words(cluster, [first]), check=False)
        assert refused.returncode == 1 and f"{second} goes further" in refused.stdout
        owners = [(it / "main" / "owner").read_bytes() for it in (first, second)]
        cluster.run(*restore_words(cluster, [second]))
        assert all((it / "main" / "owner").read_bytes() not in owners for it in (first, second))
        cluster.start_nodes("gateway-1")
        cluster.found()
        send(cluster, "AFTER")
        cluster.run("backup", "--to", unused)
        assert "missed" not in cluster.run("archive", "show").stdout

        cluster.stop_nodes("gateway-1")
        move_away(cluster)
        shutil.rmtree(second)
        owner = (first / "main" / "owner").read_bytes()
        refused = cluster.run(*restore_words(cluster, [first]), check=False)
        assert refused.returncode == 1 and f"{second} cannot be read" in refused.stdout
        assert (first / "main" / "owner").read_bytes() == owner
        cluster.run(*restore_words(cluster, [first]), "--accept-loss")
        cluster.start_nodes("gateway-1")
        cluster.found()
        assert stored(cluster) == ["BOTH", "ONE", "AFTER"]


def test_a_book_that_the_archive_has_lost_hides_no_other(tmp_path: Path) -> None:
    archive, unused = place(tmp_path, "archive"), place(tmp_path, "unused")

    def objects() -> set[Path]:
        cluster.run("backup", "--to", unused)  # It waits for an upload.
        return {*archive.rglob("*.entries"), *archive.rglob("*.history")}

    with LocalCluster(tmp_path / "cluster", *FLAGS) as cluster:
        cluster.run("archive", "set", "--to", archive, "--every", 1)
        earlier = objects()
        put(cluster, "/v1/books/lost", {"positions": {"XOM": 1e6}})
        lost = objects() - earlier
        put(cluster, "/v1/books/sound", {"positions": {"KO": 1e6}})
        objects()
        destroy(cluster)
        for path in lost:
            path.unlink()
        cluster.run(*restore_words(cluster, [archive], "--read-only", "--accept-loss"))
        cluster.founds = True
        cluster.start()
        _, listed, _ = wait_for(lambda: (got := ask(cluster, "GET", "/v1/books"))[0] == 200 and got)
        assert [book["name"] for book in listed["books"]] == ["sound"]
        assert [book["name"] for book in listed["lost"]] == ["lost"]


def test_a_folder_that_cannot_be_replaced_is_filled(tmp_path: Path) -> None:
    """A link to another disk cannot be renamed over, just as a mount point cannot."""
    with NodeCluster(tmp_path / "cluster", SETTINGS, gateway=1) as cluster:
        send(cluster, "KEPT")
        cluster.stop_nodes("gateway-1")
        sources = move_away(cluster)
        (tmp_path / "disk" / "lost+found").mkdir(parents=True)
        (cluster.folder / "gateway-1").symlink_to(tmp_path / "disk")
        cluster.run(*restore_words(cluster, sources))
        cluster.start_nodes("gateway-1")
        cluster.found()
        assert stored(cluster) == ["KEPT"] and (tmp_path / "disk" / "vote").exists()


def test_a_damaged_newest_restore_point_is_a_loss(tmp_path: Path) -> None:
    archive, unused = place(tmp_path, "archive"), place(tmp_path, "unused")
    with NodeCluster(tmp_path / "cluster", SETTINGS, gateway=1) as cluster:
        cluster.run("archive", "set", "--to", archive, "--every", 1)
        for symbol in "FIRST", "SECOND":
            send(cluster, symbol)
            cluster.run("backup", "--to", unused)  # It waits for an upload.
        cluster.stop_nodes("gateway-1")
        move_away(cluster)
        point = max(archive.glob("main/restore-?"), key=lambda path: path.stat().st_mtime_ns)
        point.write_bytes(point.read_bytes()[:-1])
        refused = cluster.run(*restore_words(cluster, [archive], "--read-only"), check=False)
        assert refused.returncode == 1 and "newest state is lost" in refused.stdout
        cluster.run(*restore_words(cluster, [archive], "--read-only", "--accept-loss"))
        cluster.start_nodes("gateway-1")
        cluster.found()
        assert stored(cluster)[0] == "FIRST"


@pytest.mark.parametrize("gateways", [1, 3, 5])
def test_a_backup_is_restored_beside_the_original_and_then_from_its_own_folders(
        tmp_path: Path, gateways: int) -> None:
    with NodeCluster(tmp_path / "original", SETTINGS) as original:
        send(original, "REAL")
        original.run("archive", "set", "--to", place(tmp_path, "archive"), "--every", 1)
        original.run("backup", "--to", backup := place(tmp_path, "backup"))
        drill = NodeCluster(tmp_path / "drill", SETTINGS, gateway=gateways)
        drill.run(*restore_words(drill, [backup], "--drill"))
        with drill:
            drill.wait_for_gateways()
            send(drill, "DRILL")
            assert "lost" not in drill.restore("--drill")
            assert "damaged" not in drill.run("status", check=False).stdout
            assert stored(drill) == ["REAL", "DRILL"]
        assert stored(original) == ["REAL"]


@pytest.mark.parametrize("release", released.RELEASES, ids=lambda path: path.name)
def test_the_folders_of_each_release_are_joined(release: Path, tmp_path: Path) -> None:
    expected = json.loads((release / "expected.json").read_text())
    cluster = released.restore(release, tmp_path, "gateway-1/checkpoint*")
    sources = [*move_away(cluster), *move_away(cluster, "east")]
    said = cluster.run(*restore_words(cluster, sources)).stdout
    last = START + released.recorded_s(release)
    assert f"main log: up to version {last}," in said
    assert ("site east: up to" in said) == released.has_site(release)
    cluster.founds = True
    with cluster:
        wait_for(lambda: all(node["ready"] for node in cluster.nodes("gateway")))
        wait_for(lambda: cluster.get(f"/v1/results/{last}")[0] == 200)
        assert released.like(expected, released.observe(cluster, release)) == expected


def test_slips_are_named_and_change_nothing(tmp_path: Path) -> None:
    def refusal(cluster: LocalCluster, *sources: Path) -> str:
        done = cluster.run(*restore_words(cluster, list(sources)), check=False)
        assert done.returncode == 1 and not list(cluster.folder.glob("gateway-1*/"))
        return done.stderr

    with NodeCluster(tmp_path / "cluster", gateway=1) as cluster:
        send(cluster, "KEPT")
        cluster.stop_nodes("gateway-1")
        [folder] = move_away(cluster)
        assert "is not a gateway's folder" in refusal(cluster, folder, tmp_path / "nowhere")
        assert "no archive or backup" in refusal(cluster, folder.parent)
        with NodeCluster(tmp_path / "other", gateway=1) as other:
            other.stop_nodes("gateway-1")
            move_away(other)
            assert f"belongs to cluster nodes{cluster.port}" in refusal(other, folder)
        assert "twice" in refusal(cluster, folder, folder)
