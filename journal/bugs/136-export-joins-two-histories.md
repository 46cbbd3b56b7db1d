# An export that spanned a restore joined two histories

**Found by** a model that tried the suspects. A tester of the operator's commands showed the same for
`replay --stored-returns`, across a restore (operator-5) and across a lone gateway's lost entries (operator-6).

**How it showed.** Quotes came out under other symbols, and replays gave false groups, with exit 0.

**Cause.** Pages were asked for by index or version alone, and names came only with the first.

**Fix.** Every page has the log's place, and the next query gives it back. A gateway whose history lacks it says so, and the
query fails. `export` and `replay` hold all their queries to the place of their first. And where a step does not follow the one
before it, for whatever reason, `Archive::steps` asks again from there, with names.

**Tests.** `test_an_export_that_spans_a_restore_fails`, `Restored.APlaceOfTheAbandonedHistory...` and
`LostEntries.DoNotMisnameASlot...`.

**Cost.** An export of old quotes fails too if the restore kept them.
