# Checking the promises from outside

Figures are from a 32-core AMD EPYC (Zen 5) VM that other jobs kept at a load of 25 to 65,
unless stated.

## The problem

The simulator runs our code against our model of a network and a disk, and judges it with checkers
that use our own types. It cannot see a mistake that they share, nor one in TLS, Asio or the
commands. So a second checker was written from the docs, by a model that had written none of the
system, and sees only what a client sees. `docs/guarantees.md` lists what it requires.

## Choices

| Question | Chosen | Why not the other |
|---|---|---|
| How to know what the load sent | Run the seeded generator again and compare it with the export, row for row | Noting 420,000 quotes a second in Python would slow what it measures. Small lines of our own note everything, and speak the wire protocol by hand so that they can misbehave. |
| How to read the export | As a stream, in blocks, over a pool of processes | It is 20 MB for each second. The reference read 5.7 M rows in 7.5 s on one core, nearly as long as they took to send. |
| Which graphs to recompute | Every group's own pairs for every result; whole graphs for a sample | A whole graph of 4,000 takes 0.4 s, or 1.2 s in a market-neutral view. Sampling alone saw 1 of the 6 false groups planted below. |
| Disks | A tmpfs for each machine | On one real disk, copying a gateway's folder would stall every "machine" at once. The price is that no real sync is tested here. |
| Cleaning up | Each campaign is the first process of its own PID, mount and network namespaces | A `finally` does not run after SIGKILL; the kernel's clean-up does. |
| Clocks and syncs | A 50-line preloaded library that counts its hits | A fault that silently did nothing would pass. For the same reason a scenario can require a symptom, such as a 503 or a `slow reader` notice. |

A lost quote can heal before the export: a producer that still has it sends it again. So the small
lines also note what had been acknowledged each time they open, and a lower answer is a breach. That
alone caught the early acknowledgement below.

## Breaking the source

Six faults were put into a scratch copy, and each was run through one scenario under full load.

| Broken | Scenario | The checker said |
|---|---|---|
| The rejoin gate opens at once | An old disk returns while the other holder is down | Durable: 4,509,903 quotes stored of 5,368,159 acknowledged, and a line went back from 335 to 235. Also replayable, true and one answer: one version had two results. |
| A receipt is sent before the commit (small line only) | The leader reaches only clients | Durable: the line went back from 182 to 174. |
| No skip notices | The whole cluster is killed | Ordered: all 200 screens, and all 6 bare ones, had a gap. |
| Every fifth version has a stranger in its first group | A follower is killed | True: all 6 such results. |
| Every result claims to be 40 ms old | All gateways are killed | Timely or marked: 28 messages, over 3 s old in the worst cases. |
| A publisher always counts itself current | It reaches only its screens | Never stale in disguise: 89 breaches. |

Apart from the first, each broke its own promise and no other. The first also exposed a flaw in the
harness: the generator noticed the loss and stopped, the campaign waited for it in vain, and no
report was written. A scenario that does not recover is now noted, and the record is still judged.

## What it found

**History denied a result that screens had shown.** A leader slowed tenfold was replaced, and learnt
of it 0.9 s later. Meanwhile it answered queries past the end of its own log, so a publisher gave
404 for the version that it was serving as the latest. Reading history only after a run cannot see
this; it showed once the recorder looked up each new result while the faults lasted. A leader now
answers such a query only after a majority has replied to a later poll with no higher term. That
adds up to 90 ms and no write. A simulated test of it fails without the change.

**Under overload the lead goes round in circles.** At a load of 60 to 125, runs had 23 to 52
hand-overs to a gateway that "reaches the others much sooner"; at 25 to 55, six runs had three
between them. Leading is itself what makes a starved gateway slow, and each gateway backs off on its
own count. After some outages the feed had not caught up within a minute. That was the load, and not
the hand-overs: [lead-in-circles.md](lead-in-circles.md) has the measurement and the cure.

## What we got wrong

- **An alarm that was the measuring tool's.** After the whole cluster was killed, 295 results were
  read by `comove screens` 2.06 to 2.09 s after their close and were not marked late. Their `age_ms`
  ran from 480 up, and the bare screens had the same publishers' next version within 220 ms.
  All 400 links shared one thread, which read nothing for 1.6 s while they reconnected. The record
  holds messages as the publisher sent them, so this is the client's own buffer, which no publisher
  can mark. The tool now gets four threads, and its reading times are not held against publishers
  during an outage. Every client is also allowed 0.1 s to read a message that was written just under
  2 s. The bare screens and `watch` are still judged throughout, and caught the false ages above.
- **A screen that stopped reading for over a minute was never skipped.** Its receive buffer took it
  all, so the scenario tested nothing. With a 4 KiB buffer it gets `slow reader`, which is now required.
- **Searchers starve on a loaded machine.** In the idle class, results showed 0 or 1 of them whatever
  the fault. The scenarios that remove searchers prove something only on a quiet one.

## A second reading of the changes to the tests

Done by a model that wrote neither the system nor the tests, from the history of `tests/faults` and
`tests/sim`. No seed, count of seeds or 1 s limit was eased.

- **The false alarm was false, but its cure was too wide.** No publisher can mark time spent in a
  client's buffer. Yet nothing then checked the crowd's ages in an outage, nor a poll's while a fault
  held messages. With all 280 late results of the `mixed` crowd rewritten as 40 ms old, the checker
  saw no breach. Now `age_ms` must also reach each moment that provably came before the writing: the
  request or dial, the decision, and the last poll at which that publisher lacked the version. This
  has no excuses and no reading time, and gives 360 breaches on that record. On the true records of
  `mixed` and `machines` (small load) it gives none, even with 1 ms for the clocks. The earliest
  arrival is no such moment: it comes after the writing, by as long as the load likes.
- **Left weaker:** an unmarked result that is read 2.0 to 2.1 s after its close, or by the crowd
  during an outage, passes if those moments are all under 2 s. The simulator allows no such slack.
- **Scaling disk damage to a quarter of the segment spared its header**, which a short segment used
  to lose. Two scenarios now damage the header on purpose, and the system passes both.
- **Sound:** waiting for the crowd to join, and moving the silent minute now that `slow reader` is
  required. Four scenarios are skipped under six cores, so only a larger machine tests them. Three
  gate schedules were changed and keep their assertions; their mutants were not run again here.
  The log's audit now takes a disk's oldest segment, not the node's status, as proof of retention.
  That is a little more lenient, but also works for a node that is down.
- **Neither checker then judged** that a group is the largest, the preference for earlier members, `id`
  and `since`, the exact `searchers` and `missing_lines`, when a window is sealed, or most skip
  reasons. Narrower tests cover most of these. None asserts that a gateway pushes back.

## An audit of what was left unjudged

A third model, which had written none of this, listed the promises afresh and compared them with the checker.

| Gap | Now | Why this way |
|---|---|---|
| A group's figures, size and maximality were judged only on samples | Every result, by `Sketch` | Only members, and instruments linked to a group's first four, bear on these. It reuses the reference's own assertions on that part of the graph. A short list needs the whole graph, and gets it. |
| `id` and `since` | `naming.py` | The docs do not fix the matching rule, so the check asks only what any fair rule gives: two groups that share over half of their union, one version apart, have one id. |
| The export's `version`, the seal's time, `missing_lines` | `sealing.py` | A client never sees a seal, so each check is a proof by order. A late quote shows which window was open at that place in the log. A receipt before the seal shows that a line had passed, and a quote first sent after the result shows that it had not. What falls between is not judged, so slowness alone raises no alarm. |
| Skip reasons | Each against the export and the results | `no quotes` was compared only with results that a screen had got. |

All eight campaigns pass with these, and two of them also on two cores.

**The deaf screen was still not deaf.** Its scenario failed on the first run, with no `slow reader`. Python's TLS layer
reads 256 KiB ahead of a paused transport, which is 36 results; with the 16 that a publisher allows, that needs 52 s of
deafness, and a quick campaign gives 48. Limiting that buffer alone failed too. The kernel's buffer had been shrunk after
connecting, the stream stood still for 3 s once reading resumed, and the screen dialled again. With both at 16 KiB, the kernel's set
before connecting, the notice comes after 7 results.

**On real machines** (three and eight of four cores, `busy`, TLS, two views) five records held 835 million quotes and
3,183 results, with no breach and no skip. The first record was judged before the new checks existed.

- Earlier figures for eight machines, near 100 ms, were too kind. With the leader struck within 50 ms of a close, power
  loss, pauses and cuts cost 200 to 290 ms there, as on three.
- Five leaders were slowed in turn, 10 s apart, by 125 ms and 4% loss. Their worst results took 624, 713, 790, 840 and
  896 ms. The first was replaced in half a second, and the last led for all of its 14 s: the
  [brake on hand-overs](lead-in-circles.md) also counts those that helped. Short pauses, used to steer the lead, added to that count.
- A leader cut from the clients alone held results for 2.5 s, until the load went through another gateway.

## The audit repeated at `649b1d3`

A fourth model, which had written none of this, ran the suite once on the 32-core VM, at a load of 3 to 17.
It checked 363 million quotes and 1,225 results, and one campaign failed.

**A version six seconds old was `not kept`.** A publisher was cut off for two versions, and the leader was restarted
meanwhile. A restarted gateway remembers only its checkpoint's newest result and those after it, and greets followers
with that short list. The publisher took it, did not ask for the one version in between, and announced it as skipped
on 136 links. Order held and the history had the result, but the reason was false and the skip needless.

The scenario had passed before by luck: it needs a checkpoint, saved every 2 s, to cover both versions. The code is older
than the newest commits, and the fault needs no outage at all. After a rolling
restart, screens that resumed from 20 s earlier lost 14 and 16 versions, of the 64 that a publisher should hold. No
scenario had resumed from further back than its own outage.

| Cure | Verdict |
|---|---|
| Keep 64 results of each view in the checkpoint | That is megabytes written every 2 s, for a rare event. |
| A gateway reads them from its log before it greets | A gateway that is being refilled does not have them yet, and judges would wait for nothing. |
| **The follower fetches what `follows` shows to be missing** | Any gateway can answer, and steps are repaired the same way. It gives up after the archive's 5 s, so an unreadable segment cannot keep screens stale. |

The first version asked at once, and so at every start, while the rest of the greeting was still on its way. A test that counts
queries caught that, and it now waits 20 ms. The simulator had never judged a skip's reason. Once it required that of `not kept`,
4 of 3,200 runs failed without the cure. The process tests now resume from before a rolling restart.

The same reading tried some of what the checker leaves out:

| Promise | How | Found |
|---|---|---|
| Earlier members are preferred | For 964 pairs of results, which of the earlier groups were still cliques | None was passed over for a smaller group, and all 5,027 ties kept their members. |
| A group's detail | 40 answers, from both views and publishers, against the reference | Right to the last digit shown. |
| `no quotes` just after a jump | Both judges down over one silence, and then over two | Right for one. Of two, the earlier is called `pipeline behind`, since a result names only the newest. |
| `stale` | Every such message | It is sent again when its reason changes. A publisher that has just restarted says `no result yet` for a moment, also of a view that has had results. |

## The audit repeated at `a3e5a87`

A fifth model, which had written none of this, ran the suite once and made six records on real machines, with no
breach and no miss. `fault-runs-0.2.0.md` has the figures. No record was discarded or made again.

**The cure holds.** 160 screens resumed after a rolling restart, a loss of all power, a replaced machine or random faults. Those
from 20 to 50 s back lost nothing, and those from 80 s back were skipped up to exactly the newest 64 results. The commit eased no test.

**Two checks were too weak to guard it**, and are now stricter. Each has a falsified record.

- A screen's order was judged from its first message, so a publisher that ignored `after` would have passed the new scenario.
  The record now notes what each connection asked for. Four of the six records have that.
- `not kept` was judged by the age of its first version, so one from 80 s back could have run up to the present. It is now judged
  by its last. The simulator still uses the first.

**The brake no longer holds slow leaders in place.** Twenty leaders were given 125 ms of delay and 4% loss, in four runs of five, 7 to 12 s apart.
Each was replaced within 0.7 s. Worst results were 294 to 661 ms, with no steady rise along a run, where they had been 624 to 896.

| Looked wrong | Was |
|---|---|
| 1,044 ms under random faults, each on one machine | One publisher's machine had been back for 0.6 s when the other's was cut off. The result was decided in 47 ms, and 200 screens were still reconnecting. |
| 918 ms in the same mix, and receipts of 0.5 s with no fault planned | The network between the VMs. A UDP echo to each machine, every 4 ms, fell silent for 0.5 to 1.1 s at those moments. One such silence also gave the 268 ms of the destroyed machine, whose loss itself cost 236. The tables leave them in. |
| A disk held to 10 operations a second cost nothing | The cap did bite: the leader handed over 1 to 2.4 s later. It cannot be aimed at a close. |
| Receipts of 7.8 s with the leader cut from the clients | The recorder's own small line, which does not go through another gateway. The load did, after 2 s. |
| `not kept` on screens that had just resumed in full | They were tied to the publisher that was then destroyed for 80 s. |
| `stale` with a `last_version` a minute old | A publisher that had just restarted, part of the way through a gateway's greeting. |

In 3,350 pairs of results no earlier group was passed over for a smaller one, and all 18,703 ties kept their members.
Not tried on real machines: a full or failing disk, retention, a change of settings, and a log that no gateway can read
while a publisher waits for it.

## A heartbeat that overtook its quotes

The new resume scenario was run once on two cores, and the checker said that a version lacked quotes of the load and did
not name it. The scenario had nothing to do with it. A live line's heartbeat comes from the feed's thread, by the clock, 5 ms after
the close. `gen` and `feed` pace their quotes on another thread, and on a starved machine that one was later still. So the line passed a
window whose last quotes it had not sent. They were stored and counted from the next version, with nothing on the screen to say so.

The promises allow that, and we could have called the checker wrong: it assumes that the generator never passes what it has not sent.
But these producers know their next quote, so the assumption ought to hold. Pausing `gen` for 2.5 s showed the size of it: quotes counted
up to two versions late, in three runs of three.

| Cure | Verdict |
|---|---|
| No heartbeats from a paced line | Minute bars would close a window only at the next bar. |
| The pacer sends them | It would need the step and grace from the receipts, and a second copy of the timing. |
| **The pacer announces its next quote's time, and a heartbeat waits only if it would close that quote's window** | Nothing changes when the pacer is on time: the seal stayed at 5.1 ms on `desk` and `market`. |

A producer of truly live quotes cannot know its next one, so for it `grace_ms` is still the only allowance.

After this cure every campaign passed on two cores, and a model that had written none of it recorded both real clusters
once more, with no breach. It also stalled only the pacing thread for 3 s, through a pipe: none of 6.5 million quotes was late. The
price is that such a stall now holds the line, so screens go stale or name it as missing. That is the truth.

## A drill that can be run again

The log's elections, membership and retention, the producers' second way, the correlator, the judge and the publishers
had all been rewritten, and were still changing. So this audit, again by a model that wrote none of them, had to be one
that could be repeated on the last commit in minutes. The earlier ones had been driven by hand.

| Question | Chosen | Why not the other |
|---|---|---|
| Who breaks the machines | Each follows one timetable by its own clock, and asks `status` whether it leads | A conductor needs a way to run commands on the machines, which a cut also cuts. |
| The load | One large line that lags and churns, beside three small ones that are compared row by row | The rough generator's lines are held in memory, which suits only a small market. |
| How to check quotes that retention deletes | The first gateway keeps them, and the others thin | `export quotes` has no range, so reading them before they go means the whole export each time. |
| How to show that history needs no quotes | Afterwards that gateway's disk is emptied, and history and replay are read again | With it, no lookup has to use a history file. |
| Power | Cut by hand, before and after the timetable | No script on a machine can do that to itself. |

The checker now knows own-window, robust and emerging views, and makes the lean stream whole from the API's text. The
simulator's oracle knows those views too: 120 seeds passed at once, and with the earlier window's threshold at 0.35 in
place of 0.3, seeds failed.

**The system broke no promise.** [Another entry](fault-runs-0.3.0.md#the-drill) has the last run. The three before it held 65.8, 67.3
and 73.8 million quotes, and 1,512, 1,528 and 1,658 results. The first had no loss of power under load. After it, with no quotes left
for its first 160 s, both publishers and a replay still gave all 1,512. On earlier commits all thirteen campaigns passed on idle
machines, as did 1,100 new seeds of the simulated cluster and 1,480 of the log.

| Looked wrong | Was |
|---|---|
| Two single faults cost 3.8 and 4.3 s | The next fault, an outage. A window waits 0.9 s for its slowest line, so the timeline had given its first version to the fault before. |
| Receipts of up to 17 s once gateways had changed | The recorder's small line, which checked the certificate's names. New gateways are not among them. |
| Receipts of 3.5 s while the leader heard no client | The small line again, which knows no way through a follower. In the run where we looked, no line of our own clients had a late quote then. |
| A campaign's screen had results that the export lacked | The recorder. Python's `wait_for` swallows a cancellation that meets the end of a handshake, so the screen ran on: 24 times in 300 tries that were aimed at it, and none now. |

The slowest line hides part of what a fault costs: a leader that is replaced within its 0.9 s costs nothing. The drill
is therefore a test of the promises, and not the measure of a failover. It does not try `--gone`, a delayed feed, `trading_time`,
or a full disk. Nor does the checker judge related names, followers or events.

**The manual promised more than the design.** A replaced gateway that missed its replacement counts as a lost disk. Only the
page on storage said so, and the assumptions now do too.

### The upgrade from 0.2.0

Three secured machines, on loopback addresses of one shared machine, were upgraded by the changelog's steps. 0.2.0's generator, Python
producer and subscriber, `watch` and C++ example ran throughout. All 5.1 million acknowledged quotes were stored once, no version was
skipped, and the slowest took 784 ms. The 61 older results, a group's detail and an exported graph were unchanged.

- **No program could be built against the installed C++ client.** Its library had come to link Abseil, and the package did not look for that.
- A 0.2.0 file states `search_budget_ms = 15`, which now delays every result by as much. The steps did not say to delete it.
- A rolling restart, which the changelog forbids and 0.2.0's manual prescribes, stopped the log for 8 s and lost nothing.
- Of 0.2.0's own tests of commands, procedures and the Python client, 93 runs passed against the new program and two did not. One feeds a
  file with no usable price, which is now refused. The other keeps screens live with heartbeats alone, which the changelog now mentions.
