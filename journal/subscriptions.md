# One cluster, one view, and the same events

## The problem

A publisher took its views from its cluster file until it heard the log, and a subscriber that named no
view asked each publisher for "the first". Two links could then carry two views, and a publisher that
started before the gateways denied a view that existed, which made clients quit.

## Choices

- **Settings come only from the log.** A publisher that has not heard them could refuse streams with 503.
  But a screen would then say `no publisher` where `no quorum` is the truth, so streams are accepted and
  stale, and only the other requests get 503.
- **The client pins the view.** A publisher cannot know that two connections are one subscriber. Results
  name their view, but a skip can come first, so the stream begins with a `settings` message. It comes
  only when asked for, because the manual had promised that a stream begins with a result.
- **Ready means every view is current.** A new cluster with no quotes was a candidate for an exception,
  so that a script could wait for `ready`. It is not one: a publisher with nothing to give should get no
  traffic, and `status --wait` already waits only for a leader.
- **Events are a field of the result.** A message of their own would need its own rule for duplicates
  across two links, and would surprise a Python loop that expects three types. Inside the result they
  come once for free. The price is that a slow reader misses those of the versions that it skips, and
  must ask `/v1/events`.
- **The same events everywhere.** A publisher now starts from 184 results, not 64, so that each kept
  result has its 120 steps before it. Events also depended on the `groups` and `min_size` in force when
  they were asked for, so a change rewrote the past. Results now state their own.

## JSON

Medians of three runs on a shared machine with a load of about 60, for a result of 2,500 members:

| | |
|---|--:|
| A result's head by a format string | 92 ns |
| The same by Boost.JSON | 237 ns |
| A result's body, once a version | 117 µs |
| Parsing a whole result | 54 µs |
| Parsing up to its groups | 1.1 µs |

The guess was that the head, made for every screen, needed the format string. At 20,000 screens the
difference is 3 ms of a second, so it went. Decoding is another matter: `comove screens` plays thousands
of screens in one process, and 54 µs each would be measured as latency. It used to search the text for
`,"view":`. Now Boost's own parser is stopped where the groups open.

Boost 1.81 writes 0.4 as `4E-1` and has no option for it. That is valid, but people read these messages,
so a short walk over the document writes its doubles and leaves the rest to Boost.

## Three subscribers

Writing the shared traces showed that the three had drifted. Python gave a publisher's reason to versions
that the publisher had not named, and only the browser said when the reason for staleness changed, so
`watch` would have gone on saying `no new version` of a view that had been removed. The Python tracker
now has the same links and rules as the others.
