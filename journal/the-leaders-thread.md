# Taking the load off the leader's thread

Session 2 of the bug round. All developers were models.

## The questions for machines

They were written before any machine was borrowed. The broker's load needs about 60 cores and a network between zones, so one machine of 32 cores cannot answer them.

1. Does the broker now stay timely through a slow leader, a zone's return and a two-minute outage?
2. What is its floor on those machines, and where does the rest of a result's time go?

The smallest cluster for them is the broker's own 15 machines, and those that play its feed, desks and screens.

A second borrowing, after the last changes, asks the same of the final code over 600 windows, and:

3. Does the firm meet its 90 ms, and what does a market crash now cost each load?

## The answers

1. **It stays timely through a slow leader and a zone's loss and return:** no screen waited over 400 ms. After an outage it recovers by itself, but takes 19 s where the goal is 10. After 110 s without gateways it took 49 s, and no line was left out of any window.
2. **The broker's p99 is 159 ms, and its floor about 90.** The leader's thread no longer bounds a calm result. The machines of the lists' judges and publishers do.
3. **The firm's p99 is 78 ms,** and its worst in a crash 241. The broker's worst in a crash is 1,693, where 0.8.0 had 1,984 and the goal is 750.

| Goal | 0.8.0 | Now | Goal | |
|---|--:|--:|--:|---|
| The leader's busiest thread on one machine, cores | 0.776 | 0.246 | 0.25 | Met, as a median of three |
| The same on the 15 machines | 0.73 | 0.30 | | |
| Seconds of backlog made up in a second, on one machine | 4.3 | 9.5 | 10 | Just missed. The generators were nearly full. |
| Broker: p99 over 600 windows, ms | 202, over 91 | 159 | 150 | Missed |
| The worst as a zone is lost or returns | 1,187 | 398 | 1,000 | Met |
| Screens are timely after all gateways return, s | 41 | 19 | 10 | Missed |
| Broker: the worst as a market crash enters | 1,984, on other hosts | 1,693 | 750 | Missed |
| Firm: p99 over 600 windows | 158, on other hosts | 78 | 90 | Met |

No other program does this job, so there is no peer to compare with. [Earlier](figures/correlation.md) we compared its parts with numpy and igraph.

## Method

The layout and load are those of [the broker](broker-on-machines.md) and [the firm](firm-on-machines.md#method), with 500 positions in each book and a retention limit of 9 GB. Ten machines of 4 cores played the screens, and every message was checked.
Small clients beside the load recorded numbered quotes, trades and provoked alerts, and read the log back, which adds to the gateways' work. All machines were virtual AMD EPYC on shared hosts, which took about 3 of the 120 cores.
A slow leader's main thread lost 40% of its core for 20 s. A zone was cut off and killed, and started 21 s later. An outage killed all five gateways' machines. **No power was cut,** so unsynced writes survived.

Each column is one run, in which each fault struck once. The first three ran in turn on one set of machines with seed 9601, and the last two on another, with new seeds. All took about 200 core-hours. Times are ms from the close, as p50 / p99 / worst.

| Span | 0.8.0 | Turns and lanes, `52f0359d` | And catalog and steering, `1ba0624c` | All, `a6559a1d` | Firm, `af9c69d4` |
|---|--:|--:|--:|--:|--:|
| Calm windows | 91 | 79 | 95 | 600 | 600 |
| Calm | 118 / 202 / 398 | 102 / 169 / 234 | 105 / 190 / 375 | **76 / 159 / 1962** | **41 / 78 / 179** |
| The leader's thread, cores | 0.73 | 0.47 | 0.37 | 0.30 | 0.20 |
| It sends, MB/s | 95 | 68 | 69 | 61 | 41 |
| A slow leader | 208 / 1743 / 1850 | 220 / 762 / 785 | 93 / 461 / 504 | 83 / 159 / 343 | |
| A zone is lost | 126 / 314 / 620 | 129 / 323 / 435 | 93 / 208 / 353 | 91 / 174 / 364 | |
| It returns | 122 / 1119 / 1187 | 137 / 718 / 858 | 93 / 220 / 398 | 93 / 190 / 398 | |
| After 20 s without gateways: the first close that all screens of the market have within 2 s; of lists, s | 26; 41 | 21; 31 | 13; 41 | 15; 19 | |
| List and market results that screens skipped then | 40,066 | 39,990 | 11,643 | 488,028 | |
| Alerts at their webhook, in the calm | | | | 283 / 640 / 2852 | 109 / 196 / 220 |

- The second run had only 16,000 screens. Some of `comove screens`' threads had met a view that did not exist yet, and ended without a word until the others did.
- In the third, two machines of screens lost a third of their time to their hosts. The other eight gave 102 to 105 / 164 to 174.
- The lost zone held the leader in all runs but the third. The slow leader handed over in the last two.
- **The broker's 1,962 was an election with no fault,** 20 ms after a leader on a crowded host was last heard. It fell between a seal and its commit, so every judge [took a step back](bugs/election-at-a-close-costs-two-seconds.md). Without those three windows the calm is 76 / 150 / 333.

The long outage and the broker's crash come from a sixth run, with seed 9727. The first try was void: the outage lasted just over the 120 s after which the generator gives up, so no market was left to crash.
In the crash's 20 windows the whole market had 343 / 1187 / 1693, and the lists 118 / 208 / 375. Nothing was skipped.

**The answers were right.** In the two runs of 600 windows no screens differed, and no version was missing without a word. The side line's 326,308 exported quotes were there once and in order, and 6,504 confirmed batches of trades were in their books at every publisher.
The second implementation recomputed 4,539 list results. All 514 provoked alerts came. The whole market was not replayed. In the outages, 57 results that were sent as timely arrived after 2 s: 56 perhaps through a late reader, and one by under 50 ms.

## Where the time goes

**The limit.** `bench_floor` moved the broker's bytes along the shortest path with no work on them: 1 MB through one sync, and 1,200 bytes to each of 20,000 screens. Over 160 versions, the ten machines of screens had medians of 32 to 54 ms.
The four whose publisher wrote 2,000 copies had p99s of 60 to 93. The six behind one that wrote 4,000 at once had 240 to 277, probably from packets that the tunnels dropped. A real publisher writes 5,700. So we take the floor as **38 / 90,** and the result is 2.0 and 1.8 times that.

The broker's phases, over 60 calm windows, as p50 / p99:

| Point | Nodes | A result | Half the nodes done | 90% | The last | Most often last | 0.8.0: a result | Firm: a result |
|---|--:|--:|--:|--:|--:|---|--:|--:|
| sealing | 1 | 2.2 / 5.4 | 2.2 / 5.4 | 2.2 / 5.4 | 2.2 / 5.4 | gateway-4, 100% | 4.2 / 15.7 | 2.7 / 22.6 |
| sealed | 1 | 6.7 / 10.7 | 6.7 / 10.7 | 6.7 / 10.7 | 6.7 / 10.7 | gateway-4, 100% | 9.4 / 21.3 | 5.0 / 25.4 |
| step committed | 5 | 17.0 / 24.4 | 17.2 / 22.8 | 18.8 / 25.1 | 18.8 / 25.1 | gateway-5, 52% | 30.0 / 62.4 | 12.3 / 53.8 |
| step at judge | 3 | 11.0 / 16.5 | 11.0 / 15.7 | 11.6 / 16.6 | 11.6 / 16.6 | judge-2, 50% | 21.2 / 37.2 | 7.3 / 48.6 |
| market chosen | 3 | 26.6 / 157.5 | 25.7 / 34.4 | 27.7 / 75.7 | 27.7 / 75.7 | judge-2, 50% | 37.7 / 157.6 | 16.4 / 62.8 |
| market logged | 1 | 31.3 / 168.1 | 30.8 / 43.8 | 30.8 / 43.8 | 30.8 / 43.8 | gateway-4, 100% | 53.7 / 171.2 | 19.4 / 58.9 |
| market committed | 5 | 48.0 / 185.5 | 46.1 / 57.2 | 48.6 / 60.0 | 48.6 / 60.0 | gateway-5, 62% | 99.5 / 185.4 | 30.3 / 70.0 |
| market encoded | 7 | 66.6 / 187.8 | 59.3 / 73.5 | 77.9 / 97.4 | 77.9 / 97.4 | publisher-3, 42% | 96.6 / 185.8 | 34.0 / 76.5 |
| list chosen | 7 | 19.0 / 69.2 | 63.3 / 93.4 | 82.8 / 116.5 | 82.8 / 116.5 | judge-6, 23% | 28.6 / 63.2 | 10.4 / 51.6 |
| list offered | 7 | 21.0 / 70.1 | 60.6 / 91.0 | 76.4 / 104.9 | 76.4 / 104.9 | judge-6, 35% | 30.3 / 67.5 | 12.3 / 53.2 |
| list logged | 1 | 26.2 / 73.4 | 70.2 / 99.2 | 70.2 / 99.2 | 70.2 / 99.2 | gateway-4, 100% | 53.4 / 91.0 | 16.8 / 57.2 |
| list committed | 5 | 42.4 / 80.8 | 77.1 / 106.3 | 78.7 / 107.3 | 78.7 / 107.3 | gateway-5, 55% | 93.6 / 157.3 | 26.8 / 69.2 |
| list heard | 7 | 58.2 / 95.7 | 84.7 / 109.0 | 95.5 / 119.1 | 95.5 / 119.1 | publisher-3, 40% | 102.9 / 151.9 | 32.5 / 74.9 |
| list encoded | 7 | 67.8 / 110.2 | 92.8 / 109.7 | 113.1 / 177.6 | 113.1 / 177.6 | publisher-3, 60% | 111.0 / 168.8 | 35.1 / 81.9 |
| written | 7 | 70.8 / 135.3 | 135.8 / 197.3 | 140.6 / 200.7 | 140.6 / 200.7 | publisher-3, 60% | 110.1 / 169.0 | 35.2 / 76.5 |

| In the first 120 ms, over 6 windows | Computing | Sending | Disk | Waiting | Busiest threads, in ms |
|---|--:|--:|--:|--:|---|
| The leader's machine | 23% | 9% | 3% | 65% | The tunnel 74, links 72, its main thread 69. That had 109 in 0.8.0. |
| Three other gateways' | 17-18% | 7% | 3% | 72-73% | Tunnels 57-61, main threads 40-43 |
| The fourth's, whose correlator had begun | 50% | 7% | 4% | 39% | The correlator 180, the main thread 70 |
| The plain and neutral views' judges | 6-7% | 1% | 0 | 92% | Main threads 29-32 |
| The emerging view's judge | 53% | 1% | 0 | 46% | Its crews 474 |
| Those with a publisher and a judge of lists | 52-65% | 11-12% | 0 | 23-36% | Judges 183-228, screens 141-175, rules 57-120, the tunnel 79-86 |

The gateways mostly wait for the judges and for each other's answers. The median list's result takes 21 ms from its offer to its commit, where it took 63.
**The last are last because their machines are full:** the seven that judge and publish lists run 5 to 6 cores' worth of work in those 120 ms. The one whose host took 18% of its time was last in 60% of the windows.

## What each change gained

Each entry has its options and failures. Most figures are single runs on 12 shared cores, and the changes overlap, so they do not add up.

| Change | By itself | Entry |
|---|---|---|
| All links on threads; then a turn every 3 ms | The leader's thread 0.72 to 0.61; then to 0.48 | [fewer-turns](fewer-turns.md) |
| Quotes decoded, booked and packed on lanes | 200 to 23 ms a second; 23 to 43 million quotes a second | [quotes-off-the-loop](quotes-off-the-loop.md) |
| One verdict for a change of the catalog | 175 to 80 ms a second | [one-verdict](one-verdict.md) |
| Readers go to followers | The leader sends 20 MB/s for 67 as 56 readers start | [readers-and-followers](readers-and-followers.md) |
| Followers pass entries on | The leader sends 49 MB/s for 80 | [time-to-commit](time-to-commit.md) |
| No proofs below an unproven rank; screens before judges and rules | Judges' 121 to 96 ms; p99 about 97 to 88 | [screens-first](screens-first.md) |
| Producers ask before they copy | 900,000 to 2,400 copies a second | [copies-in-a-calm](bugs/copies-in-a-calm.md) |
| Held streams, recalled results, resting judges | Lists lag the log by 2 s for 4 after an outage | [after-an-outage](after-an-outage.md) |
| Sweeps along sectors; weak pairs later | 96.2 to 99.8% of the best size; 468 to 401 ms | [what-a-crash-leaves](what-a-crash-leaves.md) |
| One measure of slowness, and signs of life | 5 to 1 moves of the lead on full links. The code is no smaller. | [who-leads](who-leads.md) |

## On one idle machine, in turn with 0.8.0

The leader's calm share fell from 0.776 to 0.246, and its catch-up gain rose from 4.30 to 9.47 (medians). **Trades' p50 got worse, from 2.4 to 8.9 ms**, while their p99 fell. The commits ran alternately, three times each, on an idle virtual machine with 32 AMD EPYC cores. Both used 0.8.0's load. Times are in ms.

| Run | Commit | Calm share | Gain (each pause) | Results, p50 / p99 / worst | Trades, p50 / p99 / worst |
|---|---|--:|--:|--:|--:|
| 1 | 0.8.0 | 0.803 | 4.30 (4.10, 4.50) | 25.4 / 54.2 / 72.4 | 2.4 / 25.1 / 38.3 |
| 2 | 0.8.0 | 0.737 | 4.01 (4.27, 3.75) | 26.7 / 61.1 / 75.3 | 2.6 / 28.7 / 49.8 |
| 3 | 0.8.0 | 0.776 | 4.85 (5.08, 4.62) | 20.2 / 47.5 / 128.5 | 2.3 / 19.7 / 41.0 |
| 1 | 8780e687 | 0.229 | 9.47 (8.49, 10.45) | 12.8 / 25.4 / 35.5 | 8.6 / 13.0 / 18.2 |
| 2 | 8780e687 | 0.246 | 9.73 (9.34, 10.12) | 14.3 / 27.2 / 44.5 | 8.9 / 14.4 / 21.4 |
| 3 | 8780e687 | 0.251 | 8.86 (8.96, 8.76) | 13.9 / 26.3 / 52.7 | 8.9 / 14.7 / 20.3 |

No leader changed. In 8780e687's catch-ups the generators' busiest thread took 0.73 to 0.91 of a core, so it may have set the pace.

| `desk`, seed | Commit | Groups, p50 / p99 / worst | Acknowledgements, p50 / p99 / worst | Cores, all / gateways |
|---|---|--:|--:|--:|
| 84621 | 0.8.0 | 7.7 / 9.6 / 10.0 | 3.0 / 7.4 / 24.7 | 1.99 / 0.75 |
| 84622 | 0.8.0 | 8.5 / 9.9 / 10.6 | 3.3 / 7.2 / 14.5 | 2.44 / 1.00 |
| 84623 | 0.8.0 | 7.7 / 10.0 / 10.6 | 3.1 / 7.5 / 18.8 | 2.24 / 0.89 |
| 84621 | 8780e687 | 8.7 / 11.6 / 14.7 | 3.3 / 8.5 / 15.1 | 2.31 / 1.00 |
| 84622 | 8780e687 | 8.1 / 10.4 / 10.9 | 3.2 / 6.9 / 13.4 | 2.36 / 0.95 |
| 84623 | 8780e687 | 7.6 / 9.5 / 10.1 | 3.1 / 8.4 / 17.0 | 2.26 / 0.90 |

On `desk`, 8780e687's median p99 lies above 0.8.0's range for groups (10.4 against 9.9) and acknowledgements (8.4 against 7.4). Its p50s and cores lie within it. In every run, no result was late, skipped or missing, all 30 digests matched a replay, and the one result recomputed by the reference agreed.

```sh
scripts/install-packages test
git show a0b2aeba:bench/lists/gateways.cpp > bench/lists/gateways.cpp   # a62e8ae8 already has the newer load
sed -i 's/-O2 -g1/-O2 -g0/' cmake/Compiler.cmake
cmake --preset release -D BUILD_TESTING=ON
cmake --build build --target comove bench_gateways
python3 leader_loop.py build/comove --lines 3 --pauses 2
python3 bench/end_to_end --binary build/comove --profile desk --gen='--tails 4' --seed $SEED --seconds 30 --warm-up 5 --reference 1 --quality 0   # needs NumPy and pandas
```

## What it cost

- **A small cluster with many lists is a little slower.** Three alternated pairs on an idle machine, with 1,000 lists and 2,000 screens, gave 29.2 / 52.3, 26.5 / 46.8 and 26.5 / 46.0 for 0.8.0, and 30.5 / 58.3, 32.3 / 81.5 and 27.6 / 48.6 for `4e4ab63e`.
  The host held the machine up for 12 s in the second. The gateways took 8% more processor time. The cause was not looked for, and those runs' answers were not checked.
- A busy leader's receipts take 3 ms longer, and its trades 4 to 7. `desk`'s p99 may have risen by half a millisecond. An alert on a list view waits for its close's last result.
- **Lists skip most versions of an outage,** twelve times as many as before, so that they are current sooner. Rules on them are told.
- A leader whose loop alone hangs is replaced after 0.9 s.

## What stands in the way

- **The broker's p99.** The last list is chosen at 83 ms and the last screen written at 141, on machines that are 64 to 77% busy meanwhile. The judges' profile is flat, a screen's link costs 30 µs, and rules on books take a core just then. More machines for lists would be the next step.
  The emerging view is chosen after about 120 ms, which sets the whole market's p99 of 174.
- **Recovery.** The first leader comes 3 to 4 s after the start. It then takes in 125 to 170 MB/s and sends as much, with its tunnel's thread at 0.7 to 0.85 and its own at 0.6 to 0.8. So it makes up only about 2 s a second, and the lists need 4 s more. 10 s would take a real network, or fewer bytes for a quote.
- **A crash.** A judge alone takes 400 ms for the first version, of which 240 are its kernel's floor. On the machines the whole market's median was 740 then, and one view took 1,693. That difference was not traced.
- **The leader's thread** has about 85 ms a second of turns, 47 of the catalog, 23 of quotes and 20 of list results on one machine. Most of that waits for memory or goes by the turn.

## Leads

- `PassingOn.ABusyLeaderRestsOnlyIfNothingComesThrough` fails with seed 83009: a loss of 10 ms ends the passing on, which costs bytes and no answer.
- A `share` rule alerted twice with no `ended` between, for 1 probe of 210 at the firm and over 20 of 304 at the broker. The one that we read named another group. At the end the publishers listed 277 of the 369 alerts that had been read.
- After a full restart, trades went on 9 s later than quotes. Ten rankings of all books take 41 s, as before.
- The three elections 125 s apart are unexplained. Elections with no fault still happen on crowded hosts: two in the last 18 minutes.
- No tester has tried the speed work as a whole. One tried held streams and a rolling upgrade from 0.8.0, and [found a small bug](bugs/held-stream-stays-stale.md).
