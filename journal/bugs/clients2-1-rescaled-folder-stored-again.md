# A folder that gained a split was stored again

**Found by** a model that tested the clients. The new `--jumps rescale` caused it, and it was never released.

**How it showed.** Minute bars were fed each evening. After a split `feed` stored 800 quotes for the folder's 480, with exit 0.

**Cause.** A split rescales all earlier prices, and the bookmark was a digest of those.

**Fix.** Bookmarks are of the prices as they are written.

**Test.** `test_a_folder_that_gains_a_split_is_stored_once`.

**Cost.** With `rescale`, each block is copied once more.
