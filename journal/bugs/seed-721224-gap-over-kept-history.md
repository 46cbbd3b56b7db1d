# History that a gateway still had was called deleted

**Found by.** The simulator, in 2 of 17,900 seeds of `RandomFaults.LoseNothingAndHeal/3*` on the shelved work: 721224 and 725614. On 0.6.0 those
seeds take other paths and pass, but the code at fault is the same.

**How it showed.** A read of history passed over entries with no error. Both runs were repeated with a trace of the repair, and **the log is wrong
in both.** The manual makes a gap only of what all the others have deleted.

| Seed | The record | Cause |
|---|---|---|
| 725614 | The reader had entries 2960 to 3069 in `earlier-*` files, and declared 2860 to 3102 a gap. | Where it lacked an entry, the repair went on at the first one that a *peer* offered, and so stepped over its own shelf. Any gateway with two long outages lost from its lookups, for good, what it had stored between them. |
| 721224 | A peer had offered entry 891, and restarted before it answered. Another said that the limit had expired those, and the reader declared them a gap. | One peer's word for an absent one was meant to spare a gateway from waiting to be ready. It also served as proof that nobody has the entries. |

**Fix.** The repair counts its own shelf among the offers, and peers offer theirs. No range that touches the shelf is a gap. Being ready and declaring
a gap are now apart: a gap needs each voter's refusal, or its last word that it starts later. The same mistake was in one more place: a range that took
several tries was judged by its last alone, also when the pass had entered it in the middle.

**Cost.** While a gateway that may have such entries is away, lookups in the hole fail on the one that lacks them, where they said "deleted".
Gaps are not stored, so that also holds for an old gap after a restart.

**Tests.** `tests/sim/log/gap_test.cpp` makes each case happen on purpose. The checker is unchanged.
