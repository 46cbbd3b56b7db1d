# Four ways in, and the cures that only one of them had

**Problem.** Faults were cured in the C++ feed client and the C++ screen, because the fault tests use
those. The Python clients and the first step of `feed` and `gen` have their own code for the same
jobs. A review that read them side by side found four gaps. Each was then shown on a running cluster.

| Case | Before | After |
|---|---|---|
| Python subscriber, each of two publishers paused for four versions | One `Stale`, then results 2,319, 1,319 and 319 ms old | No `Stale`; the oldest result was 17 ms old |
| Python feed, cut from the leader alone | No acknowledgement in 20 s | 30,000 quotes stored in 0.8 s |
| `comove feed`, started during that cut | Still waiting after 30 s | Done in 2 s, the cluster's start included |
| `comove feed` with a wrong token | Still waiting after 30 s | An error within 0.5 s |

These are single runs over loopback on a shared 32-core AMD EPYC VM.

**A wrong guess.** We took the commands to be covered, since they send through the C++ client. But
they first read the log's head, to learn the step and the newest version, and did so with a second
search for the leader that knew neither of forwarding nor of refusals.

| Option | Verdict |
|---|---|
| Copy both rules into that search | A third copy, which would drift as the second had |
| Open the line first, and read the head from it | Opening fences the running producer, before the new one knows that its own flags are good |
| One `LeaderLink` under both | Chosen |

## Saying why a producer waits

A producer with no cluster said nothing: `send` only queues, for up to 4 million quotes in C++ and
1 million in Python, and the error came 120 s after that. Shortening the patience would end feeds that
a restart of the cluster should not end. Warning from the blocked call would miss a slow producer,
which never blocks. So the client's own thread warns once after 2 s without progress, which is longer
than an election, and again when the line moves. `export` was suspected too, but it already fails
after 5 s with the cause.

## Testing a cut without root

The test gives the client a copy of the cluster file in which the leader's address is a socket that
never answers. The gateways keep the true file, so they still reach each other. It shows a cut that
exists from the start; one that begins part-way is left to the simulator and the fault tests, which
drive the C++ client only.
