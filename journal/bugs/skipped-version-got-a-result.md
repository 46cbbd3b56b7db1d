# A version that a drop had skipped got a result

**Found by** a tester (a model), in 3 of 10 recorded runs. A list view was dropped between a seal and its result, and made again within the step. One screen skipped that version for good, and another was sent it.

**Cause.** A drop settles the newest sealed version, and a new view starts at that very one.

**Fix.** The leader dates such a view's definition one step later, in the change itself, so that judges and every later leader agree.

**Cost.** That view has no result until the next seal, and its `first_version` is a step later than its first result. **Test.** `Books.TakeNoResultForAVersionThatADropHasSettled`.

**Passed over.** Leaving the version unsettled until the next seal: at a closed market, a stream would never learn of it.
