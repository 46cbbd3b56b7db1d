"""Telling the views apart, and catching a crowd."""

import pandas

from support import LocalCluster, wait_for
from support.small_market import ENERGY, START, write_prices

CROWD = [f"NEW{number}" for number in range(12)]
# An emerging view takes out the market's move, so the crowd must be a small part of the market.
OTHERS = [f"S{number}" for number in range(200)]
VIEWS = ["--view", "sectors,market_neutral,robust", "--view", "crowds,emerging"]


def test_each_view_is_put_in_words_and_a_new_crowd_is_announced_in_all(page, tmp_path):
    apart = pandas.read_csv(write_prices(tmp_path / "apart.csv", [ENERGY], CROWD + OTHERS))
    together = pandas.read_csv(write_prices(tmp_path / "together.csv", [CROWD]))
    apart.loc[400:, CROWD] = together.loc[400:, CROWD] - together.loc[400] + apart.loc[400]
    apart.to_csv(tmp_path / "prices.csv", index=False, float_format="%.4f")
    with LocalCluster(tmp_path / "cluster", "--searchers", 1, *VIEWS) as cluster:
        cluster.spawn("feed", tmp_path / "prices.csv", "--live-from", START + 395)
        page.open(cluster)
        assert page.text("#facts").startswith("Names that moved together over 5 min  ·")
        sectors = page.element("#views [data-key=sectors]").get_attribute("title")
        assert sectors.endswith("with the market's move taken out and outsized moves capped")

        page.await_text("#crowd .text", "names")
        assert page.texts("#group-rows .new") == [""]
        page.element("#crowd").click()
        page.await_text("#members", "NEW")
        assert "view=crowds" in page.driver.current_url
        assert page.text("#facts").startswith("New crowds: names that moved together over")
        assert "and not in the 5 min before" in page.text("#facts")
        page.press("l")
        wait_for(lambda: page.state() == "live" and "new" in page.texts("#group-rows .new"))
        assert "formed" in page.texts("#events [data-recent=true] .kind")
