# After the upgrade, a folder of one-date files was stored again

**Found by** a model that tested upgrades. [Dating a single date's bars](clients2-4-one-date-counts-a-day-off.md) caused it. It was never released.

**How it showed.** The nightly command stored all 57 bars again, at other times.

**Cause.** The first quote now has another time, so 0.4.0's bookmark did not match. The earlier guard knew of one changed reading only.

**Fix.** [History in the line's own past](clients3-9-files-and-their-folder.md) is refused, whatever changed its reading.

**Test.** `test_a_file_that_is_now_read_at_other_times_is_not_stored_again`.

**Cost.** Such a folder resumes only with `--bar-seconds 1`, which reads its times as 0.4.0 did. That was tried on 0.4.0's own log.
