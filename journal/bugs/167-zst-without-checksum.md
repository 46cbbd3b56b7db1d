# `gen` writes `.zst` with no checksum

**Found by** a model that tried the list of suspects.

**How it showed.** 29 of 100 files with one flipped bit gave other quotes, with exit 0.

**Cause.** libarchive's writer adds none.

**Fix.** The writer calls libzstd itself.

**Test.** `test_a_damaged_zst_file_of_the_generator_gives_no_other_quotes`.
