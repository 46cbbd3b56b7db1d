# A judge says `ready` before it has its window

**Found by** a model tester of load.

**How it showed.** After a night in trading time, a rolling restart that waited for `ready` left no judge with a window.

**Cause.** The status looked only at links, and at views that the judge had already.

**Fix.** It says `catching up` while the log has steps and its tape is not filled.

**Test.** `Judges.OneThatHasNoWindowYetIsNotReady`.
