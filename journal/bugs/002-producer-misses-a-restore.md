# A producer that ran through a restore never noticed

**Found by** a model that tested security, and for the moved gateways (137) by one that tried the suspects.

**How it showed.** It went on taking quotes, stored none, and still counted the lost ones as acknowledged.

**Cause.** A restore lowered the term, and the generations of the seats. Both clients took lower ones for stale, for ever.

**Fix.** A restored log has a [new era](001-abandoned-backup-taken-for-the-log.md), whose terms are higher, so 0.4.0's clients
notice too. In case the clock is behind, a client with no leader takes one of any other era. A gateway of a later era replaces all
that the client knew of the seats, and the Python client now asks at its file's addresses, as the C++ one did.

**Tests.** `test_producers_notice_...` and `test_producers_find_...` in `python/tests/test_restores.py`.

**Cost.** None that was seen.
