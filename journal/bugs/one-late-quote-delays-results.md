# One slightly late quote delays every result

**It is fixed for a line that starts with history, as a Kafka partition does.**

**Found by.** A model that ran the Kafka tests under load. One failed once, and then in 3 of 60 runs.

**How it shows.** Write one message to a topic, start `feed` on it, and start `gen` beside that. Ten seconds later:

| The quote's age when it was written | Windows are sealed after | The idle line is |
|--:|--:|---|
| 0.3 s | 670 ms | |
| 1 s | 1,390 ms | |
| 1.2 s | 1,500 ms | named as missing |
| 1.4 to 1,000 s | 10 ms | |

Two timely quotes ended the mark. In that case and the last row's, they left a wait of 0.3 and 1.3 s, so very thin partitions are costly too.

**Cause.** By reading, `longest_delay` keeps a line's lag for as long as it is idle, and only a lag beyond 1.5 s is ever outlived.
The test's first message was sometimes a second old by the time that its second was written. No quote is lost, and no missing line goes unnamed.

**Wrong guesses.** That librdkafka hung while asking for offsets: the stacks and its log showed every query answered. That `go_live` was never sent: sending it at once changed nothing.

**Fix.** Session 1. A `history` line whose only batch was over 250 ms old now counts as a backlog: beside a timely line its age is forgotten after 4 s, and it is named as overdue.
The test is `NorDoesOneThatIsOnlyALittleOldHoldResultsBack`.

**Left as it is.** A live line's late quote, or a second batch, is evidence of a delayed source. Forgetting that would make its next quote late, so a thin line that sends no heartbeats still costs its delay.
