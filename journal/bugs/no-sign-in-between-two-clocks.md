# With one wrong gateway clock and one gateway down, a restarted publisher signed nobody in

**Found by** a model tester. It was the cost of [the fix for revived access](slow-gateway-clock-revived-access.md).

**How it showed.** One gateway was nine days fast or slow, another was down, and a publisher restarted. It reached the log, but every sign-in got 503. With the fast clock, so did every session.

**Cause.** The publisher knew only that the time lay between the two clocks that it heard. But the gateway with the right clock knew more, as it had heard the third.

**Fix.** A gateway's answer to a probe says whether its clock is within 5 s of the cluster's time, by its own probes alone. Checks of users, and `comove tokens`, narrow their bounds to the clocks that are borne out so.
The bounds still hold the cluster's time, so every rule of the earlier fix stands, and nothing that has ended comes back. If no gateway says so, or two with unlike clocks do, the refusal stays.

It rests on the assumption that some clock of a machine shows each of its pauses, as the bounds of a running publisher do.

**Rejected.** The publisher's own clock as a third: it may share a machine with the wrong gateway. A session from the upper bound: it could outlast its revocation.

**Wrong guess.** That two gateways which restart without the third would still show it. They then have no leader, so nobody signs in anyway.

**Cost.** Two bytes in an answer. In that state, a credential gets 503 in its last 5 s. The ages of results still go by a publisher's own probes.

**Tests.** `Users.AGatewayThatHasHeardTheThirdTellsWhichClockIsRight` and `test_one_wrong_clock_and_one_lost_gateway_stop_no_sign_in`.
