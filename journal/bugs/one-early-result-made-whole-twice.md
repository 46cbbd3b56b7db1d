# The checker took two logs' results for one

**Found by** a developer (a model), when a change of timing moved `LostTail.PublishesNothingFalseAndRecovers/6`. Another model read the fix and wrote its test.

**How it showed.** `one-answer: screens disagree on 1800000019`.

**Cause.** The simulator's checker was wrong, and the product was right. A lone gateway lost its tail between a version's early groups and the report of their graph. The restored log kept the groups, and a judge reported the graph again. Publishers served the first report while the gateway was down, and the second one afterwards. The two messages differed only in `stages_ms`: `graph` was 49.27 and then 3755.84, and `whole` 50.31 and then 3756.5. Groups, edges and digest were the same.

The checker finds the log that a message came from by its groups, its digest and the time of its decision. Both logs had those, so it put both messages down to the newer log, and required them to be equal.

The fault is older than the changes that showed it. Of seeds 1000 to 1799, the code before them fails 1696 and 1782, with the same two times as the only difference. With the changes and the fix, all 800 pass.

**Fix.** A message is a copy of a stored result only if it has its `whole` time too. That is stricter for each message: before, a time that no log had passed if all screens agreed on it. Messages of one log must still be equal.

**Failed attempts** at a test. One flipped bit lost too little, since a restore keeps the sound entries that follow. If the judges see no step go missing they do not report again, and the result becomes `graph_missing`. If a later version is lost too, publishers serve that one during the outage, and the old checker has no two messages to confuse.

**Cost.** None.

**Test.** `AnEarlyResult.IsMadeWholeAgainByALogThatHasLostItsGraph` puts the loss at that entry. The old checker raises the false alarm in it. The test also falsifies the stored time, which the checker must notice.
