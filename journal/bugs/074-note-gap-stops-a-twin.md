# `note_gap()` stopped a healthy twin

**Found by.** Model testers of release 0.4.0 (clients, security).

**It showed.** "The gateway has 43 quotes of this run, but 47 were acknowledged", with no fault.

**Cause.** A twin's receipts start from what its `OpenLine` says was acknowledged. A receipt could overtake that, and the clients took the next, lower one for a loss.

**Fix.** A recalled twin gets no receipt until it has opened again, which mends 0.4.0's clients too in that case. Both clients compare a twin's receipts with where it stood at the term's first opening.

**Test.** `tests/sim/gateway/twin_holes_test.cpp`, `ATwinOutlivesTheAnswerToAnOpenLineThatReceiptsHaveOvertaken` and `TwoThatLoseDifferentQuotesGiveTheWholeFeedOnTime`.

**Cost.** None.
