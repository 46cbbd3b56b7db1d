"""A group that rests on one step or is warming up is marked, and interrupts nobody."""

import numpy as np
from selenium.webdriver.common.keys import Keys

from support import LocalCluster, wait_for
from support.made_market import START, link, noise, prices_of, write_quotes


def test_only_the_sound_group_raises_an_alert(page, tmp_path):
    # A sector, five names that share one jump, and four that have only just begun to trade.
    returns = noise(420, 30)
    link(returns, slice(0, 6), 0.8)
    returns[250, 10:15] += 300
    link(returns, slice(20, 24), 0.9)
    prices = prices_of(returns)
    prices.iloc[:260, 20:24] = np.nan
    with LocalCluster(tmp_path / "cluster", "--searchers", 1) as cluster:
        cluster.spawn("feed", write_quotes(tmp_path / "q.csv", prices), "--live-from", START + 300)
        page.open(cluster)
        wait_for(lambda: page.texts("#group-rows .rests-on") == ["", "one step", "warming up"])
        page.offer_positions("Symbol,Value\nS000,30\nS010,35\nS020,35")
        page.use_positions()
        page.press("a")
        page.type("#alert-share", "20", Keys.TAB)
        page.press(Keys.ESCAPE)
        page.await_text("#alerts", "holds 30%")
        page.await_versions(3)
        assert len(page.texts("#alerts .text")) == 1


def test_a_halt_shows_in_the_move_of_a_group(page, tmp_path):
    returns = noise(320, 20)
    link(returns, slice(0, 12), 0.8)
    prices = prices_of(returns)
    prices.iloc[230:, :12] *= 0.92
    prices.iloc[200:230, :12] = np.nan
    move = 1e4 * (prices.iloc[-1, :12] / prices.iloc[19, :12] - 1).median()
    with LocalCluster(tmp_path / "cluster", "--searchers", 1) as cluster:
        cluster.run("feed", write_quotes(tmp_path / "q.csv", prices))
        page.visit(cluster, f"?at={START + 320}")
        shown = wait_for(lambda: page.texts("#group-rows .move"))[0]
    assert abs(float(shown.replace("−", "-")) - move) < 2
