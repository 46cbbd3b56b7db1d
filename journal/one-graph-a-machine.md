# One graph for each machine

## The problem

Every searcher, relay and judge held and updated its own matrix: 200 MB a view at 40,000 instruments,
and 1.25 GB at 100,000. Five machines of eight cores have 20 searchers, so the searchers alone held 5 GB
of a budget of 10 for the whole cluster. Each also received, decrypted and applied every update.

## Options

| | |
|---|---|
| A process for each searcher | As before. `experiments/graph_per_process` turns a planned cluster into this. |
| **One searcher node for each machine, with a thread for each searcher** | The node applies an update between two slices of search, when no thread is reading. |
| A matrix in shared memory, written by the relay | Not built. A search must not see its graph change, so the writer either waits for every reader, and one paused process stops the machine, or keeps two copies and still cannot reuse one that a paused reader holds. It would also need a new kind of thing in `Env` and in the simulator. |
| Relays without a matrix | Not built. A relay checks cliques against it, and makes snapshots from it. Without it each searcher that restarted would draw a snapshot from the correlators, which a result does wait for. With one node a machine few relays are left: two on five machines. |

The judge keeps a copy of its own in every option. It must have the graph first, and check against a
matrix that no searcher can have written to.

## Measured

`stress` on five virtual machines of eight cores, with 20 searchers, one run of 40 windows each. The
machines' speed varied from run to run by more than the two designs differ.

| | A process each | One node a machine |
|---|--:|--:|
| Searchers' memory, all machines | 4.6 GB | 1.3 GB |
| Copies of each update that the roots send | 20 | 5 |
| The graph has left the roots, after being held back for 167 ms | 207-221 ms | 174-177 ms |
| The searchers have applied it | 211-227 ms | 179-183 ms |
| Searchers heard | 20 of 20 | 20 of 20 |
| Median time to a screen | 114 ms | 104-120 ms |

## The choice

One node for each machine, once the graphs take more than 16 MB. Below that a copy costs less than the
process around it, and a process for each searcher has one advantage: a fault costs one searcher and
not a machine's. Both are the same code, with a different `searchers` in the cluster file.

The searches stay independent. Each has its own seed and state, and they meet only in the node's
report. Losing the node, or its machine, skips no version, since no result waits for a searcher.

## What went wrong on the way

Judges and relays first held 440 to 720 MB, for a matrix of 200. The dense graphs of a window that is
still filling had taught the allocator to keep large blocks, in each thread's arena. Fixing its two
thresholds brought them to 275 and 325 MB, and the correlators from 430 to 325.
