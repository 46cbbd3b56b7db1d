# The rejoin gate

## The problem

Raft assumes that a disk never forgets. A replica that is wiped, restored from a backup, or cut back by a
flipped bit has forgotten entries that it acknowledged and votes that it gave, and cannot tell. In a
throwaway simulator of libraft with such disks and no gate, 9,489 of 20,000 seeds lost entries and 3,735
more had two leaders in one term. So every start is treated as a start from an old disk.

## Assumptions

With 2f + 1 replicas, at most f disks have lost data at one time. A disk counts from the loss until its
replica reports that it has rejoined. A sync that succeeds is durable, damage is caught by the checksums, and one name runs in one
place at a time. Nothing depends on clocks or on bounded delays.

## The rules

1. Before it takes any part, a replica polls the others with a random boot number. They answer, gated or
   not, with the term and log position on their disks.
2. Nothing from an earlier boot of a peer is delivered after anything from a later one. The prototype used
   tokens for this. We get it from the links: a caller sends nothing until admitted, and admitting it closes
   its earlier link.
3. A leader does not answer a gated replica until its own disk has all that this replica ever acknowledged.
4. The **floor** comes from either kind of evidence, or is the lower of the two:
   - **Everyone.** After all peers have answered, all answer again. The floor is the highest of the second
     positions. If a peer restarts, this begins again, and may lower the floor.
   - **The leader.** A majority of ungated replicas has answered, and one of them leads a term at least as
     high as each of theirs. The floor is that leader's position.
5. The replica adopts the highest term heard. If it has no vote recorded in that term, it records one for itself.
6. It follows the leader, but does not stand, and votes for nobody below the floor, until its disk reaches
   the floor. It reports that it has rejoined once it also holds a checkpoint for whatever its log
   does not go back to.
7. A candidate counts votes only once the voters have answered a poll sent after all of those votes came.

[Membership](membership.md) says how these rules hold up while the replicas change.

## Five replicas

The prototype had only "everyone", so any restart waited for a machine that was down. That is unavoidable
with three, where the missing one may hold the only copy. With five we wanted three answers of four to do.

The tempting argument is that any majority shares a member with any three peers. That covers only quorums
that are **complete**. The peer that we did not hear can hold part of one:

- As leader it holds our lost acknowledgement of an entry, and commits it later with one more. Then only two
  disks have the entry, and the other three can elect a leader without it.
- As candidate it holds our lost vote, in a term that none of the three has heard of, and wins later with
  one more. Meanwhile we have helped the old leader to commit, or voted again.

**For acknowledgements we require the leader's answer.** A leader of term t was elected by a majority, and
one of the ungated three was in it. So nobody led a term above the highest of theirs when we lost our disk.
The leader of that term or a later one has every entry that an earlier leader can ever commit, and rule 3
makes its answer cover what we acknowledged to it. If it is the missing machine, the three elect another
without us.

**For votes we added rule 7.** It makes the quorum complete before it is used: at the moment of that poll,
all its members were running with the term on disk, so any later gate hears of the term. It costs one round
trip in an election, and nothing on a commit.

Options that were dropped, on paper:

| Option | Why not |
|---|---|
| Skip a few terms past the highest heard | A candidate that keeps failing can be any number of terms ahead. |
| Raise the three peers' term, fencing the unheard leader | It would also let four gated replicas start without the fifth. But a gated peer may have lost data too, so it is safe for one bad disk and not two. |
| Hold a vote until two others are known to have its term | It needs links between voters, and more care when a witness then loses its disk. |
| Wait out a timeout | A paused process outlasts any timeout. |

The cost of the choice: with one of five down, replicas restart one at a time. Two at once, or all four,
wait for the fifth or for a blank replacement under its name.

## Evidence

`tests/sim/log/gate_test.cpp` has a scripted schedule for each rule, run with 8 seeds. To see that they can
fail, we removed one rule at a time:

| Removed | Schedule that caught it | What the checkers saw |
|---|---|---|
| 2, closing the earlier link | `IgnoresAnAcknowledgementFromAnEarlierBoot` (5 of 8 seeds) | a committed entry on one disk |
| 3, the leader's wait | `StaysShutWhileTheLeaderCountsOnALostEntry` | a committed entry on too few disks |
| 4, the second answers | `AsksAgainAfterEveryPeerHasAnswered` | the gate opens without a committed entry |
| 4, that one of the three leads | `StaysShutWhileAnUnheardLeaderCountsOnALostEntry` | a committed entry on too few disks |
| 4, that the three are ungated | `DoesNotTakeTheWordOfAnotherGatedReplica` | two different histories |
| 5, adopting the term | `AdoptsTheTermThatItHadForgotten` | two different histories |
| 5, spending the vote | `NeverVotesTwiceInATerm` | two leaders in a term |
| 6, waiting for the floor | five of the schedules | a committed entry on too few disks |
| 6, refusing candidates below it | `WaitsForTheOnlyOtherHolderOfAnEntry` | too few disks, or two histories |
| 7, the poll after the votes | `ACandidateDoesNotCountAVoteThatWasLost` | two different histories |

Random faults are weak here. In 200 random runs of each mutant, those for the second answers, the leader's
wait, the term, the ungated three and rule 7 failed no more often than the unchanged code. The first schedule
for spending the vote passed without the rule too, because the rival learnt the new term from a reply and
skipped it. Two more
schedules went blunt after later changes, and were sharpened. Run the mutants again after changing the gate or elections.

### The mutants after the changes to elections, founding and identity

A model ran all ten again on 275df11, one at a time, with `sim_log_test --gtest_filter='Seeds/GateOf*'`. The
unchanged code passes all 88 cases. Each mutant is still caught by its schedule, so none needed sharpening.
The first edits were not kept, so these were written anew from the table above. Files are under `src/server/log`.

| Removed | The edit | Caught by (seeds of 8) | How it showed |
|---|---|---|---|
| 2, closing the earlier link | `Peers::accept` keeps the earlier link open, and goes on reading it | `IgnoresAnAcknowledgementFromAnEarlierBoot` (6) | the lost acknowledgement commits an entry; in 3 seeds it is on one disk |
| 3, the leader's wait | `Member::answer` never returns early | `StaysShutWhileTheLeaderCountsOnALostEntry` (8), `AsksAgainAfterEveryPeerHasAnswered` (8) | the gate opens; a committed entry on too few disks |
| 4, the second answers | `Gate::hear` takes any answer for a second one | `AsksAgainAfterEveryPeerHasAnswered` (8) | the gate opens without a committed entry |
| 4, that one of the three leads | `Gate::hear` takes the highest position heard, once an ungated majority has answered | `StaysShutWhileAnUnheardLeaderCountsOnALostEntry` (8), `AsksAgainAfterEveryPeerHasAnswered` (8) | the gate opens; in 4 seeds of the first, a committed entry on too few disks |
| 4, that the three are ungated | `Gate::hear` sets `ungated_term` for a gated peer too | `DoesNotTakeTheWordOfAnotherGatedReplica` (7) | two histories, or too few disks |
| 5, adopting the term | `Gate::first_term` starts from the stored term alone | `AdoptsTheTermThatItHadForgotten` (8), `NeverVotesTwiceInATerm` (8) | two histories; two leaders in a term |
| 5, spending the vote | `Member::pass_gate` adopts the term with no vote | `NeverVotesTwiceInATerm` (8) | two leaders in a term |
| 6, waiting for the floor | `Member::pass_gate` does not compare the disk with the floor | `WaitsForTheOnlyOtherHolderOfAnEntry`, `AdoptsTheTermThatItHadForgotten`, `DoesNotTakeTheWordOfAnotherGatedReplica`, `StaysShutWhileTheLeaderCountsOnALostEntry` (8 each) | a committed entry on too few disks; in the last, the gate opens |
| 6, refusing candidates below it | `Member::consider` does not look at the floor | `WaitsForTheOnlyOtherHolderOfAnEntry` (8), `AdoptsTheTermThatItHadForgotten` (8) | two histories, or too few disks |
| 7, the poll after the votes | `Member::count` gives a vote straight to libraft | `ACandidateDoesNotCountAVoteThatWasLost` (8) | the candidate wins and contradicts a committed entry; the replicas never converge |

Four schedules catch "waiting for the floor", where five did. The same mutant on c4564e8, which recorded the
five, shows that the fifth was `AsksAgainAfterEveryPeerHasAnswered`, by the audit of disks and not by its own
assertion. Its leader then lost the entry in a power cut. Since acf5160 the leader steps down instead, and the
schedule still catches the mutant that it was written for.

The random simulation mixes kills, power cuts in the middle of disk calls, wipes, old disks, flipped bits,
one-way and two-way cuts, pauses, stalled and full disks, failed syncs and hand-overs. The final code
passed 5,000 seeds with three replicas and 5,000 with five. Each of the two campaigns of that size before it
found one or two new faults, so rarer ones may remain.
This is testing and an argument, not a machine-checked proof.

## What went wrong

- **The floor was not enough.** A replica could reach it with a log that began after a checkpoint that it
  did not yet have. See [the log](log.md#what-went-wrong); the end of rule 6 is part of the fix. At first we
  also kept such a replica from standing, which deadlocked (1 run in 10,000): its log was the longest, and the
  others could make no newer checkpoint without a leader.
- **The prototype's floor is wrong for five.** It kept each peer's lowest position, so that a peer that loses
  its disk leaves nobody waiting for an entry that is gone. With two bad disks allowed, an entry can move while
  we are gated: one peer answers without it and then copies it, and its holder is then wiped. Each has been seen
  without the entry, though one always had it. One random run in 5,000 found this; our argument had not. All
  second answers must now come from the same boots as the first, so that they describe one moment.
- **Rejoining after a power cut took over 500 ms.** The peers answered on their links to the earlier boot, which
  were silent and not closed. A peer now redials as soon as it sees a new boot number.
