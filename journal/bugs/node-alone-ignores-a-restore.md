# A node that ran alone ignored a restore

**Found by** a model that tested the deployment.

**How it showed.** An empty log was founded, with exit 0. Under the chart no `--data` could work. A restore by root also left files that the service could not read.

**Cause.** `restore` writes `DIR/NAME`, as `up` needs, and such a node keeps its log in `DIR`.

**Fix.** A gateway with no log takes that folder in, also while it runs, and `restore` waits for that. So in a pod it is one `kubectl exec`. An init container would have restored again whenever that pod lost its disk, and fenced the live cluster. Root gives its files to the folder's owner.

**Test.** `tests/operations/test_archive_slips.py`. No real pod was run.
