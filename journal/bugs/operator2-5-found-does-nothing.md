# `gateways found` exited with 0 though the gateway could not go on alone

**Found by** a model that tested the operator's commands.

**How it showed.** With the folder of one of three at its old address, or of a changed log, it said `already keeps log`.

**Cause.** It took any log on the disk for success.

**Fix.** It fails unless that gateway has rejoined, and says what to do. The manual gives the two conditions.

**Test.** `test_found_says_what_keeps_one_of_three_from_going_on_alone`.

**Cost.** None.

**Not done.** A changed log cannot go on with one gateway. Its entries hold the rosters, and bring them back at each start.
