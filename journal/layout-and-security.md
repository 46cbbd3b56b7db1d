# Layout and security

Figures are from a 32-core AMD EPYC VM that other jobs kept busy (load 20 to 35), with loopback
aliases standing in for machines. The sizing rules below are reasoned from prototype figures; they
have not been compared against other rules on real machines.

## The cluster file

**Problem.** There is no master, so one file must fix every assignment for up to a thousand machines,
and people must still be able to read and edit it.

| Option | For | Against |
|---|---|---|
| A table for each node | Trivial to parse; explicit names | Six lines a node, so over 6,000 for the largest cluster |
| Only hosts, with the layout recomputed at each start | Shortest | A new version of the layout code would move the gateways of a live log |
| **A table for each run of like nodes** | 1,066 nodes on 1,000 hosts take 289 lines | Names follow from order, so removing a host renames later nodes |

Renaming is harmless for every role but the gateway, whose order is therefore fixed. Runs merge only
if a role has the same ports on every host, so each role gets a block of ports as wide as its largest
count on one machine. 564 nodes on 64 machines use 37 port numbers.

`up` never ignores a flag that disagrees with an existing file. Refusing them all was the first plan,
but "the port is busy; choose another `--port`" must not lead to a second refusal. So `--port` and
`--searchers` rewrite a file that is byte for byte what `up` would write, and the file is first saved
only after its ports have been found free. Settings are refused, because the log holds them.

## Placing roles

Nodes that stand in for each other go on different machines first and the least loaded second. A
test checks 200 seeded mixes of 3 to 1,000 unequal machines for survival of any one loss.

- **Stripes.** In the prototype, a step over 8 M pairs took 4.5 to 12 ms on one core. 25 M pairs would
  take 14 to 38 ms, which is as much of a 100 ms budget as one stage can have.
- **Five gateways from eight machines.** With three, a gateway that restarts while another is down
  stops the log. Five cost two more copies of every quote, which a small cluster cannot spare.
- **Searchers** get their own machines if that leaves them a quarter of the cluster. Otherwise they
  share, in the idle scheduling class. The price showed when the demo was pinned to two cores that
  compilers were also using: 14 of 16 results had heard no searcher, though each came, and on time.
  They have since moved to the batch class (see farm.md).
- **Relays.** The first rule spread relays evenly over the list of searchers. With 500 searchers on 43
  machines, 12 on some and 11 on others, rounding gave one machine two relays and another none.
  Relays are now counted machine by machine.

## Credentials

**Problem.** Anything beyond loopback must be encrypted and authenticated by default, with no
certificate authority to run and one folder to copy.

| Option | Against |
|---|---|
| A certificate for each node, with mutual TLS | A different folder for each machine. Browsers and Python clients would need tokens all the same. |
| TLS with a pre-shared key | Browsers cannot use it. |
| **One certificate for all hosts, and three tokens** | One broken machine exposes the cluster. The certificate grows: 19 KB of PEM for 1,000 names. |

The authority's key is discarded after signing. Traders are asked to make their browsers trust that
authority, and a key that no longer exists cannot sign for their bank. The cost is that a new host
or a renewal needs a new authority, and two rolling restarts.

No switch turns TLS off beyond loopback: the reader refuses the file. That rule covers the metrics
port too, which is why it is a small Beast server and not prometheus-cpp's own. That one has no health
or readiness paths, and answers from other threads, so it would call a stuck node healthy.

## Status blamed the nodes for its own delay

`status` first gave each node one second by the clock, 256 at a time. Against 564 secured nodes, two
runs of three reported about 130 healthy nodes as silent. The cause was the client's side of the
handshakes: each run took 2.2 s, nearly all on its own thread. Patience is now ten checks, each of
which needs a turn of the loop. Five runs of five then heard all 564; the four that were timed took
2.3 to 2.7 s. The simulator's test with 600 nodes had passed throughout, because its handshakes are
free.
