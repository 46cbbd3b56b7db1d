"""The ratio of an unstated split is guessed from the prices."""

import pytest

from e2e.test_unlike_bars import correlation, date, on_day, walks
from support import comove
from support.bugs import known_bug, promised
from support.vendor_files import DAILY, text


def after_split(path, ratio):
    rows = []
    for day, (a, b) in enumerate(walks(50)):
        if day >= 25:
            a /= ratio
        rows += [f"{date(day)},A,{a:.4f}", f"{date(day)},B,{b:.4f}"]
    path.write_text(text("date,symbol,close", rows))
    flags = [*DAILY, "--window", 50, "--jumps", "rescale"]
    return correlation(comove("export", "correlations", *on_day(50), path, *flags))


@known_bug("rare-ratio-rounded")
def test_an_unstated_split_of_a_rare_ratio_leaves_no_move(tmp_path):
    right, split = (after_split(tmp_path / "a.csv", ratio) for ratio in (1, 12))
    with promised():
        assert split == pytest.approx(right, abs=1e-3)
