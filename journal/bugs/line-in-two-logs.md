# One line could be stored in two logs

**Found by** model testers, for the restores. A model then listed the ways by reading, and showed each in the simulator.

**How it showed.** A second log took a line for new, so `feed` stored its rows again.

| Way | What was stale |
|---|---|
| The main log is restored while a site is cut off | It took a line that the site had claimed since, or granted it to another site, or made a site with `*` forget the claim. |
| The same, from before the site was added | It ignored the sites of its own cluster file. |
| The same, from while the site was called gone | The site had been taken back since. |
| A site is restored, alone or with the main log | It took a line that another site had claimed since, or one that it had given up. |
| A site is restored to before one of its lines | The main log forgot the name with it, and a later backup still had the rows. |
| A site's `lines` change and change back | It used its old consent, or the main log used another site's old answer. |
| A gone site is taken back | It used its old consent before the others had said what they took meanwhile. |
| Claims of a deposed leader arrive late | They replaced newer ones. The test puts the old message in itself. |
| Two files differ on who shares `*` | Each site dealt out other turns. |

**Cause.** Each log replaced what it knew by the last word to arrive, and nothing said which question a word answered. A restore made all of it old at once.

**Fix.** One rule, in `sites/line_owners.hpp`: any word may narrow what a log takes, and only one that is proven current may widen it.
The main log's *round* and the site's *serial* are that proof. Both are logged, and both change at a restore.

| Option | Why not |
|---|---|
| A restored log waits for every site of the cluster file | An earlier attempt did, and waited for ever for a site that had never run. The file's entries now stand in for such a site's report. |
| Order the claims by Raft terms | Terms go back at a restore. |
| A site never forgets a name that it was told | A line that a restored main log has lost would then be refused by both. |

A model that tested the fix found two faults. A site forgot another's names on the word of a main log that knew that other only from its file, so such word now clears no names.
And a running line that a restored site had lost could not be retired while an overlapping site was away. The main log now keeps that name for the site, which needs no consent for it.

**Cost.** After a restore, a line that the backup lacks waits for the other logs. If a site never returns, that takes `retire site.NAME --gone`.
A new or changed list takes a further round trip, and sites that change at once are admitted one after another. `LineClaims` has seven more fields.
A main log whose file lists a site refuses that site's names even before it has run.

**Left open.** A main log cannot wait for a site that neither its backup nor its file knows: it looks like a cluster without sites. A site that only the file knows looks like one that never ran,
so a line that it took under an earlier list is not kept for it. Nor does a log know what
an abandoned later backup holds: `ALaterBackupOfTheMainLogIsYetToKeepItsLines`.

**Tests.** `StaleOwners` and the seeded `RandomRestores` in `tests/sim/sites/stale_owners_test.cpp`, where `ASiteThatNeitherBackupNorFileKnowsIsYetToKeepItsLines` is expected to fail;
`test_a_main_log_from_before_a_site_leaves_that_its_line`, which exported 10 quotes for 5 rows. Without the fix, 13 of 30 seeds stored a line twice.
