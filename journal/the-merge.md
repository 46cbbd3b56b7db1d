# Bringing the shelved work back

Session 1. All authors, testers and second readers were models.

## The problem

The [shelved work](shelved-work.md) started from 0.6.0, and conflicted with 0.7.0 in 113 files. Its features share the catalog, the API and the format, so it came back whole, as
format 7. Where both sides had fixed one thing, 0.7.0's fix stayed. The fault checker is 0.7.0's, with none of the shelved excuses.

The merge was landed by itself first. The redesigns of input, restores, the archive, rules and Kafka followed in a second run of CI, and each has its own entry.

## What the first runs found

| Failure | Cause |
|---|---|
| Three fuzzers died of an illegal instruction | Highway 1.0 allows AVX-VNNI in its newest AVX-512 target, but only checks for AVX-512 VNNI. Clang used the former, which Zen 4 lacks. GCC's program has none, and a test looks. The code was 0.7.0's too. |
| 12 of 2,300 Python tests timed out or saw stale states at a load of 300 | Starvation. They passed on a quieter machine, unchanged. |
| Builds in the idle class starved the tests | Linux weighs sessions against each other first, so a priority counts only within one. We had guessed that the idle class was enough. |
| A search of events got 503 just after a restart, in one run of five | The shelved test had relied on requests that wait out every 503. It now waits for the first answer after that one restart. The reason in the 503, a lost tail, was false, and is still open. |
| The sanitized simulations did not start | CTest gives a program 5 s to list its tests, and one in the idle class took longer. It now has 900. |
| Five tests failed once the redesigns met | Two took every POST for a change, but one now reads a list. One had a total that did not add up, one passed `--splits` no table, and one a destination with no address. A sixth found a column four pixels too narrow, and the page was mended. |

Reading each other's new code found three more before they landed: a take-over from old folders that hid the archive's later entries, a ticker's daily change read as its price, and a
follower that put every row under its file's name.

## CI

Compilers used to run beside the tests that use real time. Now all four builds and clang-tidy come first. Then those tests have half of the cores to themselves, and a disk in memory,
while the simulations take the other half. Under the sanitizers every tenth simulation of each program runs, and `.ci/run release` runs all.

| Stage, beside other work | Nothing compiled, minutes | All compiled |
|---|--:|--:|
| The release build and quick linters | 3 | 1 |
| clang-tidy and the other three builds | 18 | 2 |
| Tests in real time, and simulations | | 13 |
| Fault campaigns | | 7.5 |

The changes were not timed one by one. The shelved work's Python tests took 4.8 minutes on an idle machine, with a disk in memory, and used 3.8 GB of it.
So the goal of 20 minutes after a change to the server is missed: the last two stages alone take about 14 on an idle machine, and one after the other.

## Names

`roles/gateway` and `input/files` have folders. Classes that ended in `Book` are tables, the log's `Archive` and `History` are `SealedSegments` and `HistoryFiles`, and a feed's `Ledger`
is a `Tally`. The C++ client's `Archive` keeps its name. The manual of 0.7.0 offers it to programs, and they would gain nothing by the break.

## Open, besides the README's known issues

- The readers of files, splits and lists were to end 1,500 lines shorter. They are about 60 longer: 490 went with splits and lists, and schemas added 550.
- No tester who wrote none of it has run the redesigns on real processes. They have had a second reader each.
- `faults/firm` has not run since the merge.
- No test of real processes exports from a running log with unrepaired damage any more. A simulation does.
- `test_a_rule_is_made...` in the browser and `test_retention_at_a_site...` each failed once at a load of about 200, and the causes were not found.
