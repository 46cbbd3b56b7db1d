"""A `feed` that runs through a restore stops, and its next run sends what the log has lost."""

import shutil
import subprocess

from e2e.test_floors import follow, rows, write
from support import BINARY, LocalCluster, wait_for
from support.restoring import snapshot

TWIN = ("--twin", "day")


def test_a_twin_that_has_yet_to_send_anything_notices_a_restore(tmp_path):
    backup, said = tmp_path / "backup", tmp_path / "feed.log"
    with LocalCluster(tmp_path / "cluster", "--searchers", 1) as cluster:
        follow(cluster, file := write(tmp_path, rows(0, 100)), [*range(100)], *TWIN)
        cluster.stop()
        copies = sorted(cluster.folder.glob("gateway-*/"))
        for folder in copies:
            snapshot(folder, backup / folder.name)
        cluster.start()
        follow(cluster, write(tmp_path, rows(0, 200)), [*range(200)], *TWIN)

        command = [BINARY, "feed", file, "--follow", *TWIN, "--cluster", cluster.file]
        with said.open("w") as log, subprocess.Popen(command, stderr=log) as twin:
            try:
                wait_for(lambda: "live, after" in said.read_text())
                cluster.stop()
                for folder in copies:
                    shutil.rmtree(folder)
                    shutil.copytree(backup / folder.name, folder)
                cluster.start()
                assert twin.wait(60) == 1
            finally:
                twin.kill()
        follow(cluster, write(tmp_path, rows(0, 300)), [*range(300)], *TWIN)
