# The shelved work

CI refused the submission that followed release 0.6.0 (`ba16f70b`). Its commits were not kept, so all of it is one commit, **`3830b589`**. That is in main's history through a
merge that takes none of its files. It was never released.

It holds books and alerts, Kafka, JSON lines, the archive and backups, the search of history, rolling upgrades, substitutes for lost machines, standby judges,
previews of list views, much speed work, and a new manual with a specification. Its own `journal/state-0.6.0.md` tells how far each had come.

## Bringing it back

A plain merge brings nothing, since git takes the commit for merged. Use `git cherry-pick -n 3830b589` for all of it, or
`git diff ba16f70b 3830b589 -- PATH | git apply --3way` for one part. It stored its features under format 5, which is released without them, so they need a new format.
No later field has a number that it used for another.

## What is known to be wrong with it

- A damaged archived object is lost once the gateways have deleted their copies, unless a backup has it. Cut-short uploads leave objects that nothing deletes.
- While the archive's store is down, the range of history and the list of events can fail.
- After a restore, a delivered alert can be raised again under a new id. A total with an ordinary name can load as a book.
- A backfill that searches versions side by side may break ties otherwise than a replay.
- Its fault checker excuses the crowd's reads before a run begins, and its tests' requests wait out a 503. Both are looser than main's.
- It has every bug of 0.6.0 that it did not fix.

## Its fixes to what 0.6.0 has

These are from its changelog, its journal, the tests that it added to existing files, and each of its small changes to the source. Its larger changes were read only where those pointed.

| Its fix | Here |
|---|---|
| A copy of the catalog went back, and a restarted gateway served too soon | [Taken](bugs/catalog-copy-goes-back.md) |
| A wrong clock misjudged tokens and sessions | [Fixed](bugs/own-clock-in-the-catalog.md) |
| A gone site came back with another log's line | [Taken](bugs/gone-site-comes-back.md) |
| A late last part made a site's timely quotes count as late | [Taken](bugs/site-version-in-parts-counted-once.md) |
| An election doubled a wait beside a quiet line | [Taken](bugs/fixesM-4-election-beside-a-quiet-line.md) |
| `retire` raced an idle site | [Taken](bugs/retire-races-an-idle-site.md) |
| Remember wrote twice | [Taken](bugs/remember-writes-twice.md) |
| The checker's falsifications and the caps on queries failed by chance | [Taken](changed-tests-0.7.0.md) |
| A change could lose its audit line | Taken, for [views and tokens](bugs/audit-line-apart-from-its-change.md) and for [settings, splits and retirements](bugs/settings-outlast-their-audit-line.md) |
| A new token was refused for a moment | Fixed otherwise: `Users.ATokenHoldsAtADistantNodeAsSoonAsItIsMade` |
| A revoked token was told "no quorum" | [Taken](bugs/revoked-token-told-no-quorum.md) |
| Several shares were stored as one | [Refused](bugs/several-shares-as-one.md), where it split them |
| The screen stayed on a dropped view | [Fixed](bugs/257-dropped-view-stays-on-show.md) |
| The finder opened the wrong view, and kept an error | Taken |
| A new folder was not synced, and its error named no file | [Taken](bugs/small-file-in-a-new-folder.md) |
| `watch` ran out of open files | [Taken](bugs/watch-runs-out-of-files.md) |
| The tests needed Node 20 | Taken |
| List views in the fault campaigns, and `skips.py` after a restore | Taken, with neither of the two loosenings above |
| The README's lines on list views and the audit trail | Taken |
| A list view that changes amid a backlog skipped a version | Not taken. It lets the new definition answer an earlier version instead, and the README lists both as one known issue. |
| An overloaded cluster keeps its leader | Not taken. It is part of its speed work, and lengthens a failover under load. |
| `status` with a named token; a body with a byte-order mark; refusals that name `tokens create` | Not taken. Each is refused with its cause here, so these are features. |
| `up` remembers its program's path | Does not apply. Only its agent starts programs long after `up` has read that. |
| A publisher forgot that it had read a list's past; events of outlines with no members | Do not apply. Its speed work brought both. |
| `revoke --user user:NAME`, a share that opened a dropped view's history, a fed file that outran list views | They were in 0.6.0 already. |

## Its open bugs

Those of books, alerts, Kafka, the archive, previews, `export --from` and searching versions side by side do not apply.

| Bug | Here |
|---|---|
| Two seeds passed over history that a disk still had | [Fixed](bugs/seed-721224-gap-over-kept-history.md) |
| A list with only its headings was read as symbols | Fixed with [242](bugs/242-list-takes-wrong-column.md) |
| A crash can lose the audit line of a command that ran while the main log was out of reach | Shared, and in the README |
| Hundreds of readers at once keep starved gateways silent | Shared, and in the README |
| On busy machines the lead moves with no fault | Shared. It costs time, and no answer. |
| A wait can still double if another line is slow to reach the new leader; losing a zone beside a far one took 2.2 s | Shared by the code, and not tried again. Each takes two troubles at once. |
| One slightly late quote delays every result | Shared, and as `protocol.md` says: an idle line passes a version after its *delay*, a margin, and a new run's caution. Only its next quotes end that. A line's only quote, 0, 0.3 or 1 s late, held seals for 0.26, 0.6 and 1.3 s, also 70 s later. From 1.25 s the sum passes the limit, so each version waits 1.5 s and names the line as missing, not silent. No quote is lost. A heartbeat is believed at once. |
| Screens stay on the publishers that came back first; the screen does not repeat a change after a 503; list views take no aliases; a cut-off publisher's 503 says `starting` | No promise covers these. |
| The campaign `arenas` fails its check of rings | Shared, and open. `comove_arena_slots` gave 4,345 for 4,000 instruments, since by its account overlapping rings are added up. Our run kept every promise and limit. |
