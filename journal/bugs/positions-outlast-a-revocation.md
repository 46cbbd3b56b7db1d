# The next user of a browser saw a revoked user's positions

**Found by** a tester (a model).

**How it showed.** Ann's token was revoked, Bob signed in, and her remembered books were on show. After a sign-out, a key put a private view's name back into the address. A session that ran out left its view on the page, behind a dialog that Escape closes.

**Cause.** Storage did not say whose it was, so it relied on a sign-out in that very browser. The page asked only whether its session had been ended, and the signed-out page kept its keys bound.

**Fix.** What is remembered has its user's name. Another user's tab does not read it, and their sign-in erases it. The page empties itself as soon as the cluster no longer names its user. A closed screen takes no key and writes no address.

**A failed attempt.** At first a page that saw its session revoked erased the storage too. A tester (a model) showed that a restore, which ends every session, then erased everyone's.

**Not chosen.** Erasing at every end of a session would cost each user their positions once a week. Refusing storage without a name would lose what earlier releases kept, so the first user to open it becomes its owner. The view token is nobody's, so its page still waits for a new one.

**Cost.** Positions that were not remembered are gone when a session runs out.

**Test.** `tests/browser/test_next_user.py`.
