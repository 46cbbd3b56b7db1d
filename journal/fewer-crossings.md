**Not in the product.** This work was never released, and its "0.5.0" is not the release of that name. Commit `aef9ed3` is the last that has its code, and the manual that its links mean.

# Fewer crossings

**The problem.** In 0.4.0 a version crossed the network nine times and was synced twice on its way to a screen:
producer, seal to the followers and back, to a judge, its proposal, the result to the followers and back, to a
publisher, to the screen. A program that only moved those bytes took 18 ms on real machines, and 9 over three crossings and
one sync (prototype figures). No tuning of that shape could reach the floor.

## The yardstick came first

`bench/path` runs builds and `bench_floor` in turn on the same machines, and prints the legs side by side. Two things about it:

- The floor has no feed behind it. At `stress` the product's links also carry 50 MB/s in and 50 MB/s out of the leader, and
  on these virtual machines the tunnels use the same cores. So the floor flatters itself there.
- The product's first leg looks *shorter* than the floor's (0.9 against 1.9 ms). The product stamps it on the earliest
  reading of the cluster's clock, so about 1 ms belongs to the next leg. Only the sums are exact.

## A judge works ahead

| Option | Why not, or why |
|---|---|
| Send every judge the step early, as the prototype patch did | A lost seal makes every judge drop its state at once, and a judge needs about a second (my estimate) to refill its window at `stress`. The patch also let a result be logged behind another seal. |
| Let a judge undo one step cheaply | Tape, rings, sums, drafts and the rear's graph would each need an undo, for an event that needs a leader to die within 2 ms of a seal. |
| **Send it to one judge, and take it back by starting afresh** | The rewind path existed already, for restored logs. The other judges use committed steps and cover the second. |

The result must name its seal. `sealed_at_ns` would nearly do, but two leaders can stamp alike in the simulator. The entry's
term and index are not known until the appender has drained, and repeat after a restore. So the seal has a random id.
My first version kept only the newest id. The independent check showed that two seals in a burst then cost a lone judge
200 ms, so the ledger keeps 32.

## Publishers that count, or followers that count

The first idea was to let publishers count the gateways' words, as Paxos's learners do. A publisher would need the roster in force, the
state of each gateway's gate and the term, and would hold results that may never commit. A follower knows all that
already. With a publisher on the follower's machine the crossings are the same, so **the follower counts**, in 60 lines, and
a publisher still sees only what is committed.

The rule is not plain Raft, because of the rejoin gate. The gate lets a wiped replica take its floor from the leader alone, which is
sound only if nobody else counts on what that replica once held. Hence the two odd conditions: nobody vouches beyond the
leader's disk, and a word dies with its link. Each has a test that fails without it, and a sabotage test shows the checker's
"on 1 disks". A follower can now be ahead of the leader, so a leader that is asked whether a result exists must first
commit what it has vouched for.

Only seals and results are vouched for. Doing so for every batch of quotes would add a message to each commit for nobody's gain.

**The independent check refused the first version.** It found that a leader remembered a word of an earlier term, for entries since
overwritten, and then held every query for ever. It also saw that `kWritersProtocol` had not been raised, so a 0.4.0 leader, which
ignores the seal's id, could have logged such a result. And it removed three conditions together and no test noticed. All
are fixed, and each condition has its own test.

## What the trace showed

With all that, and the judge's new search, `stress` on 5 x 8 still took 38 to 50 ms, of which 20 to 31 lay between the leader's append
and the first screen. The floor for that leg is 6. I guessed at results queueing behind quotes. A trace of every frame, sync and
wake-up on the three gateways' machines said otherwise:

| Change | p50 | Append to first screen |
|---|--:|--:|
| Before | 38.2 | 19.7 |
| Each node has one first gateway, and spare copies come later | 35.4 | 20.3 |
| Correlators and searchers get a live step 30 ms late | **22.2** | **9.0** |

Single runs of 12 to 20 windows. The first guess after the trace was wrong too: three gateways sent each step to eleven readers, 2.7 MB at
once, and that looked like the cause. Cutting it to 0.3 MB gained little. The stalls, of 10 ms on a link, 5 in a sync and
4.6 in a wake-up over loopback, began when the correlators got the step and filled the cores, *though they ran in the idle class*.
A guest's priorities mean nothing to the hypervisor, and the prototype's spinners had shown the same. So one timer is back, at the
gateway, where it costs the correlators no code.

A fixed 30 ms was too blunt. It delayed every whole result by all 30, and in 30 of 20,000 simulator seeds with twins a version then took over
100 ms. The hold now ends 10 ms after the groups are logged, and none of the next 6,000 seeds failed. A spare judge also skips its wait when
the step is overdue.

## The trade-offs, built both ways

`stress` on 5 x 8, three runs of 45 windows each, in turn. Each row changes one thing.

| | p50 of each run | Append to first screen | Code |
|---|---|---|---|
| **Judges beside the gateways, followers count** | 19.8, 19.8, 18.1 | 7.3, 6.3, 7.7 | main |
| Judges on machines of their own | 24.9, 25.9, 24.5 | | [judges_apart](../experiments/judges_apart) |
| Publishers wait for the leader's word | 20.7, 19.5, 19.6 | 8.9, 6.7, 8.9 | [leaders_word](../experiments/leaders_word) |

Standing beside the leader gains 6 ms, more than two crossings cost; my guess is the step's 80 KB. Counting gains about 1 ms, which is less than
the crossing that it saves and close to the noise between runs. My reading, not traced: the publisher beside the leader gains nothing, and a screen takes the first of two copies. I kept it
because each of the three pairs has the same sign on that leg. It is the rule that I would remove first if it ever caused trouble.

Results are still names and not slots. Gateways now pass seals and early results on as bytes, which removed the parse and the
encoding at each follower. What is left is one parse at the leader and one at the publisher.
