# A drill mixed with the real cluster, in three ways

**Found by** a model that tested the operator's commands.

**How it showed.** A site's drill fed the real screens. `archive set` for a drill of the main log moved the real site's archive. A drill at a dead gateway's address took real producers' quotes.

**Cause.** A drill keeps the cluster's id and tokens, and looks like its log's successor.

**Fix.** A site says in its greeting that it is a drill, in a way that older gateways refuse too. Commands for a drill leave real sites alone. Callers follow a drill only if their file lists mostly its gateways, which clients of 0.8.0 do not check. An id of its own would be simpler, but `restore` cannot know that the file which it would rewrite is not the real one. `feed`, `retire` and `split` still go to whichever site the drill's file lists.

**Test.** `tests/operations/test_archive_slips.py`.
