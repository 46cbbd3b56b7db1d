# The firm on separate machines

## The questions

They were written down before any machine was borrowed. On one machine of 32 cores, `firm.py` has played 1,000 views over `desk`, with 2,000 screens and no TLS.
The whole load has ten times that market and needs more cores, and one machine has no distance between zones, no network to fill and no power to lose.

1. Does `firm` meet its goals on 15 machines of 8 cores in three zones, as `comove plan` lays them out? What is the floor there, and where does the rest of the time go?
   It takes those 15, one to feed them, and ten small ones for the screens, since [one tunnel cannot carry them](scaling.md).
2. Does `world` go live on at most 16 machines of 8 cores? Do twice the judges serve twice the views? The same machines answer both.
3. Does the brief's layout of 64 machines and 500 searchers still work, and do 1,000 nodes?

## The answers

**The firm runs, and every answer that was checked is right, but most goals of time are missed.** The other two questions got a yes.
These figures are of [set D](#the-last-runs), with `plan --judges 6`. Each fault struck once, at whatever point of the second it fell.

| Goal | Measured, in ms from the close | |
|---|---|---|
| All screens' p99 within twice the floor, which makes about 90 | **338** over 605 windows. The median is 83, and the worst 563. | Missed |
| Each view's own p99 within 250 | The slowest view's is **455** | Missed |
| The same beside the costliest view | **255**, in 42 windows. It was 287 in the 51 before that view came. | Missed, but not because of that view |
| No version skipped in any fault | None was, and none differed between screens | Met |
| A crash: no groups later than 250 | **395** and **543** as it enters, 351 as it leaves | Missed |
| A machine lost: the same | 216 for the leader's, **266** for a judge's. In a crash 220, but **619** as that machine returned. | Missed |
| A zone lost, also during a crash: no groups later than 1,000 | 456. In a crash 372, and 484 with the leader in it. | Met |
| The third zone 70 ms away: the others' screens do not wait for it | Their p99 went from 122 to 141, and their median from 76 to 84. The whole market's median went from 55 to 82. | Met for lists |
| The promises hold meanwhile | Losing the leader's zone as well cost one version **2,163**, and the next 1,163 | Missed in that case |

All runs together took 230 core-hours.

## Method

```sh
comove plan --hosts hosts --threshold 0.4 --instruments 40000 --rate 3000000 --screens 5000 \
  --view neutral,market_neutral --view emerging,emerging --out plan/cluster.toml
comove gen --cluster FILE --profile stress --tails 4 --history 360 --start T --names names.csv --crash --crash-at S
python3 bench/end_to_end/office.py --cluster FILE --start T --names names.csv --out DIR --morning-at 40 --until S
python3 bench/end_to_end/arrivals.py play I/10 FIRST-LAST --cluster FILE --start T --out I.json.gz    # on ten machines
```

- **The load.** Fifty desks have a token each. They make 400 views, then 600 in a minute, then 1,000 books of about 1,000 positions, with a rule on each book's loss and one on a list's moves.
  From then on they trade 50 times a second and change 30 views a minute. Each of the 5,000 screens has two links. Half take the views in turn, and half follow Zipf's law, with the three whole-market views first.
  Every link has TLS. The screens share one token, so the views are shared with everyone.
- **The machines** are virtual, on shared AMD EPYC hosts, and each letter below is a new set. In one run the hosts stole between 0.1% and 18% of a machine's time.
  Traffic goes through a tunnel that takes 0.1 to 0.5 of each machine's cores. A round trip takes 1 to 2 ms, and 3 between zones. **Compare only runs on the same set,** and even there the median moved by a factor of two.
- **Clocks.** chrony keeps every machine within 0.2 ms of the producer's. Arrivals are timed on the gateways' clock, which the screens knew to within about 2 ms.
- **Answers.** A seed decides each second's last prices at any rate. So the second implementation reads the generator's output at one quote an instrument a second, on another machine, and owes nothing to the log.
  The whole market is too large for it. Those digests are compared with a replay of the sealed returns, which is the product's own code.
- **Faults.** A lost zone, or leader's machine, is first cut off, so that nobody gets a reset, and then loses its power and its unsynced writes. A judge's machine only loses power.
  The long run's log did not fit the disk that can lose writes, so there the processes were only killed.
- **The floor** is `bench_floor` on the stages of `bench/path/firm_stages.py`: 280 KB through one sync, and 1,200 bytes to each of 5,000 screens, without TLS, on the idle machines.
  The ten machines of screens had medians of 14 to 20 and p99s of 29 to 54 on set D, with 38 in the middle (set A: 16 to 23, and 31 to 41). The prototype's 306 ms after the close were timed elsewhere, and make 6 on the judges' 48 cores. So the floor is about 45.

Times are in ms from the close, as p50 / p99 / worst of all arrivals. A version that never came would count as infinite.

## Following the bottleneck

| Set | Build and layout | Windows | Calm | Median: decided, then to a screen | Worst as a crash enters |
|---|---|--:|--:|--:|--:|
| A | Before the quicker crash; three judges | 30 | 95 / 202 / 276 | 52, 44 | 629 |
| A | The same with nine judges | 10 and 12 | 94 / 164 / 197 and 89 / 207 / 275 | 40, 48 | 673 |
| B | With the placer's fix, and fewer copies of each result | 35 | 64 / 105 / 130 | | 718 |

**My guess was wrong:** I expected three judges to be the limit, with 24 of the 120 cores. They were busy from 18 to 65 ms, and nine were done at 55, but the screens gained nothing.
Samples of every core, sorted by their time after the close, showed the leader's main thread 90% busy from 20 to 140 ms, and 60% for the rest of the second.
Of that thread, 22% was `ListService::tick`. Trades are changes of the catalog, and at each change the leader placed all 1,000 views again, and every gateway looked through them all.
The benchmarks of lists and of books had each played only one of the two loads. Now only a change of a view, a place or a judge does that.
This fix was not timed apart from the other one, and the sets differ, so its own gain is known only as that share of the thread.

On set B, without books, all nodes were restarted in five ways in turn. Each had 30 calm windows, and then one judge was killed.

| In this order | Calm | Worst after the kill |
|---|--:|--:|
| Three judges | 63 / 215 / 246 | 475 |
| Three, with mimalloc preloaded | 64 / 103 / 123 | 363 |
| Six | 98 / 162 / 188 | 236 |
| Nine | 84 / 166 / 202 | 204 |
| Three again | 82 / 131 / 174 | 444 |

The first and last rows are the same cluster, so the calm column shows no gain from either change. But more judges do help when one is lost: its views are covered from cold, and with three judges that is 167 views for each of the others.
A judge costs about a core and 1.7 GB, since each also judges the whole market. So `plan` keeps its default, and has `--judges`.

### The first faults, on set B with three judges

No version was skipped or differed between screens.

| | Windows | |
|---|--:|--:|
| The leader's machine is lost, and returns | 21 | 77 / 177 / 201 |
| A judge's machine loses power, and returns | 28 | 103 / 261 / 614 |
| A zone is lost, and returns | 43 | 102 / 531 / **3,281** |
| The third zone is 70 ms away: the other zones' screens | 21 | 105 / 200 / 285 |
| A crash enters | 11 | 151 / 358 / 718 |
| A zone is lost 29 s into the crash | 9 | 93 / 418 / 610 |

**The lost zone had the publisher that checked the alert rules, and that job never settled again.** Three publishers took it from each other every 3 to 6 s for over a minute. All 2,000 rules
were interrupted, alerts came up to 50 s late, and the screens of one of those publishers stalled for 3.3 s. A new holder worked out all 1,000 books' series for one result without a break, and so missed its own beat.

## The last runs

Set D had six judges. Its build lets the checker of alerts beat while it works, holds the correlators back for list results, and fills a moved view's window before the next close.
The release's last changes, such as larger batches for encoding, came after it.

### The long run

| | Windows | All screens | Slowest view's p99 |
|---|--:|--:|--:|
| The morning: 400 views are watched while 600 are made | 56 | 60 / 107 / 147 | 135 |
| **Calm** | 605 | 83 / **338** / 563 | 455 |
| Of those, while gateway 2 led | 76 | 88 / 205 / 263 | 258 |
| Gateway 3 | 166 | 131 / 478 / 563 | 517 |
| Gateway 5 | 121 | 76 / 121 / 170 | 152 |
| Gateway 1 | 191 | 68 / 127 / 195 | 174 |
| Gateway 2 again | 51 | 126 / 242 / 288 | 287 |
| Beside a robust, neutral view of 10,000 names at threshold 0.0001 | 42 | 116 / 218 / 256 | 255 |
| A crash enters | 6 | 119 / 376 / 543 | |
| The leader's zone is lost 5 s later, and returns after 30 | 80 | 79 / 207 / 484 | |
| The crash goes on | 58 | 70 / 165 / 222 | |
| A machine with a judge and a publisher is lost | 13 | 69 / 197 / 220 | |
| It returns | 29 | 193 / 482 / 619 | |
| The crash goes on | 112 | 72 / 171 / 251 | |
| It leaves | 12 | 116 / 240 / 351 | |

**The short runs flattered the tail.** They gave a p99 of 105 and 126. Here the lead changed four times with no fault, and the times changed with it. All 15 calm windows over 330 came while gateway 3 led.
Its host stole 12% of its time in the one minute that was sampled. That fits set A's profile, in which the leader's one thread had no slack, but it is no proof: no profile was taken then, and gateway 1 had lost 11% in that same minute.
Gateway 3 kept the lead for 90 s after its first such window. The rise around the machine's return began two seconds before it, so that may be a host's doing too.

- The nodes used 29 of the 120 cores, and 43 GB: judges 8.3 cores, searchers 8.0, correlators 6.6, gateways 3.6 and publishers 2.3.
- All 3.4 billion quotes were acknowledged, in 14 / 186 / 584.
- In the morning a new view's first result came after 77 / 132 / 191. The 47,030 trades took 49 / 236 / 5,170, each on a new connection. A client waits 5 s for a lost publisher.
- Alerts reached the webhook in 231 / 523 / 920 in the calm, and the crash's 5,174 within 732. No rule was interrupted.
- Ranking all books for 20 groups of 6 and 15 minutes before took 84 s in all, with a client that gave up after 5 s and asked again. A live ranking takes 148 in the median.

### The faults again

| | Windows | |
|---|--:|--:|
| Calm | 29 | 74 / 126 / 212 |
| The leader's machine is lost, and returns | 21 | 83 / 160 / 216 |
| A judge's machine loses power, and returns | 26 | 87 / 181 / 266 |
| A zone is lost, and returns | 46 | 89 / 408 / 456 |
| The third zone is 70 ms away: the other zones' screens | 43 | 96 / 202 / 243 |
| A crash enters | 8 | 94 / 291 / 395 |
| The zone that checks the alert rules is lost 7 s later, and returns | 30 | 93 / 259 / 372 |

The zone's 456 was at its return; its loss cost under 200. This time one publisher took the rules over and kept them. None was interrupted, but the first alerts were up to 11 s late.

### The far zone

A third of the views had their first judge in the far zone, and waited for it or for the cover. A further build moves views off far judges. It ran without books.

| The near zones' screens | Windows | All | The whole market |
|---|--:|--:|--:|
| Before | 30 | 76 / 122 / 147 | 55 / 105 / 130 |
| The first seconds at 70 ms | 15 | 82 / 153 / 190 | 63 / 127 / 139 |
| After those | 42 | 84 / 141 / 177 | 82 / 127 / 165 |
| The leader's zone is then cut off | 13 | 235 / 1,185 / 2,038 | 193 / 941 / 957 |

The far zone's own screens had 110 / 162 / 180, and a worst of 2,163 after the cut. The election alone took 450, and the longest acknowledgement 992. Later versions took 250 in the median.

### What was checked

| Run | List results recomputed | Exposures recomputed | Digests equal to a replay's |
|---|--:|--:|--:|
| Set A, three judges: before and in the crash | 40 of 40 | 20,000 | 4 of 4 |
| Set B's faults: before them, and in the crash after all but the last | 40 of 40 | 20,000 | Not run |
| Set D's faults: before and after them all | 40 of 40 | 20,000 | Not run |
| The long run: early and late in the calm | 40 of 40 | 20,000 | 6 of 6, three of them in the crash |

The largest difference in an exposure was 0.0000022.

### Untried leads

- The leader's one thread takes the quotes, ships the log, and also serves results and the catalog like any follower. Followers could do the serving alone.
- A leader whose thread is saturated could hand over sooner.
- Every gateway tells every follower of the catalog about every trade, which was 8 to 14% of its thread.
- Further judges could leave the whole market alone, which is most of their cost.

### Runs that gave nothing

- The first set got none of our programs, which were in the wrong folder.
- On set A, a library that we brought for `perf` broke Python's TLS, so the first run had no views. In the second the views were not ready in time: the benchmark shuffled all 40,000 names for each list.
- The first comparison of layouts kept its screens connected through each restart. They crowded onto the publishers that came back first, 4,107 on one and none on another, and I stopped it. Nothing moves such screens back.

## `world`, and twice the views

Both ran on set B.

**`world` goes live on 15 machines.** `plan --instruments 100000 --rate 10000000` made two sites of three machines and seven stripes, and four lines fed them. It was live within 20 s of the start.
Over 91 windows 204 screens got their groups in 101 / 137 / 145, and one machine's 34 got whole results in 298 / 467 / 470. Half of the median is the seal, at 52, which waits for the sites. Acknowledgements took 25 to 43 at p99.
Three digests of about 34 million edges equalled a replay's.

**Twice the judges serve twice the views.** Six judges served 2,000 views to the 5,000 screens in 90 / 157 / 280, over 30 windows without books. That is within the range of the five rows above, which had 1,000.
Each judge used 1.2 to 2.1 cores and 2.3 to 2.5 GB. On set A each of three had used 1.4 cores and 2.4 GB for 1,000.

## The brief's layouts

Set C had 64 machines of 4 cores, and one more for `desk` with fat tails and 200 screens. Each run had 60 windows, with the build before the placer's fix.

| | Nodes | Groups | Whole result, p99 | Searchers heard: median, least | Digests equal to a replay's | Planted groups shown |
|---|--:|--:|--:|--:|--:|--:|
| 500 searchers | 566 | 32 / 55 / 62 | 78 | 500, 500 | 60 of 60 | 145 of 145 |
| 920 searchers | 1,037 | 21 / 33 / 45 | 39 | 920, 913 | 60 of 60 | 146 of 146 |

The first ran seconds after the machines had started, with another seed. I did not find out why it was slower. The 1,037 nodes were processes on those 64 machines, and not machines of their own.
