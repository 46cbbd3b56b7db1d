# A running producer outlived its token

**Found by.** Model testers of release 0.4.0 (security).

**It showed.** It took quotes for hours and stored none.

**Cause.** A refusal by most gateways ended only a run that had never been open.

**Fix.** It ends any run, in both clients. The one refusal that can pass, too many callers, is still waited out.

**Test.** `python/tests/test_credentials.py`, `test_running_producers_fail_once_their_token_is_refused`.

**Cost.** Producers must be restarted when the token changes.
