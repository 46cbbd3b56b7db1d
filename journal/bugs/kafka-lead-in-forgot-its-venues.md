# A bad message in the lead-in emptied the book of venues

**Found by.** The model that fixed the Kafka relay, from reading 0.8.0.

**It showed.** One run passed a bad message with `--skip-bad-rows`. The next, without the flag, gave best bids from only the venues that had quoted since that message, and said nothing.

**Cause.** A run reads earlier messages again to refill its book, and began anew at any error among them.

**Fix.** Bad rows are always skipped there, as the run that got past them must have done. Any other error that empties the book gives a warning.

**Test.** `MessageReader.KeepsItsVenuesPastABadMessageThatAnEarlierRunHasSkipped`.

**Cost.** None.
