# Two contracts under a column of digits were read as one series

**Found by** a model that tested fixes. 0.4.0 has it, and the second attempt at [sound files](fixesD-5-sound-files-refused.md) had brought it back.

**How it showed.** Under `contract`, trades 0.8% apart were read as a bounce, and the symbol fell out of its group, with exit 0.

**Cause.** A digit under any unknown heading was taken for the aggressor.

**Fix.** That excuse is undone. A bounce of a tick or two needs none.

**Test.** `test_series_that_a_digit_tells_apart_are_asked_about`. It replaces the case `flag` of the test of bounces, whose bytes are those of two series 20 ticks apart.

**Cost.** Such trades need `--ignore-column`, which the message names.
