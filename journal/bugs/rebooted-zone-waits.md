# A zone that had lost power could not stand in for a dead survivor

**Found by** a tester (a model). Release 0.6.0 has it too.

**It showed.** Gateways 3 and 4 were killed and excused. Gateway 5 was killed, and 3 and 4 were started on their own disks. Four sound gateways acknowledged nothing.

**Cause.** The gate had no evidence for the two. One peer was silent, nobody led, and they had made no pledge.
The checks of progress missed it because `progress_test.cpp` and `progress.pml` both called a gateway sound only once its gate was open. A gate that stayed shut excused itself.

**Fix.** A gate may leave out one peer, if the two that hold that peer's [pledge](../pledges.md) vouch for it in their second answers.
A bound gateway counts and follows only those two, so they have whatever it could know of the asker's promises.

That alone is not safe. A bound leader still sends its log to the excused. Their acknowledgements may be on their way while they lose their disks and rejoin without it,
and arrive after its release. So a gateway that has been bound counts an outsider's acknowledgements only once that has answered a poll from after the release.
Votes need nothing new, since the ballot already asks again.

**Tests.**

- `gate.pml` loses nothing with the new rule, also with three pledgers (4,052,453 states) and with an entry and an election (4,792,170).
  It loses an entry with `ANYBODY_MAY_BE_SILENT`, `ONE_SPEAKS_FOR_THE_SILENT` or `LATE_ACK_IS_COUNTED`. `progress.pml` fails with `NOBODY_SPEAKS_FOR_THE_SILENT`.
- Without the rule, `TheyAlsoStandInForItAfterABoot` in `excuse_test.cpp` fails, as does `TwoThatBootStandInForOneOfTheLastThree` in 16 seeds of 30.
- Other schedules there fail, in 8 seeds of 8, if one holder is enough, if a holder's disk may lag, or if late acknowledgements count.
- `LoseNothingIfAZoneStandsInForASurvivor` adds random faults. They are weak here: 19 seeds did not notice a gate that left out any peer.

1,000 new seeds of the four random scenarios with zones lost nothing. One run, seed 70794 of the last, stopped at its closing loss of two leaders.
A gateway had pledged to just those two, and had heard nothing from the second since. That is the manual's wait: the test's check that nobody is excused misses a pledge that is not vouched for.

**Cost.** A field in answers to gated gateways. A zone that returns counts up to a poll later, about 90 ms.

**What still waits.**

- If the survivor died before it had pledged, no rule can help. The other two see the same if it was only cut off from them, and committed with the zone, which then lost its disks.

The wait of one gateway that boots beside a full disk was [fixed later](lone-boot-beside-a-full-disk.md), as was [seed 70794](pledge-outlasts-ready.md).
