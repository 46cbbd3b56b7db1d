# An outage emptied the gateway that keeps every quote

**Found by.** A model that tested the log.

**How it showed.** A gateway with no limit was down while the others thinned past its end. On its return it
deleted every segment, and 1,000 of 1,000 acknowledged quotes were gone.

**Cause.** Starting afresh after the leader's oldest entry removed all segments, whatever this gateway's
limits were.

**Fix.** They are renamed to `earlier-*` and go on the `Shelf`, with the committed entries of the open
segment. Entries whose fate nobody can tell any more are set aside. Raft never sees the shelf. `export quotes`
reads it and warns of the gap, the history is made from it, and only the gateway's own limits, or a whole copy
in its own segments, remove a file.

**Test.** The first four in `tests/sim/log/only_copy_test.cpp`, one of which cuts the power before each disk
call.

**Cost.** Starting afresh writes up to one segment, where it used to free the disk.

**Also.** A hole inside the archive was considered and dropped: the history must lie before the archive, and a
leader must be able to ship all of its archive. Quotes that the others thinned during the outage are gone
under their limits.
