# One role, two worlds

## The problem

The promises are about interleavings: a leader that dies between a seal and its commit, a judge that
wakes from a pause with a second-old proposal, a publisher whose clock jumps while it is cut off. A test
on real processes reaches perhaps one such case in ten seconds and cannot repeat it.

## The choice

A role sees the world only through `Env`: a clock, timers, links that carry whole messages, a flat
folder of files, and lanes for work that blocks. `SystemEnv` is Asio, TLS and POSIX; `sim::Machine` is
an event queue and one seed. The same six role classes, the log and the clients run on both. We fixed
this interface, the message schemas and the cluster description before any role existed, and the first
`comove up` that linked all six served groups without a change to any of them.

Options, all judged on paper:

| Option | Why not |
|---|---|
| Roles that return lists of effects | The purest, but every request with an answer becomes a hand-made state machine. Callbacks with handles that cancel on destruction gave the same determinism. |
| Coroutines on Asio, with a simulated executor | Asio's timers and sockets would have to be replaced anyway, and every role would compile Asio. |
| Simulating below the sockets, by intercepting system calls | It would cover TLS and HTTP too, but real threads make it unrepeatable without a scheduler of our own. |
| Datagrams that are dropped and reordered | We run on TCP, where loss is delay and a break loses a suffix. The gate's rule 2 relies on that order, so simulating datagrams would test a different system. |

What the simulator leaves out is therefore what the real-process tests must cover: TCP itself, TLS, HTTP,
races between a lane and the loop (a lane's job runs in one piece), and the time that computing takes.

## What the checkers do

`tests/sim/cluster` runs 19 or 21 nodes, one to three producers and three screens over 40 instruments,
a 12-step window and two views. The checkers read only what clients sent and saw, and the log as a
client reads it back. The oracle recomputes each window naively, in 512-bit integers.

Each seed runs twice: 30 s of mixed faults, after which the cluster must recover and no promise may have
been broken; and one fault on one machine, half of them in the 50 ms after a window closes, where in
addition no version may be skipped or take over a second. Seven sabotage tests break one promise each
and require its checker to notice.

## What it found

| Seeds | Finding | Fix |
|---|---|---|
| 148, 256, 724 of the first 800 | A leader that is slow but alive (1 to 2 ms a callback) keeps its followers content, and results took 1.0 to 1.7 s. No timeout ever fires. | A leader that reaches a majority much more slowly than another gateway does hands over. |
| 4349, alone of the next 20,400 | A producer whose clock ran 30 s ahead and that heard nothing for 3 s took six refused quotes for stored ones. Receipts listed only the latest 64 ranges of refusals. | Old ranges are joined instead of dropped. |

The second had been written down as a known limit, with the count of refusals still exact. It took the
checker to show that the limit was a broken promise: the producer could not tell which quotes were safe.

Two of 20,000 later seeds failed on rules that asked for more than is promised:

- **113114: "counts 127 late quotes of line-1, which had 0".** They were late, at version 4, and no price moved until version 8. In trading time
  the window began at 8, and the checker counted from there. But that window was not full, and in a file those quotes could have given it earlier
  versions, so naming the line is right. The checker now counts from the start until a window has first filled. After that it counts from the view's
  own oldest version, where it used to allow the longest view's and one more.
- **105761: "never told of the graph".** All three publishers died between a version's groups and its graph, during a backfill. They came back
  exactly 64 results later, so they kept the next version and not that one. The rule looked only at the very next graph, so it had passed every
  longer absence. It now looks at any later graph, and excuses only a result that 64 others have followed, as for `not kept`. The manual had left
  the limit out. Saying `graph_missing` would be false, since the log has the graph, and keeping more only moves the edge. A message of its own
  would be kinder to a screen, which now learns of it only from the next graph; it needs a change to the stream and all three clients.

The first run failed 23 of 208 seeds, and every failure was the checker's: a late quote can create a
version before the simulation's start, and the checker looked results up only from the start.

We expected the whole-cluster runs to find Raft bugs. They found none, because the log's own simulation,
with many more faults a second on far less code, had found them first (see [log.md](log.md)).
