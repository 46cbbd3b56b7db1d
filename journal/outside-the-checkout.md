# Release 0.4.0 as a newcomer meets it

## The problem

The tests run in a checkout, on a machine that has every library. A user has neither. And the manual still gave
figures of 0.2.0 for the commands, the demo and the comparison with numpy.

## What was run

We made three Debian 12 roots with `debootstrap`. In one, a fresh clone was built and packaged by the project's scripts,
and ran the demo on two cores. The second got the runtime package alone, which replayed a file. It then got the development
package, the wheel and the client from a git URL, and ran the C++ example, Python's publishing and subscribing, and a round trip
of a DataFrame. The third ran the numpy script, with OpenBLAS. Python's libraries were Debian's, and no root ran systemd.

| Found | Cause | Cure |
|---|---|---|
| `find_package(comove)` failed | A library behind the client had come to link xxHash, and the installed configuration lists its dependencies by hand. | It finds xxHash, and the package depends on it. |
| A traceback, once in six, when a program left `subscribe` after one result | `asyncio.Runner` cancels the tasks that exist when it closes. A link that is cancelled in its handshake starts one more, which then outlived the loop. | The subscriber ends its links first. A publisher that never answers makes the fault certain, and is the test. |

The second showed only as noise in a benchmark's output.

## Old and new figures

Both columns are from shared machines, and not the same one, so only large differences mean anything. The old demo had two
views and the new has three.

| | 0.2.0, at a load of 14 to 35 | 0.4.0, at 34 to 84 |
|---|--:|--:|
| `replay` of 19.2 M quotes, from a file / from the log | 12.6 / 11.3 s | 5.9 / 4.8 s |
| Python's `send` / `send_many` of 2 M quotes | 8.4 / 3.1 s | 5.9 / 3.3 s |
| The demo on two cores, close to screen at p50 | 94 to 103 ms | 139 to 167 ms |
| Its memory | 690 MiB | 950 MiB |
| A second of `desk` on one core, numpy / `replay` | 1,494 / 92 ms, when idle | 1,509 to 1,776 / 79 to 82 ms |

We began to measure the file reader again too, and gave up. At a load of 45 its eight threads read 10 M quotes a second,
half of the old figure, with a tenth more processor time. That measured the other jobs, so the old table stays.

## Two causes that were guessed

**A replay that retention overtakes.** It told this from other failures by a flag around its own handler and a second query
for the start of the log. The gateway knew the cause all along, and put it only into words. Matching those words would have
been the smallest change, and would have broken with the wording. A new field was not needed either: the refusal now keeps
`starts_late_at`, which older readers ignore beside an error. The reader still waits out its patience, since a gateway that is
slow to answer may keep more.

**The names of exported quotes.** `export quotes` kept three booleans, of whose eight combinations four could occur. They are
now the states of `StoredQuotes`. Its table of names remains its own: `LogStepper` has one too, but needs the prices from the
log's origin, and an export must be able to start in the middle.
