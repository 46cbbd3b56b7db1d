"""`feed` ends well if, and only if, each version of its file that can have a result has one."""

from support import wait_for
from support.nodes import NodeCluster

START = 1_700_000_000


def write_minutes(path):
    rows = "".join(f"{START + n},A,{100 + n % 2}\n" for n in range(100) if not 60 <= n < 70)
    path.write_text("ts,symbol,price\n" + rows)
    return path


def test_feed_names_the_versions_of_a_stored_file_that_were_jumped_over(tmp_path):
    file = write_minutes(tmp_path / "quotes.csv")
    with NodeCluster(tmp_path / "cluster", "window = 30") as cluster:
        cluster.stop_nodes("judge-1")
        follower = cluster.spawn("feed", file, "--follow")
        wait_for(lambda: len(cluster.stored()) == 90)
        follower.kill()
        cluster.run("retire", "default")
        cluster.wait_until_sealed(START + 100)
        cluster.start_nodes("judge-1")
        again = cluster.run("feed", file, check=False)
        file.write_text(file.read_text() + f"{START + 100},A,100\n")
        grown = cluster.run("feed", file, check=False)
    assert (again.returncode, grown.returncode) == (1, 0)
    for run in (again, grown):
        assert f"jumped over 89 of the versions {START + 1} to {START + 99} in" in run.stderr


def test_a_stored_file_is_not_waited_for_in_a_view_that_was_added_since(tmp_path):
    file = write_minutes(tmp_path / "quotes.csv")
    with NodeCluster(tmp_path / "cluster", "window = 30") as cluster:
        cluster.run("feed", file)
        cluster.write("window = 30", '[[views]]\nname = "default"\n[[views]]\nname = "later"')
        cluster.run("settings", "--apply")
        cluster.run("feed", file)


def test_feed_fails_if_only_a_list_view_has_jumped_over_its_versions(tmp_path):
    file = write_minutes(tmp_path / "quotes.csv")
    with NodeCluster(tmp_path / "cluster", "window = 30") as cluster:
        cluster.run("views", "create", "own", "--symbols", "A,B,C")
        cluster.stop_nodes("judge-1")
        follower = cluster.spawn("feed", file, "--follow")
        wait_for(lambda: len(cluster.stored()) == 90)
        follower.kill()
        cluster.run("retire", "default")
        cluster.wait_until_sealed(START + 100)
        cluster.write("window = 30", '[[views]]\nname = "later"')
        cluster.run("settings", "--apply")
        cluster.start_nodes("judge-1")
        again = cluster.run("feed", file, check=False)
    assert again.returncode == 1
    assert f"a list view has jumped over versions up to {START + 99}" in again.stderr
