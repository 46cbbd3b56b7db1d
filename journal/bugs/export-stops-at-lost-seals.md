# After a restore that had lost seals, `export quotes` could stop for good

**Found by** a model tester (the first), and a model, by reading (the second). 0.6.0 has them too.

| How it showed | Cause | Fix | Test in `LostEntries` |
|---|---|---|---|
| The backup had lost its first record and first seal. `export quotes` printed nothing, not even later quotes. | The gateway looked for the names of the first page, which had no records. | A page with no records, which ends in a loss, needs none. | `AtTheVeryStartDoNotHideTheRest` |
| Two losses within 64 steps stopped it at the first. | The seals that would name the quotes between them were lost, which was an error. | The gateway says to go on at the first seal after the second loss, as it does for damage. | `QuotesThatOnlyLostSealsCouldNameAreLeftOutAndTheRestGiven` |
| Two losses within one step still stopped it, as two model testers found. | The client threw, since the second might hide a seal that renamed the quotes between them. | If no seal is lost, the names are right. Otherwise it warns of them, goes on, and fails at the end. | `StoredQuotes.UnlessNoSealIsLost`, and the test before it |

**Left.** In that last case the doubtful rows have been printed already, as they were before. To hold them back would take a step's quotes in memory, and was not tried. `NoQuoteIsGivenOutUnderANameThatTurnsOutDoubtful` is expected to fail.

**Cost.** The quotes from the first loss up to that seal are left out, with a warning and exit code 1.
