"""Only a note beside the cluster file tells a plain `up` that `up --only` runs a site elsewhere."""

from pathlib import Path

from support.planned import PlannedCluster


def test_without_a_note_a_site_runs_only_in_the_folder_of_the_other_up(tmp_path: Path) -> None:
    with PlannedCluster(tmp_path) as cluster:
        host = cluster.HOSTS[0]
        cluster.run("sites", "add", "tokyo", host, host, host, "--port", cluster.port + 60)
        # As in a folder that is read-only, which root could write to all the same.
        (tmp_path / f"up-{host}-tokyo.data.draft" / "obstacle").mkdir(parents=True)
        only = "up", "--host", host, "--only", "tokyo", "--data"
        refused = cluster.run(*only, tmp_path / "apart", check=False)
        assert refused.returncode == 1 and "the same --data" in refused.stderr
        assert not list((tmp_path / "apart").glob("*gateway*"))
        cluster.spawn(*only, tmp_path / host)
        cluster.found()
        cluster.run("status", "--wait", 60, "--expect", "up")
