"""A gateway on an abandoned folder tells of changes that a restore has undone."""

from types import SimpleNamespace

import pytest

from comove.leader_link import Address, LeaderLink, LogTag, Roster

LISTED = [Address("127.0.0.1", port) for port in (1, 2, 3)]


@pytest.mark.parametrize("knows_the_era", [True, False])
def test_a_roster_from_an_earlier_era_does_not_outlast_the_word_of_the_log(knows_the_era):
    link = LeaderLink(SimpleNamespace(gateways=LISTED, tls=lambda: None), None)
    link._move = link._gateways.__setitem__  # Nothing is dialled.
    tag = LogTag(identity=7, era=20)
    abandoned = Roster(term_era=10, seats=[{"host": "127.0.0.1", "port": 4, "generation": 1}])
    if knows_the_era:
        link._check(tag)
        link._enter_era(tag)
    link._hear(abandoned)
    link._enter_era(tag)
    assert link._gateways == LISTED


def test_changes_are_followed_after_a_restore_under_clocks_that_were_set_back():
    link = LeaderLink(SimpleNamespace(gateways=LISTED, tls=lambda: None), None)
    link._move = link._gateways.__setitem__
    for era in (20, 10):
        link._notice_fall(LISTED[1], era)
        link._enter_era(LogTag(identity=7, era=era))
    link._hear(Roster(term_era=10, seats=[{"host": "127.0.0.1", "port": 4, "generation": 1}]))
    assert link._gateways[0] == Address("127.0.0.1", 4)
