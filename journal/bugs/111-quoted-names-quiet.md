# A replay with a longer window calls quoted names quiet

**Found by** a model tester of replay.

**How it showed.** Names that were quoted every second, and moved every 40 s, were `quiet` from the log and not from the file.

**Cause.** A seal has no quiet bit for an instrument without a slot, so its last move stood for its last quote.

**Fix.** A replay from the quotes asks its own price book.

**Test.** `test_a_longer_window_does_not_call_quoted_names_quiet`.

**Left.** With `--stored-returns`, or after retention, the seals do not hold the answer, and the guess remains.
