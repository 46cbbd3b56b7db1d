# A restored log that never starts

Session 4. The developer was a model. **This bug is open.**

About 6,500 new seeds of `scripts/simulate --restores`, from 810,001 on, failed in ten cases of two kinds. The seven that we tried also failed before this session's changes.

**Eight were the checker's fault.** A backup was copied between the writes of the two checkpoints. The restore took the newer, and the checker knew the truth only as far as the older.
It now goes by the newer too, and those seeds pass. A second model read the change, and found it as strict.

**Two are real:** 812,219 and 814,869. Five gateways are restored, and some crash or lose power before, during and after the founding. All five then stay gated, also after 300 s and after a restart of all.
The restored gateway has its 18 entries. The one empty gateway that we looked at has the roster, but is not a member.
Our guess is that most of the empty gateways count as being refilled, so that `Gate::are_most_empty` keeps the gate shut. We did not try `gateways found` again.
A second restore starts the log, and loses nothing. `UnluckyFounding` has both seeds.
