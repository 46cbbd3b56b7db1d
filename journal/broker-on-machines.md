# The broker's load on 15 machines

Session 3. The developer was a model.

**The question.** Do 100,000 instruments in three views, 4,000 list views, 20,000 screens and 20,000 books fit 15 machines of 8 cores, and what gives out first?
One machine of 32 cores cannot answer it: the correlators alone need more than it has to spare, and the last run's limit was the bytes between machines.

## The first run, without books

The build had list results as edits, two homes for each view and the layout for wide markets, but no entries passed on. `plan` chose 5 gateways, 12 correlators, 3 judges with machines of their own, and 7 machines with a judge of lists and a publisher.
The machines had AVX2 only, and the hosts stole a third of two of them. Zones were 3 ms apart. The market was `world` at 3 million quotes a second with fat tails, seed 8101, and 120 views changed in a minute. It is one run.

| Span | Windows | All: p50 / p99 / worst | Whole market | Lists | Slowest view's p99 | Never came | Differing |
|---|--:|--:|--:|--:|--:|--:|--:|
| calm | 150 | 122 / 263 / 476 | 99 / 289 / 342 | 123 / 244 / 476 | 362 | 0 | 0 |
| crash | 16 | 144 / 3532 / inf | 1447 / inf / inf | 139 / 270 / 452 | inf | 1672 | 0 |
| after | 35 | 135 / 2373 / inf | 812 / inf / inf | 130 / 327 / 473 | inf | 1254 | 0 |

Nine sampled results of list views were recomputed from the log's quotes by the second implementation, and agreed. The whole market's were not: replaying one version took over 2.5 minutes on 8 cores, and was stopped.
Making the 4,000 views took 33 s. Quotes were acknowledged in 15 / 116. There were two elections in six minutes. The nodes used 94 cores and 101 GB, and the correlators 61 of those cores.

The phases of 25 calm windows:

| Point | Nodes | Results | A result | Half the nodes done | 90% | The last | Most often last |
|---|--:|--:|--:|--:|--:|--:|---|
| sealing | 1 | 1 | 2.4 / 7.1 | 2.4 / 7.1 | 2.4 / 7.1 | 2.4 / 7.1 | gateway-1, 100% |
| sealed | 1 | 1 | 9.4 / 16.8 | 9.4 / 16.8 | 9.4 / 16.8 | 9.4 / 16.8 | gateway-1, 100% |
| step committed | 5 | 5 | 27.2 / 72.4 | 25.9 / 39.2 | 35.6 / 105.6 | 35.6 / 105.6 | gateway-3, 84% |
| step at judge | 3 | 3 | 17.7 / 30.1 | 17.7 / 27.6 | 18.0 / 30.3 | 18.0 / 30.3 | judge-1, 64% |
| market chosen | 3 | 9 | 42.3 / 685.4 | 38.3 / 86.4 | 45.2 / 186.3 | 45.2 / 186.3 | judge-2, 48% |
| market logged | 1 | 3 | 47.3 / 282.3 | 44.0 / 72.7 | 44.0 / 72.7 | 44.0 / 72.7 | gateway-1, 100% |
| market committed | 5 | 15 | 92.8 / 310.3 | 76.6 / 100.6 | 95.1 / 144.1 | 95.1 / 144.1 | gateway-3, 76% |
| market encoded | 7 | 21 | 99.0 / 311.4 | 84.2 / 113.9 | 110.4 / 136.8 | 110.4 / 136.8 | publisher-5, 72% |
| list chosen | 7 | 4068 | 31.6 / 138.4 | 98.5 / 153.4 | 140.3 / 247.6 | 140.3 / 247.6 | judge-8, 52% |
| list offered | 7 | 4094 | 33.8 / 165.8 | 98.7 / 165.5 | 144.4 / 255.0 | 144.4 / 255.0 | judge-8, 52% |
| list logged | 1 | 4001 | 49.6 / 148.1 | 117.4 / 192.2 | 117.4 / 192.2 | 117.4 / 192.2 | gateway-1, 100% |
| list committed | 5 | 20003 | 86.7 / 171.6 | 137.5 / 202.3 | 149.6 / 216.0 | 149.6 / 216.0 | gateway-3, 68% |
| list heard | 7 | 8048 | 101.2 / 196.1 | 145.4 / 205.1 | 182.1 / 276.8 | 182.1 / 276.8 | publisher-5, 72% |
| list encoded | 7 | 8025 | 115.4 / 222.0 | 162.2 / 208.5 | 210.6 / 311.9 | 210.6 / 311.9 | publisher-5, 76% |
| written | 7 | 40000 | 117.5 / 262.8 | 253.0 / 306.4 | 270.1 / 346.8 | 270.1 / 346.8 | publisher-5, 68% |

**The lists meet their goal, and the whole market does not.** The emerging view took 230 to 260 ms at every calm close, which set the p99. Its judges used 6 to 7 cores all the time, for sweeps between the closes.
In the crash, the plain view took 3.6 s at first and 0.5 to 3.6 s for the next 50, and the emerging view skipped seven versions. The correlators were 3 to 5 s behind even in the calm.

## The whole load

The build, `8f20c63b`, adds entries passed on, shards of rules, late judges that mend their groups, and judges that rest from others' costly views. The layout was the same, and the seed 8207.
It also had 20,000 books with 9.9 million positions, 40,000 rules and 5,000 trades a second. These machines had AVX-512. **Their hosts stole 17 of the 120 cores,** among them a quarter to a half of the three machines of the whole market's judges.
So the two runs cannot be compared closely. It is one run, and no answer of it was recomputed.

| Span | Windows | All: p50 / p99 / worst | Whole market | Lists | Slowest view's p99 | Never came | Differing |
|---|--:|--:|--:|--:|--:|--:|--:|
| Calm | 270 | 156 / 355 / 727 | 139 / 451 / 727 | 157 / 342 / 727 | 571 | 0 | 0 |
| A machine with a publisher is cut off for 15 s | 45 | 179 / 1081 / 2382 | 174 / 1090 / 2055 | 179 / 1076 / 2382 | 2004 | 0 | 0 |
| One with a judge of the whole market is | 55 | 156 / 748 / 1798 | 144 / 741 / 1680 | 156 / 749 / 1798 | 1537 | 0 | 0 |
| A crash enters | 16 | 228 / 1401 / 13295 | 547 / 7166 / 13295 | 218 / 1098 / 2038 | 8700 | 0 | 0 |
| Later in it | 45 | 197 / 1065 / 3417 | 307 / 1397 / 3417 | 190 / 1039 / 2476 | 2263 | 0 | 0 |

| | Measured | Goal |
|---|--:|--:|
| All screens' p99 in the calm | 355 | 250 |
| The slowest view's p99 | 571 | 500 |
| The worst as a crash enters: the median screen of the plain view; the worst screen | 1,900; 13,295 | 750 |
| The worst as a machine is lost or returns | 2,382 | 750 |
| An alert at its webhook, p50 / p99: calm; in the crash | 752 / 3,687; 8,401 / 61,421 | p99 1,000 |
| The worst alert as a publisher is cut off | 14,770 | 5,000 |
| A quote's acknowledgement, p50 / p99 over the whole run | 30 / 324 | p99 40 |
| A trade, p50 / p99 over the whole run | 135 / 676 | |

**All of it fits, and no version was skipped or differed between screens. But every goal of time is missed.** A zone's loss and a slow machine were not tried, beyond what the hosts did.
In the crash, 149 of the plain view's 1,102 screens waited over 3 s for some version, and we did not find out why. A publisher whose graphs come late turns `stale` and back, which happened about 37 times on each.

Making the views took 36 s, the books 35 and the rules 71. Ranking all 20,000 books took 4.5 s, and for a version of eight minutes before it got no answer within the 5 s that the benchmark waits.
The rules raised 138 alerts a second in the calm, far more than a desk would want. Twelve notices of an interruption came in the calm, whose cause is not known.

| Role | Cores | GB |
|---|--:|--:|
| Correlators | 48 | 43 |
| Judges | 11.6 | 34 |
| Publishers | 6.6, and 3.4 in the first run | 16, and 5 |
| Gateways | 5.4, and 3.8 | 4, and 2.7 |
| Relays and searchers | 1.9 | 16 |

So a thousand books cost about 0.24 of a core and 0.6 GB over the whole cluster, a thousand list views 0.9 of a core and 3.9 GB of their judges, and a thousand screens 0.17 of a core and 0.26 GB. Those include the nodes' fixed costs.

The phases of 80 calm windows:

| Point | Nodes | Results | A result | Half the nodes done | 90% | The last | Most often last |
|---|--:|--:|--:|--:|--:|--:|---|
| sealing | 1 | 1 | 6.3 / 32.2 | 6.3 / 32.2 | 6.3 / 32.2 | 6.3 / 32.2 | gateway-1, 100% |
| sealed | 1 | 1 | 12.4 / 37.0 | 12.4 / 37.0 | 12.4 / 37.0 | 12.4 / 37.0 | gateway-1, 100% |
| step committed | 5 | 5 | 43.8 / 491.6 | 43.4 / 82.9 | 57.7 / 627.0 | 57.7 / 627.0 | gateway-4, 65% |
| step at judge | 3 | 3 | 29.7 / 72.8 | 29.7 / 67.9 | 34.5 / 74.9 | 34.5 / 74.9 | judge-2, 68% |
| market chosen | 3 | 7 | 54.9 / 448.1 | 51.0 / 175.7 | 71.7 / 205.8 | 71.7 / 205.8 | judge-3, 57% |
| market logged | 1 | 3 | 68.8 / 491.4 | 63.4 / 106.3 | 63.4 / 106.3 | 63.4 / 106.3 | gateway-1, 100% |
| market committed | 5 | 15 | 123.4 / 644.5 | 109.1 / 159.9 | 136.2 / 685.1 | 136.2 / 685.1 | gateway-4, 74% |
| market encoded | 7 | 21 | 124.1 / 534.8 | 113.3 / 159.5 | 133.7 / 202.1 | 133.7 / 202.1 | publisher-1, 46% |
| list chosen | 7 | 4064 | 40.6 / 166.3 | 109.1 / 191.3 | 154.6 / 268.6 | 154.6 / 268.6 | judge-7, 35% |
| list offered | 7 | 4214 | 43.3 / 198.0 | 109.5 / 199.6 | 168.7 / 332.9 | 168.7 / 332.9 | judge-7, 45% |
| list logged | 1 | 4001 | 65.6 / 171.9 | 133.9 / 247.6 | 133.9 / 247.6 | 133.9 / 247.6 | gateway-1, 100% |
| list committed | 5 | 20003 | 119.0 / 563.9 | 160.1 / 265.6 | 193.2 / 750.9 | 193.2 / 750.9 | gateway-4, 85% |
| list heard | 7 | 9003 | 129.5 / 236.9 | 171.1 / 270.2 | 200.8 / 413.1 | 200.8 / 413.1 | publisher-1, 52% |
| list encoded | 7 | 8200 | 139.9 / 401.2 | 179.6 / 272.3 | 536.6 / 965.9 | 536.6 / 965.9 | publisher-4, 64% |
| written | 6 | 40000 | 137.6 / 310.3 | 251.4 / 591.1 | 294.0 / 653.5 | 294.0 / 653.5 | publisher-1, 69% |

### What gives out

1. **The leader's loop and the commit,** again. A list's result is offered at 43 ms in the median, logged at 66 and committed at 119. The leader's main thread is busy for 161 of the first 200 ms, and the books have added to that: the first run had 34, 50 and 87.
2. **Alerts in a crash.** One publisher sends them all, and 19,000 took a minute.
3. **The whole market as a crash enters,** and the correlators, which use half of all cores and fall behind.
4. **Screens that move.** Publishers called themselves crowded or slow 22 times, 13 of them before any fault. Around the cut of one, p99 was over a second.

The largest share that met the calm's goal is the first run's lists, with no books: 244 at p99.
