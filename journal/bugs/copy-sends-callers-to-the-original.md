# A copy from after a `replace` sends its callers to the original (open)

**Found by** a model tester, on real processes. 0.6.0 does it too.

**How it showed.** A cluster had had a `replace`. Its backup was started on another host, under a file with one gateway, as in a test of a restore. `feed` with that file stored its quote in the original's log.
With the original gone, nodes that started before `found` stayed at `no gateway`. `status` gave no reason, where 0.6.0 did.

**Cause, by reading.** `changed_roster` lets a gateway without a seat tell a roster that has been changed.

**No fix was tried.** The like case after a restore [is fixed](restored-log-tells-no-roster.md). A gateway that has been replaced has no seat either, and must go on telling.

**Test.** `tests/bugs/test_copy_beside_the_original.py` is expected to fail.
