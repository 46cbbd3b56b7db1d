"""Quotes that nothing could have foretold when their versions were sealed."""

import random
import time

from e2e.test_named_lines import START, carry, rows, unmarked, write
from support import LocalCluster
from support.bugs import known_bug, promised
from support.faithful import SHORT_WINDOW
from support.nodes import NodeCluster


@known_bug(47)
def test_results_name_a_backfill_that_came_after_them(tmp_path):
    random.seed(1)
    files = {line: rows(line, range(START, START + 60)) for line in "ab"}
    with LocalCluster(tmp_path / "cluster", *SHORT_WINDOW) as cluster:
        for line, text in files.items():
            cluster.run("feed", write(tmp_path / f"{line}.csv", text), "--line", line, check=False)
        versions = unmarked(cluster, write(tmp_path / "all.csv", "".join(files.values())),
                            *SHORT_WINDOW)
    with promised():
        assert versions == []


@known_bug("core-5", always=False)
def test_a_result_that_lacks_a_lines_first_overtaken_quote_names_the_line(tmp_path):
    sent, held = [], []

    def text_of(line, elapsed):
        now = time.time()
        text = rows(line, [now])
        if line == "arca" and elapsed > 6 and not held and 0.3 < now % 1 < 0.6:
            held.append(f"{int(now) - 0.001:.3f},arca0,100.777\n")
            text += held[0]
        sent.append(text)
        return text

    with NodeCluster(tmp_path / "cluster", "window = 5\nmin_moves = 2") as cluster:
        for pipe in carry(cluster, 10, text_of):
            pipe.communicate(timeout=60)
        versions = unmarked(cluster, write(tmp_path / "all.csv", "".join(sent)), *SHORT_WINDOW)
    with promised():
        assert versions == []
