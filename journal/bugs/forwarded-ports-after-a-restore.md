# After a restore, clients left their forwarded ports

**Found by** a model tester of [another fix](restored-log-tells-no-roster.md), which had caused it.

**How it showed.** A client's file listed forwarded ports, and the gateways' own addresses were out of its reach. After a restore in place, `feed` dialled those and stored nothing.

**Cause.** A restored log tells its roster, for callers whose file is from after the backup. Every caller followed it.

**Fix.** A caller passes over a roster in which no gateway has moved, if the address that it dialled is not in that roster. A file from after the backup reaches a seated gateway at that gateway's own address, so it is still corrected.

**Not chosen.** Trying both addresses of each seat in turn. The file's may lead to a gateway of the abandoned history, and a link for the clock could not tell.

**Cost.** Clients of 0.6.0 still follow every roster, so those behind forwarded ports must be upgraded before a restore.

**Test.** `tests/operations/test_forwarded_ports.py`. It fails without the change in C++, and without that in Python.
