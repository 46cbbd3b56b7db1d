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
