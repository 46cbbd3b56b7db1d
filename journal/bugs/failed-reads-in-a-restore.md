# A failure to read that passed left one copy, or voided cursors

**Found by** a tester (a model). Release 0.6.0 has both.

| How it showed | Cause | Fix | Test in `ReadFailure` |
|---|---|---|---|
| Followers skipped segments, and under a limit never fetched them. One lost disk then cost 200 of 400 rows. | A segment counted as beyond repair once no peer had it, whatever kept it from being read. | It must first be found lost, as on a single gateway. | `OfARestoresSourceMakesNoFollowerSkipASegment` |
| `found` called a sound backup lossy. | The check ended while unread segments counted as damaged. | It goes on until each is repaired or found lost. | `WhileARestoreChecksTheFilesIsNoLoss` |

**Cost.** `found` waits about 2 s for each damaged segment, and for as long as a disk cannot be read.

**Not tried.** By the tester's reading, a follower also skips real damage that is repaired late.
