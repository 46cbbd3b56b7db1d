# A file that a folder holds twice was stored twice

**Found by** a model that tested release 0.6.0 on real processes.

**How it showed.** A folder with `latest.csv`, a link to its newest file, stored that file's rows twice.

**Cause.** The walk knew folders again, but not files. Hard links, copies, `a.csv.gz` beside `a.csv`, and an archive beside its unpacked files did the same.

**Fix.** `Copies` compares the members that begin with the same quote. If one is the start of the other, those lines are read once, and the report says so. A symbolic link to a file of the same folder is left out, since its name may give a false symbol or date.

**Cost.** Each member's first block is hashed if it is the whole file. Only members that begin alike are read twice. A folder that 0.6.0 stored with such a repeat no longer matches its bookmark, and needs `--after stored` once.

**Test.** `tests/unit/files/copies_test.cpp`, and `test_a_file_that_a_folder_holds_twice_is_stored_once` in `tests/e2e/test_owed_rows.py`.

**Tried and dropped.** Comparing inodes. It misses copies, and would drop one of two symbols' files that a deduplicating store has linked for having the same text.
