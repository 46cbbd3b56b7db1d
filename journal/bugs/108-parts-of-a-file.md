# Compressed files of several parts are read in part

**Found by** a model that went through earlier reports.

**How it showed.** Joined `.tar.gz` files, and bzip2 or lz4 with a damaged or empty part, gave a third of their quotes with exit 0.

**Cause.** libarchive takes a block of zeros for the end of a tar, and anything that it does not recognise for the end of bzip2 or lz4. Its "retry" after a damaged tar header also counted as success.

**Fix.** Joined tars are read on. `Input` hands libarchive the bytes itself, from a pipe too, and fails if any but zeros are left over. "Retry" is an error.

**Test.** `tests/e2e/test_whole_inputs.py`.

**Left.** A valid lz4 file with an empty frame is refused, with advice to unpack it. Reading it needs liblz4 as a dependency.
