# The state of release 0.8.0

Session 4. The developers and testers were models. Times are in milliseconds.

## The goals

These are from [one run each](last-runs-on-machines.md) on 15 shared machines. Those in bold are met.

| From close to screen | Firm: goal | Measured | Broker: goal | Measured |
|---|--:|--:|--:|--:|
| All screens' p99 over 600 windows | 90 | 158 | 250 | 9,916, for one stall; 559 before it and 354 after |
| The slowest view's p99 | 150 | 201 | 500 | 10,415; 748 and 529 |
| A slow machine, over the calm's p99: the leader's; a judge's | 1.35 | **1.18; 1.03** | 1.35 | 4.4; 0.95, of the 354 |
| The worst as a crash enters | 250 | 390 | 750 | 1,984 |
| The worst as a machine is lost or returns; in a crash | 250 | **214**; 733 | 750 | **725**; 3,154 |
| The worst as a zone is; with another 70 ms away | 1,000 | **304; 760** | 1,000 | 2,794; skipped |
| An alert's p99 | 250 | 627 | 1,000 | 11,823 with the stall |
| The worst alert in a failover | 3,000 | **2,977** | 5,000 | 10,519 |
| An acknowledgement's p99, with the faults | 40 | 207 | 40 | 9,017 |
| Results that never came | 0 | **0** | 0 | 5,366 of 17 million |

A crash's leaving was not measured on machines, nor was the groups' quality. In the version in which a crash enters 40,000 instruments or more, the groups [have about 95%](late-judges.md) of the best size found, where 98% is asked.
We do not know the largest share of the broker that meets every goal. A quarter of it had a calm p99 of 146 on 16 cores, for 15 windows.

| [On 32 cores](baseline-0.8.0.md), p99 | Goal | 0.7.0 | 0.8.0 |
|---|--:|--:|--:|
| `desk` | 6 | 16 | 11 |
| 1,000 list views | 40 | 201 | 51 |
| A crash at 40,000: groups; acknowledgements | 150; 30 | 428; 59 | 260; **19** |

`desk` takes 1.7 GB where 0.7.0 took 1.2, and we do not know why.

## Open bugs

The [README](../README.md#known-issues) has five, each with a test that is expected to fail. These have no test:

- The broker's stall, if it was the cluster's.
- Three of 14,277 results in [the outside check](outside-check-of-0.8.md) were read late with no mark. Two were probably the recorder's fault, and one was not traced.
- By reading only: a book can be called lost if every gateway has a damaged segment just before its entry. A caller that trades a book in every batch may starve its own `put` of it. A batch that is given up within a second can still land after a later `put`.
- Blemishes: `feed` says "0%" throughout a small file, a list view that is made again briefly says "no new version", messages say "1 positions", and the dialog of columns shifts once if it opens before the symbols have come.

In the tests, the simulator's audit of alerts ignores `ended`, and the story `moves` needs an odd seed.

## Untried leads

- Quotes cost the leader's loop about 45 ns each, and could be taken on another thread. Bulk reads can land on the leader, and the publishers' index fetches every symbol to learn the log's place.
- Results could [pass the leader by](leader-or-quorum.md).
- A hand-over can go to a machine that is itself slow, and at the broker's load each change of leader costs seconds.
- A crash's first version takes a judge about 1,000 ms at 100,000 instruments. Correlators could renew their cells in 16 bits, and share one product between the plain and neutral views.
- Ranking 1,000 books in the past reads its window from the log, and takes 900 to 1,500 ms. Ranking 20,000 takes 4.5 s. The report and `lasts=true` run on the rules' thread.
- A backfill makes 90 versions a second, for a goal of 300. Screens reconnect in 1.6 times the handshakes' floor, for a goal of 1.5.
- The readers of files were to lose 1,500 lines, and lost none.

## Stored formats

| Data | Version | Also read |
|---|---|---|
| Records and checkpoints, with the catalog's values and list results | 7 | 1 to 6 |
| The rules of a step's windows | 2 | 0 and 1 |
| Log files; history files; the archive and backups | 1 | |
| Roster | 2 | 1 |
| Cursors of files | 3 | 1 and 2 |
| Cursors of the generator | 1 | |
| Cluster file | 1, or 2 with sites | |
| Browser storage | 2 | 1 |
| A publisher's index, which can be made again | 2 | |
| Schemas, Kafka's cursors, and the file of `watch --position` | Their first, with no number | |

`tests/operations/released` has data of every release, this one included.
