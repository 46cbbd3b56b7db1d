# Declared lines shut out a site

**Found by.** Model testers of release 0.4.0 (sealing, review).

**It showed.** With 64 declared lines a site acknowledged quotes, and never reached the main log.

**Cause.** Declared lines and sites counted against the 64 places.

**Fix.** They no longer do. Older records displace lines as they did.

**Test.** `tests/unit/gateway/lines_test.cpp`, `DeclaredLinesTakeNoRoomFromOthersOrFromSites`.

**Cost.** None.
