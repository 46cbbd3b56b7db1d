# A replay with a longer window calls quoted names quiet

**Found by** a model tester of replay.

**How it showed.** Names that were quoted every second, and moved every 40 s, were `quiet` from the log and not from the file.

**Cause.** A seal has no quiet bit for an instrument without a slot, so its last move stood for its last quote.

**Fix.** A replay from the quotes asks its own price book.

**Test.** `test_a_longer_window_does_not_call_quoted_names_quiet`.

**Second attempt.** With `--stored-returns`, or after retention, the seals did not hold the answer: a name that is quoted at one price and a halted one left the same seals. Seals of format 4 now name the instruments without a slot that fall quiet or come back. Naming all that are quiet would grow every seal of a thin market. Test: `Slots.ThatAReplayGivesAreQuietByTheSealsAsByTheBook`.

**Cost.** A seal makes one more pass over the listed instruments, and grows by 3 bytes and those names, up to 64 KiB.

**Left.** The guess remains for older seals, and for a seal with more names than that. A change of `max_gap` is followed only from a name's next move or turn.

Both cases are seals without that list. `tests/bugs/test_reading.py` shows the second. For older seals no fix is possible once their quotes are gone.
