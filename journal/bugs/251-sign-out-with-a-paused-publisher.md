# A page kept a private view while its own publisher was paused

**Found by** a model that drove Chromium. Signing out failed, and a revocation left the groups on show.

**Cause.** The page asked about its session, and ended it, only at its own address. It was then cleared by a reload, which needs that address too.

**Fix.** Both requests go to whichever publisher answers, and one that is cut off answers 503 in place of "not ended". The page empties itself at once, and reloads when its own publisher is back.

**Test.** `test_a_session_ends_on_the_page_while_its_own_publisher_is_paused`.

**Cost.** A sign-out takes one more request, to remove the cookie.
