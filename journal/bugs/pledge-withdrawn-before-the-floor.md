# A gateway gave up the pledge that would have let it rejoin

**Found by** the simulator, in 1 of 11,390 new seeds: 907772 of `RandomSieges.TwoThatBootStandInForOneOfTheLastThree`. A model diagnosed it.

**It showed.** One of the last three restarted just as the two excused came back, and could not hear those. It stayed gated, though both holders of its pledge answered. The other four went on.

**Cause.** A holder said that a fourth was sound, so the gateway withdrew its pledge at its next tick. The other holder had not vouched yet, as it was writing when it was asked.
With two peers heard, no other evidence could come. `progress.pml` tries the gate before it reviews a pledge, and the code did not keep that order.

**Fix.** A gateway withdraws nothing until it has a floor. It takes no part until then, so its pledge holds up nobody, and it does not tell outsiders that it excuses them.
Safety does not depend on when pledges are withdrawn: `gate.pml` allows any time. So no rule of the gate changed.

**Not chosen.** Keeping it only while both holders are sound. The first tick can come before the second holder has answered at all.

**Tests.** `Excused.OneThatRestartsKeepsItsPledgeUntilThatHasGivenItAFloor` failed 5 seeds of 8 without the fix. `FixedSieges.OneOfTheLastThreeRestartsJustAsTheOtherTwoReturn` keeps the seed.

**Cost.** Such a gateway is released a few polls later.
