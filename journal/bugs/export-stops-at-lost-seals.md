# After a restore that had lost seals, `export quotes` could stop for good

**Found by** a model tester (the first), and a model, by reading (the second). 0.6.0 has them too.

| How it showed | Cause | Fix | Test in `LostEntries` |
|---|---|---|---|
| The backup had lost its first record and first seal. `export quotes` printed nothing, not even later quotes. | The gateway looked for the names of the first page, which had no records. | A page with no records, which ends in a loss, needs none. | `AtTheVeryStartDoNotHideTheRest` |
| Two losses within 64 steps stopped it at the first. | The seals that would name the quotes between them were lost, which was an error. | The gateway says to go on at the first seal after the second loss, as it does for damage. | `QuotesThatOnlyLostSealsCouldNameAreLeftOutAndTheRestGiven` |
| Two losses within one step still stopped it, as two model testers found. | The client threw, since the second might hide a seal that renamed the quotes between them. | If no seal is lost, the names are right. Otherwise it warns of them, goes on, and fails at the end. | `StoredQuotes.UnlessNoSealIsLost`, and the test before it |

**Doubtful names.** In that last case the rows had been printed by the time of the warning. Now `SureRecords` holds the records back after any start that may hide a seal, and takes out their quotes if a loss comes before the next seal.
A step can be a day of quotes, so it holds at most 256 MB. Beyond that it leaves quotes out, if the log has shown a loss or damage. The tests are `SureRecords.*`.

| Option | Verdict, by reading |
|---|---|
| Leave out all quotes from a lost seal to the next sound one | After a single loss they are sound, and this would hide them for good. |
| Hold without a bound, or in a temporary file | Every export of a log that retention has trimmed would need memory or disk for a whole step. |

**Left.** In a log that has shown no loss yet, quotes beyond that bound are printed, or a sound log with long steps could not be exported. If the first step that retention has kept is that long and has lost a seal, the warning still comes after the rows.
`SureRecords.InALogThatSeemsSound...` is expected to fail.

**Cost.** The quotes from the first loss up to that seal are left out, with a warning and exit code 1.
