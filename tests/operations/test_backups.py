"""What users have made, and what earlier releases have stored, comes back from a backup."""

import json

import pytest

from operations import test_released_formats as released
from support import wait_for
from support.planned import PlannedCluster
from support.restoring import destroy, place, restore
from support.small_market import BANKS, ENERGY, START, start_feed
from support.users import ask, audited, user
from support.webhook import Webhook


class Successor(PlannedCluster):
    """Other machines, with a new cluster file and new credentials."""

    HOSTS = ["127.0.0.6", "127.0.0.7", "127.0.0.8"]

    def __init__(self, folder, *restore_flags):
        super().__init__(folder)
        self._restore_flags = restore_flags

    def start_machine(self, host, file=None):
        self.run("restore", *self._restore_flags, "--data", self.folder / host, "--host", host)
        super().start_machine(host, file)


@pytest.fixture
def hook():
    with Webhook() as server:
        yield server


def read(cluster, token, path):
    response = wait_for(lambda: (got := ask(cluster, "GET", path, token)).status == 200 and got)
    return json.loads(response.body)


def belongings(cluster, token, version):
    alerts = read(cluster, token, "/v1/alerts?after=0")["alerts"]
    return (read(cluster, token, "/v1/views/desk")["symbols"],
            read(cluster, token, "/v1/books/alpha")["positions"],
            read(cluster, token, "/v1/rules/crowded")["above"],
            [alert for alert in alerts if alert["kind"] == "share"],
            read(cluster, token, f"/v1/results/{version}?view=desk"))


def test_users_views_books_rules_and_alerts_come_back_on_other_machines(tmp_path, hook):
    backup = place(tmp_path, "backup")
    with PlannedCluster(tmp_path / "old") as old:
        start_feed(old)
        old.run("archive", "set", "--to", place(tmp_path, "archive"), "--every", 1)
        ann = user(old, "ann", "read,create,operate")
        made = {"destinations/pager": {"kind": "webhook", "url": hook.url, "secret": "x" * 16},
                "views/desk": {"symbols": ENERGY + BANKS},
                "books/alpha": {"positions": {"XOM": 9e6, "KO": -1e6}},
                "rules/crowded": {"view": "desk", "when": "share", "book": "alpha", "above": 0.5,
                                  "to": ["pager"]}}
        for path, body in made.items():
            assert ann("PUT", f"/v1/{path}", body)[0] == 201
        version = wait_for(lambda: [a for a in hook.alerts() if a["kind"] == "share"])[0]["version"]
        assert ann("PATCH", "/v1/books/alpha", {"positions": {"GS": 5}})[0] == 200
        before = belongings(old, ann.token, version)
        assert all(before)
        old.run("machines", "add", old.VOID)
        assert old.VOID in old.run("machines", "list").stdout
        old.run("backup", "--to", backup)

    for use, destinations in ("--drill", []), ("--take-over", ["pager"]):
        with Successor(tmp_path / use.strip("-"), "--from", backup, use) as new:
            new.run("tokens", "reinstate", "--all")
            assert belongings(new, ann.token, version) == before
            named = read(new, ann.token, "/v1/destinations")["destinations"]
            assert [each["name"] for each in named] == destinations
            assert old.VOID not in new.run("machines", "list").stdout
            assert audited(new, what="created book alpha@user:ann")


@pytest.mark.parametrize("release", released.RELEASES, ids=lambda path: path.name)
def test_the_data_of_each_release_is_archived_and_restored(release, tmp_path):
    expected = json.loads((release / "expected.json").read_text())
    last = START + released.recorded_s(release)
    with released.restore(release, tmp_path / "cluster", "nothing") as cluster:
        cluster.run("archive", "set", "--to", place(tmp_path, "archive"), "--every", 1)
        cluster.run("backup", "--to", backup := place(tmp_path, "backup"))
        destroy(cluster)
        assert restore(cluster, backup, "--take-over") == last
        wait_for(lambda: cluster.get(f"/v1/results/{last}")[0] == 200)
        assert released.like(expected, released.observe(cluster, release)) == expected
