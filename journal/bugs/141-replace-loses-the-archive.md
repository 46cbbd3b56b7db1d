# Replacing the gateway without a limit lost its quotes

**Found by.** A model that tried the suspects in the journal.

**How it showed.** With no fault, `replace` exited 0, and the quotes that the other two had thinned were on no
gateway.

**Cause.** Nobody compared where the logs start.

**Fix.** A voter is given up only if one that stays starts no later, or has limits that are no tighter. This
goes by its last answer even if it has fallen silent, so that a pause cannot let the change through. The
command says how to keep the quotes.

**Test.** `TheOnlyReplicaThatKeepsEverythingStaysEvenIfItFallsSilent` in `tests/sim/log/only_copy_test.cpp`.

**Cost.** Such a gateway is moved by copying its folder, with `--gone`.

**Also.** The first version took equal limits for enough, but a gateway that was refilled by a leader with tight
limits holds less than its own allow. So it must also be at its limit. Comparing only the starts would block most replacements, since gateways with the same limits drop
files at different moments.
