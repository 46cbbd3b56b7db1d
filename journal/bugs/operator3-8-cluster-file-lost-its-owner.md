# A command run by root made the cluster file unreadable for the service

**Found by** a model that tested the operator's commands.

**How it showed.** After `sites add` by root under umask 027, a node that crashed could not read the file, and never came back.

**Cause.** The file was replaced by a new one, with the caller's owner and umask.

**Fix.** A file that is not secret takes the owner and mode of the one that it replaces. A caller who may not give it away leaves it readable for the group, or for all.

**Test.** `tests/unit/cluster/small_file_test.cpp`.
