# A restart of `feed kafka://` read other fields

**Found by.** A model tester of the clients, in 0.8.0. Another had once seen a trade stored as a quote after retention, which is the same bug.

**It showed.** Every third trade also had a `mid`. After a restart at one of those, the feed stored mids, and passed over the other trades.

**Cause.** A run chose its fields from the last quote's message, or from the next one if Kafka had deleted that. The first run had chosen from the first.

**Fix.** The cursor keeps a `JsonShape`: where the quote lies in a message, and which fields with a usual name the first quote had. A later run's first message is cut to that.

| Other ways | Against |
|---|---|
| Keep the first message's offset | Retention deletes it. |
| Keep the message | It may pass the cursor's 4 KB, and would be in every batch. |
| Give the chosen columns as flags | Flags turn off the check for a late bid or venue, so a restart would pass what stopped the run. |

**Test.** `test_a_restart_reads_the_same_fields`, `test_a_trade_is_no_quote_once_the_last_quote_is_deleted`, and `MessageReader.ReadsByTheShape...`, which compares a restart with a steady run for every pair of 11 messages.

**Cost.** About 45 bytes in each batch.

**Failed attempt.** The shape at first held whatever `--where` said. A topic that began with a trade then stayed stuck under the very `--where` that its error advises.

**Found later,** by a second model. A cursor of 0.8.0 has no shape, so the last quote chose, and that guess was saved for good. A guess between two prices is now not saved, and the first message that has only the other stops the feed, which asks for `--price-column`.
Until then it reads as a restart of 0.8.0 would, which may be the wrong price. Asking at once would stop every topic that always has both. The test is `test_a_cursor_with_no_shape_does_not_settle_between_two_prices`.
