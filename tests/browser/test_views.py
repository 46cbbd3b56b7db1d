"""Telling the views apart, and catching a crowd."""

import pandas
import pytest

from support import LocalCluster, wait_for
from support.small_market import ENERGY, START, write_prices

CROWD = [f"NEW{number}" for number in range(12)]
# An emerging view takes out the market's move, so the crowd must be a small part of the market.
OTHERS = [f"S{number}" for number in range(200)]
VIEWS = ["--view", "sectors,market_neutral,robust", "--view", "crowds,emerging"]

# Gives every group another id once `merged` is set, as when a larger piece takes over a crowd.
# Which id survives a real merge is a matter of chance.
RENUMBER = """
const ask = fetch;
window.fetch = (url, options) => ask(String(url).replace(/(groups.|group=)9000/, "$1"), options);
const parse = JSON.parse;
JSON.parse = (text) => {
  const message = parse(text);
  if (window.merged) for (const group of message?.groups ?? []) group.id = +`9000${group.id}`;
  return message;
};
window.WebSocket = class extends WebSocket {
  constructor(url, protocols) { super(String(url).replace("lean=true", "lean=false"), protocols); }
};
"""


@pytest.fixture
def cluster(tmp_path):
    """CROWD starts to move together 5 s after the feed goes live."""
    apart = pandas.read_csv(write_prices(tmp_path / "apart.csv", [ENERGY], CROWD + OTHERS))
    together = pandas.read_csv(write_prices(tmp_path / "together.csv", [CROWD]))
    apart.loc[400:, CROWD] = together.loc[400:, CROWD] - together.loc[400] + apart.loc[400]
    apart.to_csv(tmp_path / "prices.csv", index=False, float_format="%.4f")
    with LocalCluster(tmp_path / "cluster", "--searchers", 1, *VIEWS) as cluster:
        cluster.spawn("feed", tmp_path / "prices.csv", "--live-from", START + 395)
        yield cluster


def test_each_view_is_put_in_words_and_a_new_crowd_is_announced_in_all(page, cluster):
    page.open(cluster)
    assert page.text("#facts").startswith("Names that moved together over 5 min  ·")
    sectors = page.element("#views [data-key=sectors]").get_attribute("title")
    assert sectors.endswith("with the market's move taken out and outsized moves capped")

    page.await_text("#crowd .text", "names")
    assert page.texts("#group-rows .new") == [""]
    page.click("#crowd")
    page.await_text("#members", "NEW")
    assert "view=crowds" in page.driver.current_url
    assert page.text("#facts").startswith("New crowds: names that moved together over")
    assert "and not in the 5 min before" in page.text("#facts")
    page.press("l")
    wait_for(lambda: page.state() == "live" and "new" in page.texts("#group-rows .new"))
    assert "formed" in page.texts("#events [data-recent=true] .kind")


def test_the_panel_of_a_new_crowd_follows_it_to_another_id(page, cluster):
    page.driver.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": RENUMBER})
    page.open(cluster)
    page.await_text("#crowd .text", "names")
    page.click("#crowd")
    page.await_text("#members", "NEW")
    page.run("window.merged = true")
    page.await_text("#group[data-old=false][data-empty=false] .title", "#9000")
    assert "NEW" in page.text("#members")
