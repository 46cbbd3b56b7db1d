"""A restored log cannot know which ends the lost one has sent."""

from support import LocalCluster, wait_for
from support.api import ask
from support.bugs import known_bug, promised
from support.restoring import FLAGS, destroy, goes_on, place, restore
from support.small_market import start_feed
from support.webhook import Webhook


@known_bug("of ends after a restore")
def test_a_breach_ends_under_one_id(tmp_path):
    def put(path, body):
        assert wait_for(lambda: ask(cluster, "PUT", f"/v1/{path}", body)[0] in (200, 201))

    def ids_of(kind, rule):
        return {it["id"] for it in hook.alerts() if (it["kind"], it["rule"]) == (kind, rule)}

    with LocalCluster(tmp_path / "cluster", *FLAGS) as cluster, Webhook() as hook:
        feed = start_feed(cluster)
        put("destinations/hook", {"kind": "webhook", "url": hook.url, "secret": "s" * 16})
        put("books/alpha", {"positions": {"XOM": 1}})
        put("rules/crowded", {"when": "share", "book": "alpha", "above": 0.5, "to": ["hook"]})
        wait_for(lambda: ids_of("share", "crowded"))
        put("books/alpha", {"positions": {"CASH": 1}})
        goes_on(cluster)
        cluster.run("archive", "set", "--to", place(tmp_path, "archive"), "--every", 1)
        cluster.run("backup", "--to", place(tmp_path, "backup"))
        wait_for(lambda: ids_of("ended", "crowded"))
        feed.kill()
        destroy(cluster)

        restore(cluster, tmp_path / "backup", "--take-over")
        put("destinations/hook", {"kind": "webhook", "url": hook.url, "secret": "s" * 16})
        cluster.spawn("gen", "--instruments", 30, "--rate", 2000, "--history", 0)
        wait_for(lambda: ids_of("resumed", ""))
        with promised():
            assert len(ids_of("ended", "crowded")) == 1
