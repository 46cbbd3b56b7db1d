# Valid gzip and zstd files are refused

**Found by** a model that went through earlier reports.

**How it showed.** A gzip header with a checksum across the end of a block was "damaged", and zstd that began with an unusual frame to skip was "not text".

**Cause.** ISA-L fails such a header if it comes in two pieces. Only one of the sixteen such frames was recognised.

**Fix.** A header is joined before it is handed over, and all sixteen are recognised.

**Test.** `test_a_gzip_header_may_lie_across_two_blocks` and `test_zstd_may_start_with_any_frame_to_skip`.
