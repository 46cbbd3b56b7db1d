# Without its note, a plain `up` starts a site that runs apart

**Fixed.** A model tried this suspect, which [the earlier fix](operator-2-site-run-apart.md) had left, on real processes with a read-only mount.

**It showed.** `up --only` had its own data folder, and warned that it could not write its note. Both were stopped, and the plain `up` started first.
It ran the site's gateways on empty folders, which said `no log`, and `up --only` failed on their ports. Once the plain one was stopped, the site came back `ready`.

**Fix.** Session 1. On a machine with other nodes, `up --only` refuses to run if it can keep no note, unless it has the plain one's `--data`, which needs none.

| Option | Why not |
|---|---|
| `sites add` marks the site in the cluster file | It was built, and taken out. Whoever adds a site and restarts the plain `up` got no site, and earlier clients refuse a file with a new key. |
| A plain `up` passes over a site for which it has no folder | That would also pass over a gateway that was emptied on purpose. |

A note that somebody deletes is still lost.

**Test.** `tests/operations/test_site_run_apart.py`.
