# A restore is a recorded fact, and the log acts on it

**The problem.** Bugs 212, 213 and 218 had one cause: what a restore meant was worked out by the process that ran `found`, from the limits and the
reports of that moment. A second run knew none of it. Now `Lineage.restore` records the source and whether entries were lost, the leader acts on
that, and the command only tells the gateways and reports. The options below were weighed by reading; only the chosen ones were built.

## Telling a repeated command from a new restore

`found --restore` on a restored log may be the same command again, or a restore from a backup of that log. Taking the second for the first is the
dangerous mistake: revoked access would live on.

| Option | Verdict |
|---|---|
| Always restore again | Safe, but each repeat makes another log, another audit line and another hold. |
| The command stores "finished" as its last step | A command that is never repeated leaves the mark unset for good, in every later backup too. |
| Compare eras with the one at the restore | The parent may draw an era between the survey and the founding, as when the command follows the start at once. |
| **Founders store that they await a leader, and a process remembers that it saw that state** | Chosen. A folder that awaits a leader has nothing of the new log. A majority that has run since then cannot have been replaced by copies. |

What is left is on the safe side: after a restart of most gateways, the command restores again.

## Withholding access

| Option | Verdict |
|---|---|
| Revoke everything | Every program needs a new secret in the middle of an outage. |
| A revision before which tokens and shares do not count | Every reader of a token or share must know the rule, and any rewrite of a view would revive its shares. |
| The command makes the change | Access lives between the first leader and that step, and for good if it is interrupted. |
| **The leader moves them to `held/` entries before the catalog is shown** | Chosen. No reader changes, and what is not there cannot be granted. |

The move may take several changes, so the mark that ends it is in the last, with the audit line. These changes are made even in a full catalog,
or a restored cluster could never serve anyone. Held shares count only while their view has the revision of the hold.
