# An old gateway on the new file acted as the newcomer's double

**Found by** a model that tried the suspects.

**Cause.** A node whose host is a name listens on every interface, so it also starts on the wrong machine. The two processes
pushed out each other's links.

**Fix.** Such a gateway calls its own address at its start and every 5 s. While another process of its name answers there, it
runs a stand-in role that shows `no seat`. A call that fails proves nothing, as behind NAT, and changes nothing.

**Test.** `tests/sim/runtime/double_watch_test.cpp`.
