# Sites

These figures are from six AMD EPYC VMs of 8 cores, with TLS on every link and the logs on disk. Their traffic goes through tunnels with a
round trip of 1 to 2 ms. Six machines are too few to give each site its own, so each section says what was shared.

`bench/sites` runs one machine's share of a trial, and `bench/sites/summary.py` sums them up. To run the trials on one machine of 32 cores:

```sh
python3 bench/sites/local.py --data /dev/shm        # all trials; or name some, as in the tables
```

## Rate

The target is 30 million quotes a second on four sites, acknowledged at p99 20 ms. **The rate is met, and the p99 is missed.** The market is `world`, with
100,000 instruments at skewed rates, on three lines for each site. Only gateways run. Each trial ran twice for 24 s, and a cell with two figures has both runs.

The first and third site are on three machines, and the second, the fourth and the main log on the other three. A site's producers are on the three that it does not use.

| Trial | Offered and taken, M/s | Acknowledged, ms: p50 at the worst line | p99 at the best line | p99 at the worst line | Cores of a site's three gateways |
|---|--:|--:|--:|--:|--:|
| `none`: no site | 7.5 | 6.8, 8.3 | 10, 161 | 11, **176** | 3.3 to 3.9 for the main log |
| `one` | 7.5 | 8.9, 6.6 | 132, 15 | **149, 30** | 3.7 |
| `two` | 15 | 9.0, 8.1 | 14, 12 | **93, 243** | 3.7 to 4.3 |
| `four` | 30 | 13, 12 | 24, 16 | **260, 243** | 2.9 to 3.7 |

In every run with sites, the last version that we replayed from the main log had no late quote, and the digest that the same market has as one file at 7.5 million a second.

- **The tail follows the network.** In the second runs, small UDP packets went between all machines 100 times a second. Their worst round trip
  was 103 ms in `one`, and 195 to 297 ms in the others, `none` included. No machine stood still for 20 ms, and logs in memory left the tail as it was. We cannot tell whether
  our own traffic sets those stalls off. On one machine's loopback, `one` had a p99 of 19 ms.
- **Growth at the limit is not shown.** A site costs no more cores beside three others than alone. But offered 24 million, one site took 19, and offered 48, two took only 22.
  No machine used more than 5 of its 8 cores, so the tunnels were the likely limit. The target of 85% of linear growth needs a machine for each gateway, and a real network.
- **Past its limit a site holds its producers back,** and reads from them in turn. No gateway grew beyond 440 MB, and the backlog was acknowledged once the offer ended.

## Distance and faults

Three sites take `market`, with 12,000 instruments and a million quotes a second, and all roles run. Each row is from one run. Times are in milliseconds from
a window's close, as the median and the worst.

| Trial | Versions | Sealed | Groups at a screen | Acknowledged at each site, p99 |
|---|--:|---|---|---|
| `near`: no distance | 40 | 6 / 7 | 32 / 41 | 6.7, 6.6, 4.4 |
| `distance`: round trips of 0, 80 and 200 ms | 40 | 102 / 105 | 127 / 135 | 6.5, 6.3, 4.0 |
| `cut`: before and after it | 55 | 6 / 8 | 30 / 36 | 9.8, 6.1, 4.1 for the whole run |
| `cut`: the first version without the site | 1 | 554 | 578 | |
| `cut`: the rest of that minute | 59 | 6 / 10 | 29 / 35 | |
| `strikes`: a site's leader killed or paused just after a close, 12 times | 55 | 8 / 35 | 38 / 65 | 9.9, 9.3, 8.8 |
| A leader's machine cut off by a firewall rule just after a close, 9 times | 41 | 8 / **129** | 40 / **158** | 17, 19, 19 |

In the first three trials one site shares the main log's machines, and each of the others has its three gateways on one machine. In the last two, the three sites share three machines.
No version was skipped. Every digest at the screen equalled that of the same market as one file, but for those of `cut` from the cut onwards, which lack a site's prices.

- **Distance costs its one-way delay.** Groups came at most 35 ms after that delay, against a target of 100. The distant clocks were not corrected during that run, so allow a few milliseconds.
- **A site that is cut off** went on acknowledging. All 60 versions named its line, and it rejoined by itself. The first version
  waits up to a second if the cut comes just at a close.
- **A killed or paused leader** delayed groups by at most 27 ms, against a target of 60.
- **A machine that is cut off** missed that target in three strikes of nine, with seals at 90, 117 and 129 ms. Each cut took a gateway from all three sites, so a version waited for the slowest of up to
  three elections, which took 22 to 73 ms. We did not trace the rest of that time.

## What a site costs

| | `desk`: 4,000 instruments, 0.3 M/s | | `world`: 100,000, 7.5 M/s | |
|---|--:|--:|--:|--:|
| | No site | One | No site | One |
| Close to the main log's seal, mean ms | 0.4 | 4.3 | 1.2, 11 | 70, 41 |
| Sent to the main log by all three gateways, MB/s | | 0.11 | | 1.8, 2.9 |
| Written by each gateway that stores quotes, MB/s | 2.05 | 2.09 | 48 | 49 |
| Written by each gateway of the main log, MB/s | | 0.04 | | 1.1 |
| Cores of the main log's three gateways | | 0.14 | | 0.3 |

The figures for `desk` are from one loaded machine, with the logs in memory.

A price takes 9 to 10 bytes with its symbol, and crosses up to three times. At `world` that is a sixteenth of the quotes' stored bytes. Of the added time there,
some 15 ms go to the site's seal and commit, and 20 to 25 to the main log's leader, which unpacks, looks up and books 100,000 prices on its loop. The main log's share does not grow with the rate of quotes.

A cluster with no site sends and stores no more than before, and its leader does no further work for each quote.
