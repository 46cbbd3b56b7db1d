# A user with 65 to 69 teams got 502 behind nginx

**Found by** a model that tested real processes. The teams were named by GUIDs.

**Cause.** The cookie was bounded at 4,096 bytes, and nginx bounds the whole head so. Many short names broke the bound even directly, as each has two more bytes.

**Fix.** A ticket is compressed, and bounded so that the head fits. An answer without a body has no Content-Security-Policy, and the query that a sign-in returns to is bounded at 800 bytes, not 2,000.

**Test.** `Access.TheAnswerThatSignsInAUserWithManyTeamsPassesAProxy`.

**Cost.** A publisher of 0.6.0 cannot read a compressed ticket. Old tickets still hold.
