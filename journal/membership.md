# Changing the gateways

Real times are from a 32-core VM that other jobs kept at a load of 20 to 26. Simulated runs repeat
exactly. The rules of [the rejoin gate](rejoin-gate.md) are assumed here.

## The problem

The cluster file fixed the gateways. Three could not become five. Moving one meant editing the file and
restarting every machine, and with one of three gone the log stayed down through all of those restarts,
because a restarted gateway waits to hear from every peer.

libraft has changes of membership, but checks almost nothing: it let a leader that had committed nothing
go from three voters to five in one entry. And the textbook argument for such changes assumes that disks
never forget, which is the assumption that our gate exists to drop.

## Options

Only the last was built. The others were dropped on paper.

| Option | Why not |
|---|---|
| Keep the membership in the file, and reload it | Nothing orders the reloads. Two files with three and five gateways have majorities that need not overlap. |
| Move a name to a new address, and treat it as a wiped disk | Simple, and needs no leader. But it is safe only if the old process is dead, which nobody can check. It survives as `--gone`. |
| Joint consensus | libraft has no joint quorum, so we would count votes and commits ourselves. |
| A new identity for each machine: add it, and then remove the old one | It never runs with a gateway fewer. But names come from the order of the file, and ranks index everything from votes on disk to producers' links. It needs a new format of the file, and a stand-in still needs a second mechanism. |
| **Five fixed seats, each with an address and perhaps a vote** | Chosen. The file's format and every rank stay as they are. |

The price of seats is that a replacement removes first. Three gateways are two while the newcomer copies
the log. That costs nothing if the old one is dead. If it is healthy, a second failure in that time stops
commits, though it loses nothing, since two voters both hold every entry.

## The design

A roster lists the seats. A change is a barrier entry that holds the whole next roster.

- **Votes follow the newest roster in the log, and links follow the newest committed one.** Raft needs the
  first. If links followed an uncommitted change too, a replica could refuse the very leader that was about
  to overwrite it.
- **Committed rosters also travel outside the log,** ahead of any other message on a link. A replica with an
  old disk could otherwise not find the leader that would send it the entry. Using a roster that is ahead of
  one's log is safe: a majority of that roster holds its entry, so such a replica cannot be elected.
- **The roster is stored in the `vote` file.** That file already reaches the disk before the messages and
  entries that depend on it, and is scrubbed. A folder without a roster means "the founders in the cluster
  file", so nothing is migrated, and a cluster that is never changed stores nothing new.
- **libraft is told only who votes.** It knows nothing of a newcomer until it has its vote, so it cannot hold
  an acknowledgement from the seat's last holder, or from an earlier boot.
- **Callers learn from keepalives,** which old clients already ignore. Each seat has a generation, and the
  higher one wins. That needs no order between a logged change and a stand-in, which bypasses the log.
- **The command keeps the state, and it has none but the roster.** It repeats one request until the roster
  shows the result, so a change of leader or an interrupt needs no code. The leader gives the vote by itself.

## What lost disks add to the rules

The usual rules are: one vote at a time, after a commit in the leader's term, after the last change is
committed, and after the newcomer has caught up. Going through the gate's argument again gave six more.
All came from the argument, and none from a failing seed.

1. **Three staying voters must have the last roster on disk as committed, or both if two stay.** Suppose
   three grow to five while one founder is down throughout. Five may lose two disks. If those are the other
   two founders, and they start with the old file, all three founders agree that they are the whole cluster.
   A majority's knowledge is not enough, since growth raises the number of disks that may be lost.
2. **"Every peer" includes a seat without a vote.** With two voters and a newcomer, the leader and the
   newcomer can commit the vote and more. If the leader is then wiped, the other voter knows none of it.
3. **But such a peer sets no floor.** It may hold a wiped leader's uncommitted entries. The voters would then
   refuse every candidate below it, and it cannot stand.
4. **So a new voter helps to commit nothing before its own vote.** Otherwise it could be the only other holder
   of an entry while rule 3 overlooks it.
5. **For the same reason a leaver is not sent the entry that takes its vote.**
6. **A leader in the middle of a change does not vouch for a gated replica.** A rival may hold the change after
   next, whose majority need not overlap the witnesses.

Two more guard identity. Founders whose files list different numbers of gateways refuse each other. And a
process that has lost its seat cannot have it back without a restart, since a stand-in may have voted in its name.

## Evidence

`tests/sim/log/membership_test.cpp` has a schedule for each rule, run with 8 seeds. We removed one rule at a
time. Where the last column is empty, the test saw the forbidden step, and no schedule was written that goes
on to lose an entry.

| Removed | Test that caught it | What the checkers saw |
|---|---|---|
| a commit in the leader's term | `ALeaderThatHasCommittedNothingChangesNothing` | |
| the last change is committed | `NoChangeFollowsOneThatIsNotCommitted` | |
| catching up | `ANewcomerVotesOnlyOnceItHasCaughtUp` | |
| 1, any witness but the leader | `AHealthyVoterIsNotGivenUpWhileAnotherIsDown` | |
| 1, three and not two; or on disk | `FiveAreNotReachedBehindAFoundersBack` | |
| the gate follows the roster | `WipedFoundersWithTheOldFileWaitForTheNewcomers`, and three more | a committed entry on too few disks |
| 2 | `TheGateWaitsForANewcomerThatAloneKnowsOfItsVote` | a committed entry on too few disks |
| 3 | `ANewcomerWithTheLongestLogHoldsNobodyUp` | no leader, for good |
| 4 | `ANewVoterCountsOnlyFromTheEntryThatGivesItTheVote` | a committed entry on too few disks |
| 4, that the vote commits too | `ANewVoterCommitsNothingAheadOfItsOwnVote` | |
| 5 | `ALeaverKeepsItsVoteUntilItsRemovalIsCommitted` | a committed entry on too few disks |
| 6 | `ALeaderInTheMiddleOfAChangeVouchesForNobody` | |
| founders agree on their number | `FoundersWhoseFilesDifferDoNotMix` | |
| a restart before the seat returns | `AReplacedProcessHasItsSeatAgainOnlyAfterARestart` | |
| storing the roster | `APowerCutAtAnyDiskCallOfAReplacementLosesNothing` | |
| no sealing until it is stored | `Roster.APowerCutAfterTheCommitNeverLosesAStoredChange`, a unit test | |

`LoseNothingWhileMembersChange` runs all the random faults of the log while an operator grows, replaces and
stands in. Replaced machines may run on and be seated again, and most cluster files are left out of date. In
40 runs of 15 simulated seconds there were 411 replacements, 142 stand-ins, 32 additions and 512 damaged disks.
It passed 5,000 seeds starting from three replicas and 5,000 from five. It does not damage the disk of a
machine that has been replaced, nor thin the log.

Real processes, TLS on loopback, `gen --profile desk` for 9 s, a log of 10 MB, three runs each:

| | The command takes | Acknowledged, p99 | Worst |
|---|---|---|---|
| no change | | 5 to 7 ms | 11 to 25 ms |
| replacing a follower | 0.4 to 0.7 s | 7 to 24 ms | 12 to 42 ms |
| replacing the leader | 0.5 to 0.7 s | 7 to 13 ms | 18 to 40 ms |
| three to five | 0.9 to 1.0 s | 8 to 27 ms | 18 to 38 ms |

A long log was not measured. It is copied as a wiped gateway's is.

## What went wrong

- **A mutant that survived showed a wrong reason, and then a hole.** We had added rule 5 against a deadlock, and
  its test passed without it, because rule 3 already prevents that. Asking what rule 3 then overlooks gave the
  real reason for rule 5. It also showed that rule 4 was too weak: we counted a new voter once it held its own
  entry, but that entry can still be overwritten.
- **A stand-in was first a request to each gateway** to move one seat in its own roster. A gateway that had been
  restarted with a newer file would have spread that file's list to the others as agreed. The command now makes
  one roster, after checking that the founders agree.
- **Callers could be sent to nowhere.** A backup that is restored on other machines names the old addresses. Every
  node followed it there, the gateways' own clocks included, and so never heard of the stand-ins. A test on real
  processes hung on this. A caller that reaches no gateway now also asks at its file's addresses.

## Not done

- A healthy gateway's replacement is not filled before the old one leaves.
- Five cannot become three, and one cannot grow while it runs: a single founder that was wiped and had the old
  file would start a new log, with nobody to ask.
- The gateways in an old cluster file could found a second log if all of them were wiped or ignorant, and out of
  reach of the present ones. Replaced machines have to be stopped.
- `status` goes by the cluster file, and does not follow the roster.
