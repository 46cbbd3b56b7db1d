# A line was stored twice after two restores

**Found by** a model that tested sites.

**How it showed.** The main log was restored to before a line, a site took the line, and a later backup was restored. The export had each quote twice, and all said that all was well.

**Cause.** Nothing compared a restored log's lines with those of the others.

**Fix.** `restore` asks the other logs, and refuses. If one did not answer, or the loss was accepted, `export quotes` names the line and exits with 1. Dropping one copy is not possible: the second producer may have started from nothing, or sent only newer quotes, and neither log knows which. **Still open:** a main log that has lost all record of a site which is out of reach can give that site's line away. Two tests of `StaleOwners` show that, and are expected to fail.

**Test.** `tests/operations/test_archive_slips.py`.
