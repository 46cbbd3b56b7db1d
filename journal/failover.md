# Hiding a single fault

[A leader, or quotes without consensus](leader-or-quorum.md) compares the two designs. This entry is about
the one that shipped. Current figures and their method are in [Failures](figures/failures.md).
Figures here are single runs on the same kind of virtual machines, unless they are called simulated.

## The problem

In release 0.2.0 a leader that was paused at a close cost that version 280 ms, and a stalled producer's
connection cost 1.6 s. Those were the only slow results left. A result takes about 35 ms, so a
target of 100 ms leaves 65 for noticing a fault and getting round it.

## Who decides how long to wait

A fixed timeout of 15 ms is right for quiet machines, and would depose leaders without end on a laptop.

| Option | Why not, or why |
|---|---|
| Each follower learns the gaps between the leader's messages | Of three gateways, both followers must suspect. One that has had a bad link would slow every election for as long as it remembers, and that is just when the next fault is likely. |
| The leader says in each append how long ago it heard a majority | Neat for a leader that has gone deaf, but each of its appends turns a candidate back into a follower, so the election never ends. |
| **The leader measures, and announces a patience** | Chosen. It sees its own stalls and those of the quickest majority, and nothing of one slow follower. All followers have the same figure. A leader of 0.2.0 announces none, and gets the old timeout. |

Neither of the first two was built. `election_timeout_ms` became the upper bound, so old cluster files gain too.
An idle leader withdraws its patience and beats slowly. A deaf one sends the message with which it
would resign, and keeps quiet for as long as an election takes.

The first rule was twice the second-longest gap of the last 30 s, and at least 20 ms. On real machines the
first two strikes of a run met a patience of 45 and 113 ms: the backfill at start-up had spanned two
seconds, and so counted as a habit. Now a gap counts for 4 s, and after that only if another as long came
at least 4 s away. In steady running the longest gaps were 9 to 11 ms, with a rare 19. We cut the floor to
15 ms, since acknowledgements needed every millisecond and a false suspicion costs only about ten.

Gateways also ask the kernel for a short time slice, so that they do not queue behind searchers. The
evidence is thin: one minute each way gave a worst acknowledgement of 34 ms with it and 57 without.

## Elections in a hurry

Turns a quarter of the patience apart are closer than some round trips. The simulator found two faults.

- **A hand-over raced with its own resignation.** The old leader resigns when it sees the successor's
  term, and that restarted the turns, which had been too slow to matter. The lead changed 11 times in a
  test that expects 7. An election that has begun now ends the hurry.
- **Two of five won their pre-votes** in 1 of 100 seeds, split the vote, and commits stopped for 130 ms. A pre-vote is
  now exclusive for one turn, and of two equal rivals the later gives way.

A new leader used to probe each follower before sending anything, which cost two round trips. It now
streams from its last committed entry. None of this touches who may vote for whom, so safety rests where it did.

| Simulated, 100 seeds: commits stop for, median / worst ms | Before | Floor of 20 ms | Floor of 15 ms |
|---|---|---|---|
| The leader is killed | 20 / 55 | 13 / 18 | 13 / 18 |
| It loses power | 165 / 202 | 28 / 36 | 23 / 35 |
| It cannot hear | 170 / 186 | 29 / 39 | 24 / 34 |

## The producer's second way

The plan was to send every batch to two gateways, and have the follower hold it and pass it on if it did not
turn up in the log. That doubles the producer's traffic for ever, and needs a second store with its own bounds.
What it would save after an election is one round trip, since the producer still has the batches.

The protocol already had the parts of something smaller. A follower could forward a connection, and the
leader drops quotes that it has. So a producer keeps one forwarded connection open and idle, and uses it when
a receipt is overdue. Gateways of 0.2.0 need no change for that. It also sends its batches right behind
`OpenLine`, which wins back that round trip. Five things went wrong.

- **Three of 24 cuts from the clients, and seven of 24 stalls, cost 600 to 850 ms,** always the same ones. The
  simulator's line of 300 quotes a second never showed it. We blamed the estimate of the usual wait, which learnt from batches that
  had waited for the hedge. A model showed that it could indeed feed on itself, and it now learns nothing from what
  was sent again, as in Karn's rule for TCP. But the next run was as bad. The slow version was the one *after* the
  strike, and that was the clue: the stalled link's buffers had filled, batches that it
  had not taken did not count as sent, and so nothing seemed overdue.
- **Copies weigh on a leader that is merely busy.** They were 15% of its input under `busy`. A hedge now needs
  receipts to have stopped, and not only to be late, which left 5%.
- **A word of idleness can be overtaken.** One that was held up on a stalled way would have vouched for the present. It now
  counts only if no later quote is stored.
- **The spare way led to the old leader.** In 18 of 20,000 simulated runs a gateway lost power, came back and was elected, while the
  producer's link to it was still silent. A forwarding gateway now follows the lead.
- **That made a way begin twice in one term,** and the answer to its first `OpenLine` then looked like a log that had gone back. The run
  ended with an error, in one of 1,440 seeds. What a way's receipts may not fall below is now kept for the whole term.

Results needed the same. Every gateway already kept the judges' proposals, and a follower now passes one on
after 12 ms.

## A wrong guess: TCP's retransmission timer

We expected 0.5% loss to need a shorter minimum than 200 ms, which Linux 6.15 lets a socket set. With 10 ms,
a minute's worst result took 55 ms and its worst acknowledgement 23. Without, they took 55 and 24. Every
message that matters already has a second path, and beats keep packets behind any lost one between gateways. It was taken out.
A later run of four minutes had one result of 245 ms at one or more screens, so the case is not closed for their links.

## The leader's loop

| `stress` on three lines, gateways alone on 3 × 8 cores | Acknowledged, p50 / p99 / worst ms | The leader's thread |
|---|---|---|
| 0.2.0 | 8.0 / 55 / 121 | not taken |
| Quick election | 7.3 / 30 / 62 | 0.88 |
| Batches from 512 quotes packed on the lane, not from 2,048 | 8.0 / 31 / 51 | 1.0 |
| TLS on whole buffers, not 16 KiB a turn | 7.9 / 28 / 70 | 1.0 |
| Steps published before they are checked | 6.8 / 39 / 160 | 1.0 |
| No receipts by idle ways, and a seal and checkpoint several times quicker | 5.6 / 8.1 / 58 | 0.63 |

The leader was not the same machine in every row, and the middle rows differ by no more than runs do. We had expected more from
both the lane and TLS. The thread is full because it takes a turn for each event, and takes larger turns when
it is behind, so its load says little. What set the p99 was the seal: 5 to 12 ms at 40,000 instruments, and the
leader does it twice in a row, to decide and then to apply. The checkpoint added 5 to 12 ms every other second.
Before the last row, 6 M quotes a second had a p99 of 260 to 440 ms. No part of the profile is over a fifth, so more needs the
book, and each line's TLS and parsing, on threads of their own. That was not built.

## What the rough feed showed

At its full rate every result of `rough` was 12 s late. Its lines open with history, and a line stopped being
history when it was timely or idle. The one that is 12 s behind is neither, at 75,000 quotes a second. Tests with
a few hundred instruments had passed because their lines pause. Guessing from the lag alone would cut off a slow
backfill, so a batch now says `live`. That is believed once the line stops gaining on the clock.

The same test of gain decides whether a line that the cluster's own outage left behind is waited for.

The 20,000 seeds also found 23 runs in which windows waited a second with no fault. One backdated quote was the newest
of a sparse line, so the line's heartbeats were taken to run ahead of it. That now has to happen twice.

## A slow result that was the benchmark's

After a power cut, results came up to 660 ms late, in both releases, though they had been decided in time. All 200
screens were played by one thread, which made 200 TLS handshakes when the publisher came back, just at a close. With seven
threads those versions took 73 ms at most.

## Left open

- A leader's first 2 s are a trial with the whole timeout, so a second fault within them costs 170 ms.
- One window waits up to 1.5 s for a line whose producer has died in silence, and screens are stale for a
  moment. Nothing tells that from a stall which the line would survive.
