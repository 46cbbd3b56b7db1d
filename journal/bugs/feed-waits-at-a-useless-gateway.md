# `feed` waited for its results at a gateway that could not serve them

**Found by** CI, which failed `test_set_back_clocks.py` once.

**How it showed.** The quotes were stored and had their results, but `feed` exited with 1 after 30 s: "results have stood still". The first gateway of the cluster file kept another log.
The test failed only if a second ended between the quote's time and the reading of its file, since `feed` does not wait for a window that is still open.

**Cause.** `ResultWatch` listens to one gateway, and left it only if the link broke. One without a leader, or with another log, answers and sends keepalives, but no results.

**Wrong guess.** That a restart had made the gateways forget their newest result.

**Fix.** It goes on to the next gateway after 2 s without a message, and doubles that time until results advance. The other followers of the log listen to all gateways at once.

**The first try** left after 2 s without progress, whatever was arriving. A tester (a model) showed that on a slow link it then hung up in the middle of the newest results, again and again.

**Cost.** While results stand still for any reason, `feed` makes a few new connections.

**Test.** `test_a_feed_sees_its_results_though_the_first_gateway_keeps_another_log` failed before the fix. `ResultWatch.HearsOutAGatewayWhoseAnswerIsLongOnItsWay` covers the slow link,
and the tester's script, which failed with the first try, passes.
