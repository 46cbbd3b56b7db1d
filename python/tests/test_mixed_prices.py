"""A line's kind of prices is noted in its cursor, so a program's own cursor leaves it no place."""

import pandas as pd

import comove
from support import BINARY, LocalCluster
from support.bugs import known_bug, promised


@known_bug("of lines that mix traded and adjusted prices")
def test_a_line_with_a_cursor_of_its_own_keeps_one_kind_of_price(tmp_path):
    days = pd.date_range("2025-03-10", periods=4)
    adjusted = pd.DataFrame({"date": days[:2], "symbol": "A", "adj_close": [66, 67]})
    traded = pd.DataFrame({"date": days[2:], "symbol": "A", "close": [72, 73]})
    with LocalCluster(tmp_path / "data", "--searchers", 1, "--step", 86400) as cluster:
        with comove.Feed(cluster.file, history=True) as feed:
            feed.send_many([], [], cursor="own")
            comove.send_frame(feed, adjusted, binary=BINARY)
        refusal = ""
        with comove.Feed(cluster.file, history=True) as feed:
            try:
                comove.send_frame(feed, traded, prices="traded", binary=BINARY)
            except comove.FrameError as error:
                refusal = str(error)
        with promised():
            assert "the line has adjusted prices" in refusal
