# A restarted gateway stayed `copying history` while another was down

- **Found by** a tester (a model) of the fixes for bugs 10 and 11, which caused it.
- **Showed:** five gateways with `retention_bytes`, one down. Each that restarted never became ready, and `status` said
  that the cluster could not take quotes.
- **Cause:** how far its own limit had deleted was only in memory. After a restart it took all that for missing, and
  waited for the absent voter to deny having it.
- **Fix:** the file `retained` (`StartRecord`) holds that, where retention left the start of the log, and before which entry
  every voter has denied having history. It names the limits, so looser ones still fetch the rest.
- **Tests:** `OnlyCopy.ARestartDoesNotWaitForWhatALimitHasDeleted`, `OnlyCopy.WhatALimitHasDeletedIsFetchedAgainOnlyOnceItIsLoosened`.
- **Cost:** one small synced write for each file that retention drops. It follows the deletion, as a full disk must not stop
  that. A crash between the two, or a first start on data of 0.4.0, still needs every voter's answer once.
