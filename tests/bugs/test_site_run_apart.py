"""Only a note beside the cluster file tells a plain `up` that `up --only` runs a site elsewhere."""

import contextlib
from pathlib import Path

from support.bugs import known_bug, promised
from support.cluster import wait_for
from support.planned import PlannedCluster


@known_bug("of a site that runs apart")
def test_up_leaves_the_site_alone_if_no_note_could_be_kept(tmp_path: Path) -> None:
    with PlannedCluster(tmp_path) as cluster:
        host = cluster.HOSTS[0]
        cluster.run("sites", "add", "tokyo", host, host, host, "--port", cluster.port + 60)
        site = cluster.spawn("up", "--host", host, "--only", "tokyo", "--data", tmp_path / "apart")
        cluster.found()
        cluster.stop_machine(host)
        site.terminate()
        site.wait(30)
        (tmp_path / f"up-{host}-tokyo.data").unlink()  # As in a folder that is read-only.
        cluster.start_machine(host)
        folder = tmp_path / host / "tokyo-gateway-1"
        with contextlib.suppress(AssertionError):
            wait_for(folder.exists)
        with promised():
            assert not folder.exists()
