"""The archive outlasts a failing store, and a cluster comes back from it or from a backup."""

import shutil

import pytest

from support import LocalCluster, comove, wait_for
from support.cluster import frozen
from support.minio import KEYS, Minio
from support.restoring import FLAGS, MARKET, answers, destroy, goes_on, place, restore, stop_feeding


def complaints(cluster):
    return [n["detail"] for n in cluster.nodes("gateway") if "archive:" in n.get("detail", "")]


def refusal(cluster, *arguments):
    done = cluster.run(*arguments, check=False)
    assert done.returncode == 1
    return done.stderr


@pytest.mark.skipif(not shutil.which("micromamba"), reason="MinIO comes from conda-forge")
def test_a_store_is_killed_stalled_and_damaged_and_is_then_all_that_is_left(tmp_path, monkeypatch):
    for name, value in KEYS.items():
        monkeypatch.setenv(name, value)
    with Minio(tmp_path / "s3") as store, LocalCluster(tmp_path / "cluster", *FLAGS) as cluster:
        feed = cluster.spawn(*MARKET)
        cluster.run("archive", "set", "--to", store.url, "--every", 1)
        wait_for(lambda: store.names("main/restore-*"))

        store.kill()
        assert "cannot reach" in wait_for(lambda: complaints(cluster))[0]
        goes_on(cluster)
        store.start()
        with frozen([{"pid": store.process.pid}]):
            goes_on(cluster)

        def verify():
            return comove("archive", "verify", "--from", store.url, check=False)

        with frozen(cluster.nodes("gateway")):
            store.overwrite(damaged := store.names("main/*/*.entries")[0])
            assert f"missing or damaged: {damaged}" in verify().stdout
        wait_for(lambda: verify().returncode == 0)
        cluster.run("archive", "set", "--to", store.url, "--local-hours", 0)

        last = stop_feeding(cluster, feed)
        before = answers(cluster, last)
        assert all(before)
        cluster.run("backup", "--to", place(tmp_path, "backup"))
        destroy(cluster)
        assert restore(cluster, store.url, "--take-over") >= last
        assert answers(cluster, last) == before


def test_a_backup_has_the_sites_and_is_left_alone_by_a_cluster_that_reads_it(tmp_path):
    archive, backup, own = (place(tmp_path, name) for name in ("archive", "backup", "own"))
    with LocalCluster(tmp_path / "cluster", *FLAGS, "--site", "east") as cluster:
        assert "comove archive set" in refusal(cluster, "backup", "--to", backup)
        feed = cluster.spawn(*MARKET, "--line", "east")
        cluster.run("archive", "set", "--to", archive, "--every", 1)
        goes_on(cluster, 3)
        last = stop_feeding(cluster, feed)
        before = answers(cluster, last)
        cluster.run("backup", "--to", backup)
        assert "site east: up to" in comove("archive", "verify", "--from", backup).stdout
        assert "is not empty" in refusal(cluster, "restore", "--from", backup, "--data",
                                         cluster.folder, "--read-only")

        destroy(cluster)
        shutil.rmtree(archive)
        files = {path: path.stat().st_mtime_ns for path in backup.rglob("*")}
        restore(cluster, backup, "--read-only")
        assert answers(cluster, last) == before
        header, *rows = before[0].splitlines()
        part = cluster.run("export", "quotes", "--from", last, "--to", last).stdout.splitlines()
        assert part == [header, *(row for row in rows if row.endswith(f",{last}"))]

        assert "only reads" in refusal(cluster, "archive", "set", "--every", 2)
        cluster.run("archive", "set", "--to", own)
        assert {path: path.stat().st_mtime_ns for path in backup.rglob("*")} == files
        shutil.rmtree(backup)
        assert answers(cluster, last) == before
        cluster.spawn(*MARKET, "--line", "east")
        goes_on(cluster)
        wait_for(lambda: comove("archive", "verify", "--from", own, check=False).returncode == 0)


def test_an_archive_is_moved_as_it_grows_and_is_switched_off(tmp_path):
    first, second, spare = (place(tmp_path, name) for name in ("first", "second", "spare"))
    with LocalCluster(tmp_path / "cluster", *FLAGS) as cluster:
        cluster.spawn(*MARKET)
        assert "give --to" in refusal(cluster, "archive", "set")
        assert "there is no folder" in refusal(cluster, "archive", "set", "--to", tmp_path / "typo")
        assert cluster.run("archive", "show").stdout == "main log: no archive\n"
        done = cluster.run("archive", "set", "--to", first, "--every", 1, "--local-hours", 0)
        assert "the gateways keep theirs too" in done.stdout
        wait_for(lambda: len(list(first.rglob("*.entries"))) > 3)
        (link := tmp_path / "link").symlink_to(first)
        assert "the archive itself" in refusal(cluster, "backup", "--to", link)
        link.unlink()
        link.symlink_to(spare)
        assert "same place" in refusal(cluster, "archive", "set", "--to", spare, "--to", link)

        done = cluster.run("archive", "set", "--to", second, "--to", spare)
        assert "keep theirs" not in done.stdout
        shutil.rmtree(first, ignore_errors=True)
        wait_for(lambda: "It restores to" in cluster.run("archive", "show").stdout)
        uploads = len(list(second.rglob("*.entries")))
        wait_for(lambda: len(list(second.rglob("*.entries"))) > uploads + 3)
        assert "--forget" in refusal(cluster, "archive", "off")
        cluster.run("archive", "off", "--forget")
        assert "give an empty place" in refusal(cluster, "archive", "set", "--to", second)
        goes_on(cluster)
        assert not complaints(cluster)
        comove("archive", "verify", "--from", second)
        comove("archive", "verify", "--from", spare)


def test_damage_is_shown_and_is_mended_from_a_backup_and_a_lost_folder_is_filled_again(tmp_path):
    first, second, backup = (place(tmp_path, name) for name in ("first", "second", "backup"))
    both = "archive", "set", "--to", first, "--to", second
    with LocalCluster(tmp_path / "cluster", *FLAGS) as cluster:
        cluster.spawn(*MARKET)
        cluster.run(*both, "--every", 1, "--local-hours", 0)
        wait_for(lambda: len(list(first.rglob("*.entries"))) > 5)
        cluster.run("backup", "--to", backup)
        lost = min(first.rglob("*.entries")).relative_to(first)
        with frozen(cluster.nodes("gateway")):
            for folder in first, second:
                (folder / lost).unlink()
        wait_for(lambda: [said for said in complaints(cluster) if str(lost) in said])
        mended = comove("archive", "verify", "--from", first, "--mend-from", backup)
        assert f"mended: {lost}" in mended.stdout
        wait_for(lambda: (second / lost).exists() and not complaints(cluster))

        with frozen(cluster.nodes("gateway")):
            (first / "main").rename(tmp_path / "gone")
        wait_for(lambda: not (first / "main" / "owner").exists() and complaints(cluster))
        cluster.run(*both)
        wait_for(lambda: comove("archive", "verify", "--from", first, check=False).returncode == 0)
