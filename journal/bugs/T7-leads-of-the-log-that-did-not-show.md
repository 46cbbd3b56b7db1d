# Leads on the log that showed no bug

**Tried by** a model that fixed the log. Each run had three gateways as processes on one machine, which other work kept at a load of 100 to 200.

| Lead | Run | Result |
|---|---|---|
| A site of 0.4.0 links to a main log of 0.5.0, or the other way round | 40 s of generated quotes at a site. One log was upgraded, both leaders were killed, and then the other was upgraded. Once in each order. | The logs link. All 90,000 acknowledged quotes were exported with a version, and `replay --cluster` checked the seals. Twins and moving lines were not tried. |
| A replacement that follows an election gets no seat | 12 replacements in a row under load, each just after the leader was killed or paused | Each ended well, within 1.2 s. |
| Random faults never mix thinning with changes of members | `LoseNoHistoryWhileMembersChange` does, and `scripts/simulate --thinning` runs it. | It passes. |

## A clock's link knows only its first era

By reading, that is so: it ignores the rosters of an earlier era, and misses a change that a restore undoes. But a restore starts every node again, and a client's clock that loses
its gateways keeps its last offset, so it is wrong only by its own drift. Nothing was changed.

## Not tried

The lead that circles with 262,144 instruments or on saturated links, the changes of leader with no fault at `stress`, and the bound of a second after a leader's death at `stress`
are all about time under overload. On so busy a machine no run could tell them from the machine's own delays. They stay open as leads.

## A false alarm of the simulator

Seed 400054 of `--changes` reported a wrong read. The replica had come back with history up to entry 84, and every other had deleted up to 505 under
its size limit. The read began in that gap and went on after it, as the manual says. The checker knew of no gaps. It now allows one only
under a size limit, and only where the replica has no file for the entry.

A model that checked this change found it too lax: a read from a gap could skip the history after it. It may now skip only to the next history file.
The same model asked that the gap be checked against what the other replicas deleted, and for a sabotage test. 
A third found it still laxer than at first: once any replica had a size limit, a replica could skip whatever it had no history file for. A read may now skip an entry only if the replica has no file for it, another
with a size limit has started after it, and no voter has kept it. `GapSabotage` in `tests/sim/log/history_sabotage_test.cpp` shows both ways in which that bites.
