# Kafka: each message once, or the offsets that are lost

Session 1.

## The problem

A stand-in broker with transactions, truncation and SCRAM showed what librdkafka's mock cannot. A log that was cut under a running feed lost 40 of 90 quotes in silence.
A new topic passed for the old if a commit marker lay at the cursor. Compaction dropped 49 of 50. Checksums were off, and Debian 12's librdkafka 2.0.2 could not sign in to Kafka 4.
Reading showed three more: the cursor passed refused quotes, rows that waited in a repeated hour, and one-sided quotes.

## Offsets that are used again

| Option | For | Against |
|---|---|---|
| Leader epochs and topic ids alone | No cost | librdkafka goes on across a new topic id. Some brokers have neither. |
| A second consumer that checks behind the first | No delay | Twice the connections, and the cursor must list what is still unchecked. |
| Fetch the last message with every batch | Exact | Each message crosses the network two or three times. |
| **Fetch it again after each pause** | One rule, also for the start. A busy partition never pays. | A quiet one does. |

Only the last was built. A pause is an empty fetch, a second without a message, or a new leader. Against the mock, on a busy machine, the check took 11 ms at the median and the 90th percentile of 196,
and 54 ms at worst. That is the fetch in flight, `fetch.wait.max.ms`. At first librdkafka's queue [could hide the pause](bugs/kafka-remade-behind-the-queue.md).

A gap in the offsets is a marker, an aborted message or compaction, and librdkafka does not show which. So `feed` asks for `cleanup.policy` at the first gap, and in a compacted topic every gap is a loss.

## Refusals

The log keeps the places of refused quotes. Places made from offsets would need a range for each message, in the log too, since a message may have many quotes. So places count quotes,
and the cursor also has the last point before which nothing was refused. The next run reads from there, and sends nothing unless the messages give as many quotes as they did.
The same count lets a cursor stand in the middle of a message of over 65,536 quotes, or before rows that wait.

## A run that reads as the last did

The columns came from a run's first message, so a restart at a heartbeat failed, and one at a trade would have stored trades among quotes. Storing the columns would put them in every batch.
A run now starts by reading the last quote's message again. Going back further also refills venues and sides.

## The library

| Source | Version | Against |
|---|---|---|
| Debian 12's backports | None | |
| Debian 13 | 2.8.0 | Kerberos needs 2.11. |
| conda-forge | 2.14.1 | Needs micromamba, and brings its own OpenSSL. |
| **Debian 14's source, built and linked statically** | 2.14.2 | The suite keeps only its newest, so the version cannot be pinned. It takes 55 processor seconds. |

The new version drops the bootstrap brokers once it has learnt the others. It did not go back to them if one had been down at the start.
Lowering `metadata.recovery.rebootstrap.trigger.ms` was a wrong guess: that timer starts only once a request is sent. `feed` adds them again when no broker answers.

## Telling a follower of a restore

The cluster could list its restores, each with a version. But results of different views end at different versions, and those that are computed again may be the same.
So the position keeps marks of the results themselves, about two for each doubling of their age, and asks history after each break. Nothing changed on the server.

## Lists in JSON

One line used to give one row, which kept line numbers true. Now a table maps rows back to lines. A list is either quotes or the levels of a book, and the fields say which.
The quote's own fields lose their path, so that the CSV reader's checks of names still apply. Setting its column flags instead would have turned off the check for order books.

## Not checked

No real broker, TLS or Kerberos. The stand-in has no leader epochs. The rate was not measured again, and checksums now add to it.
