# Rules that were behind stayed behind

**Found by** a tester (a model), on 15 machines.

**How it showed.** In one run alerts came 71 s late, and 135 rules had `book unreadable`. Its records were not kept. On one starved machine with 20,000 books, a publisher still spent half of its thread on beginning books' series, minutes after its last rule was made.

**Cause.** By the code, two things fed a lag. That they were the causes in that run is inferred: a publisher keeps 64 versions, which fits the 71 s.

- A checker that is 64 behind loses each version's returns while it works on that, and skips the remaining rules. A book's series was dropped at any version that did not use it. So every series began anew every second, at 300 times the cost of a step.
- A publisher forgot a book's former entries after 20 s. A checker that was further behind had to read them from the log for each version, behind any ranking. One failed read cuts every rule's wait to 2 s, and then its book is `unreadable`.

**Fix.** A series outlasts 64 steps without use. Former entries stay for up to 90 s while a rule holds an earlier revision of their book. Reads [take turns](../readers-and-followers.md#rankings) with a ranking's.

**Cost.** Memory, and only while a rule is behind or interrupted.

**Tests.** `ABooksSeries.OutlastsVersionsThatAreSkipped` and `FormerBooks.ThatARuleHasYetToComeToAreNotReadFromTheLog`. The starved run was not repeated.
