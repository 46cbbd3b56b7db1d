# A large file that was overwritten while it was read gave parts of both texts

**Found by** a model that tried the suspect. Of 1,500,000 quotes, over 1,400,000 were of the new text, which no pass had checked. It exited with 0.

**Cause.** The second pass was compared with the first only by its first time and its count.

**Fix.** At its end, the file must also still start with the same 64 KiB.

**Test.** `test_a_large_file_may_only_grow_between_its_passes` in `tests/e2e/test_passes.py`.
