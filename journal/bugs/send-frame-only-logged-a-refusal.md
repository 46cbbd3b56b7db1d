# `send_frame` only logged a quote that the cluster refused

**Found by** a model tester.

**It showed.** A frame's last bar was still forming, so its end lay ahead of the clock. The call returned as usual, though the manual says that it raises.

**Cause.** It returned once the quotes were queued.

**Fix.** If the frame has a time that is yet to come, it waits for the answer to earlier quotes, sends, and waits for its own. It raises `comove.Error` if the count of refusals has risen. The frame's other quotes are stored, and the feed goes on.

**A first attempt** waited in every call. A model tester sent 40,000 steps on each of two lines from one thread. The leader held the first for the second, and after 5 s sealed without it.

[A long frame that ended in the future](long-frame-held-a-second-line.md) still did that.

**Left.** That still happens if such a frame ends in the future, as another tester saw once. Quotes that are refused for another reason, such as a full table of symbols, still show only in the totals and the log. The manual now says so.

**Cost.** Such a call waits for an acknowledgement, also while the gateways are down. A quote that another thread has refused meanwhile counts too.

**Tests.** `test_send_frame_raises_for_its_own_refused_quotes` and the one after it.
