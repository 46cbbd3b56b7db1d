# The next user of a browser saw a revoked user's positions (open)

**Found by** a tester (a model).

**It showed.** Ann's token was revoked, Bob signed in, and her remembered books were on show. After a sign-out, a key also put a private view's name back into the address.

**Cause.** Only a sign-out erases what is remembered, and the signed-out page keeps its keys bound.

No fix has been tried. `tests/bugs/test_next_user.py` is expected to fail.
