# One named token could shut the others out of a gateway

**Found by** a tester (a model), by reading.

**It showed.** In the simulator, one token opened 4,096 links. The gateway then refused another named token, and the view token.

**Cause.** There was one count for all who may feed, and one for the rest, from the time when there were only two tokens.

**Fix.** `ClientLimit` counts by token. Beyond the 4,096 places there are 1,024 more, of which a token gets one only while it holds fewer links than are left.
So nobody is refused who was let in before, and it takes a dozen greedy tokens to fill them. The bound on readers rose to 12,288, so that nodes still find room.

**Test.** `Users.ATokenThatTakesAllTheLinksItCanShutsNobodyOut`.

**Cost.** Up to 2,048 more descriptors.
