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

