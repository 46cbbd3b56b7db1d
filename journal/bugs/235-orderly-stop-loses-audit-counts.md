# An orderly stop lost the trail's counts

**Found by** a model that tested real processes. 120 of 150 exports and 1 of 40 refusals were left.

**Cause.** Only a timer of one minute wrote the counts. Lines that the log had yet to take went the same way.

**Fix.** A stopping node writes its counts. What the log has not taken by the end goes into a file in its folder, and is sent at the next start, under the same key if it was under way.

**Test.** `Users.AnOrderlyStopLosesNoLineOrCountEvenWithoutTheLog`, and `test_wrong_tokens_and_sessions_are_in_the_trail_whatever_their_path`.

**Cost.** A stop may take up to its limit of a second. A node's folder may have the files `unsent-audit*`.

**Not enough.** Sending alone fails when the whole cluster stops, since the gateways go at the same time.
