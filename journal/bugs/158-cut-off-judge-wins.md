# A judge that is cut off from the correlators wins versions

**Found by** a model tester of the suspects.

**How it showed.** Results were `unaided` though the other judge had every graph.

**Cause.** A judge went by its own wait, and the log takes the first proposal.

**Fix.** An unaided judge waits its 0.7 s for as long as the log shows that another gets graphs.

**Test.** `Judges.OneThatIsCutOffFromTheCorrelatorsLetsTheOtherGoFirst`.

**Cost.** If the sound judge then dies too, two versions take 0.7 s.
