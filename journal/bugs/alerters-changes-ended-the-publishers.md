# The alerter's own changes ended each publisher

**Found by** a model that tested release 0.8.0.

**How it showed.** When the feed stopped under 40,000 rules, the sender exited, and so did each successor. One `crowd` rule on 66 groups of 500 long
symbols, or 10,000 owners in one outage, would do the same.

**Cause.** Alerts and states were bounded, but not the outages' entries, which listed every view, nor one rule's alerts, nor a page. The change passed
2 MiB.

**Fix.** The sender measures its change, and draws it up again with a quarter of the alerts and owners until it fits. What is left of an entry goes
first the next time. An outage names eight views, and then stands for any. A page is full at 256 KiB of members. One result's alerts of one rule go in
pieces, and the state counts those that are recorded, so a successor repeats none.

**Tests.** `AnOutageOfManyOwners.TakesSeveralChangesAndTellsEachOnce` and `Alerts.OfOneResultThatPassAChangeAreRecordedOnceThoughTheirHolderDies`.

**Options that lost.** Counting each owner at the largest size that an entry can have would take 2,000 changes for 100,000 rules, where measuring
takes about 25. Cutting the alerts' members would have weakened a promise.
