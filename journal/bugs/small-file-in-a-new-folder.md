# A small file in a new folder could be lost by a power cut

**Found by** a model that wrote the shelved work, from reading. No loss was seen.

**Cause.** `write_small_file` synced the file and its folder, but not the folders above one that it had just made. So a new cluster's file or its credentials
could vanish with their folder. A folder that could not be made also gave the library's own exception, which did not name the file.

**Fix.** Each folder that changed is synced, and every failure is an error that names the file.

**Tests.** `SmallFile.EachFolderThatItChangesIsSynced` and `AFolderThatCannotBeMadeIsAnErrorThatNamesTheFile`.

**Cost.** A sync for each new folder.
