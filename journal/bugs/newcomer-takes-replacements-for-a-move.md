# A newcomer's old folder took replacements for a move

**Found by** the simulator, in seeds 101087 and 102419 of `scripts/simulate --changes`.

**It showed.** Two of three founders had been replaced, and the third replacement had written its cluster file.
The first newcomer then started with that file, on a copy of its folder from before it had its seat.
The others refused it for good, as a log that "began with different gateways", and the third replacement waited for it. Nothing was lost.

**Cause.** While it waited for its seat, the newcomer had stored the founders' roster, which a peer had told it.
A roster that was never changed, with a file that lists none of its addresses, is read as a log that has moved to other ports.
So the newcomer made founders of all in its file, and one of those disagreed with the last real founder.

**Fix.** A folder with no entry and no checkpoint, which has only heard of its log, infers no move. It starts as an empty one, and asks its peers.
It counted as empty at every gate already.

**Not chosen.** To do the same for a folder that is partly refilled would leave it with entries and no identity, which a restore on other ports refuses.

**Test.** `AFolderFromBeforeItsSeatRejoinsWithAFileThatListsNoFounder` in `tests/sim/log/membership_test.cpp` fails in 8 seeds of 8 without the fix.

**What is left.** A move is still inferred, and not recorded. A copy of a founder's folder from before the first change
was misread in the same way, which [a peer now corrects](seeded-newcomers-elect-a-second-leader.md).
