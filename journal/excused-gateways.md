# Excusing absent gateways

Release 0.6.0 worked this way. [Pledges](pledges.md) have replaced it, and the model with it.

## The problem

Of five gateways in three zones, a lost zone leaves three. If one of those restarts, the [gate](rejoin-gate.md) needs every peer, or three that
have stayed up. It has two, so the log stops until the zone returns. In general that wait is right: the restarted one may have an old disk, and the
absent two may hold the only other copies of an entry. It is needless only if the survivors have agreed beforehand that the absent ones hold nothing that counts.

The design review proposed that the survivors commit a roster in which the absent have no vote, and that the vote returns in two steps. It had only argued this.

## The model

`tests/model/gate.pml` is a Spin model. Entries form a tree, and each holds a roster. Any replica may lose its disk, up to one of three or two of five at a time,
and then claims any entry that was ever made, or none. A leader goes on counting an acknowledgement whose sender has since been wiped. It checks that every
leader has the last committed entry and has heard of the last term, and that commits never branch.

## The proposal is unsafe for five

1. A, B, C, D and E vote. A leads, and commits that E has no vote.
2. A appends that D has none either. The voters are now three, so A and B commit it, and whatever follows.
3. A and B come back on old disks. That is two of five, which the log promises to survive.
4. Nobody has what they committed, and the next leader lacks it.

Taking votes away shrinks the majority, while the disks that may be lost stay two. With three gateways a majority of two voters is still two, and the model finds no fault.

## The rule

1. **A majority stays a majority of all the seats.** An excuse only limits who may be part of it. So any two majorities overlap, and several seats can be excused in one entry.
2. The votes and acknowledgements of the excused do not count, from the moment that the excuse is in the leader's log.
3. They count again only after a roster that recalls them is committed without them.
4. A gate passes over them only on an excuse that is committed, and that no peer knows to be followed by a recall.

All that a gate asks are then a majority or more, and so include a sound disk. If that one knows of no recall, every commit since the excuse was among those who are asked.

| Seats | Changes of roster | Elections that the run goes on from | Variant | States | Result |
|---|---|---|---|---|---|
| 5 | 4 | 0 | the rule | 109,470 | no fault |
| 5 | 2 | 1 | the rule | 1,195,399 | no fault, in 67 s |
| 3 | 4 | 2 | the rule | 266,692 | no fault |
| 3 | 4 | 1 | the proposal | 19,207 | no fault |
| 5 | 3 | 0 | the proposal | 635 | an entry is lost |
| 5 | 3 | 0 | without 2 | 1,157 | an entry is lost |
| 5 | 3 | 0 | without 3 | 1,213 | an entry is lost |
| 5 | 1 | 1 | an excuse that is not committed | 45,226 | an entry is lost |
| 5 | 1 | 1 | the gate does not adopt the term | 7 | a term is forgotten |

The mutant with the uncommitted excuse survived until a run could go on from an election: it takes a second leader among the excused. So a bound can hide a fault, and
five seats were not searched with an election *and* a whole return, which takes three changes. The first model had no separate bound on elections, and took 17 s for two entries.

The model takes an election and a gate's two rounds for single steps. It has no replacement of seats and no restore, and does not check that the log goes on.

## What is built

It is narrower than the model allows.

- **Only five gateways excuse, and only down to three.** Beside one absent gateway the gate already has a way. For three, the argument found a hole that the model
  cannot see: three may grow to five, which may lose two disks. Two old disks that say "the third is excused" would then be a log of their own.
- **The gate passes over the excused only if two peers are past it.** A disk of an abandoned history is found out by a peer that has stayed up, or by a majority, and two
  gated peers are neither. So survivors restart one at a time.
- **The recall is the usual change of roster,** which waits until three present voters have stored the last one as committed. Committed rosters travel ahead of every answer.
- A returning voter is treated as a [new one](membership.md#what-lost-disks-add-to-the-rules), and an excused one as a leaver, because the gate takes no floor from either.
- **It is on only for gateways that have a zone.** The price is real: if the two return just as one of the three fails, the log waits for that one, where it would have gone on.
  That is worth paying where two fail together and stay away. Until the recall, the one with the longest log must also reach both others.
- **A log that has excused somebody counts as changed.** Its entries now name addresses, so to move all of its gateways at once takes a restore.

Wherever the log still waits, `status` names the gateways to start, and the command for those that are gone for good.

## Evidence

A model read the C++ against the four rules before its first run, and found no breach of them. It found two lesser faults:

- **The excused kept a leader in office.** Their acknowledgements counted for no entry, but libraft took them for signs of life. A leader that heard only
  them and one other could commit nothing, and never stepped down. They are now dropped, unless they bring a higher term.
- **The simulator could not see an excuse.** It read rosters only once a seat had changed hands. Its audit of disks now also leaves out those of the excused.

`tests/sim/log/excuse_test.cpp` has the schedules. One rule at a time was removed from the C++:

| Removed | Caught by (seeds of 8) |
|---|---|
| 2: the excused's acknowledgements do not count | `TheyKeepNoLeaderInOfficeThatCanCommitNothing` (8), `TheyCountForNothingUntilAllTheRestHaveRecalledThem` (5), and three more |
| 3: the step between excused and present | `TheyDoNotCountUntilAllTheRestKnowThatTheirRecallIsCommitted` (8) |
| The three have stored the recall as committed | The same (6) |
| 4: a gate asks the recalled | The same (8) |
| Two peers are past the gate | `TwoThatRestartAtOnceWaitForAll` (8) |

A sabotage test hides the recall from a gate, and the audit then finds a committed entry on two disks.

**The first random runs proved next to nothing.** They cut two machines off amid the usual faults, and 7 of 80 excused anybody: it takes three that are well for a second.
Now each loss begins with a calm of about that long, the faults go on through the absence and the return, and the old disks include ones that have the zone for excused.
Seeds 100,000 to 100,999 of `scripts/simulate --zones` pass, at 0.39 s of a core each. In 771 of them a zone was excused, 2,398 times in all.
