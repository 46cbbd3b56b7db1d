# A silent name server held up dials of numeric addresses

**Found by** a model that tested the results.

**Cause.** Every address went through Asio's one resolver thread.

**Fix.** A number does not, in nodes or in the screen's client. Names still wait for each other.

**Test.** `ANumberIsDialledWhileTheNameServerIsSilent`. The test of abandoned lookups now dials a name, or it would test nothing.
