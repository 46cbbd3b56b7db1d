# `feed` with an old cluster file never found its results

**Found by** a model tester. It came with a fix of this release, and 0.6.0 did not have it.

**How it showed.** All three gateways had been replaced, and of the old ones only the first still ran. `feed` with the old file stored its quote, and failed after 30 s with "results have stood still".

**Cause.** That gateway knew only its own successor. A dialer that was moved to a list began with the second address, so it came back to the teller, was moved again, and never tried the first.

**Fix.** A dialer that is moved tries the first address first.

**Not chosen.** Leaving the teller out of the list. A restore may go back to it.

**Test.** `test_feed_finds_its_results_by_the_first_replaced_gateway`.
