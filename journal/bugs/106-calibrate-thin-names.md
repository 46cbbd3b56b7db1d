# `calibrate` leaves out names that move enough only in its longer window

**Found by** a model tester of replay.

**How it showed.** It advised a setting at which 96% of the edges were chance, and said 3%.

**Cause.** The long window was put together from the slots of six short ones. It also skipped the places that two of those left between them around empty versions.

**Fix.** `calibrate` reads with a slot for every mover, keeps a window wherever the next would leave a hole, and lays the returns out by position. The stretched table for the Indian ticks now equals that of `--window 1800`. If the further draws spoil the chosen horizon, it chooses again: on those ticks it had otherwise advised half a group a window, beside 1.7.

**Test.** `test_a_longer_window_has_the_names_that_move_enough_only_there`.

**Cost.** A market of many thin names has larger windows to hold, and so fewer samples. The random signs fall differently, so a threshold at the edge may change by one rung.
