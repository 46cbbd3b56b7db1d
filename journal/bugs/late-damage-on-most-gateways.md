# With folders on most gateways, a restore dropped the entries beyond late damage without a word

**Found by** a model tester, in [the fix for one folder](damage-after-the-checkpoint.md). 0.6.0 does it too.

**How it showed.** 120 quotes were acknowledged. The backup had no checkpoint, and a flipped bit at quote 36. With copies on all three gateways, the restored log had 35 quotes.
Beside an older sound folder it had 60, though each quote was sound in some folder. `gateways found --restore` reported a plain restore.

**Cause.** Most folders run as they are, and elect a leader before the command comes. The new term made the entries beyond the damage look older than the log's end.

**Fix.** Each gateway reports where its `aside-*` files of open segments end, and where its eras start. If a later era has taken the place of such an entry, `found` says that quotes were left out.
It then exits with 1, as it now does whenever it leaves out sound quotes. A restore records the highest term that it saw, so the next one does not report them again.
If the plan was to join them, the command checks again once the log leads, since the old log may elect between the survey and the founding. No test holds that moment open.

Each folder used to be judged alone, so two copies that led past each other's damage were reported too. A model tester found that once it made the command fail. Their runs are now followed together (`NothingIsLeftOutIfEachCopyLeadsPastTheDamageInTheOther`).

**Why they are not kept.** The election would have to wait. But a power cut can leave a hole before sound entries of a batch that was never synced, and the log must then start by itself.
Such a folder has the same bytes as a damaged one. After the election, new quotes may have been acknowledged in those places.

**Cost.** The first restore after such a power cut, or after a folder was set aside as abandoned, also reports a loss if the `aside-*` file is still there. `Restore` and `SeatReport` gain fields.

**Tests.** `LossyRestore.AlsoIfMostFoldersHaveGoneOnBeforeTheCommandComes`, its control `ButNotDamageThatTheLeaderHasMadeGood`, and `test_so_does_one_of_damaged_copies_that_have_elected_a_leader`.
