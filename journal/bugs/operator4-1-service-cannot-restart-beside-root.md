# After root's `up --only`, the service's `up` could not restart

**Found by** a model that tested the operator's commands.

**How it showed.** The service's user could not read the note that root had left under umask 027, and exited. With the same `--data` it could not open root's lock, took the site for stopped, and found its ports in use.

**Fix.** A note or lock that is closed to this user shows that another runs the site, whose folders would be closed too. The site is left alone. A lock that all could open would let any user keep `up` from starting.

**Test.** `tests/unit/supervisor/host_share_test.cpp`.
