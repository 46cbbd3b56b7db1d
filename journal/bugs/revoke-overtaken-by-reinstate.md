# A revoked token worked if `reinstate` ran at the same time

**Found by** a model tester, on real processes: in 6 of 48 tries both commands succeeded, and the token worked.

**Cause.** `revoke` removed the token from where it had seen it, among the held ones. A reinstatement in between had moved it.

**Fix.** A revocation removes the token from both places.

**The other gaps between a check and a write** were read and are closed. A reinstatement is conditional on the held entry, or on the view's revision. A new token cannot take a held one's name,
and a change is never sent to another log than it was drawn up from.

**Cost.** None.

**Tests.** `tests/unit/users/held_access_test.cpp` has both orders, and a new token of the same name.
