# A place never goes backwards

The developer and the testers were models.

**The problem.** Four procedures of the manual hid what an archive or a backup had, with exit 0. Each had its own check, or none:
`restore` compared two logs' terms, `found` looked at nothing, and a gateway asked only whether it descended from the owner.

**The rule.** A log writes to a place only if it has the last entry of the place's newest restore point, in the same era and term. `claim()` in
`succession.cpp` asks that, and every writer passes it. `restore` and `found` ask the same question beforehand, so that the operator hears of it.

| Choice | Taken | Against the others |
|---|---|---|
| How to compare | Lineage, era and term | Terms of two logs say nothing. Indexes alone miss a log that went back and grew again. |
| How a loss is accepted | `restore` writes the owner, and an owner answers for its ancestors' points | A mark in the roster needs a format. Deleting the points leaves a place with none if the new cluster never starts. |
| Who looks for `found` | The gateway | The command may run where the folder is not mounted, or with no keys. |
| What becomes of the hidden point | A numbered copy | With no listing, a name by identity could not be found. |

**Overlapping backups.** A second look before the save leaves a gap, and a paused process can sit in it.

| Option | Against |
|---|---|
| A lock with a lease | It needs clocks, and a paused holder outlives it. |
| Replace only if unchanged (`If-Match`) | Older stores ignore the header in silence. |
| Points that are created and later deleted | A backup's keys need not delete, and a deleted name can be taken again. |
| **A ticket for each run, which picks one of the ten names** | Taken. It needs only the conditional create that `owner` uses. A run that is held in its last write while ten others end can still undo the tenth. |

Two first backups can build different trees under the same names, if `--days` deletes between their starts. So indexes are created and not replaced, and there the earlier run gives way.

**Cost.** One more small read at each of a turn's two or three claims. A backup keeps up to ten checkpoints more, and a few bytes a run.
`found` on an old folder now needs its archive in reach. `restore --read-only` does not.

**Wrong guesses.** We first saved the restored point again after a take-over, so that the place would never be without one. That cannot work for a restore from folders, so the error names `--displaced` instead.
The simulator's checker first called an accepted loss a step back, since the hidden point stays the newest until the heir saves its own.
One of 480 further seeds then found a real gap. A held backup of an ancestor wrote `owner` after its heir's backup had ended, which hid the heir's point. A backup's points now count under an ancestor too.
Our first check compared only the era and the index, as backups did. That holds for committed entries alone. A second model gave it the folder of a leader that had been cut off, whose uncommitted tail
reached past the archive, and it passed where 0.8.0 had refused. The check now also asks how far the log has the point's term, which checkpoints record.

**Tests.** `tests/sim/archive/procedures_test.cpp` compares entries' bytes, and knows no lineage or era. Two sabotages show that it bites. `scripts/simulate --archive` runs more seeds.
