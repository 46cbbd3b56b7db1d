# A quick CI

## The problem

CI took 44 minutes, one stage after another, and every run began in a new folder where ccache found nothing.
Work was lost to it twice: a failure in the last stage left no time for another try.

## Compiling

A cold release build of the program took 41 processor-minutes for about 380 files. Five files, in seconds of
processor time each:

| | `repair` | `leader` | `result_book` | `export` | a simulator test |
|---|--:|--:|--:|--:|--:|
| GCC `-O2` | 10.2 | 15.5 | 6.4 | 18.8 | 20.7 |
| with precompiled headers | 7.5 | 10.4 | 4.2 | 13.3 | 13.6 |
| GCC `-O1`, precompiled | 6.4 | 9.6 | 4.1 | 12.6 | 14.7 |
| Clang `-O1`, precompiled | 6.0 | 9.2 | 3.1 | 13.4 | 13.9 |
| Clang `-O0`, precompiled | 3.2 | 5.8 | 2.6 | 6.5 | 9.3 |
| GCC with sanitizers | 18.6 | 26.2 | 9.1 | 33.0 | 34.5 |
| Clang with sanitizers, precompiled | 10.7 | 16.2 | 4.8 | 22.0 | 23.6 |

The first guess was that parsing dominates, and that a lower level of optimisation or another compiler would do the
rest. Neither held: most of the time was in generating code. The objects' symbols showed why. 3.2 MB of their 17 MB
was fmt's formatter, which version 9 leaves a template, so each file that logs compiled all of it. One
`extern template` ends that. With it and the precompiled headers, the program takes about 23 processor-minutes.

CLI11 is another 3.1 MB. Debian's 2.1 has no compiled form, and joining the commands into one file would make
their private names clash, so that stays. Sanitizers at `-O0` compile in a quarter of the time. They were not
taken, since the sanitized simulations are the larger cost, and would be unoptimised.

Precompiled headers need the same flags everywhere, so programs get `-fPIC` too. A second checkout then had 90 hits
in 90 compilations. The engine gets none: GCC crashed on `fit.cpp`, whose `-O3` differed from the header's `-O1`.

## Not running things twice

- **clang-tidy** is remembered by its version, its settings, the flags and the content of each included file. A
  remembered file takes 0.4 s instead of 10 to 19.
- **Simulations** are remembered by the content of the program and its libraries. They read no clock, file or
  network, so a second run of the same bytes can show nothing new. No test that uses real time is remembered.

## Order

Quick linters run beside the release build. Then the tests in real time run beside all that no clock watches, which
gets the idle scheduling class: clang-tidy, the other builds and the simulations. The fault tests come last, alone.

The Python tests add up to 3,500 s, most of it waiting. On 16 workers they still took 534 s, because one file of
422 s began late. The slow folders now go first, and the two longest files are split. Each worker has a network
namespace, so that fixed ports cannot collide.

## What it came to

With nearly everything compiled and most simulations remembered, a run reached the fault tests after 14 minutes, while
other builds shared the machine. The Python tests took 6 minutes of that. So the goal of 15 minutes in all is not met:
the Python and the fault tests alone pass it. A change to the log, the gateways or a proto costs much more:

| Part | Processor-minutes, roughly |
|---|--:|
| The sanitized simulations | 200 |
| clang-tidy, all files | 200 |
| The sanitized build | 130 |
| The Python tests | 80 |
| The other builds and simulations | 150 |

Untried: running the light fault campaigns beside the Python tests, and finding where the sanitized simulations spend their time.

## What went wrong

- A pass was first remembered only if every program passed, so one failed test of 1,972 would have cost the whole 200 minutes again.
- libraft's C files did not go through ccache, so each checkout's sanitized programs held its own path, and were never alike.
- Two checkouts' release programs differed once, in files that include generated headers. That only costs a second run. The cause is not known.
- Two browser tests failed by chance. One clicked a button that a change of view had taken away for a moment. The other
  was a bug, one time in 16: a link's cluster `0` was taken for any id that starts with 0.
- Beside a saturated machine, three fault campaigns broke "timely or marked" in their first seconds, and two scenarios missed
  their limits. So they still run alone.
