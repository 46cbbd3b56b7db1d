# A secured gateway takes 1,024 readers of the stated 4,096

**Found by** a model tester of the clients.

**How it showed.** 76 of 1,100 readers were refused.

**Cause.** Each token had its own, lower bound.

**Fix.** That is now 4,096.

**Test.** `Readers.WithTheViewTokenAreTakenUpToTheirStatedNumberAndLeaveRoomForNodes`.

Raising it alone would have let viewers take every place, and shut the judges out. So a gateway has twice as many places. We overlooked the same for callers that only ask the time, until `OneTokenCannotTakeThePlacesOfTheOthers` failed.
