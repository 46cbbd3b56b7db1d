# A replay that retention overtakes goes on with wrong symbols

**Found by** a model tester of the operator's tools, and another through a restore (operator-5) and a lone gateway's lost entries (operator-6).

**How it showed.** A replay from the seals into a slow reader jumped over about 900 deleted steps, said that 19 versions were left out, and printed wrong members and digests with exit 0.

**Cause.** Only the first step had its slots named, and only one of the two paths that read seals checked that a step follows the one before.

**Fix.** The `Selector`, which every replay, export and calibration goes through, fails at a step that does not follow if a selected version lies in between. It names the `--from` for the rest. A break before the selected versions is like the start of the log, and [the archive names the slots again](136-export-joins-two-histories.md) there. The publishers' scenes needed nothing: a break after their base leaves less than a window, which is refused.

**Test.** `test_a_replay_that_retention_overtakes_stops_where_it_is`.

**Cost.** `--stored-returns` no longer crosses a lost stretch in one run.
