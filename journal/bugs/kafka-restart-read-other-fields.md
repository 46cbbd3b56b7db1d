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

**Cost.** About 45 bytes in each batch. The first run after 0.8.0 still chooses from the last quote.

**Failed attempt.** The shape at first held whatever `--where` said. A topic that began with a trade then stayed stuck under the very `--where` that its error advises.
