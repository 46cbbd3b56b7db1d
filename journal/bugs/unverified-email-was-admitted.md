# An email address that nobody had verified named a user

**Found by** a model, by reading. So was the harm of the first fix.

**How it showed.** With `user_claim = "email"`, only `email_verified` could refuse an address. Microsoft Entra never sends that claim. It can be set to send `xms_edov`, which was ignored.
Where users type their own address, one could own another's views.

**A fix that was undone.** `email_verified` had to be there and true. That locked out every user of such a provider, under the very example of 0.6.0's manual.

**Fix.** An address is refused if either claim is there and is not true. A token with neither counts as in 0.6.0.

**What is left.** A token with neither claim looks the same whether the firm or the user chose the address. That holds for any `user_claim`, so the manual has the operator choose one that users cannot change.

**Cost.** An address with a false `xms_edov`, which 0.6.0 admitted, is refused.

**Tests.** `IdToken.NeedNotSayWhetherAnEmailAddressIsVerified` and `NamesNobodyByAnEmailAddressThatItCallsUnverified`. No real provider was tried.
