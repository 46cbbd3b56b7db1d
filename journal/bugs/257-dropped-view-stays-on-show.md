# The groups of a view that had just been dropped stayed on show

**Found by** a model tester of release 0.6.0, in Chromium.

**Cause.** The screen looked the view up among those it knew. If the stream told of the drop before the answer came, it was no longer there.

**Fix.** It compares the view's id with the place on show.

**Cost.** None. **Test.** `test_a_drop_takes_a_second_click_and_leaves_the_view` in `tests/browser/test_list_editor.py`. It holds the answer back.
