# Nodes stayed `ready` when the authority expired

**Found by** a model that tested security.

**Cause.** Only the nodes' own certificate was searched for an expiry.

**Fix.** The authorities that have signed it count too. Others in the file, as during a renewal, do not.

**Test.** `Credentials.ACertificateExpiresWithItsAuthorityAndNoOther`.
