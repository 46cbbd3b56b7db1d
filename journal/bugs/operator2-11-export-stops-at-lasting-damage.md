# `export quotes` could not pass damage that nobody can repair

**Found by** a model that tested the operator's commands.

**How it showed.** A backup with one bad bit in a sealed segment was restored. Every export then failed at that entry, so the sound
quotes after it could not be read, those acknowledged later included. `replay` blamed retention.

**Cause.** The gateway that had the segment answered with an error, and the others named it as keeping more.

**Fix.** Such an error says where the gateway may read again. The reader goes on from the earliest place that any gateway offers, but only
once every gateway has declined. The export warns, and exits with 1 at its end, since the damage may be a disk that recovers.

**Tests.** `tests/sim/gateway/damaged_export_test.cpp`, and one in `tests/operations/test_lost_entries.py`.

**Cost.** Every export of such a log exits with 1 until retention drops the segment. If a seal is damaged too, less than 64 steps after
the entry, the quotes between them are left out, as nothing names them.

Reporting the entry as lost in the gateway was dropped on paper: it cannot tell peers that are down from peers that have no copy.
