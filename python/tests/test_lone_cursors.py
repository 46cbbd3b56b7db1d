"""flush() waits for a cursor that covers no new quote."""

import pytest

from comove import Feed
from support import LocalCluster


@pytest.mark.parametrize("twin", ["", "day"])
@pytest.mark.parametrize("is_settled", [True, False])
def test_a_flushed_cursor_without_quotes_is_stored(tmp_path, twin, is_settled):
    with LocalCluster(tmp_path / "cluster", "--searchers", 1) as cluster:
        stored = b""
        for turn in range(1, 9):
            feed = Feed(cluster.file, history=True, twin=twin)
            assert feed.stored_cursor() == stored
            feed.send_many(["A"], [100], times_ns=[(1_700_000_000 + turn) * 10**9],
                           numbers=[turn] if twin else None, cursor=b"with a quote")
            if is_settled:
                feed.flush()
            feed.send_many([], [], cursor=(stored := b"%d" % turn))
            feed.flush()
            feed.close()
