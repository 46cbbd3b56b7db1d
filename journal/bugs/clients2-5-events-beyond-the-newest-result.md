# A request for events that ends after the newest result killed a publisher

**Found by** a model tester of the clients, and at the same time by reading the code.

**How it showed.** In trading time, `fetch_events` for today crashed each publisher that it asked.

**Cause.** A regression of [the first fix for nights](067-nights-use-up-events.md). Such a range is read from the log, and so has no events yet. The results before it were taken from the publisher's own outlines, which had dropped their members.

**Fix.** Those are read from the log too.

**Test.** `test_a_closed_market_that_is_still_quoted_changes_no_event`.
