# Sending flips, or sending returns

## The problem

Every searcher needs each version's graph. It can be sent the edges that flipped, or the second's
returns, which are far fewer bytes and from which it can compute the graph itself. A prototype on 64
two-core VMs sent 16 KB to all in 6-11 ms, 60 KB in 8-10 ms and 1 MB in 36-62 ms, and correlated 4,000
instruments in 4.5-12 ms. So at the desk tier the choice was open, and a crash, which flips millions
of edges at once, seemed to favour returns.

## What was built

`experiments/send_returns` joins a running cluster and keeps its graph in either way. With
`--way flips` it is a relay's child, as a searcher is. With `--way returns` it follows the log's steps
and runs the correlator's own code on the whole matrix, on one core. It does not search. It takes the
steps straight from a gateway, which flatters it: in a farm they would pass down the tree too.

Both ran at once against one cluster with TLS, and had the same edge count at every version that we
compared. The machine was a 32-core AMD EPYC VM at a load of 55 to 100, so trust the bytes, processor
time and memory, and take the last column as a comparison only. Medians over 11 to 21 versions:

| | | Received | Processor | Peak memory | Processor to join | Graph ready after the close |
|---|---|---|---|---|---|---|
| desk | flips | 47 KB | 1.4 ms | 14 MB | 24 ms | 52 ms |
| | returns | 8.4 KB | 7.8 ms | 90 MB | 205 ms | 24 ms |
| its crash, one version | flips | 956 KB | 3.5 ms | 15 MB | | 45 ms |
| | returns | 13 KB | 7.6 ms | 90 MB | | 18 ms |
| market | flips | 352 KB | 4.6 ms | 36 MB | 109 ms | 69 ms |
| | returns | 25 KB | 64 ms | 626 MB | 1.8 s | 93 ms |
| stress | flips | 1.7 MB | 22 ms | 237 MB | 0.8 s | 0.8 s |
| | returns | 82 KB | 722 ms | 6.5 GB | 27 s | 17 s, and never caught up |

The flips at stress came from four stripes on the same busy machine, which is most of their 0.8 s. On
64 VMs, with as many stripes as `plan` gives, a judge had applied the flips 13 ms after the close at
the desk tier and 23 ms after it at market, and 65 ms after the seal at stress.

## The choice: flips

- **Returns win at the desk tier on bytes, and on a busy machine on time,** because the flips wait for
  a core at a correlator and again at a relay. On machines of their own the flips' 13 ms includes 5 ms
  of grace before the seal, and correlating alone takes 5 to 8 ms. So there is nothing to gain there.
- **Returns do not scale.** Their cost grows with the square of the instruments on every machine, and
  adding machines cannot divide it. At market it is twice the search budget. At stress it is most of
  a core and more memory than a small machine has, for each view.
- **A restart** costs a rebuild of the window and not a snapshot: 9 to 35 times the processor time.
- The judges need correlators anyway, so returns at the desk tier would be a second mechanism.

## Wrong guesses

We expected a crash to be the case against flips. A row goes as a bitmap when that is smaller, so the
desk's 5 M flips are under 1 MB, and the cost was in our own way of applying them
([upper-tiers.md](upper-tiers.md)). At 40,000 instruments a crash is 95 MB for each link, and there
returns would be the cheaper way for that one second.

Not tried: correlating once for each machine on all its cores. It would divide the time by four on
our VMs at best, since a step is bound by memory, and leave the memory as it is.

In short, `build/send_returns --cluster F --way returns` took a sixth to a twentieth of the bytes, for 6 to 33
times the processor time and 6 to 28 times the memory.
