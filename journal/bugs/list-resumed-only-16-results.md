# A list view resumed only 16 results back

**Found by** a tester (a model).

**How it showed.** Resuming 25 versions back, at a publisher that did not follow the view, skipped 9 as `not kept`. The manual promised 64.

**Cause.** A publisher began to follow a list with 16.

**Fix.** It begins with 64, and both checkers now demand that. A first attempt only weakened the manual.

**Cost.** Four times as many results are read when a publisher begins to follow a list.

**Test.** `ListsTest.AScreenResumesAsFarBackAsInTheWholeMarket`.
