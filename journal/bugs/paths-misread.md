# Folders were misread, and differently in archives

**Found by** a model that tested the files of other programs. Partitions by `market` were mixed into one series. A zipped Delta table, or one of its partitions, gave its removed rows. `symbol=XOM` and `part-00000-...` became symbols.

**Cause.** Only Parquet had partitions, and only for a few keys. The rules for hidden and managed folders were in the code that lists folders, which an archive's entries never passed.

**Fix.** `why_left_out` judges every member, and the folders above a given one are looked at too. [A partition is a column](../partitions.md) in every format. A piece or a key gives no symbol.
`XOM.jsonl` gave that whole name as its symbol, and now gives XOM.

**Tests.** `tests/unit/files/partitions_test.cpp`.

**Cost.** Folders with one symbol for the same time need a flag even if they are one series. An archive whose files all lie below a hidden folder must be unpacked.
