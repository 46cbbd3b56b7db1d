# A plain `up` also claimed a site that `up --only` ran

**Found by** a model that tested the operator's commands. This covers operator-2 and operator-3.

**How it showed.** After `sites add`, the machine's own `up` either failed on the site's ports, or started its gateways on empty folders.

**Fix.** `up --only` notes its data folder beside the cluster file. A plain `up` leaves a site alone if that is another folder
than its own, or if the site's lock is held.

**Test.** `test_up_restarts_beside_a_site_that_was_added`.

**Not done.** The note is lost if the file's folder is read-only, which is warned of, or is replaced whole.
