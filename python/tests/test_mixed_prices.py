"""A line's kind of prices is kept in the log, whatever its cursor holds."""

import pandas as pd
import pytest

import comove
from support import BINARY, LocalCluster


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
        assert "the line has adjusted prices" in refusal
        traded.to_csv(file := tmp_path / "traded.csv", index=False)
        done = cluster.run("feed", file, "--prices", "traded", check=False)
        assert done.returncode == 1 and "the line has adjusted prices" in done.stderr


def test_a_programs_cursor_does_not_wipe_out_the_kind_of_a_file(tmp_path):
    days = pd.date_range("2025-03-10", periods=4)
    pd.DataFrame({"date": days[:2], "symbol": "A", "adj_close": [66, 67]}).to_csv(
        file := tmp_path / "adjusted.csv", index=False)
    traded = pd.DataFrame({"date": days[2:], "symbol": "A", "close": [72, 73]})
    with LocalCluster(tmp_path / "data", "--searchers", 1, "--step", 86400) as cluster:
        cluster.run("feed", file)
        with comove.Feed(cluster.file, history=True) as feed:
            feed.send_many([], [], cursor="own")
        with comove.Feed(cluster.file, history=True) as feed:
            with pytest.raises(comove.FrameError, match="the line has adjusted prices"):
                comove.send_frame(feed, traded, prices="traded", binary=BINARY)
