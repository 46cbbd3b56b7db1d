# A version that is late for everyone

Session 4. The developer was a model.

[On 15 machines](broker-on-machines.md), a crash's first result reached the quickest screen after 1.3 s, the median one after 1.9 and the slowest after 13. Publishers had also called themselves stale, slow and crowded many times.
We went through that run's arrivals, machine by machine.

## The screens had hung up

| The screens' machine | Screens of the plain view | Times that any screen went stale | Longest with no link, s | The crash's first result: median; worst |
|---|--:|--:|--:|--:|
| 1 | 128 | 128 | 2.6 | 1.7; 3.0 |
| 2 | 118 | 118 | 3.8 | 2.7; 3.7 |
| 3 | 109 | 109 | 3.3 | 1.9; 3.1 |
| 4 | 103 | 103 | 2.8 | 1.8; 2.7 |
| 5, which was slow all through the run | 97 | 5,600 | 5.6 | 9.2; 13.3 |

The result was over a second late, so every publisher rightly said `no new version`. A screen left a stale publisher at once. So all of them closed both links just before the result came, shook hands again, and asked for whole results.
The fifth machine had 97 of the 149 screens that waited over 3 s. Our first guess, the result's bytes, did not explain the outages.

| When a screen leaves a stale publisher | Verdict |
|---|---|
| At once | The old rule. It also had every screen call again every 5 s for as long as the market had no quotes. |
| Only if its other link is current | Not built. A screen with both links in a zone that is cut off would stay. |
| **By the reason:** at once for `no quorum`, never for `no quotes` or `no graph`, and otherwise after 5 s | Kept, in all three clients, with one trace for them. |

In the simulator, three seconds without a version moved screens before, and now move none. Publishers say `stale` as before, so nothing old is shown as new.
The price is up to 5 s for a screen whose two publishers both have a quorum and hear no results while others do. Clients of 0.7.0 keep the old rule.

## What was not the cause

| Suspect | Finding |
|---|---|
| `stale: no graph`, about 37 times on each publisher | Only streams of whole results were stale. Screens take groups first, and were served throughout. The log and the metric `stale` now go by groups, and `status` says `groups only` as before. |
| Slow, 7 times | Two publishers: one had half of its machine stolen, and the other shared its with a relay and searchers. |
| Crowded, 15 times | Two as the screens arrived, and the others as a publisher came back empty. We saw no delay in the versions in which screens moved. |
| The publisher that was cut off | The cut cost 290 ms in the median. The second of delay came with that machine's return, and even the quickest of all screens had it, so it lay before the publishers. |

One of the slow two was filled again and found slow 37 s later. Only 8 s on end had prolonged its probation. Now any slow second does, so it must be well for the whole of it.
Comparing a publisher's connections with the mean, and not with the emptiest, would have spared most moves. We did not build that, since a sixth publisher would then get no screens from five.

## A crowd that resumes

A publisher reads the pasts of four list views at a time, and a screen gave up on its past after 5 s, even while it only waited for its turn. It now waits while the gateways answer, for up to 64 s.
If one read gets no answer for 5 s, all that wait are told of their skips. With 280 views and gateways that take 0.3 s to answer, nobody is told of one.
The price is that such a screen sees the newest groups later. The reads are no quicker, and the crowd of 20,000 was not played again.
