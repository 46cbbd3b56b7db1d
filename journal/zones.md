# Zones

## The problem

Given five hosts in three data centres, `plan` put both judges in one and both correlators in another, and said nothing.
With both judges gone and no quotes coming, `status` exited with 0. A screen took the next two publishers of the file, which
were usually in one place.

## Choices

| Question | Chosen | Dropped |
|---|---|---|
| Where the file says it | One `[[zones]]` table for each zone, with its hosts | A key in each `[[nodes]]` table: one host could then be in two zones, and `gateways replace` rewrites those tables. |
| Placement | The old rule with one more term in front: the fewest of this role in the zone. The machines are first put in turns by zone, so the largest few, which are kept for the path of a version, span the zones. | A solver. Without zones the new term is the same everywhere, so those layouts are as they were. |
| Zone or machine first | Zone. With 1 + 1 + 3 machines, five gateways go 2 + 2 + 1 and two share a machine. | Machine first gives 1 + 1 + 3, which survives any two machines but not a zone. |
| Any two machines | A third judge and publisher, and a third copy of each stripe if every correlator then has a machine | Always three copies: half as much work again on machines that already have several stripes. |
| What is survived | Computed from the nodes that are up, by one function for `plan` and `status`. A test compares it with trying every pair of machines and every zone, on 200 random layouts. | A promise that follows from the planner's rules. It would be false for an edited file, and after the first loss. |
| A host in no zone | `plan` refuses it. In a file it is taken to go with any zone, and `status` names it. | Refusing the file would stop `gateways replace` in the middle of an outage. |
| The lead | No new code. A leader already hands over to a peer that reaches a majority far sooner. | Preferring zones by name: the file does not know the distances. |
| Clients | A link passes over the publishers in the other link's zone, until all the rest have failed it in a row | Ordering the list by zone. It holds for the first choice, and not after a move. |

## Delays without netem

This kernel has no netem. The relays of `bench/sites` end each connection themselves and need other addresses in the file.
So `tests/faults/wan.py` gives each machine a TUN device, routes the other zones' hosts through it, and holds each packet
back in one process. On a loaded machine a refused connection took 3.5 to 7.8 ms across zones, and 71 to 73 ms to the far one.

## State

The unit tests, the model, `tests/operations/test_zones.py`, the 60 cases of `sim/cluster/zones_test.cpp` and all of `sim_log_test` pass.
[Excusing absent gateways](excused-gateways.md#evidence) has the evidence for that rule. 1,000 new seeds were run, of the 20,000 that were wanted.

**The campaign `zones` passed in its one run with processor time to spare.** Its scenarios take 105 s, and those of `roles` 110 s. No version was skipped.

| Fault | Worst groups, ms | Worst receipt, ms |
|---|---|---|
| Each zone lost, and back | 77 to 101 | 105 to 220 |
| Each pair cut apart, both ways or one | 64 to 183 | 19 to 129 |
| A restart beside a lost zone of one gateway, and of two | 75, 353 | 147, 304 |
| A return on empty disks, and on old ones | 97, 74 | 133, 84 |
| The leader's zone moves 70 ms away | 179 | 115 |

Three earlier runs kept every promise, but 2, 2 and 6 of the 14 scenarios missed the limit of a second, and the third skipped four versions. The misses came mostly
as a zone returned, so the recall was suspected. But those runs had the lowest priority, on 32 cores at a load of up to 80, and a return starts many processes at once.
At a load of 270 the carrier of packets had 1.2 s of a core, and waited for 58 s. It now runs ahead of the nodes, which alone did not help. The run that passed had
the same program as the last two, and priority over the machine's other work.

The campaign has a light load, so it says nothing of a zone that is lost in a crash of 40,000 instruments.
