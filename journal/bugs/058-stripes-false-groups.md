# Raising `stripes` publishes groups that are no cliques

**Found by** a model that read the code.

**How it showed.** A rolling restart from one stripe to two stored false groups and wrong digests, unmarked.

**Cause.** An update said which stripe it was, and not of how many. Stripe 0 of 2 passed for stripe 0 of 1, so a judge took half of the graph for the whole.

**Fix.** Every update carries the sender's count, and `check_update` refuses another, for judges, relays and searchers alike. It was the only value of the cluster file on which two nodes' arithmetic depends: the settings and the limit on slots travel in each step.

**Test.** `Assembly.RefusesAStripeOfAnotherCut`.

**Cost.** Until a judge and the correlators of every stripe have the same file, its groups are `unaided` and have no graph.
