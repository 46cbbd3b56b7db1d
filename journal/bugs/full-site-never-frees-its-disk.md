# A site whose disks had filled never freed them

**Found by.** A model, as a tester.

**How it showed.** The main log was away until a site's disks were full. It returned and took everything, but the site stayed at `disk error`.

**Cause.** Retention obeys the marks of the newest checkpoint, and a checkpoint was made only after a new entry. A site's mark also moves when
the main log acknowledges, and a full disk stores no entry.

**Fix.** A site's gateway saves a checkpoint when that mark has moved, and the log takes new marks for the same entry. They need not reach the
disk: the older ones keep more, and are replaced soon after a restart. The other marks move only with entries.

**Cost.** At most one more checkpoint in memory when a site falls idle.

**Test.** `tests/sim/sites/full_site_test.cpp`.
