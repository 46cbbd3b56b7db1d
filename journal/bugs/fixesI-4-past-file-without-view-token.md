# Without the view token, a past file of new symbols is refused

**Found by** a model that tested fixes. The guard against [files in the line's past](clients3-9-files-and-their-folder.md) causes it. It is open.

**How it shows.** `feed` sends nothing and names `--from-start`. With the view token it stores the file, and fails for its late quotes.

**Cause.** Only the cluster's last prices tell whether the line has carried those symbols, and the feed token cannot read them.

**Why it stays.** To send the file would let such a producer store a folder's files twice, which cannot be undone. The refusal loses nothing.

**Test.** `tests/bugs/test_feed_token.py`.
