# What a gateway's thread does around a close

Session 2.

## The problem

At the firm's size quotes were acknowledged in 14 / 186 ms, and in a crash on one machine in 94 at p99. All figures here are from 16 cores of a machine whose other cores compiled, with logs in memory.
Each is one run, so differences of a fifth in a p99 mean nothing.

With five gateways alone, TLS and 3 million quotes a second (`bench/rate --gateways 5`), the leader's loop was 42% busy, evenly over the second, and acknowledged in 3.4 / 11.6.
A third of that was the kernel, mostly wake-ups. A third was work on quotes, in ten passes of which none took over 6%. So quotes alone make no tail. It comes from what else holds the thread.

## Results are folded

In a crash the leader's loop stood in `malloc` and `free` for 10 to 21 ms at a time, several times a second. A result then has some 30,000 members, and more that have lapsed, each a string.
The leader built and freed them about ten times for a version. A judge or publisher parsed them twice for each gateway.

| Option | |
|---|---|
| Move and share in place of copying | Leaves every parse |
| Arenas | The strings are still made one by one |
| Names packed in the record | A new format, for every reader |
| **The groups stay encoded, among the message's unknown fields** | No reader can tell, except by the order of fields. A follower unfolds only the copy that it uses. The leader unfolds one to check it, since a malformed record would stop every replica. |

The library has no accessor for a proto3 message's unknown fields, so `wire/folded.cpp` reaches a protected member.

| `stress` in a crash, 12 windows | From logged to committed, median | To encoded | Acknowledgements, p99 |
|---|--:|--:|--:|
| At the start | 12.8 | 16.0 | 17; 24, 35 and 36 in other runs |
| With mimalloc and [steps ahead](steps-ahead.md) | 12.8 | 12.6 | 16 |
| Folded on gateways | 4.0 | 6.4 | 12 |

The acknowledgements' p99 is of the whole run, of which the crash is under half. At `desk` the same three builds reached the screens in 7.7 / 9.4, 6.7 / 8.8 and 6.2 / 7.4.
The goal of 6 is missed: 3 ms of what is left is the judge's choosing and drafting.

## Large steps have two sources

Every gateway sent each step to every correlator, judge and publisher: by count, 30 times 100 KB, just as the first results come. Now two send it at once, and the others 150 ms later. The leader is one of the two only for judges.

Asking only two gateways for steps would save the bytes too. But it needs a notice from the others, a way to change sources, and a round trip when both fail. The delay needs no new message and no state in the reader.
Its gain is in the network and in TLS between machines, and was not measured.

## Not kept: gathering quotes

While a commit was under way, quotes waited until 4 ms after the last append (`experiments/gathered_quotes`). I expected it to halve the wake-ups.

| In the order run | Leader's loop, ns a quote | Its links | Acknowledged, p50 / p99 |
|---|--:|--:|--:|
| Without | 180 | 125 | 5.6 / 19 |
| 4 ms | 161 | 115 | 5.7 / 15 |
| 2 ms | 183 | 133 | 4.3 / 13 |
| Without | 199 | 145 | 4.3 / 9 |
| 4 ms | 183 | 124 | 7.2 / 20 |

It saves a tenth. The producer already lingers 2 ms, and beats and polls go on. It does nothing in the 100 ms that matter, when results are appended all the time, and it delays acknowledgements.

## Left as it is

- **The seal** takes 1.8 ms at 40,000 and 6.6 at 100,000, in a market's first minute. At 100,000 the prices take 2.3, the trail 0.6 and the encoding 0.6, and a dozen passes the rest.
  [Merging the passes](seal-cost.md) once gained 1 ms at 40,000.
- **A commit still waits for the sync that is under way.** The seal's no longer holds up the judges. For results, two syncs would have to overlap, which the recovery of a torn tail does not allow for.
  Holding quotes back until the results are in would cost acknowledgements more than their 40 ms.
