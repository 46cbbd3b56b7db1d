# A revoked token was told that the gateways have no quorum

**Found by** a tester (a model) of the shelved work, with `export` while one gateway was cut off.

**Cause.** A reader reported the last failure that it had met. Two gateways refused the token, and the third, which could not know, had no quorum.

**Fix.** A gateway's refusal of the caller comes before any other reason.

**Test.** `Users.ARevokedTokenIsToldSoThoughOneGatewayIsCutOff`.

**Cost.** None.
