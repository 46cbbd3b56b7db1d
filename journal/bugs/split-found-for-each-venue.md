# A split was logged once for each venue

**Found by** a tester (a model).

**How it showed.** The log had it at several times. It counted once, but withdrawing one would have left the other.

**Cause.** Each venue's prices are followed apart.

**Fix.** A venue adds none if the symbol has had one since that venue's last price.

**Cost.** None.

**Test.** `OneThatSeveralVenuesShowIsFoundOnce` in `tests/unit/files/splits_test.cpp`.
