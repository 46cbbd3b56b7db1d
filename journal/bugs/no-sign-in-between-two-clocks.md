# With one wrong gateway clock and one gateway down, a restarted publisher signs nobody in

**Open.** It is the cost of [the fix for revived access](slow-gateway-clock-revived-access.md). The refusal now names the clocks, but **no fix was tried** for the refusal itself.

**Found by** a model tester.

**How it shows.** One gateway is nine days fast or slow, another is down, and a publisher restarts. It reaches the log, but every sign-in gets 503. With the fast clock, so does every session. 0.6.0 accepted both.

**Cause.** The publisher knows only that the time lies between the two clocks that it hears, and begins no session that might have ended already (`Registry::with_session`).

**Test.** `test_one_wrong_clock_and_one_lost_gateway_stop_no_sign_in`. It may also pass, since by reading a publisher goes by its own clock until it has heard both.
