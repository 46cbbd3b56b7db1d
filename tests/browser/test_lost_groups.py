"""An alert or a link opens the group that it was of, or none."""

import re
from urllib.parse import urlsplit

from browser.test_list_editor import edit, paste, save

from support import wait_for
from support.small_market import BANKS, ENERGY


def test_a_link_does_not_open_another_group_that_has_its_id(page, market):
    page.open(market)
    page.await_text("#members", "XOM")
    query = "?" + urlsplit(page.copy_link()).query
    page.visit(market, query)
    page.await_text("#members", "XOM")

    # As if a restore had lost that group, and given its id to this one.
    other = re.sub(r"since=(\d+)", lambda since: f"since={int(since[1]) - 9}", query)
    assert other != query
    for address in other, re.sub(r"&at=\d+", "", other):
        page.visit(market, address)
        page.await_text("#toast", "of this version is another")
        page.await_text("#group-rows", "XOM")
        assert not page.element("#group").is_displayed()


def test_an_edit_that_ends_the_open_group_opens_the_largest(page, market):
    market.run("views", "create", "moved", "--symbols", ",".join(ENERGY))
    page.open(market, "?view=moved")
    page.await_text("#members", "XOM")
    edit(page)
    paste(page, " ".join(BANKS))
    save(page)
    page.await_text("#members", "JPM")
    wait_for(lambda: page.text("#group .warning") == "")
