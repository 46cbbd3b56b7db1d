"""A site of release 0.4.0 has no identity yet, and is still told from an empty one."""

from pathlib import Path

from operations.test_released_formats import restore
from support import wait_for

RELEASE = Path(__file__).parent / "released" / "0.4.0"


def test_a_site_that_starts_empty_at_the_upgrade_takes_no_quotes_until_it_is_retired(tmp_path):
    cluster = restore(RELEASE, tmp_path, "east-gateway-*/*")

    def of_site(key):
        return [node.get(key) or "" for node in cluster.nodes("gateway") if node["site"]]

    try:
        cluster.spawn("up", "--host", "127.0.0.1", "--data", tmp_path)
        cluster.found()
        wait_for(lambda: all("the main log has had its prices" in it for it in of_site("detail")))
        assert not any(of_site("ready"))
        exported = cluster.run("export", "quotes", check=False)
        assert exported.returncode == 1 and "site east is empty" in exported.stderr
        cluster.run("retire", "site.east")
        wait_for(lambda: all(of_site("ready")))
        cluster.run("export", "quotes")
    finally:
        cluster.__exit__()
