# What the first bugs of 0.9.0 taught, and what is left

Session 1 of the bug round. All fixers and testers were models.

## How it went

Three testers worked on 0.8.0 for 35 to 45 minutes each, and found 26 bugs that were not on record. Seven fixers took the known ones beside them.
Seven further testers then had 10 to 25 minutes each with the fixes, and made over 50 finds. About half were regressions that the fixes had caused, and those were mended or undone.
So a first fix was right far less often than its own tests said. Three more testers took the fixes that followed, and made 14 finds, ten of them regressions. The last three of those to be mended have had no tester.

| Habit | Example |
|---|---|
| A rule that lists words is wrong both ways. | Units and shorts in [files of positions](bugs/unit-in-a-heading-ignored.md) took three tries. |
| What is read once goes stale. | [Aliases](bugs/one-refused-trade-stopped-all.md) in `books follow`; a drill's [cluster file](bugs/drill-mixes-with-the-real-cluster.md) |
| A new test can pass while the script that found the bug still shows it. | [A site's step](bugs/site-with-another-step.md) |

## Tests that failed by chance

| Test | Cause | Done |
|---|---|---|
| `test_a_restart_can_be_checked_in_a_quiet_night` | [It began before the night.](bugs/quiet-night-began-too-early.md) | Mended. It then passed 40 of 40, eight at a time. |
| `test_every_promise_is_kept[views]` | By reading, `/v1/latest` had a second kind of 503, for a removed view without a quorum. | Every 503 there is now a `stale` message. |
| `RestingJudges`, `SabotagedHolds` | One counted from amid a version, and one bit only with a long draw. Any change of timing moved them. | Mended, and read by a tester. |
| `test_a_view_that_only_the_log_knows_*` | It asked another publisher than its stream's. | It waits for that one. |
| `test_a_rule_is_made_alerts_*`, `test_retention_at_a_site_*` | Unknown. They passed 24 and 8 runs at a load of about 100. | Nothing |
| `test_a_cluster_has_the_same_figures_whatever_restarts[1]` | [A result lacks `usual_days`](bugs/newest-result-lacks-usual-days.md) in 3 to 6% of runs under load, in 0.8.0 too. | Nothing |
| `test_prices_that_stand_still_after_a_restart_*`, `test_a_thousand_accounts_*` | Once each, at that load. The first met `no quotes`, as after a restart of over 10 s. The second's script passed 30 s. | Nothing |
| `test_every_client_leaves_a_starved_publisher`, `test_the_member_under_the_pointer_*` | Once each, at a load of 250. In the first, all three publishers went stale and versions were skipped. The second is untraced. | Nothing |

## What the fixes cost

These are single runs on a busy machine. Each bug's file has more.

| Change | Cost |
|---|---|
| Late batches are void | Streams that keep setting the same positions made about 70 batches, for 600. Others are as before. |
| Every version has a verdict | About 4% more processor time for checking |
| Folders are read by their keys | 15 to 20% more processor time |
| Kafka's venues are checked | 1.6 s for 1.1, on a backlog of 480,000 messages |
| Budgets in the catalog | A checkpoint's bound rose from 960 to 1,440 MiB. |

## Leads

The README has the open bugs. These were seen once or found by reading, and have no test.

- **Books:** a request without `Seen-Revision` that is delayed before any publisher reads it can undo a later one. A disk with no byte free did not recover within 40 s of a limit. `gateways found` on an old folder does not check its `attachments-*` files.
- **Rules:** a sender that gets no results sees no lag, and one that alone cannot reach a destination keeps the job. A lost page of alerts is only logged. `market closed` is untried over weekends and holidays. A rule on `broke_up` in a view without break-ups seems silent. A rule whose steps begin inside a misprint counts its correction. Twice, on overloaded cores just after history was loaded, owners were told `warming up` in place of losses.
- **The archive:** moving it only warns of displaced states. After a site is founded anew, `verify` passes a backup that `restore` refuses. `--displaced --take-over` drops the second place. A drill's trial feed reaches any real site in its file. The chart cannot take over 900,000 bytes of names.
- **Files and Kafka:** an overlap of under a five-thousandth of a large folder escapes the check for copies. A jump across a night of minute bars still only warns. A multiplier headed "No. per lot" is ignored. After an upgrade, a topic with two prices can give the wrong one until a message has only the other. The readers grew by about 1,200 lines.
- **Newly refused, though 0.8.0 read them:** a column `isin` or `s` below `instrument=spot/`; `GC=F_1d.csv` and `000001_1.csv`; `q.csv` beside a `q.jsonl` of other symbols; overlapping `data-0` and `data-1` in Parquet; Quantity and Price beside Beta or Volume; "Market Value (EOD)"; "Allocation Drift".
- **Results:** the root relay still waits for a cut-off correlator after a restore. Desktop notices give a burst's newest alert.
