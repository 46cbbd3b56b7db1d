# "Timely or marked" failed when the checker's own screens stood still

**Found by** three fault campaigns of 0.6.0 beside a saturated machine. Their records were not kept.

**Made to happen** by stopping only `comove screens` and the recorder's bare screens for 3.5 s. With 0.6.0 the checker then says that a result "was over 2.926 s old and not marked late", though no node was touched.

**Cause.** The checker was wrong. These screens record the publisher's own mark, with the time at which they read it. The checker took that for the time of arrival.
A result that had waited in the screen's socket was thus blamed on its publisher. A stalled bare client that trusts `late` is still misled, as the manual's assumptions say.

**A wrong guess.** We had made the report of `comove screens` count late reads, and took that for the remedy. The checker reads the record, not the report, and failed as before.

**Fix.** Each read carries `unread_ms`, the time since that screen last had nothing to read. The checker judges by that moment, if it is earlier than the 0.1 s that it always allowed.
A screen that runs is judged as before, and `age_ms` must still cover all that provably came before the writing. `watch` and the Python client get no such allowance,
so a stall of the recorder as it reads their output could still be blamed on them. That was not tried.

**Tests.** `tests/faults/test_checker_on_stalls.py` fails with 0.6.0, and with 0.7.0 before this fix. A bare screen reconnects after so long a stall, so it has `test_a_screen_notes_that_it_stood_still`.
The three falsifications `deliver_late_unmarked*` are still caught.
