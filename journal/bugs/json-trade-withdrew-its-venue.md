# A trade in JSON withdrew its venue's quote

**Found by.** The model that fixed the Kafka relay, from a test that read every message after every other.

**It showed.** Among quotes with venues, a trade had no bid or ask. That was read as the venue leaving, so the best bid fell to another venue's.

**Cause.** CSV knows a trade by its column of prices. In JSON that column exists only if the first quote has the field.

**Fix.** A message with a price and neither side gives no row, in files and topics.

**Test.** `MessageReader.TakesNoTradeForTheEndOfItsVenuesQuote`.

**Cost.** Such a file now gives fewer quotes than 0.8.0 took from it.
