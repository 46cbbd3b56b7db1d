# The first buried group is a clique before it forms

**Found by** a model tester of the connectors.

**How it showed.** One version before its `from`, every pair of the `hard` profile's first group was over the threshold.

**Cause.** The jump that keeps its members apart falls in second 0, which makes no return.

**Fix.** That bed sits out the first period.

**Test.** `Generator.TheFirstBuriedGroupIsNoCliqueBeforeItForms`.

**Cost.** The first buried group forms 15 s later, and `hard` has one fewer in its first two minutes.
