"""A sender of release 0.8.0 would tell of every usual close, so format 7 tells of none."""

import time

import numpy as np

from operations.test_released_books import answer
from operations.test_released_formats import RELEASED, restore
from support import wait_for
from support.bugs import exact_timing, known_bug, promised
from support.made_market import names_of, noise, prices_of, write_quotes


@known_bug("of a dead line in format 7", always=False)
def test_a_dead_line_is_told_before_the_upgrade_is_finished(tmp_path):
    with restore(RELEASED / "0.8.0-books", tmp_path, "nothing") as cluster, exact_timing():
        now = int(time.time())
        prices = prices_of(noise(200, 40)).set_axis(now - 100 + np.arange(200))
        prices.iloc[115:, 1:] = np.nan
        cluster.spawn("feed", write_quotes(tmp_path / "q.csv", prices), "--line", "new",
                      "--live-from", now)
        wait_for(lambda: (result := cluster.latest()) and not result["late"])
        answer(cluster, "/v1/rules/jump", "PUT",
               {"when": "move", "above": 100, "symbols": names_of(1)})
        wait_for(lambda: (result := cluster.latest()) and result["version"] > now + 30)
        fault = answer(cluster, "/v1/rules/jump").get("fault")
    with promised():
        assert fault
