# A value that a user had set counted as inherited

**Found by** its author, in [the journal](../list-view-clients.md), and then shown on real processes.

**How it showed.** An emerging view that was given the window that is its default listed it as `inherited`. So a client that changed the view's kind left it out.

**Cause.** Those defaults are written into the view, and `inherited` was inferred by comparing.

**Fix.** The definition records whether its threshold and window were given.

**Cost.** Two flags. A view that 0.6.0 stored is still judged by comparing.

**Test.** `test_a_value_that_equals_an_emerging_views_default_is_its_own`.
