# A publisher under a crowd, and under history queries

No separate machines could be had for this work. Every figure is from one 32-core machine over loopback, which other jobs kept at a load of 50 to 110.
So counts, memory and processor time mean something, and latencies do not. `bench/api/crowds.py` repeats the trials.

## 5,000 screens that dial at once

In 0.3.0 such a crowd, with two links each over TLS, had not settled after 70 s. We first blamed the lack of jitter in the retries, added it, and
gave the publishers more threads for handshakes. After 35 s, 8,593 of 10,000 links were up, and 8,126 dials had failed.

Both sides were short of processor time, but what kept the crowd from settling lay in the client. A thread of `screens` plays hundreds of screens, and
one turn of its loop took seconds while it worked through their handshakes. Its timer then found every dial older than 3 s, and closed
those whose answers were already lying in their sockets. The work was thrown away and begun again, which made the next turn longer.

Now a connection is given up only if it has also made no progress for 14 of the client's own checks. On an idle client that is the same 3 s.

| Side by side, 30 s | Failed dials and broken links | All 10,000 links up after |
|---|--:|---|
| 0.3.0 | 16,587 | not reported |
| Patience counted in checks | 0 | 12.2 s |

When one of two publishers was killed under 5,000 screens, no screen missed a result, and the slowest of the 5,000 links was back after 12.1 s. That
misses the aim of 10 s. The links had to wait for the killed publisher to restart, and then for handshakes on threads that each got a fraction of a core. Those same threads
read the results, so screens went stale 4,435 times meanwhile.

A handshake uses the key exchange that the host's OpenSSL configuration prefers. Here that is P-384, at 730 µs an operation against 31 µs for
X25519. Overriding it would shorten all of the above, but which curves to use is the operator's decision, so we left it.

`screens` had counted each failed dial as a broken link, which probably explains the 1,443 of an earlier hour's run. It counts them apart now.

## History queries

Reading the code gave four causes for what 0.3.0 did under long queries.

| Cause | Now |
|---|---|
| Second connections were served 20 for each turn of the loop, and got no heartbeat while they waited. With slow turns they waited for seconds, and were dropped. | They are served by the time that has passed, up to 512 a turn. |
| Up to 64 queries each had a page of 1 MB parsed on the loop, and each gateway parsed them first on the loop that commits results. | Two long reads run at a time, results come in pages of 128 KB, and busy links are parsed on threads. |
| Results were handed to the lane as fast as they were read, with no bound. | The next 64 are read only when the lane has finished the last. |
| A publisher never gave freed memory back. | It trims on a lane, within 10 s of any query. |

With 64 clients asking for the longest ranges at 40,000 instruments, and 500 screens, the two publishers' peaks went from 762 and 781 MB to 562 and 599. Half a minute
later they held 287 and 269 MB, against 523 and 567. No link broke in either run, so the starving of second connections is shown only by its test in the
simulator. `plan` now counts 15 KB an instrument for this.

We tried to have the gateways pass stored results on unparsed, as unknown fields. This version of protobuf does not let a lite message's unknown fields be set.
A thread of its own for all of history would be the thorough cure, but history reads the publisher's outlines and settings, which would all need locks.

## From the commit to the screens

**Encoding while the result commits** was estimated to save 1 to 3 ms. Parsing, encoding and keeping a result takes 0.9 ms of processor time at 5,000 names, and 3.3 ms at 20,000
(`take_in` in `bench_messages`). Gaining that needs a second, uncommitted copy sent to every publisher, and a way to take it back. It was not built. Instead, one copy
of the result on its way was removed, and a gateway now sends it on before it makes another.

**The write to each screen.** In a profile of a publisher with 2,000 connections, 32% of the time was the kernel's `send` and 14% was TLS. [Earlier runs](lean-stream.md) on
separate machines had the whole path within 3 ms of plain writes with no TLS and no cluster. So framing the messages ourselves could gain little, and we kept Beast.

The surprise in that profile was the timer that looks at every screen ten times a second, for heartbeats and staleness. It took about a sixth of the time, presumably in
cache misses. That makes stretches of some 3 ms during which a result would wait. It now goes in 16 slices.

**Graphs and second copies** wait until the network has had time for the groups, and then go at its pace, second copies first. That pace was 50 µs a connection. With two
messages a version it would have filled the whole second at 10,000 connections, so it is now 25, a little above the 20 µs that we once measured for a packet. That
choice has not been timed on separate machines.
