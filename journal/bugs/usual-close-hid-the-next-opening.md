# A usual close hid any interruption of the next opening

**Found by** a model that tested release 0.8.0.

**How it showed.** A feed began 50 s late and caught up. 49 versions were never checked, and a book lost 805,000 against a limit of 200,000, with an
empty inbox.

**Cause.** The close had interrupted the rule in silence. A rule that was interrupted raised no further outage, and the close's was forgotten as it
resumed.

**Fix.** A rule that is interrupted for what may be a close raises any other kind of reason again, from that reason's own first version. `Outages`
judges it by itself. See [the verdicts](../every-version-has-a-verdict.md).

**Tests.** `AUsualClose.ExcusesNeitherAMarketThatDoesNotOpenNorVersionsThatAreSkipped` in `tests/sim/cluster/outages_test.cpp`. It used to assert the
silence.

**Cost.** One more write of each rule's state when a silence ends in a skip.
