"""Chance can give a group that never changes the very prices that a change would."""

import numpy as np
from e2e.test_event_chance import kinds_of

from support.bugs import known_bug, promised


@known_bug("chance events")
def test_groups_that_never_change_raise_no_event(tmp_path):
    chance = np.random.default_rng(0)
    shared = chance.standard_t(3, (3000, 5)).repeat(8, axis=1)
    kinds = kinds_of(tmp_path, shared + chance.standard_t(3, (3000, 40)), window=300)
    with promised():
        assert kinds == []
