# An interrupted `gateways replace` completed with no line in the audit trail

**Found by** a tester (a model).

**How it showed.** The command gave up, the new gateway took its reserved seat by itself, and `audit` was empty.

**Cause.** The command wrote its line only at its end.

**Fix.** `replace` and `add` first write that they were asked. With `--gone` and no leader, that is done as soon as one leads.

**With no leader.** A `--gone` that ended before anyone led still had no line. Its seat is now marked `stands_in`, and the next leader writes the line, with a note in the catalog so that it does so once.
At a site, the command waited for a leader of the site, though the trail is in the main log. `test_a_stand_in_is_audited_though_its_command_ends_with_no_leader` shows the first.

**A site's restore** had no line at all, as another model tester found. The command now writes one: `test_the_restore_of_a_site_is_audited`.

**A lead beside it.** `add` after an interrupted `replace` put the old address back into the file without a word. That address is the log's, and an older file must be corrected in just that way. It now says so.

**Cost.** A finished change has two lines. At a site that cannot reach the main log, the command first waits for that in vain.

**Test.** `test_an_interrupted_change_is_audited_and_not_undone_in_silence`.
