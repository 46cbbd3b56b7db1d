# Alerts were acknowledged unseen

**Found by** a tester (a model) of release 0.8.0, in Chromium. They had come while the list was scrolled down, on its second page or under the pointer.

**Cause.** "All" reached up to the newest id of the last background read.

**Fix.** The list takes in new alerts only at its top, and not under the pointer. Otherwise it reads with `through`, and says that it is out of date. Snoozing many spares the acknowledged, and a burst is headed by its worst alert.

**Cost.** None. **Test.** `tests/browser/test_what_was_seen.py`.

**Another case,** found by a tester (a model). `through` bounds only ids, so "All" also took an older alert whose snooze ended while the list was held under the pointer. If every alert of a held list has its row, their ids are now sent.
A held list with further pages or with bursts still goes by `through`. The test is `test_an_alert_that_reopens_under_the_pointer_is_not_acknowledged`.
