# A list's definition was 0 px wide, and the name `..` got a false refusal

**Found by** a model tester of release 0.6.0, in Chromium.

**Cause.** Notices could take the whole strip, and that of unknown symbols never ends. The browser turns `/v1/views/..` into `/v1/` before it sends it.

**Fix.** A list view's definition keeps two fifths of the strip. The editor refuses `.` and `..` with the server's words.

**Cost.** None. **Tests.** `test_a_list_says_what_it_is_and_what_is_not_in_it` and the one before it, in `tests/browser/test_list_editor.py`.
