# A group lost its id to a smaller piece

**Found by** a tester (a model) of release 0.6.0, as a lead. In the test, six of ten members gain six others, and the remaining four took the id.

**Cause.** Claims were ranked by likeness alone, which newcomers lower.

**Fix.** If one group has most of an earlier one's members, the others' claims on that id come last.

**Cost.** None. Stored results keep their ids. **Test.** `Naming.LeavesTheIdWithMostOfTheMembersThoughManyJoinThem`.
