# Signing out left positions at the host's other publisher

**Found by.** A model that tested positions.

**How it showed.** After a sign-out at one port, the page at the other still had the positions.

**Cause.** Storage belongs to an address with its port, and only the page's own was erased.

**Fix.** No page can reach the other's storage, but they share cookies. A sign-out leaves one with its time, and a page
erases what it stored before that as soon as it loads. `Clear-Site-Data` would need the other publisher to be up, and a
request that any site could make.

**Test.** `tests/browser/test_tabs.py`.

**Cost.** With no tab open there, the data stays in the browser until that address is next opened. It is never shown.
