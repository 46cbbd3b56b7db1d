# `feed_frames` missed a stop if the log level was `warn`

**Found by** a model that tested the clients.

**How it showed.** With `SPDLOG_LEVEL=warn`, `feed_frames` returned normally after SIGTERM, with 117,165 of 6,000,000 quotes stored.

**Cause.** It learnt of the stop from a line that the program logs at the level `info`.

**Fix.** The program that it starts now logs at that level, whatever the caller's environment says.

**Test.** `test_stopped_frames.py`.
