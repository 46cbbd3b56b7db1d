# A copy from after a `replace` sent its callers to the original

**Found by** a model tester, on real processes. 0.6.0 does it too.

**How it showed.** A cluster had had a `replace`. Its backup was started on another host, under a file with one gateway, as in a test of a restore. `feed` with that file stored its quote in the original's log.
With the original gone, nodes that started before `found` stayed at `no gateway`. `status` gave no reason, where 0.6.0 did.

**Cause.** `changed_roster` let a gateway without a seat tell a roster that has been changed.

**Fix.** A gateway that has been replaced has no seat either, and must go on telling. But its cluster file names some gateway of its roster, and the copy's names none.
So one without a seat tells nothing if its file had no gateway in common with the first roster that it held.

**A failed attempt.** Looking only at the roster on the disk mended a copy onto one gateway. With three or five, the empty ones learnt the roster from the copy, and told it in its place.
The tester had reported a copy onto three as sound, which held only for a log that had never had a `replace`.

That rule alone silenced the last founder to be replaced, once it was restarted with its old file, as a model tester found. So the folder now records its `home`: the address at which it last ran with its roster's gateways.

**Cost.** One more field in `vote` and `roster`. Such a founder is still silent if it was replaced under 0.6.0.

**Test.** `tests/operations/test_copy_beside_the_original.py`, onto one, three and five gateways. All three fail without the fix. `test_the_last_replaced_gateway_sends_callers_on_after_its_restart` fails without `home`.
