# A double click on Drop dropped the view

**Found by** a model tester of release 0.6.0, in Chromium.

**Cause.** The same button asks and confirms.

**Fix.** The later clicks of a double click, and a key's repeats, do nothing.

**Cost.** None. **Test.** `test_a_drop_takes_a_second_click_and_leaves_the_view` in `tests/browser/test_list_editor.py`.
