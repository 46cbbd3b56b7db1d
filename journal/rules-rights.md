# Whose rights a rule has, and who hears when it stops

Session 1.

**The problem.** A model tester left a team, and its rule went on reporting that team's book: the rule kept the grant of the session that had made it, with no end.
A second leak came with a failover. The next publisher checked past versions by the present shares, so a book that had been private for those seconds was reported.
Four further reports had one theme: a rule stopped, and nobody was told.

## Teams

The cluster learns a user's teams only at a sign-on, and stores no session.

| Option | Why not, or why |
|---|---|
| The rule ends with its session | Every rule would stop within a week, even one on its owner's own book. |
| A sign-out ends its teams | Rules exist for the hours in which nobody is signed in, and a user who means harm does not sign out. |
| Ask the provider | It needs refresh tokens, and its outage would stop alerts. |
| Store every sign-on | A write for each of thousands of users who have no rule. |
| Rewrite the owner's rules at a sign-on | Up to 4,096 entries, and each change rearms its rule. |
| **One entry for each owner of rules, written at a sign-on** | Chosen. A rule reads no more than its owner's newest session could. |

When that credential has ended the rule keeps the owner's name alone. Nothing about this is stored in the rule's state any longer. The flag `is_revoked` had been needed
because a grant outlived the record of its revocation, and it made a token that a restore held count as revoked for good.

A past version is judged as the API judges it: `readable_after` for a list, and the shares of the revision that applied for a book.
A rule names its book's first revision, so a later book of that name is another book. A list view keeps one history across a drop, so its rules go on.

## Silence

- Every publisher is a candidate, in three turns 400 ms apart. Two that claim at once do no harm, since the claim is conditional. The cost is that each follows the rules' views.
- A rule is interrupted again for a reason that somebody must mend. Telling every change of reason would flap between `stale`, `skipped` and the real one.
- `status` fails for what an operator can mend. If it failed for one user's deleted book, any user could stop a deployment script.
- The catalog's room for alerts is never full. The inbox was a second shared room, as one busy owner pushed out everybody's alerts, so each owner's newest 256 are kept.
  Undelivered alerts were a third: only an owner who has more than an equal share is held.
- A first try held rules by name, from a list that was a second old. The simulator showed a rule that was put again without its destination being held once more. The list now has revisions.

## Alertmanager

A cause in the rule's state has the version of its alert, so any publisher can tell from the catalog which alerts last, and nothing further is stored.
An alert on a limit lasts until the rule rearms. Resolving it at the first dip would leave the pager quiet while the group is over the limit again.
Every alert lasts a minute, since Alertmanager pages only for what outlasts its `group_wait`.
If an alert ends just as the sending publisher dies, nobody resolves it, and it runs out after ten minutes.

## Restores

Alert ids that follow from the contents would not rise, and readers page by them. So a restored log raises nothing for versions from before the restore, and says so.

Group ids jump by 1,000 for each second since the backup's last seal. An id from the clock alone needs no stored state, but has ten digits for ever after.
The first try lost the new field in the two places that copy a step's head, which only a test with real processes showed.
