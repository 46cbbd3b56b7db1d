# Members of a folder or a tar are left out and not counted

**Found by** a model that went through earlier reports.

**How it showed.** A linked folder, a dangling link, a hard link in a tar, an empty `.gz` and a file with zeros in front each lost their quotes, with exit 0 and no word.

**Cause.** `Input` passed over whatever was not a plain file with bytes in it, and had no way to say so. Zeros read as the end of a tar.

**Fix.** Linked folders are followed, once each. Every other member that gives no file is counted, hidden ones included. Text after zeros is an error.

**Test.** `tests/e2e/test_whole_inputs.py`.
