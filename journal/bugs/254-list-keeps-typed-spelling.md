# A list that was made on a page with no result kept its lower case

**Found by** a model tester of release 0.6.0, in Chromium.

It became a view of unknown symbols.

**Cause.** The feed's symbols were read only once a result was on show.

**Fix.** The editor reads them when it opens, and waits for them before it saves.

**Cost.** None. **Test.** `test_a_list_gets_the_feeds_spelling_on_a_page_that_has_no_result` in `tests/browser/test_list_editor.py`.
