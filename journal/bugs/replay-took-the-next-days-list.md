# A replay up to an evening took the next morning's list

**Found by** a tester (a model), on real processes.

**How it showed.** A list was changed while the feed was silent. A replay whose `--to` lay earlier in that silence then gave other digests for every version, with exit 0. The fix of [222](222-list-replayed-under-another-reach.md) had brought this in.

**Cause.** A definition is dated by the last sealed version, and `--to` was compared with that unrounded. Whether the name was the whole market's was read from the first step after `--to`.

**Fix.** Both go by the last sealed version at or before `--to`.

**Cost.** One more query if `--to` lies in a silence.

**Test.** `test_a_replay_up_to_an_evening_ignores_what_was_changed_overnight`.
