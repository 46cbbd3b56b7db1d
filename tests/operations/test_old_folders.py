"""An old copy of the log does not run in silence, if anything can show that it is old."""

import shutil
import signal

import pytest

from operations.test_procedures import send, stored
from support import wait_for
from support.cluster import frozen
from support.nodes import NodeCluster

SETTINGS = "window = 20\nmin_moves = 5"


def copy(cluster, names, to):
    for name in names:
        shutil.copytree(cluster.folder / name, to / name)


def put_back(cluster, names, backup, is_snapshot=False):
    """A snapshot of a disk has no sign of being one."""
    for name in names:
        shutil.rmtree(cluster.folder / name)
        (backup / name).rename(cluster.folder / name)
        if is_snapshot:
            (cluster.folder / name / "born").unlink()


def stop_marked(cluster, names):
    wait_for(lambda: all((cluster.folder / name / "born").exists() for name in names))
    cluster.stop_nodes(*names)


def lose_a_quote(cluster, backup):
    """Leaves the gateways stopped, and copies from before that quote in `backup`."""
    names = cluster.names("gateway")
    send(cluster, "KEPT")
    stop_marked(cluster, names)
    copy(cluster, names, backup)
    cluster.start_nodes(*names)
    send(cluster, "ACKNOWLEDGED")
    stop_marked(cluster, names)
    return names


def settled_state(cluster):
    return wait_for(lambda: {"ready", "no log"} & {cluster.node("gateway-1")["state"]}).pop()


def loss(cluster):
    said = cluster.run("status", check=False)
    return said.returncode == 1 and "is LOST" in said.stdout and said.stdout


@pytest.mark.parametrize("gateways, copies", [(1, 1), (3, 3), (3, 2), (5, 3)])
def test_a_backup_does_not_run_until_it_is_restored(tmp_path, gateways, copies):
    with NodeCluster(tmp_path / "cluster", gateway=gateways) as cluster:
        names = lose_a_quote(cluster, tmp_path)
        put_back(cluster, names[:copies], tmp_path)
        cluster.start_nodes(*names)
        assert settled_state(cluster) == "no log"
        assert "`born`" in cluster.node("gateway-1")["detail"]
        cluster.found() if gateways == 1 else cluster.restore()
        assert stored(cluster)[0] == "KEPT"
        assert not loss(cluster)


def test_a_backup_that_is_written_over_the_folder_does_not_run_either(tmp_path):
    with NodeCluster(tmp_path / "cluster", gateway=1) as cluster:
        lose_a_quote(cluster, tmp_path)
        shutil.copytree(tmp_path / "gateway-1", cluster.folder / "gateway-1", dirs_exist_ok=True)
        cluster.start_nodes("gateway-1")
        assert settled_state(cluster) == "no log"


def state_after_writing_back(tmp_path, how, awaits_renewal=False):
    """Copies a running gateway, ends it after a later quote, and writes the copy over its files."""
    with NodeCluster(tmp_path / "cluster", gateway=1) as cluster:
        folder, backup = cluster.folder / "gateway-1", tmp_path / "gateway-1"
        wait_for((folder / "born").exists)
        with frozen([{"pid": cluster.running["gateway-1"].pid}]):
            copy(cluster, ["gateway-1"], tmp_path)
        send(cluster, "ACKNOWLEDGED")
        if awaits_renewal:
            wait_for(lambda: (folder / "born").read_text() != (backup / "born").read_text(), 180)
        cluster.stop_nodes("gateway-1", how=how)
        for file in folder.iterdir():
            if not (backup / file.name).exists():
                file.unlink()
        shutil.copytree(backup, folder, dirs_exist_ok=True)
        cluster.start_nodes("gateway-1")
        return settled_state(cluster)


@pytest.mark.parametrize("how", [signal.SIGTERM, signal.SIGKILL])
def test_nor_does_one_that_was_made_while_the_gateway_ran(tmp_path, how):
    assert state_after_writing_back(tmp_path, how, how == signal.SIGKILL) == "no log"


def test_a_crash_while_the_mark_is_renewed_leaves_the_original(tmp_path):
    with NodeCluster(tmp_path, gateway=1) as cluster:
        send(cluster, "KEPT")
        stop_marked(cluster, ["gateway-1"])
        (tmp_path / "gateway-1/born.new").write_text("1 2\n" * 30)
        for _ in range(2):
            cluster.start_nodes("gateway-1")
            assert settled_state(cluster) == "ready"
            wait_for(lambda: not (tmp_path / "gateway-1/born.new").exists())
            assert stored(cluster) == ["KEPT"]
            cluster.stop_nodes("gateway-1")


def test_folders_move_one_by_one_or_all_at_once_by_consent(tmp_path):
    with NodeCluster(tmp_path / "cluster") as cluster:
        names = cluster.names("gateway")
        send(cluster, "KEPT")
        for moved in [[name] for name in names] + [names]:
            stop_marked(cluster, moved)
            copy(cluster, moved, tmp_path)
            put_back(cluster, moved, tmp_path, is_snapshot=moved == names)
            cluster.start_nodes(*moved)
            cluster.wait_for_gateways()
        assert stored(cluster) == ["KEPT"]
        assert not loss(cluster)


@pytest.mark.parametrize("witness", ["producer", "publisher"])
def test_whoever_has_seen_more_than_a_snapshot_has_makes_that_known(tmp_path, witness):
    with NodeCluster(tmp_path / "cluster", SETTINGS, gateway=1) as cluster:
        names = cluster.names("gateway")
        stop_marked(cluster, names)
        copy(cluster, names, tmp_path)
        cluster.start_nodes(*names)
        if witness == "producer":
            cluster.stop_nodes("publisher-1")
        feed = cluster.spawn("gen", "--instruments", 20, "--history", 0)
        wait_for(lambda: cluster.node("gateway-1")["version"])
        if witness == "publisher":
            last = wait_for(cluster.latest)["version"]
            search = f"/v1/events?from={last - 9}&to={last}&symbol=XOM"  # It renews its place.
            wait_for(lambda: cluster.get(search)[0] == 200)
            feed.terminate()
            feed.wait(60)
        cluster.stop_nodes(*names)
        put_back(cluster, names, tmp_path, is_snapshot=True)
        cluster.start_nodes(*names)
        if witness == "publisher":
            cluster.spawn("gen", "--instruments", 20, "--history", 0)
        else:
            assert feed.wait(60) == 1
            cluster.start_nodes("publisher-1")
        assert "a caller has seen" in wait_for(lambda: loss(cluster))

        wait_for(lambda: (cluster.folder / "gateway-1/lost").exists())
        cluster.stop_nodes(*names)
        cluster.start_nodes(*names)
        cluster.run("status", "--wait", 60, "--expect", "up")
        assert loss(cluster)
        (cluster.folder / "gateway-1/lost").unlink()
        wait_for(lambda: cluster.node("gateway-1")["loss"] is None)


def test_a_newer_folder_that_returns_after_snapshots_makes_the_loss_known(tmp_path):
    with NodeCluster(tmp_path / "cluster") as cluster:
        cluster.stop_nodes("publisher-1")
        names = cluster.names("gateway")
        stop_marked(cluster, names)
        copy(cluster, names, tmp_path)
        cluster.start_nodes(*names)
        send(cluster, "ACKNOWLEDGED", "--line", "precious")
        checkpoint = cluster.folder / "gateway-3/checkpoint"
        wait_for(lambda: checkpoint.exists() and b"precious" in checkpoint.read_bytes())
        stop_marked(cluster, names)
        copy(cluster, names[2:], tmp_path / "newer")
        put_back(cluster, names, tmp_path, is_snapshot=True)
        cluster.start_nodes(*names)
        send(cluster, "OTHER")
        assert not loss(cluster)
        cluster.stop_nodes("gateway-3")
        put_back(cluster, names[2:], tmp_path / "newer")
        cluster.start_nodes("gateway-3")
        assert "aside-*" in wait_for(lambda: loss(cluster))
