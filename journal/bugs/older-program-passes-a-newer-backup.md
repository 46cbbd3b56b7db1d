# An older program passed a backup that it could not read

**Found by** a model that tested the operator's commands.

**How it showed.** Its `verify` passed a damaged backup, and its `restore` went back to before the upgrade with no word.

**Cause.** Points of a newer format were passed over in silence.

**Fix.** `verify` refuses, and `restore` needs `--accept-loss`. Release 0.8.0 itself still does neither.

**Test.** `KeepTheWayBackFromAnUpgrade` in `tests/sim/archive/backup_test.cpp`.
