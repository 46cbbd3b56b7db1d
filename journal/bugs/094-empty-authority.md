# Python sent its token without TLS if the authority was empty

**Found by.** Model testers of release 0.4.0 (security).

**It showed.** The feed token went out as plain text.

**Cause.** Empty text stood for a plain cluster.

**Fix.** A file with `[credentials]` must have an authority that OpenSSL can load.

**Test.** `python/tests/test_credentials.py`.

**Cost.** None.
