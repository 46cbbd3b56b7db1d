# A leader, or quotes without consensus

## The problem

In release 0.2.0 every quote, seal and result passes through one leader and one connection. When the
leader's machine was paused just before a close, that version took 226 to 262 ms, and the same loop
caps the rate. We wanted no single fault to cost more than 100 ms for a result or 50 ms for an
acknowledgement, and we wanted 10 million quotes a second.

We built two designs. **Quick election** keeps the log, replaces a silent leader after a few beats, and
gives each producer a second way to the leader. It is in the product. **Quorum lines** has no leader,
and is a prototype in [`experiments/quorum_lines`](../experiments/quorum_lines).

## The verdict

**Quorum lines is the better design, for faults and for rate alike. We did not ship it.** It has nothing to
detect and nothing to elect, so no single fault showed in a step: the worst took 15 ms, and the worst
acknowledgement 38 ms. On the same three machines on which the log fell behind at about 7 M quotes a second,
it took 10 M with a p99 of 13 and 14 ms in two runs of three, and kept up with 20 M.

Quick election met the screens' target in all runs but one, a loss of power on the slowest machines (133 ms).
Losing the leader costs a seal about 30 ms in place of 190,
and the worst result of the others took 94 ms against a target of 100. Its worst acknowledgements, 45 to 64 ms, are at or
just over their target of 50.

Quorum lines is only a prototype, with no fencing, no defence against an old disk and none of the sealer's
rules, and [the rest](#what-the-prototype-leaves-out) is a rewrite of the log, the gateway and both producers. The log
has passed the simulator and the campaigns, and keeps today's producers working. So the product keeps the
log, with quick election. That is a choice of the proven design over the faster one, and it leaves the
target of 10 M quotes a second unmet.

Two parts of the gain need no new consensus, and should come first: a thread for each line that reduces
its quotes to last prices, and a seal that runs off the loop. We have not measured them in the log, so we do
not know how much of the gap in rate is theirs and how much is the leader's.

## Quorum lines

A line has one writer, so the order of its batches needs no agreement.

1. The producer numbers and packs each batch, sends it to all three replicas, and counts two syncs.
2. Each replica has a thread for each line. It stores the batches as they come, and reduces them to the
   last price of each symbol.
3. Only a version's **cut** is agreed, which is the last batch that it takes from each line. A replica
   accepts a cut only once it has synced those batches, and fetches from the others any that it lacks.
4. Every replica computes the step, and a reader takes whichever copy comes first.

We expected to need hedged proposers for every cut. But when all lines pass a version, only one cut makes
sense: the first batch of each line that passes. So that cut is ballot 0 of a single-decree Paxos, with
no proposer at all. Each replica finds it, and tells the others. The vote needs no sync of its own,
since a restart finds it again in the batches. A close therefore costs one sync and one message between
replicas, and no timeout.

Ballots are needed only to go without a line. The replicas then propose 50, 65 and 80 ms after the close,
and take the furthest position that any of a majority holds. With a line held back at every other close
and a machine cut off in turn, those 44 steps took 55 to 58 ms, or 71 to 75 when the first proposer was
the one cut off.

## How it was measured

Three replicas with 4 cores each and a fourth machine for the load, with TLS on every link. They were AMD
EPYC virtual machines on shared hosts, whose traffic goes through tunnels that use their own cores, with a
round trip of 1 to 2 ms and an MTU of 60,000. Each row is one run. The load is the `busy` profile on one
line, which came to 520,000 quotes a second, in a batch every 2 ms. An acknowledgement is timed from the
batch's oldest quote.

Each fault struck the three machines in turn, 4 s apart and for 1.2 s, at a random time from 30 ms before a
close to 20 ms after it. Cuts were firewall rules. We did not cut the power.

In every run in the tables, all copies of each step were equal, the cuts held exactly the acknowledged
quotes, and one plain price book that was given every quote made the same steps, byte for byte. The
prototype has not been in the simulator.

## Faults

The prototype has no farm, so its time ends when a reader has the **step**. A result reaches a screen
about 35 ms after that. Times are in milliseconds, and the worst is that of the whole run.

| Quorum lines | Strikes or closes | Acknowledged, p50 / p99 / p99.9 / worst | Close to step, p50 / p90 / worst |
|---|--:|---|---|
| No fault | 120 | 5.6 / 10.5 / 14.7 / 21 | 6.2 / 7.3 / 8.7 |
| Killed, after the last one had rejoined | 30 | worst 17 | worst 9.0 |
| Paused | 21 | 5.2 / 9.4 / 19.2 / 30 | 5.5 / 6.4 / 7.5 |
| Cut off both ways | 21 | 5.2 / 7.9 / 14.7 / 25 | 4.8 / 5.5 / 6.3 |
| Cannot hear | 21 | 5.6 / 11.2 / 23.8 / 38 | 6.2 / 7.6 / 9.3 |
| Cannot be heard | 21 | 5.6 / 10.5 / 14.9 / 30 | 5.7 / 6.7 / 11.2 |
| Cut off from clients alone | 21 | 5.7 / 12.1 / 16.6 / 21 | 5.3 / 6.6 / 14.6 |
| One machine with 125 ms of delay and 4% loss | 150 | 5.2 / 9.3 / 12.6 / 19 | 5.4 / 6.2 / 7.3 |
| 0.5% loss everywhere | 300 | 4.8 / 7.4 / 9.2 / 22 | 4.2 / 5.1 / 8.2 |
| That loss, and paused too | 21 | 4.6 / 7.4 / 9.3 / 13 | 3.9 / 4.7 / 6.2 |

The strike itself does not show. The longest acknowledgements mostly fall in the second after it, when the
struck machine returns and is sent what it missed. The rows come from three sets of machines, and the quickest
set had the runs with loss.

**The kills went wrong late in each run.** The prototype has no checkpoint, so a restart reads and replays
everything. After a minute of quotes that outlasted the 2.8 s until the next strike, and two replicas were
out at once. In two runs of 21 strikes, nine of the last twelve delayed acknowledgements, by up to
1.6 s, and steps by up to 635 ms. The row above has the first 15 strikes of each. We guessed that replaying
in slices would cure it, and the second run had that: the worst fell only to 1.2 s. No answer was wrong.

### Against the log

The log was measured with the whole pipeline and 200 screens on the same three machines as its gateways,
which the prototype did not have to share. Each fault struck 24 times, three in four of them on the
leader's machine. These are quick election's first figures, and a result is timed at the slowest screen.
[Failures](figures/failures.md) has the final ones, and [its own entry](failover.md) the story.

| Fault | 0.2.0: seal p99 / worst result / worst acknowledgement | Quick election: the same | Quorum lines: worst step / worst acknowledgement |
|---|---|---|---|
| None | | 6.6 / not taken / 34 | 8.7 / 21 |
| Killed | 75 / 182 / 107 | 44 / 87 / 61 | 9.0 / 17 |
| Paused | 194 / 279 / 217 | 36 / 76 / 56 | 7.5 / 30 |
| Cut off both ways | 193 / 303 / 221 | 37 / 75 / 50 | 6.3 / 25 |
| Cannot hear | 213 / 307 / 245 | 43 / 94 / 64 | 9.3 / 38 |
| Cannot be heard | 208 / 299 / 222 | 37 / 74 / 45 | 11.2 / 30 |
| 0.5% loss everywhere | | not taken / 55 / 24 | 8.2 / 22 |

Quick election raised the leader from 0.44 to 0.49 of a core and its input by 15%, and left the disk as it was.

With 0.5% loss on the prototype's machines, the log as it was before quick election acknowledged in
5.2 / 9.3 / 178 / 218 ms. One lost packet can stall its one connection, where it takes two at once to
stall a majority of three.

## Cost

Under `busy`, on the same four machines. The log is the one from before quick election, with gateways
alone. Cores are those of the process, without the tunnels.

| | The log | Quorum lines |
|---|---|---|
| Acknowledged, p50 / p99 / worst ms | 6.7 / 11.1 / 26 | 5.6 / 10.5 / 21 |
| The producer sends, MB/s | 4.8 | 9.2 |
| Between replicas, MB/s | 6.3 | under 0.1 |
| Written to each disk, MB/s | 5.2 | 5.1 |
| The producer, with its generator, cores | 0.28 | 0.29 |
| Replicas, cores | 0.38, 0.32, 0.31 | 0.28, 0.28, 0.26 |

The network carries a sixth less in all, but the producer's own link carries twice as much. It would be
three times, had the producer not taken over the packing: 5.9 bytes a quote in place of 9.1.

## Rate

Three replicas and one load machine, with 8 cores each. In the prototype each line is a market of its own,
with its share of the instruments.

| Design | Quotes a second, instruments | Seconds | Acknowledged, p50 / p99 / worst ms | Close to step, p50 / worst ms | Cores of a replica | The producer sends, MB/s |
|---|---|--:|---|---|---|--:|
| The log of 0.2.0 | 3 M, 40,000 | 40 | 7.2 / 138 / 210 | not measured | 0.5 to 0.9 | 28 |
| Quick election, an early build | 3 M, 40,000 | 40 | 7.0 / 185 / 293 | not measured | 0.6 to 0.9 | 31 |
| The same build on other machines | 3 M, 40,000 | | 7.3 / 30 / 62 | not measured | | |
| On the first machines again | 10 M, 40,000 | 20 | fell behind, at about 7 M | | 0.6 to 1.1 | 71 |
| Quick election with quicker seals | 3 M, 40,000 | 50 | 5.6 / 8.1 / 58 | not measured | | |
| | 10 M, 40,000 | 50 | 22 / 1,784 / 1,987 | not measured | | |
| Quorum lines | 3 M, 40,000 | 30 | 5.6 / 9.2 / 20 | 30 / 60 | 0.9 | 56 |
| | | 60 | 5.3 / 7.8 / 13 | 21 / 36 | 0.8 | 56 |
| | 10 M, 100,000 | 30 | 7.6 / 13.4 / 30 | 68 / 91 | 1.8 to 2.0 | 178 |
| | | 30 | 7.7 / 113 / 167 | 63 / 279 | 1.4 to 1.9 | 178 |
| | | 90 | 7.1 / 14.4 / 90 | 58 / 92 | 1.7 to 2.1 | 179 |
| | 20 M, 40,000 | 20 | 11.2 / 23.5 / 89 | 32 / 70 | 3.0 to 3.2 | 319 |
| The same, all on 4 cores | 3 M, 40,000 | 60 | 5.9 / 9.8 / 24 | 28 / 45 | 0.8 | 56 |
| Two groups of three 4-core replicas | 10 M, 100,000 | 30 | 6.5 / 10.7 / 23 | 45 / 59 | 0.8 to 1.0 | 178 |

There were 3 lines at 3 M, 4 at 10 M and 6 at 20 M, and we tried nothing higher. The log's 7 M is
estimated from the 41 MB/s that it stored. Its leader changed one to five times in each run on the first machines,
with no fault.
The prototype's slow run at 10 M had all its stalls in the first nine seconds, and we did not find their cause.

**The producer becomes the limit.** A load machine with 4 cores could not send 10 M quotes a second three
times over. It reached 164 MB/s, fell 4.7 s behind, and ended with quotes unacknowledged, so that run's
check failed. A real feed of that size needs several producers' machines, or 1.5 Gbit/s from one.

**Most of the time to a step is the price book's,** in either design. The cut was chosen and every line's
prices were in after 7 to 10 ms at 3 M quotes a second, and after 13 to 24 ms at 10 M. Adding them to the
book, sealing it and encoding the step then took 16 to 26 ms for 40,000 instruments, and 34 to 84 ms for
100,000 (samples from the ends of two runs). The prototype does that on a thread that no acknowledgement waits
for. The log's leader does it on the loop that takes quotes and sends beats, and for two books.

## What the prototype leaves out

It is 1,400 lines. The log is 4,500 and the gateway 3,200, so the comparison flatters it. The sizes below
are estimates.

| Left out | What a product needs | Cost |
|---|---|---|
| A tail on a minority | A line that dies leaves batches that only one replica has. A cut may take them or not, which is safe. But the next run must not reuse their numbers, so the end of a run has to be agreed, and the rest cut off. | One more kind of decree, and a truncation. About 300 lines. |
| Fencing | A new run has a majority promise to refuse the old one, takes the longest tail among them, and copies it to a majority before it writes. | Two round trips with a sync at each start, and nothing for each batch. About 400 lines. |
| An old disk | A replica that has forgotten batches or promises can lose an acknowledged quote, or let two cuts be chosen. Ballot 0 relies on the disk too. It needs [the gate](rejoin-gate.md) again, with a floor for each line and for the decrees. | About 400 lines, and the riskiest proof. |
| Repair before a cut | A batch that missed one replica is fetched only when a gap or a cut shows it. Damage is not repaired at all. | Scrubbing and repair for each line. Much of `log/storage` would carry over. |
| Producers written for 0.2.0 | They send to one gateway, unpacked, and may cut their batches differently on a retry. A gateway would act as the line's producer for them, and take over by fencing. | About 400 lines. They keep a timeout, and gain nothing from this design. |
| Checking quotes | The log's leader refuses quotes from the future by its clock. Three replicas would disagree, so the refusal has to wait for a cut, or move into the producer. Today a bad batch would stop all three replicas. | Either receipts no longer count refusals exactly, or they come a version later. |
| Cursors | They ride in the batch as now, but the last one is known only once fencing has settled the tail. | Small, after fencing. |
| Symbols | Each line numbers its own, and the book maps them at the cut. A line's table never shrinks, and a reader must start from its first batch. | A table at the head of each segment, and another way to bound the whole. About 300 lines. |
| The sealer's rules | Here a line passes only by its own heartbeat. [The real rules](line-time.md) use arrival times, `idle` and the leader's clock, which differ between replicas. Either the producer stamps its batches so that passing follows from the bytes, or those versions take a ballot. | About 1,000 lines to rework. A ballot took about 6 ms from its start to the reader, and 15 ms more when the first proposer was down. |
| Results, settings, members | They need an ordered log, and so a leader or a second sequence of decrees. If they stay in today's log, a result still waits for an election. | A chain of decrees with several judges proposing: one more sync and round trip for each result. About 600 lines. |
| Checkpoints, retention, queries | Every batch stays in memory. `RECORDS`, `export` and `replay` rely on one order of all records, which the cuts would have to supply. | A new stored format beside the two that must still open. About 1,500 lines. |
| One step from several groups | Each group seals its own lines. One market needs a cut across the groups, and one book. | One more message at each close. |
| Tokens, bounds, five replicas | | About 300 lines. |

Replacing the log would thus take some 5,000 to 6,000 new lines, new Python and C++ producers, and a
simulator whose checkers and sabotage tests know lines and cuts. The present simulator's tests are 6,800 lines.
