# `export quotes` cannot pass damage that nobody can repair (open)

**Found by** a model that tested the operator's commands.

**How it shows.** A backup with one bad bit in a sealed segment is restored. Every export then fails at that entry, so the sound
quotes after it cannot be read, those acknowledged later included.

**Cause.** The gateway that has the segment answers with an error. The others name it as keeping more, so their answers are not taken.

**Not tried.** The reader could report such an entry as lost, as it does a gap. But `Archive::unrepaired()` also holds segments whose
peers are merely down, and an export must not skip those and exit with 0. It needs a denial from every voter first.

**Test.** `tests/bugs/test_storage.py`, expected to fail.
