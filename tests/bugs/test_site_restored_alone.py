"""A site that is restored alone, and not from the archive, no longer adds to that."""

from operations.test_archive_slips import SETTINGS, added_site, await_upload
from operations.test_procedures import send
from support.bugs import known_bug, promised
from support.nodes import NodeCluster
from support.restoring import move_away, place, restore_words


@known_bug("of a site that has left the archive")
def test_a_restore_has_a_sites_later_quotes_or_says_that_it_lacks_them(tmp_path):
    archive = place(tmp_path, "archive")
    with NodeCluster(tmp_path / "cluster", SETTINGS, gateway=1) as cluster:
        with added_site(cluster):
            send(cluster, "FIRST", "--line", "east")
            cluster.run("archive", "set", "--to", archive, "--every", 1)
            await_upload(cluster, tmp_path)
        cluster.run(*restore_words(cluster, move_away(cluster, "east"), "--read-only", site="east"))
        with added_site(cluster):
            is_back = cluster.run("archive", "set", "--to", archive, check=False).returncode == 0
            send(cluster, "LATER", "--line", "east-2")
        restored = cluster.run("restore", "--from", archive, "--read-only", "--data",
                               tmp_path / "new", check=False)
        with promised():
            assert is_back or restored.returncode == 1
