# A quiet night is called `not kept`

**Found by** a model tester of the clients.

**How it showed.** A publisher restarted in a night with no quotes, and then called its first versions `not kept`. Version 0 was called `deleted`.

**Cause.** Everything before the oldest result that a publisher holds counted as not kept, and a view's first result follows version 0.

**Fix.** A result with no quotes carries its [whole silence](070-empty-versions-false-reason.md), which is looked at first. Version 0 goes with those after it.

**Test.** `Lineage.*`.
