# Substitutes, and adding and draining machines

## The problem

List views moved when a judge was lost, but stripes and whole-market views followed from ranks in the cluster file. After one loss they had one copy
until a person came, and a new address meant editing the file and restarting every machine.

## Choices

Only the chosen ones were built. The others were dropped on paper.

| Question | Chosen | Dropped |
|---|---|---|
| What the log holds | One catalog entry with the difference from the file. A cluster that has lost nothing has none. | A key for every machine and node, seeded from the file, as first designed. Editing the file would then have done nothing, which breaks 0.5.0's procedures. |
| How a substitute knows its stripe | By its name: `correlator-3.7` has the rank of `correlator-3`. One line, and `status` and the correlator needed no more. | A stripe in every node's description, and so in the file. |
| Who decides | A process beside the leading gateway, which `up` runs | The gateway itself: handshakes and memory estimates on the thread that seals. Every agent: across a cut between two zones, each would remove the other's substitutes. |
| How a loss is seen | That process asks for statuses, every 10 s by default | A key that each machine renews, as first designed. Every change to the catalog is kept as long as history. |
| When a team is short | It has fewer members than in the file, or has come down to one zone | A substitute for each lost node. An added machine's judge would not count, so adding one machine and draining another would leave a judge too many. |
| How `up` learns | It reads a file that the agent writes, which also serves a start without the log | Following the catalog itself. It forks, so it may have no threads. |
| Gateways | They stay, and `drain` names the command | Moving them too. That copies the whole log to a disk that nobody has chosen. |
| Publishers | They stay | The certificate names its hosts and its authority's key is gone, so a browser would refuse a new one. |

No promise rests on any of this. The log takes the first result from any judge, and a judge checks each group against its own window.

## Evidence

- `tests/unit/machines` loses up to six machines of 100 random layouts. After each loss every stripe and the judges must be on two machines, and all is undone on their return.
- `tests/sim/cluster/substitutes_test.cpp` takes away both judges and both copies of a stripe, in turn or after a drain, and every version must reach the screens within a second.
  With nobody dialling the substitutes, that check fails. A third scenario has them come and go amid all the other faults, under the checkers of the promises.
  Seeds 100 to 119 pass too.
- `tests/operations/test_substitutes.py` does the same with real processes.

## What went wrong

The simulator passed at once, and both faults were in what it lacks. `up` on an added machine ended after its greeting, which counted the file's nodes there.
And a drain before the first quote waited for ever, since no publisher is ready without a feed. One that is stale itself now waits for nobody.

## Not done

- The gateways bound the instruments by the memory of the file's nodes, and do not count substitutes. A market that grows much while one runs can overfill its machine.
- A substitute's room is not weighed against the list views on its machine, and the correlator that is there already keeps all its threads.
- An added machine gets no searchers, and the number of stripes stays fixed.
- The cost to a version's latency of starting a substitute was not measured.
- No fault campaign lasts long enough to make a substitute, so none has been checked from outside under full load.
