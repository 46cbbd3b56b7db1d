# A rule on every book was silent about the books that it could not check

**Found by** a model that tested release 0.8.0.

**How it showed.** After a restore that lost a book, or once its token was renewed, the rule went on for its other books. It showed no fault, and
`status` passed.

**Cause.** A rule's part for one book kept no interruption, and told one reason at most, which was the restore's `skipped`. Parts that could no longer
be read were simply removed.

**Fix.** A part stores and tells the reasons that are its book's own, and resumes as a rule does. A rule whose credential has ended is interrupted if
that may have cost it books. See [the verdicts](../every-version-has-a-verdict.md).

**Tests.** `Rules.OnEveryBookTellOfEachThatIsLostUntilItIsPutAgain` and `Rules.OnEveryBookTellThatTheyLoseTheirTeamsAndKeepTheirOwnersBooks` in
`tests/sim/cluster/rules_test.cpp`.

**An option that lost.** Telling only if a team's book is really out of reach. That would tell a leaver whether the team has any.
