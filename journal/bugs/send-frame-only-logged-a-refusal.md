# `send_frame` only logged a quote that the cluster refused

**Found by** a model tester.

**It showed.** A frame's last bar was still forming, so its end lay ahead of the clock. The call returned as usual, though the manual says that it raises.

**Cause.** It returned once the quotes were queued.

**Fix.** It waits for the answer to earlier quotes, sends, and waits for its own. It raises `comove.Error` if the count of refusals has risen. The frame's other quotes are stored, and the feed goes on.

**Cost.** Each call waits for an acknowledgement, also while the gateways are down. A quote that another thread has refused meanwhile counts too.

**Test.** `test_send_frame_raises_for_its_own_refused_quotes`.
