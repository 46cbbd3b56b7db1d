# Positions that were cleared or replaced came back on reload

**Found by.** A model that tested positions.

**How it showed.** With Remember on, Clear left the positions stored. So did a new file that was too
large to store.

**Cause.** A tab recognised its own stored positions by comparing JSON. Reading them moved the key `nets` to the front,
so they passed for another tab's, which are spared.

**Fix.** They are compared field by field.

**Test.** `tests/browser/test_tabs.py`.
