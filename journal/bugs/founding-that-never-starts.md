# A restored log that never started

**Found by** a model, in 2 of about 6,500 new seeds of `scripts/simulate --restores`: 812,219 and 814,869.

**How it showed.** Five gateways were restored, and some crashed or lost power around the founding. All five then stayed gated, also through a restart of all.

**Cause.** An empty gateway that hears of the log from a peer stores that it is being refilled. Founding clears that mark, and the gateway said that it was a member
before its disk did. A crash then brought the mark back. With three of five so marked, the gate saw most disks as empty, and stayed shut.

**Fix.** A gateway says that it is a member only once its disk does. The simulator's founding is unchanged.

`gateways found` also waits for `durable` in the same report, which the simulator asked for only at the end. That is probably why 144 foundings of real processes with kills never showed it.

**Eight other seeds were the checker's fault.** A backup was copied between the writes of the two checkpoints. The restore took the newer, and the checker knew the truth only as far as the older.
It now goes by the newer too. A second model read that change, and found it as strict.

**Test.** `UnluckyFounding` has both seeds.
