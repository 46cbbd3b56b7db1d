# Rolling upgrades

## The problem

Each of the last three releases needed a full stop. A program wrote its newest format at once, and gateways
of unlike protocols refused each other. Replicas compute each seal again, so a format is behaviour as well as bytes.

## Choices

| Question | Chosen | Dropped |
|---|---|---|
| Where the active format is | It is that of the newest record. Records and checkpoints had the field already. | A field of its own in the state, which could disagree with them |
| The record that raises it | A change to the catalog's entry `format/active`. Judges and publishers can follow that as they follow views, and it outlives retention. It counts as no bytes, so a full catalog takes it. | A new kind of record, with a field in `Head` and in each follower's greeting |
| Sites | They follow the main log's receipts. One that is cut off, new or restored needs no command. | `finish` at each log in turn, as first designed. It can stop half way. |
| A site ahead of a restored main log | It sends nothing until `finish` is run again. | Sending in the main log's format: its parts are stored already. |
| Who checks the nodes | The command asks every node. The leader then looks at who is connected to it, which covers nodes that no file lists. | Logging each node's formats. A node can go back after any record, so that closes no race either. |
| The race that remains | It is made harmless. Each gateway refuses an older caller from the entry at which it applies the change, on open links too. An older gateway ends before it applies or passes on a newer record. | A second phase that forbids going back |
| A refused program | It ends, with the reason. | Dialling for ever, which looks like a network fault |
| A new log | The main log starts in the newest format. | The oldest, with a `finish` after every `plan` |

Links are wrapped only for callers that are older than the gateway, so a cluster of one release pays nothing for each message.

If most gateways go back in the instant of `finish`, the log stops until one more is upgraded again. Nothing is lost.

## A second format, before there is one

| Option | Cost |
|---|---|
| A macro, and a second build | Minutes of CI, and test code in the sources |
| Hooks that a test fills | Calls in the released program that nothing uses |
| 0.5.0 as the older side | Writing format 4 again, with the code that this release deleted |
| **Two edited copies, linked over the libraries** | Two files and a link. The build fails if an anchor moves. |

The made-up format swaps two fields of the checkpoint, and counts seals into the state. The count is what gives the check its teeth:
a gateway that took the format early is in the same format as the others afterwards, and only the count still differs.

The simulator links the same two files. An older machine there is the newer code with narrower `Cluster::formats`,
so only the tests on processes show that the older code reads what the newer wrote.

The made-up format changes no value of the catalog, no list result and no message. For those there is the rule and the
entry to follow, and the simulator checks that a follower learns of it. The first real change of one needs its own test.

## Runs

The campaign `upgrade` takes 38 s. Its three complete runs, on a busy machine, kept every promise and skipped no version.

| Worst result, ms | First run | Second | Third |
|---|--:|--:|--:|
| Each machine is upgraded | 95 | 80 | 78 |
| The leader's is killed, goes back, and is upgraded again | 347 | 256 | 89 |
| `finish`, and the leader's is killed | 192 | 102 | 108 |

Only the test on processes found that a refused publisher aborted. Its HTTP thread has a loop of its own, and nothing
there caught an error. That thread now hands the error to the node's.
