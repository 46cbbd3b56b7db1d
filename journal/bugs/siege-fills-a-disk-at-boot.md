# A siege demanded progress where the manual names a wait

**Found by** the simulator, in 16 of 11,390 new seeds of `RandomSieges.OneThatBootsStandsInForAFullDisk`, such as 900614. A model diagnosed it.

**It showed** as "a lone boot waits". In all 16 the gateway with the full disk was itself gated. So it was not [the known wait for the longest log](lone-boot-beside-a-full-disk.md).

**Cause.** The test was wrong. It mends everything and waits for calm before it fills a disk. If that powers all five at once, nobody is sound, which `calm` took for no change, and no time passed.
The disk filled before its gateway had rejoined. Then a second died and a third restarted, which left two that had rejoined. The manual says that the third then needs all the others.

**Why it waits.** A gateway that has not rejoined may have lost entries, and so may the one that restarts. Only the dead one might have them.
`GateOfFive.WaitsForTheDeadOneIfAFullDiskHasNotRejoined` builds that case, and `DoesNotTakeTheWordOfAnotherGatedReplica` loses entries if a gated peer counts.

**Not built.** In these runs the full gateway had learnt a floor, which bounds what it can have lost. A sixth kind of evidence could take that in place of its log.
So the wait follows from what gateways tell each other, and is not proven unavoidable. A floor does not show a change of membership that is half made, which that rule would have to allow for.

**The test now** keeps its faults, times and seeds. If the disk filled while nobody was sound, and its gateway is still gated, it starts the dead one and demands commits in the same 5 s, with the disk still full.
`FixedSieges.ADiskFillsBeforeItsReplicaHasRejoined` keeps the first seed.
