# A restore ended the producers whose named tokens it held

**Found by** a model tester, in a run with random faults.

**How it showed.** The main log was restored. A site's running `feed` exited with "the token has been revoked, or has expired", and so did any producer that started before `tokens reinstate`. The manual says that they wait.

**Cause.** Only the HTTP side told a held token from a revoked one, and producers take most gateways' refusal as final.

**Fix.** A gateway's refusal says that a restore holds the token, at a new link and at an open one. `feed`, C++ and Python wait that out, within their usual patience.

**Cost.** None. Producers of 0.6.0 still stop, now with the true reason.

**Tests.** `Users.AProducerWaitsWhileARestoreHoldsItsToken` and `test_pythons_feed_waits_for_its_token_to_be_reinstated`.
