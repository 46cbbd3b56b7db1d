# After a restore that had lost seals, `export quotes` could stop for good

**Found by** a model tester (the first), and a model, by reading (the second). 0.6.0 has both.

| How it showed | Cause | Fix | Test in `LostEntries` |
|---|---|---|---|
| The backup had lost its first record and first seal. `export quotes` printed nothing, not even later quotes. | The gateway looked for the names of the first page, which had no records. | A page with no records, which ends in a loss, needs none. | `AtTheVeryStartDoNotHideTheRest` |
| Two losses within 64 steps stopped it at the first. | The seals that would name the quotes between them were lost, which was an error. | The gateway says to go on at the first seal after the second loss, as it does for damage. | `QuotesThatOnlyLostSealsCouldNameAreLeftOutAndTheRestGiven` |

**Cost.** The quotes from the first loss up to that seal are left out, with a warning and exit code 1.
