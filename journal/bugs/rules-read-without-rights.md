# A rule from unsecured days, or of a revoked user, read books

**Found by** a model that tested release 0.8.0.

**How it showed.** After a restore into a secured cluster, an old rule posted every private book's figures, and nobody could delete it. A leaver's
rule told of books that were later shared with everyone.

**Cause.** A rule of `anyone` was unlimited wherever it ran, and every id without an owner was taken for the caller's own. What is left of a maker
without a credential still counted as one of `everyone`.

**Fix.** In a secured cluster such a rule has no rights, and is interrupted with `no owner`. `NAME@anyone` names what was made then. A former user is
not among `everyone`.

**Tests.** `AnEvaluation.GivesNoRightsToARuleFromBeforeTheClusterWasSecured`, `Rules.OfAFormerUserReadNothingThatIsSharedWithEveryone`, and
`tests/operations/test_securing.py`.

**Cost.** A rule on a book that is shared with everyone stops when its owner's sign-on ends, as the specification always said.
