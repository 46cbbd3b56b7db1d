# Pledges in place of excuses in the log

This replaces the design of [excusing absent gateways](excused-gateways.md). A model designed, built and tested it.

## The problem

Testers, who were models, stopped a log with a sound majority in four ways (bugs [214](bugs/214-failing-zone-excuses-a-sound-one.md) to
[217](bugs/217-zones-added-while-growing.md)), and the earlier entry admitted a fifth: if the zone returns after one of the three has failed, four sound gateways wait.
An excuse was a change of roster. So only a leader could make one, by what it alone heard, and only a leader that reached all three could take it back.
It also shared its state with replacements, and with the rule for moving a log ([220](bugs/220-zone-blip-forbids-moving.md)).

## What cannot be had

The aim was that excusing never stops a log that would have gone on without it. That cannot hold in full, for any design. Take two runs:

1. D and E are dead. A loses power and comes back, perhaps on an old disk. A, B and C should go on.
2. A, D and E are cut off from B and C, and commit. A then loses its disk, and is back with B and C, but not with D and E.

B and C see the same in both, and so does the new A. If the first goes on, the second loses entries. So A must not commit with D and E until B or C knows.
That leaves one wait, which the manual names: a gateway that has excused the rest hears neither of its two partners. Pledges add no other.
The gate has waits of its own, of which pledges [end one more](bugs/rebooted-zone-waits.md).

## Options

| Option | Why not |
|---|---|
| Keep the roster, and have the leader ask its followers whom they hear | It mends the one order of faults that was found. Four sound gateways still wait if the leader dies just before the zone returns. |
| Also count the excused in any majority that has two of the three | An excused gateway must not lead, or a gate would not ask the leader. But it may have the longest log, and then nobody can be elected. |
| Let two of the three recall outside the log | It needs a second order of rosters beside the log's, and leaves the clash with `replace`. |
| A farewell from a gateway that stops in good order, and no excuse | It never stops a log. But a survivor that crashes would wait for the zone, which breaks the promise that a restart is safe. |
| A pact of all three, with one identity | The first draft. It needed rules for who inherits the pact after a restart. The argument then showed that the holders need not be bound themselves. |
| **Each gateway pledges by itself, in its polls** | Chosen. |

## The design

A gateway tells two others: "I follow, vote for and count only you two, and all that I promised before is within this position and term."
Each of them vouches for that once its own disk covers it. After a restart, their two answers give the gateway its floor. Since the gate needs both, either can release it.
`Pledges` has the rules that safety rests on, and `Excuser` decides when to pledge. Nothing is stored, and no leader is needed.

- **The next boot is bound too,** and repeats the old position. With a new one, a second restart could find that no holder covers it, and nobody could be elected to spread it.
- **A holder that has led vouches only when its disk has all its entries.** A leader with a full disk commits through the others.
- **A bound gateway is not `fit` in the eyes of an outsider,** which could otherwise count on it to remember a change of roster.
- **Zones are passed on in answers,** and not stored in the log as first planned. Only a restart of all gateways forgets them, and that reads every cluster file again.
  So there is no new format, and zones can be taken out of use.
- **It stays off without zones.** There the wait would follow from plain cuts of two gateways, which the log promises to survive.

## Evidence

Both models came before the C++. `gate.pml` lets a gateway pledge at any moment, so safety does not rest on the choice.

| Model | Bounds | States | Result |
|---|---|---|---|
| `gate.pml` | one pledger, two entries | 112,633 | no fault |
| | one pledger, an entry and an election | 4,750,742 | no fault, in 4 minutes |
| | three pledgers, one entry | 4,050,629 | no fault, in 4 minutes |
| | a holder is replaced, three entries | 1,691,026 | no fault |
| | the pledger or an outsider is replaced, two entries | 317,151 and 290,774 | no fault |
| `progress.pml` | four faults or repairs | 24,053 | no stop but the named wait |

Each of ten mutants of the first loses an entry or a term. Four mutants of the second are the old design's rules: each decides alone (214), all three must release,
a full disk counts (216), and only five voters excuse (215). Each stops the log. The models have one circle of three, no growth and no restore.

`tests/sim/log/progress_test.cpp` leaves its faults in place, and demands commits from any three sound voters that hear each other. It works out the named wait from its own faults.
The older random runs healed every fault before they asked for a commit, which is why 1,000 seeds of them saw none of these bugs.

## Cost

A poll and an answer are a few bytes longer. Nothing is added to a commit. Gateways of 0.6.0 must not run beside these, which the new protocol number ensures.
