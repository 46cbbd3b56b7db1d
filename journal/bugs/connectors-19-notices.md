# One notice replaces another

**Found by** a model tester of the clients.

**How it showed.** A closed market was not called closed while instruments were left out.

**Cause.** The first notice that applied was the only one.

**Fix.** They are joined.

**Test.** `Notice.HasEachThatApplies`.
