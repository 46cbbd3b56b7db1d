# Two `--gone`s of three split the log

**Found by** a model that tried the suspects.

**Cause.** Nothing counted the stand-ins that were still empty.

**Fix.** The command refuses to make most seats empty while a gateway runs on from before. A restore at other addresses gives the
same commands, but starts by restarting all, so a restart of that gateway is the way to insist.

**Test.** `test_most_gateways_are_not_given_up_while_the_rest_runs_on`.

**Not done.** Newcomers that start on a backup are not counted. The old gateways keep their folders in any case.
