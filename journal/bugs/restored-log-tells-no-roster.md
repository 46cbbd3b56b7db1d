# After a restore from before a `replace`, programs with the later file missed the leader

**Found by** a model tester, on real processes.

**How it showed.** Quotes were acknowledged, but correlators and judges stayed at a lost version, and `export` said that the gateway does not lead.

**Cause.** Gateways told their roster only if it had been changed. The backup knew of no change, though a later file had been handed out.
By reading, links for the clock also never took a restored log's roster over a later one of its parent, since they are told of no log.

**Fix.** A restored log of several gateways always tells its roster, and that takes the place of its parent's on any link.

**The fix caused a bug,** which another model tester found. A copy of a restored log that was started elsewhere, with another number of gateways, sent its callers to the original.
So a gateway without a seat tells only a changed roster, as before: `RestoredRoster.IsNotToldByACopyThatIsStartedElsewhere`.

**Cost.** At first it broke [forwarded ports](forwarded-ports-after-a-restore.md).

**Test.** `test_a_file_from_after_the_backup_leads_to_the_restored_gateways`.
