# A sound segment with many streams was called damaged

**Found by.** A model, as a tester.

**How it showed.** After 45,000 changes of list views in one segment, gateways reported that segment as damaged, and rewrote it without end.

**Cause.** Each past definition has a stream of its own, and a file's summary lists every stream. The reader refused a summary of over 1 MiB,
to bound what a damaged offset could make it read. The writer had no such bound. History files share the reader.

**Fix.** The reader has no bound. It first reads the block's 12-byte prefix, whose length must agree with the offset, which guards as well.
Bounding the writer was no choice, since 0.6.0 has written such files. The index of keys kept a `std::deque` for each stream, which takes
over 500 bytes for one element, and now keeps a vector.

**The other bounds of readers,** each compared with its writer:

| Bound | Writer |
|---|---|
| A `Hello` of 4 KiB, which holds the roster | **Had none:** each restore added 8 bytes of ancestor, so replicas could not greet after some 400. A lineage now keeps its first and its 127 newest. |
| A packed batch, a part's names, a block of twins' numbers | Bounded by counts whose largest encoding fits. |
| A file's header of 1 KiB | It holds only the cluster's id. |
| The last batch that start-up rewrites | The same constant, and a longer last entry is rewritten whole. |
| Tables, history chunks, checkpoints, the vote | The reader has no bound. |

**Cost.** One more read of 12 bytes for each summary or table. No format changes.

**Tests.** `FilesWithAnyNumberOfStreamsAreReadAsTheyWereWritten` in `tests/unit/log/storage_test.cpp`, and `FitsAHelloAfterAnyNumberOfRestores`
in `roster_test.cpp`.
