# A former reader got a view's new, private list

**Found by** a model that tested real processes. One `PUT` replaced the list and removed the share, and the reader's stream had the next result.

**Cause.** A timer of 200 ms checked a stream's right, on another thread than the one that writes. A request's right was checked only before its answer was read from the log.

**Fix.** One function, `readable_after`, says how much of a view a caller may read.

- A stream asks it about the topic's own definition before each message, and closes on a no.
- Results and definitions come on different links. So a reader by share is sent no result whose definition has yet to come.
- A stream has a lease, which the timer renews from the last confirmed catalog. A publisher that wakes from a pause sends nothing private before it has checked again.
- An answer about a list view is judged again as it is sent. For a reader by share, the catalog is confirmed first.

**Test.** `FormerReaderTest`, and `Access.AnAnswerIsWithheldIfItsShareEndsWhileItIsRead`.

**Cost.** A comparison and an atomic load for each message of a list view. One more round trip to the gateways for each request about a shared view.

**Not chosen.** Holding results back in the topic until their definition comes would delay the owner too. Hiding newer results inside each history query misses the answers that callers share.
