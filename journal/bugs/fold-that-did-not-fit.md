# A fold that did not fit stopped all trades, or froze a book

**Found by** a model that tested 0.8.0 from outside.

**How it showed.** With 31,000 books of 32 shares, nobody could trade any more, and the idle cluster wrote up to 24 MB a second.
And six batches at once took a book to 82,000 positions, after which it took no trade and no put.

**Cause.** Entries grow as trades are folded, and no room was kept for that. The refused fold was logged whole and sent again at once. Batches were checked against the book in the log, not against
each other, and a fold over 2 MiB was left out in silence.

**Fix.** A book is charged for its growth when it is made. Each batch states how many bytes of unseen trades its books can take, and the pool and the leader hold it to that. A fold that
still does not fit is tried alone, with a growing pause. See [the catalog's door](../the-catalogs-door.md).

**Tests.** `Folds.HaveRoomHoweverFullTheRoomOfBooksIs`, `LateTrades`, and `test_batches_at_once_cannot_overfill_a_book`.

**Cost.** Shares have a stated limit, of which one owner may take half. A book that 0.8.0 has frozen thaws only at `upgrade finish`.
