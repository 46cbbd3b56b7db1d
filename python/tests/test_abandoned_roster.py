"""A gateway on an abandoned folder tells of changes that a restore has undone."""

from types import SimpleNamespace

import pytest

from comove.leader_link import Address, LeaderLink, LogTag, Roster

LISTED = [Address("127.0.0.1", port) for port in (1, 2, 3)]
MOVED = {"host": "127.0.0.1", "port": 4, "generation": 1}


@pytest.mark.parametrize("knows_the_log", [True, False])
def test_a_roster_from_before_a_restore_does_not_outlast_the_word_of_the_log(knows_the_log):
    link = LeaderLink(SimpleNamespace(gateways=LISTED, tls=lambda: None), None)
    link._move = link._gateways.__setitem__  # Nothing is dialled.
    tag = LogTag(identity=7, ancestors=[5], era=20)
    abandoned = Roster(lineage={"identity": 5}, seats=[MOVED])
    if knows_the_log:
        link._check(tag)
        link._enter_era(tag)
    link._follow(abandoned)
    link._enter_era(tag)
    assert link._gateways == LISTED


def test_changes_are_followed_after_all_disks_were_put_back():
    link = LeaderLink(SimpleNamespace(gateways=LISTED, tls=lambda: None), None)
    link._move = link._gateways.__setitem__
    for era in (20, 10):
        link._notice_fall(LISTED[1], era)
        link._enter_era(LogTag(identity=7, era=era))
    link._follow(Roster(lineage={"identity": 7}, seats=[MOVED]))
    assert link._gateways[0] == Address("127.0.0.1", 4)


def test_a_restored_log_is_followed_but_not_one_that_it_was_restored_from():
    link = LeaderLink(SimpleNamespace(gateways=LISTED, tls=lambda: None), None)
    link._move = link._gateways.__setitem__
    for tag in LogTag(identity=5, era=20), LogTag(identity=7, ancestors=[5], era=10):
        link._check(tag)
        link._enter_era(tag)
    for identity in 5, 9:
        with pytest.raises(PermissionError, match="never joined"):
            link._check(LogTag(identity=identity, era=30))
