# `feed_frames` returned as if all were stored after a signal

**Found by** a model that tested the clients. 0.4.0 has it.

**How it showed.** A job's process group got SIGTERM. The call returned totals with no warning, and a third of the table was not stored.

**Cause.** `feed` exits 0 if all that it sent is stored, and the client hid its note about the rest.

**Fix.** The client raises `Error` on that note. The program's exit code is as documented, and stays.

**Test.** `python/tests/test_stopped_frames.py`. It uses a stand-in for the program. A first test with a real signal passed without the fix, as the program gave up waiting, and a second raced the last quote.

**Second attempt.** With `SPDLOG_LEVEL=warn` the note was not printed, as another model tester found. The client now sets that level for the program, and the test has that case.
