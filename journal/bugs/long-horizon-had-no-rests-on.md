# No group had `rests_on` at a long horizon

**Found by** a tester (a model), on real processes.

**How it showed.** With a window of 30 and a horizon of 14, twelve unrelated names that shared one step were a sound group.

**Cause.** The step had to be under half of the window, and a bell under a quarter. The manual says neither. The tests' reference had the same bounds.

**Fix.** Both go by the manual: three places must be left, and a bell needs a window of 20.

**A wrong guess.** That alone left a horizon of 15 unmarked: a step that fills half the window is no louder, about the mean, than the rest. At such horizons loudness now counts from 0.

**Cost.** Such views now have doubtful groups, which raise no event. With a horizon within three of the window nothing is left to measure, and there is still no mark.

**Test.** `test_a_long_horizon_hides_neither_one_step_nor_a_bell`.
