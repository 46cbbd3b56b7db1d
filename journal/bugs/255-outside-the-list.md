# A symbol outside a view's list was said not to have moved

**Found by** a model tester of release 0.6.0, in Chromium.

**Cause.** The API gives one cause for both, and the screen read only that.

**Fix.** The screen goes by the answer's reason, and says "is not in this list". A new cause was rejected, since programs match the one that is documented.

**Cost.** None. **Test.** `test_a_list_says_what_it_is_and_what_is_not_in_it` in `tests/browser/test_list_editor.py`.
