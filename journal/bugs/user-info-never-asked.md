# Nobody could sign in at a provider that keeps claims in UserInfo

**Found by** a tester (a model) of release 0.8.0, with a provider that follows OpenID Connect Core, section 5.4.

**Cause.** Only the ID token was read.

**Fix.** If the sign-on file has scopes and the token lacks the user or the teams, UserInfo is asked. It must name the same subject.

**Cost.** One more request for such a sign-in, which fails if that does. **Test.** `IdToken.TakesTheClaimsThatItLacksFromTheSameUsersUserInfo`.
