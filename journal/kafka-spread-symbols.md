# A symbol whose venues lie in several partitions

## The problem

Each partition is read by itself, with its own book of venues and sides. If a symbol's messages are spread, its best bid and offer are made of a part of them, and [never existed](bugs/kafka-venues-joined-in-part.md).

## Options

| Option | For | Against |
|---|---|---|
| One book for the topic | Any topic can be read | Partitions must be merged by time, and a quiet one leaves the order open. A restart would have to repeat that order, from cursors that are stored apart. |
| Refuse venues in a topic of several partitions | Simple | It refuses topics that are keyed by symbol, which were right. |
| Stop when a symbol is seen in a second partition | No waiting | One partition's backlog is stored first, false prices and all. |
| **The same, with backlogs read abreast** | Nothing false is stored | Partitions wait for the slowest. |

Only the last was built. A partition notes its rows, and stores them once each other one has reached their time or its own end. The slowest never waits, so they cannot all wait.
A live partition is at its end, so live quotes do not wait, and a broker that fails holds up no other partition. A message that is still in flight is not waited for: that is as if its venue were a few milliseconds late.

A symbol with one venue and whole quotes may lie anywhere, since each of its rows stands alone. Nothing is carried over four hours of silence, so partitions can be added overnight.
Within a day the new partition lacks the earlier quotes, which is a loss, so it takes `--skip-lost`.

## Cost

Three runs of each, in turn, against the mock on a machine that was several times overloaded. They include the relay's other fixes. The time is until the process falls idle.

| Backlog | 0.8.0 | Now |
|---|--:|--:|
| 100 messages: processor time | 0.05 to 0.06 s | 0.06 to 0.07 s |
| 480,000 in 12 partitions: time | 0.9 to 1.3 s | 1.2 to 1.3 s |
| Processor time | 2.1 to 2.6 s | 2.6 to 2.9 s |
| The same with three venues: time | 1.1 to 1.3 s | 1.6 to 1.8 s |
| Processor time | 2.4 to 3.2 s | 2.9 to 3.1 s |

A profile without venues had 8% more samples than 0.8.0's. Half of those were in the parser of rows.
