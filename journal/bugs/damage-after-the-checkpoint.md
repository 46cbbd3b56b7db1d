# A restore dropped the entries beyond late damage without a word

**Found by** a model tester, at a change of term.

**How it showed.** A backup had one damaged entry in its open segment, after its checkpoint. `gateways found` reported a plain restore, and every later quote was missing.
That was so even if an older folder had the damaged entry sound.

**Cause.** A folder counted as damaged only if its log ended before its checkpoint. Entries beyond damage were looked for only then, and those of a later term not even then.

**Fix.** Every gateway reports its sound entries beyond damage. If they go further than the source, it takes those that are shown to go on from its log. If any are left, `found` says so.
They cannot be kept, since only a checkpoint can stand in for a lost entry. The cursors are not voided, as they are true of the shorter log.

- The source now always asks its peers, from its last entry on. It used to ask only if its log ended before its checkpoint, so a restart just there lost the rest.
- It answers no poll until it is done. Otherwise a folder that was as long as its own could lead without those entries.

**Not enough.** [Folders on most gateways still dropped them in silence](late-damage-on-most-gateways.md).

**Cost.** Each start reads the `aside-*` files of open segments. `SeatReport` and `Restore` gain a field.

**Tests.** `LossyRestore.DamageAfterTheCheckpointIsReportedWhereverItLies`, `LossyRestore.UnlessAnOlderFolderLeadsPastItToTheRest` and `test_a_restore_says_that_it_stops_at_damage_after_the_checkpoint`.
