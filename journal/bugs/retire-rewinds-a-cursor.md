# `retire --cursor`, given again, wound a sound cursor back

**Found by** a model tester, on real processes.

**How it showed.** After a lossy restore, `retire nyse --cursor 60` was given twice, and the producer went on in between. It was sent back to 60, and 145 rows became 199 quotes.

**Cause.** Only the empty text was refused for a line whose cursor was not void.

**Fix.** Any text that differs from a stored cursor is refused. The line still ends, and its producer resumes where it was.

**Cost.** The command cannot correct a mistyped cursor either.

**Test.** `test_a_producer_whose_cursor_is_void_is_refused_until_a_person_decides`.
