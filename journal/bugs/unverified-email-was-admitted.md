# An email address that nobody had verified named a user

**Found by** a model, from reading.

**How it showed.** With `user_claim = "email"`, an ID token without `email_verified` was accepted. Where users type their own address, one could own another's views.

**Cause.** Only a claim that was there and false was refused.

**Fix.** It must be there and true.

**Cost.** A provider that never sends the claim must be set to, or must send the same address under another claim.

**Test.** `IdToken.NamesNobodyByAnEmailAddressThatItDoesNotCallVerified`.
