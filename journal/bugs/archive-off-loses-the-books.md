# `archive off` just after a restore lost the books

**Found by** a model that tested the operator's commands.

**How it showed.** Every book got 503 for good.

**Cause.** The books were only in the archive until they were logged again, a minute later.

**Fix.** The leader logs them again at once, each gateway says whether it has them, and the command waits for most. That was not enough: the book was on every disk, and still got 503. Its request also waited for the newest window, which had gone with the archive. It no longer waits once the gateways have said that none has those steps. Our first test had no quotes, and so missed that.

**Test.** `tests/operations/test_archive_slips.py`.
