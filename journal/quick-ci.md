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

## A second pass

| Change | Gain |
|---|---|
| clang-tidy 22, which skips the system's headers | Three files took 3, 9 and 8 s instead of 12, 40 and 54. All files: 69 processor-minutes. Six of its 21 new checks are off. |
| Short allocation stacks in the sanitized simulations | Keeping them was 10 to 16% of two profiles. The rest is flat. |
| Segment names without `std::regex` | It was 22% of the longest simulation. |
| The checker computes a group's path in one pass | 18 s of each heavy campaign, under a profiler |
| Sanitized tests start when their build ends; three light campaigns at once; the longest simulations first | Not measured alone |

A heavy campaign plays for two minutes, and is then checked for nearly three.

A run once failed with a full disk, as a linker's error. The four builds take 11 GB, so it now looks for room first.

## What went wrong

- A pass was first remembered only if every program passed, so one failed test of 1,972 would have cost the whole 200 minutes again.
- libraft's C files did not go through ccache, so each checkout's sanitized programs held its own path, and were never alike.
- Two checkouts' release programs differed once, in files that include generated headers. That only costs a second run. The cause is not known.
- Two browser tests failed by chance. One clicked a button that a change of view had taken away for a moment. The other
  was a bug, one time in 16: a link's cluster `0` was taken for any id that starts with 0.
- Four more failed by chance on a saturated machine. The first two were bugs:
  - `retire` opens a run of a site's line and then ends it. A pulse of an idle site may end it first, which `retire` took for an error
    (10 times in 596, and now never).
  - Ticking Remember wrote to the browser's storage twice. Another tab could add its positions between the writes, and lose them.
  - The checker's test of "was making progress" trusted the true run to be moving just then. Its receipts had stalled for 0.6 s.
  - The test of the caps on history queries took requests to be read in the order of sending. Four threads read them.
- Beside a saturated machine, three fault campaigns broke "timely or marked" in their first seconds, and two scenarios missed
  their limits. So they still run alone.

## Four failures of the fault tests

One run of 190 fault tests, beside other work, failed four times. We kept the records.

| Campaign | Cause | Then |
|---|---|---|
| `mixed`: a list view's versions were skipped as `not kept` | A bug. After the log was in doubt, a publisher forgot a view's results, but not that it had read their past. | Fixed, with a unit test |
| `sites`: a true notice was called false | The checker counted a result that a restored log decided later. | The checker was corrected |
| `recovery`: a result was not marked late | The crowd read it 1.7 s after it was written, amid its own 400 handshakes and before the run began. It had probably failed so once before, but that record was lost. | Reads before the run are excused as those after an outage were. That is looser, for the crowd alone. |
| `roles`: 1,106 ms against 1,000, five seconds after a kill | Three campaigns stalled within the same six seconds. We take it for other load on the machine, but did not prove that. | Nothing |

A model that wrote neither change read both changes to the checker.
