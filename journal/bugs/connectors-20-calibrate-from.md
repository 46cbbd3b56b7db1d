# `calibrate --emerging --from` takes the earlier window to be empty

**Found by** a model tester of the connectors.

**How it showed.** One window gave a setting by `--to V`, and no edge by `--from V --to V`.

**Cause.** A sample held only the windows from `--from` on.

**Fix.** A sample takes the earlier window from the one that has it, and the windows before `--from` lead in for the longest horizon.

**Test.** `test_a_window_is_judged_alike_with_and_without_from`.
