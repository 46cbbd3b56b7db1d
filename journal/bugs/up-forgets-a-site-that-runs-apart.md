# Without its note, a plain `up` starts a site that runs apart

**Open.** A model tried this suspect, which [the earlier fix](operator-2-site-run-apart.md) had left, on real processes with a read-only mount.

**It showed.** `up --only` had its own data folder, and warned that it could not write its note. Both were stopped, and the plain `up` started first.
It ran the site's gateways on empty folders, which said `no log`, and `up --only` failed on their ports. Once the plain one was stopped, the site came back `ready`.

**Why it is not fixed.** The cluster file's folder is all that the two commands share. Two ways were weighed, and neither was built:

- `up --only` could refuse to run without its note. That would stop those who give both the same `--data`, which needs no note.
- A plain `up` could pass over a site for which it has no folder. That would also pass over a gateway that was emptied on purpose.

**Test.** `tests/bugs/test_site_run_apart.py`, which is expected to fail.
