# The state of release 0.7.0

All testers and fixers were models.

## Fixed and open

**Fixed:** bugs 200 to 263, each with its file in [`bugs/`](bugs), and the later finds that have files there without a number.

**Open:** the [README's known issues](../README.md#known-issues). [The table of suspects](suspects-0.7.0.md) says which cannot be fixed, and what was not tried.
These have a fix left to try, as do the other entries that [the index](README.md) marks as open:

| Open bug | Test | Where to start |
|---|---|---|
| `export` prints a very long first step before its names are sure | `SureRecords.InALogThatSeemsSound...` | [The entry](bugs/export-stops-at-lost-seals.md) |
| Three losses on a shelf that `export` misreads | `OnlyCopy.ButItsFirstSegment...` | [The entry](bugs/export-passes-over-the-shelf.md) |
| A restart beside a dead gateway, and a failing disk that has the longest log or has not rejoined | `GateOfFive.IsYetToTakeEntriesFrom...`, `GateOfFive.WaitsForTheDeadOne...` | [The first](bugs/lone-boot-beside-a-full-disk.md), [the second](bugs/siege-fills-a-disk-at-boot.md) |
| A plain `up` starts a site that runs apart | `test_site_run_apart.py` | [The entry](bugs/up-forgets-a-site-that-runs-apart.md) |

A branch of 65 commits after `e4327aa1` was lost before it had passed CI. Its fixes were made again from notes, so some of its smaller finds may be open and unlisted.

Every batch of testers found new bugs, and several came with a fix. They were thickest in stated splits, lists of symbols, restores with lost entries, and disks that fail for a while.

## Leads

- `replay --from` took 25 s of processor time where 0.6.0 took 6, in one run.
- A twins' line with no hole was named for 65 s after its site's restore, with a window of 30.
- On four shared cores, the `zones` campaign missed its limit in 9 scenarios where 0.6.0 missed it in 4. The runs were not alike, so a regression is not ruled out.
- The manual gained a row for a site that cannot store its seal, and a wait for three gateways in a star. Both describe what 0.6.0 did too.

## Checks

These new seeds ran on `10fc2d56`, which lacks the later fixes of restores and failed reads.

| Kind | Seeds, about | Failures |
|---|--:|---|
| Zones | 6,200 | None |
| Changes of gateways | 4,200 | Two, from [one bug](bugs/newcomer-takes-replacements-for-a-move.md) |
| Thinning | 1,400 | None |
| Sites | 60 | None |
| Whole clusters | 20 | Two, from [a wrong test](changed-tests-0.7.0.md) of a far zone |

After the last change of the gate, 300 new seeds passed with zones, sieges and changes. Before the last fixes in their areas, so did 3,800 of restores, 800 of holes and 600 of lines' owners.

A seed takes a core about 1.4 s with zones, 25 s with sites and 72 s for whole clusters.

**Still to run after the last fixes:** 20,000 seeds of the log and 2,000 each of clusters and sites; `together` and `arenas` on a quiet machine; the drill; the outside check;
an upgrade under load; the package and the wheel. A tester ran about 45 of the manual's commands, which is not all of them.
No tester has run the fix of seed 101087, the pruning of twins' ranks, or a change of an unlinked site's gateways.
On `e4327aa1`, three upgrades under load lost nothing. The drill, at a load of 180, kept every promise and missed 14 limits of time. A tester's own checker found no lost quote or wrong group through about 750 faults.

**Failed runs of CI.** Most ran beside other builds and tests, at a load of 200 to over 300.

| Commit | Failures |
|---|---|
| Before `10fc2d56` | Nine. Three were the checker's own, whose falsification relied on a prompt site. Two had not followed a changed message and a new header. One showed [a bug of the screen](bugs/enter-lost-in-the-positions-dialog.md), and one that of changed lists. In two, starved gateways kept changing their leader. |
| `faf782ea` | Three. The checker of list views had not followed the rule of the seal. While gateways were replaced, they stalled for up to 1.5 s at a time, and four versions were skipped. A page never showed "Still prices", which is true for only 5 s in that test: starvation is a guess, and six reruns passed. |
| `8f9da664` | One, which was [a bug of `feed`](bugs/feed-waits-at-a-useless-gateway.md). |
| `30743a77` | One: [the crowd of readers](bugs/crowd-silenced-gateways.md) had been called fixed too soon. |
| A branch that is lost | Four runs. One had a line that was too long, and in one a browser test starved. The third had the failure below and [a wrong test of a crowd](bugs/ci-crowd-connects-after-its-window.md), and the fourth [a wrong check of sites](bugs/checker-overlooked-the-sites-seal.md). |
| `e4327aa1` | One, in `test_fed_lists.py`. It was a bug: `feed` reported that a list view had jumped over versions. |
| `e23a8cb0` | One. A test of Python's subscriber still demanded [graphs out of order](bugs/graphs-out-of-order.md). |

## Stored formats

| Data | Version |
|---|---|
| Records and checkpoints | 6 |
| The cursor of `feed` | 3 |
| The roster, the cluster file and browser storage | 2 |
| Log files and history files | 1 |

Those who write to the log speak protocol 5.

## What the fixes cost

Each entry names its own cost. On the main path, `9c14e7e7` ran in turn with 0.6.0 on an idle machine of 32 cores, by the [usual command](../docs/performance/baseline.md).
Cells are the median of three runs, with their range, in milliseconds. The digests were equal.

| Job | Build | Groups, p50 | Groups, p99 | Whole, p99 | Acknowledged, p99 | Cores |
|---|---|--:|--:|--:|--:|--:|
| `desk` | 0.6.0 | 10.5 (9.6-10.7) | 13.6 (13.0-15.8) | 37.3 (37.1-38.6) | 8.3 (7.8-8.4) | 2.13 |
| | 0.7.0 | 10.6 (10.0-11.9) | 13.6 (13.3-15.5) | 38.3 (34.8-38.9) | 8.1 (7.8-8.2) | 2.20 |
| `market` | 0.6.0 | 18.5 (18.2-19.4) | 26.0 (25.2-30.1) | 80.6 (79.0-81.7) | 10.5 (10.4-12.4) | 3.45 |
| | 0.7.0 | 18.3 (17.2-19.0) | 27.5 (24.7-28.0) | 71.0 (70.9-71.9) | 10.1 (9.8-11.4) | 3.43 |

No time is clearly worse. But a whole run, with its start and end, took 3 s longer and 14% more processor time. The cause was not looked for.
