# `gateways list` said "excused" before a survivor could fail

**Found by** a tester (a model), as a lead.

**It showed.** In 7 of 90 rounds, a survivor failed as soon as the list said "excused", and the returning zone waited for it.

**Cause.** Each of the three pledges in its own time, and the list went by the first.

**Fix.** It says "excused" only while all three do. `status` already asked each gateway.

**Test.** `SeatSurvey.CallsAGatewayExcusedOnlyOnceAllThreeSurvivorsDo`.
