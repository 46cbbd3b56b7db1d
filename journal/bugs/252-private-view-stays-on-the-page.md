# A private view's name stayed on the page

**Found by** a model tester of release 0.6.0, in Chromium.

After a sign-out, the next user saw its name and owner in the address and a notice. After it was unshared, its button and range stayed too.

**Cause.** A sign-out loaded the same address anew, and a view that was refused only got a notice.

**Fix.** The end of a session clears the address. A list view that was known and is then refused gives way to the default view, and its button and alerts go.
The browser's own history still has earlier addresses, which no page can erase.

**Cost.** One whose session ends starts again at the default view. **Test.** `test_nothing_of_a_private_view_stays_on_the_page` in `tests/browser/test_other_addresses.py`.
