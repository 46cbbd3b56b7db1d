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
| A restore reports a loss that it repairs | `LossyRestore.NoLossIsReported...` | [The entry](bugs/restore-reports-a-loss-that-it-repairs.md) |
| False events after a long halt | `test_formed_after_a_halt.py` | [The entry](bugs/list-misses-a-formed.md) |
| A site's change leaves no audit line while the main log is away | `test_unaudited_site_change.py` | [The entry](bugs/site-change-without-its-audit-line.md) |
| A plain `up` starts a site that runs apart | `test_site_run_apart.py` | [The entry](bugs/up-forgets-a-site-that-runs-apart.md) |

A branch of 65 commits after `e4327aa1` was lost before it had passed CI. Its fixes were made again from notes, so some of its smaller finds may be open and unlisted.

Every batch of testers found new bugs, and several came with a fix. They were thickest in stated splits, lists of symbols, restores with lost entries, and disks that fail for a while.

## Leads

- A further restore exited with 1 after an earlier one had left quotes out, once. Probably it counted the old `aside-*` files again.
- Two newcomers on a backup from before a plain move of ports may elect a second leader, as in 0.6.0. This is [from reading](bugs/wrong-file-in-a-move.md).
- Just after a restart, `status --expect ready` passed while it said that the loss of a zone would not be survived, once.
- The screen's editor states an emerging list's default flags. Behind nginx, a user with `//` in their name cannot edit a list view. Of two tabs that begin to sign in, the first must do so again.
- By reading, group ids are used again after a restore, so an old alert may open another group.
- `replay --from` took 25 s of processor time where 0.6.0 took 6, in one run.
- A twins' line with no hole was named for 65 s after its site's restore, with a window of 30.
- On four shared cores, the `zones` campaign missed its limit in 9 scenarios where 0.6.0 missed it in 4. The runs were not alike, so a regression is not ruled out.
- The manual gained a row for a site that cannot store its seal, and a wait for three gateways in a star. Both describe what 0.6.0 did too.

## Checks

| Kind | New seeds, about | Code | Failures |
|---|--:|---|---|
| Zones and sieges | 11,400 | Before `325de08e` | 18: two bugs, fixed in `bb1fedcc`, and 16 of [a wrong test](bugs/siege-fills-a-disk-at-boot.md) |
| Zones and sieges | 6,400 | `887812b7` | None |
| Zones and sieges | 1,900 | `301c8308` | None |
| Changes of gateways | 4,200 | `10fc2d56` | Two, from [one bug](bugs/newcomer-takes-replacements-for-a-move.md) |
| Thinning | 1,400 | `10fc2d56` | None |
| Sites | 170 | `325de08e` | None |
| Whole clusters | 68 | `325de08e` | Four from [a wrong test](bugs/grown-test-awaits-another-log.md). In seed 1000053, `FedLists` crashed on its own dangling reference, which is mended. |

A seed takes a core about 3 s with zones and sieges, 25 s with sites and 72 s for whole clusters. So 2,000 each of clusters and sites, which were asked for, were not run.

On `301c8308`, a tester who wrote none of the code repeated its outside check, with 46 faults and two restores, and it passed. So did two upgrades from 0.6.0 with that release's clients running, one of them secured and with a site.
That check has a light load, and leaves out about 45 promises and those of the screen. Another run of it, with six restores, rejected one skip whose reason the final history bore out.
Two testers ran the manual's commands, but for those that build, install or need outside data. The pages that they found wrong are mended.

**Not run on the last code when this was written:** `together`, `arenas`, the drill on a quiet machine, and the package under systemd.
On `e4327aa1` the drill, at a load of 180, kept every promise and missed 14 limits of time. No tester has run the four small fixes of `301c8308`.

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
| `301c8308` | One, from [a fix that was then undone](bugs/restore-reports-a-loss-that-it-repairs.md). |

## Stored formats

| Data | Version |
|---|---|
| Records and checkpoints | 6 |
| The cursor of `feed` | 3 |
| The roster, the cluster file and browser storage | 2 |
| Log files and history files | 1 |

Those who write to the log speak protocol 5.

## What the fixes cost

Each entry names its own cost. On the main path, `301c8308` ran in turn with 0.6.0 on a machine of 32 cores, by the [usual command](figures/baseline.md).
Cells are the median of three runs, with their range, in milliseconds. The digests were equal. The machine's host was busy in half of the runs, hence the wide ranges.

| Job | Build | Groups, p50 | Groups, p99 | Whole, p99 | Acknowledged, p99 | Cores |
|---|---|--:|--:|--:|--:|--:|
| `desk` | 0.6.0 | 11.3 (10.2-15.7) | 14.3 (12.7-22.7) | 40.2 (35.4-50.4) | 8.6 (7.6-10.4) | 2.27 |
| | 0.7.0 | 11.2 (11.0-11.3) | 14.7 (14.1-18.6) | 40.7 (40.3-41.6) | 8.6 (8.1-8.7) | 2.26 |
| `market` | 0.6.0 | 19.9 (17.8-24.9) | 33.0 (31.3-40.8) | 95.8 (80.1-109) | 12.9 (9.9-30.8) | 3.59 |
| | 0.7.0 | 22.3 (18.0-26.2) | 40.9 (25.8-59.2) | 111 (72.3-124) | 25.5 (10.0-25.9) | 3.96 |

The ranges overlap, but `market`'s medians are worse, so a cost there is not ruled out. On a quiet host, the earlier `9c14e7e7` gave a p99 for groups of 13.6 against 13.6 for `desk`, and 27.5 against 26.0 for `market`.
In both comparisons a whole run, with its start and end, took 3 s longer and about 15% more processor time. The cause was not looked for.
