# Results that waited for their graphs burst the checkpoint

**Found by.** A model tester of release 0.4.0 (review).

**It showed.** With eight views, a large group and no correlator, all gateways aborted at 128 MiB.

**Cause.** Up to 32 results of each view waited, whatever their size. The bound on a checkpoint was not derived from anything.

**Fix.** `gateway/budget.hpp` bounds each part of the state in bytes, and the build fails unless their sum fits a checkpoint. A view's waiting results take 16 MiB at most. No view is added while the last results of removed ones take over 64 MiB. A state that 0.4.0 let grow past the budget is not saved until it has shrunk.

**Test.** `tests/unit/gateway/budget_test.cpp`, `ResultBudget`.

**Cost.** Results of over 512 KiB give up their graphs after fewer than 32 versions. The log takes checkpoints of up to 768 MiB, which is the sum of the parts' worst cases with room to spare.

Keeping the old 128 MiB was tried on paper. The table of symbols and eight of the largest results already pass it, so documented bounds would have had to shrink.
