# A leader that is busy, and not slow

This follows [lead-in-circles](lead-in-circles.md), which spaced out needless hand-overs but did not prevent them.

## The problem

At `stress`, with no fault, release 0.3.0 changed its leader 12 times in 57 s, mostly for a gateway "which reaches the others
much sooner". The leader timed its polls, and those share a link with its entries, behind up to 2 MB in our queue and
whatever the sockets hold. A follower's best link is to the other follower, and is idle. Three slow samples in a row, which is a
burst of 270 ms, were enough.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Ignore polls that were sent behind entries | A distant or lossy leader has entries in flight too, and would never be judged under load. |
| The best of many more polls | During a backfill the queue never drains. And a slow leader would stay for longer. |
| Send polls on a link of their own | The gate relies on one ordered link from each boot. It would also hide a leader whose entries are stuck while small messages pass. |
| Let followers time the leader on their own links | It needs no new link, but a follower's loop is busy with the same entries, and the figure comes a poll late. |
| **Probes on a second link, which can only excuse a poll** | Chosen. |

Every node already answers clock probes, outside its role, so there is no new message. The leader sends one every 30 ms.
Its round trip to a peer is the best poll as before, lowered to the quickest probe of the last 600 ms, but by no more than
400 ms. Delay on the path slows every probe, and so does a loop that never catches up, so those leaders go as before: the
simulated tests of them are unchanged, and allow 1 s. Without probes, the rule is the old one.

## Evidence

In the simulator, a leader whose links hold each poll for 80 ms stays for 30 s, and with 600 ms it is replaced. With no
excuse allowed, the test fails.

The real runs had three gateways and `gen --profile stress --history 30` on tmpfs, with no other role. They shared a
32-core VM that other jobs kept at a load of 60 to 90, so they are rough.

| | Seconds | Hand-overs | Elections after the first |
|---|---|---|---|
| 0.3.0 | 45 | 1 | 1 |
| Before the probes | 45, and 300 | 1, and 1 | 1, and 2 |
| With probes | 45, 240 and 1,200 | 0, 1 and 0 | 1, 1 and 4 |

So we did not reproduce the 12. The one hand-over with probes came 0.3 s after an election, at the height of the backfill, when the
new leader had only a few probes. A leader is now not judged in its first 600 ms.

## The election that every run had

We first put all the elections down to the crowded machine. But every one of the six runs had one 2.3 to 3.6 s after its first,
as the generator's backfill began. The leader had served its [trial](failover.md) on a nearly idle log and announced a short
patience, and the first flood held it up for longer: 41 ms in the one run that logged it. Each needless hand-over above followed that election.

Gaps learnt under one load say nothing of a far heavier one. So a second with over 128 KiB of entries, and four times the
recent most, starts the trial again. Of short runs at a load of 30 to 55, none of four kept their leader without this rule, and five of
seven did with it. The price is that a leader which really fails within 2 s of a surge is replaced in 165 ms, and not 23.

## What remains

The other elections were of leaders that had not been scheduled in time. We left the patience itself alone, since it could not be
judged on that machine, and it decides how long a real failure lasts. A new leader now logs how long the last one had been silent. Twenty
minutes without a change, with all roles on machines that run nothing else, have not been shown.
