# `email_verified` as text signed nobody in

**Found by** a model that imitated a provider which writes `"true"`.

**Cause.** Only the boolean counted.

**Fix.** The text counts too. Anything else is still refused.

**Test.** `IdToken.MaySayInTextWhetherAnEmailAddressIsVerified`.

**Cost.** None.
