# A screen that reads at once is called a slow reader

**Found by** a model tester of results.

**How it showed.** Beside 200 others, it lost half of a fed file's versions as `slow reader`.

**Cause.** A screen was blamed for every result that came between two writes, though the publisher takes in many in one turn of its loop.

**Fix.** A stream excuses its screen unless news came while the socket held unsent bytes. The kernel is asked only when a message is still on its way.

**Test.** `Limits.AScreenThatTakesAllItIsSentIsNoSlowReader`.

**Left.** A file can be fed faster than a publisher writes it to 400 connections. A screen that falls over 64 results behind in that way is told `not kept`, and history has them. In the first case it got 1,287 of 3,000.
