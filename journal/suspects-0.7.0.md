# The suspects of release 0.6.0, and their verdicts

The suspects are what the journal and the manual of 0.6.0 admitted, testers' leads, and the limits that had been added to promises (N1 to N21).
Models tried them and gave the verdicts. "By reading" means that nothing was run for that row, and "not tried" is work that is left.

| Suspect | Verdict | Evidence |
|---|---|---|
| **The log and its operator** | | |
| A single gateway's backup, or older copies of most disks, started without a restore (N6) | Impossible | A folder after an orderly stop, and a copy of it put back later, have the same bytes. The first must run, or no cluster returns from a power cut by itself. [The options](restores.md); `tests/bugs/test_unrestored_copy.py`. |
| Plain `found` after a loss of disks restores what is left | Not a bug | Promises L5 and L6. The command says "restored from" or "founded", and names a loss: `test_restoring.py`, `test_lost_entries.py`. |
| `replace --gone` of a gateway that is only cut off; two processes under one name (N7) | Impossible | A dead gateway and a cut-off one are equally silent. The first must be replaceable without a leader, or the log stays stopped. `tests/bugs/test_gone_gateway.py` lost a quote in 4 runs of 4. A second process under one name is refused on the same folder or address, and shows `no seat` at another, with a copy or an empty folder. On real processes no quote was lost. Two machines that both answer at one address were not run. |
| A restore with lost entries voids cursors and twins' numbers; a single gateway stops at any loss (N9) | Not a bug | Nothing says what a damaged entry held, and each case ends in a refusal: `test_lost_entries.py`. |
| Ways past those refusals | Fixed | [Running producers](bugs/producer-runs-on-through-a-loss.md), [damaged copies](bugs/damaged-copies-hide-their-loss.md), [mixed releases](bugs/newer-found-hides-a-loss.md) |
| A folder that lost `vote` and `roster` is taken for the peers' log | Fixed | At its start, after a restart, and in a restore: [the entry](bugs/nameless-folder-overwrites-a-log.md). |
| Histories that parted under 0.4.0 | Partly fixed | Impossible once the peers have dropped the entry. [Entry](bugs/histories-parted-under-0.4.0.md) |
| A restore from a cut folder of 0.6.0 leaves out an older folder's last quotes | Impossible, by argument | Entries that the next leader kept, and entries that it undid, can leave the same bytes. [Entry](bugs/restore-overwrites-unproven-entries.md); `EntriesThatNothingShowsToBeCommittedAreSetAside` |
| `found` reports a loss though no quote is missing | Open, after a fix that was undone | It errs towards a refusal. [Entry](bugs/restore-reports-a-loss-that-it-repairs.md) |
| An interrupted `retire` with a change of leader | Fixed | Results were held for 5 s in the simulator. [Entry](bugs/interrupted-retire-holds-results.md); `NorIfTheLeaderChangesJustThen` |
| A backup of a gateway that is being refilled claims too much | Not a bug, by reading | L6 is about `ready` gateways. Such a folder reports the entries before its checkpoint as lacking, and now [cannot lead unrestored](bugs/damaged-copies-hide-their-loss.md). |
| Replicas prune twins' ranks at different times | Fixed | [Entry](bugs/replicas-prune-ranks-apart.md); `HasTheSameRanksOfTwinsWhetherOrNotItWasLoaded` |
| Hundreds of readers silence starved gateways; 3,000 callers take 404 MB | Fixed | [The entry](bugs/crowd-silenced-gateways.md) |
| One of three restarts while another is down; a full restart needs all | Not a bug | Promises L1 and L2. The disk may be an old copy, so the log waits, and loses nothing. |
| With a zone away, a restart stops the log; two at once wait for all | Not a bug | Promise Z4; `Excused.TwoThatRestartAtOnceWaitForAll`. |
| A cut-off zone returns as a survivor fails | Fixed | [Pledges](pledges.md); `Excused.TheyStandInForOneOfTheRestThatFailedBeforeTheyReturned`. |
| A power cut can halt a single gateway | Not a bug, by reading | Promise L8. A hole before sound entries may be unsynced or damaged, so it refuses. |
| An interrupted `found --restore` | Fixed | [Bug 218](bugs/218-interrupted-restore-cannot-go-on.md), [a change of leader in it](bugs/lossy-restore-lost-its-leader.md), and [older copies that go on meanwhile](bugs/restore-left-its-source-behind.md) |
| Three empty folders of five start, with two excused | Not a bug | Both holders of the pledge have every entry: `Excused.TheirEmptyDisksDoNotKeepAThirdFromBeingRefilled`. The manual says so. |
| `status` does not name `found` beside seatless gateways | Fixed | Commit b8899de6; not run again. |
| A zone lost while a newcomer copies | Fixed | `InZones.AZoneThatIsLostWhileANewcomerHasNoVoteIsExcused` |
| An unfit gateway blocks recalls, and its own replacement | Recalls are gone; the rest is not a bug | [Pledges](pledges.md); `Replacing.AReplicaThatCannotSaveOrSealCanBeReplaced` |
| After an `add` that seated nobody, nodes need all three | Fixed | [The entry](bugs/majority-of-the-file.md) |
| `audit` is silent on what retention has cut | Fixed | `Users.AReadOfTheTrailSaysWhatRetentionHasCut` |
| 0.5.0's `settings --apply` clears `list_reach` | Fixed | [Bug 223](bugs/223-old-client-made-wrong-windows.md) |
| The backup of an unlimited gateway that was refilled clears cursors | Fixed | `BackupStarts.NorInAReplicaWithoutLimitsThatWasRefilledFromOthers` |
| `status` never counts list views as stalled | Fixed | [The bug](bugs/status-missed-stalled-lists.md) |
| `/v1/sizes` serves deleted versions; retention by days | The first is fixed, and the second did not show | [Sizes](bugs/sizes-of-deleted-versions.md). In one run on real processes, `retention_days = 1` dropped a segment of three days ago and kept one of 75 minutes ago. |
| A full catalog holds the loop, and so moves the lead | Did not show | With 16 MiB of list views, at a load of 60 to 80 on 32 cores, the lead changed once in five runs of 40 s. With none it changed twice. The slowest receipt was 63 to 492 ms, against 49 to 190, so a cost in time is likely. |
| The lead moves under overload | Not a bug | It did in those runs with no catalog and no fault. A leader that is silent for its patience is replaced, as the manual says. That a slow leader can stay for 64 s was not tried. |
| A seatless gateway misdirects clocks | Fixed | [The entry](bugs/scout-stays-with-the-misleader.md) |
| `up` with a read-only folder | Open | [The entry](bugs/up-forgets-a-site-that-runs-apart.md) |
| `status` says `ready` while a log holds back new lines | Fixed | [The entry](bugs/status-hid-three-causes.md) |
| A new site waits for a listed site with `*` that has never run | Not a bug, by reading | It waits only with an entry that the main log's file lacks, and that would take lines from the other. A site that never ran looks like one whose reports a restore has lost. `status` now shows the wait. |
| **Sites and sealing** | | |
| A site's line that ends with late quotes is not owed | Fixed | Shown on real processes, and in two more ways in the simulator. [Entry](bugs/ended-line-at-a-site-unnamed.md); `TheLateQuoteOfALineThatHasEndedIsNotLeftOutUnnamed` and the two after it |
| A site that is added later has no copy of earlier splits | Fixed | After a restore, a correlation was 0.08 for 0.94. [Entry](bugs/later-site-lacks-a-split.md), which says what is left; `test_so_does_a_site_that_was_added_after_the_split` |
| A second `retire --gone` is undone over an old link | Fixed | Shown in the simulator only. [Entry](bugs/site-called-gone-twice.md); `NorIsItWhenItIsCalledGoneForASecondTime` |
| A gone site comes back and goes on sharing a line | Fixed | [Entry](bugs/gone-site-comes-back.md); `AGoneSiteIsNotTakenBackUnaskedWithALineThatAnotherLogHas`. So is [a new cut before its first pulse](bugs/gone-site-cut-off-as-it-returns.md) |
| N7: a site that is called gone has taken a line behind a cut, so rows are stored twice | Impossible | A dead site and one that is cut off look alike to the main log. The first needs its names freed, the second needs them kept. To refuse would bar a dead site's names for good, and with `*` all new names. Expected to fail: `tests/bugs/test_gone_site.py` |
| N5: unexpected quotes leave results unmarked | Impossible | A line that has passed a version looks the same whether or not an overtaken quote will come, and so does a log whether or not an undeclared backfill will. To wait would seal nothing, and to mark every result would say nothing. Expected to fail: `tests/bugs/test_unexpected_quotes.py` |
| N2: `overdue_lines` or `silent_lines` may stand for `missing_lines` | Not a bug | The result names the line. A stalled source and a quiet market look alike, so it cannot say more. `Stall.ItsLineIsNamedInEveryStep` |
| N16: a line with only a backlog is overdue, not missing | Not a bug | It is still named. `AfterABacklog`; `test_a_delayed_feed_is_named_before_its_first_bar_after_a_backlog` |
| A main log that has no record of a site gives away its lines while it is out of reach | Impossible | With neither backup nor file naming the site, the log is that of a cluster without sites. If only the file names it, it looks like a site that has never run, for which no new cluster could wait. `ASiteThatNeitherBackupNorFileKnowsIsYetToKeepItsLines`, `ThatFileIsYetToKeepALineOfAnEarlierList` |
| A restore to an earlier backup, and then to a later one, puts a line into two logs | Impossible to prevent; it is not reported either | After the first restore, the line looks like one that never ran, and another log must be free to take it. To refuse the second restore would lose quotes that only its backup has. Shown in the simulator: `ALaterBackupOfTheMainLogIsYetToKeepItsLines` |
| N17: a late last part makes all of a site's version count as late | Fixed | [Entry](bugs/site-version-in-parts-counted-once.md); `NoTimelyQuoteCountsAsLateWithTheLastPart` |
| N17: replay's `quiet` omits names without a slot | Fixed up to 6 MiB of names in a seal | [Entry](bugs/many-quiet-names-went-unsaid.md). `Slots.ThatAReplayGivesAreQuietByTheSealsAsByTheBook` and `test_a_longer_window_does_not_call_quoted_names_quiet` pass. Beyond that bound nothing was run |
| N8: lines cannot move between logs | Not a bug | The other log refuses the line and says why. `LineOwners`, `RandomFiles`; `test_a_feed_goes_to_a_new_site_under_a_new_name` |
| N8: `feed` does not resend rows that the old log of a line moved by 0.5.0 has lost | Not a bug | The loss of a log is outside the promises, and `feed` calls the rows left out, not stored. `test_feed_does_not_vouch_for_a_log_that_0_5_0_had_moved_the_line_from` |
| A main log without room refuses a site's prices | Not a bug | The site keeps the quotes, and results name the lines. `PricesThatTheMainLogRefusesNameTheirLine` |
| Two sites' quotes of one symbol and time have no order | Fixed | An export replayed otherwise in 13 of 14 versions, and now in none. [Entry](bugs/export-breaks-ties-between-logs.md) |
| 95 acknowledged quotes counted late while a site's disks were full | Not a bug | A site that cannot store a seal passes no price up, as when it is cut off. Its line is named, and each quote counts later. `QuotesWhoseSealItCannotStoreAreNamedAndCountLater`. The manual named only the cut, and now names this too |
| The main log knows nothing of a site's wait for declared lines or twins | Fixed | [230 and 231](bugs/230-231-a-site-holds-a-version.md); `SiteHolds`, `Outage`, `Rounds`. A site's twin, 150 ms behind, filled a loss before each of 24 closes, and no quote was late |
| A site that awaits a recovering line loses its prompt lines for 30 s | Does not show since 230 and 231 | A recovery of 20 s makes no quote late: `ALongRecoveryCostsNoPromptLineItsQuotes` |
| After an outage, a tiny line catches up first and the busy one counts late | Fixed | [232](bugs/232-idle-ends-a-recovery.md); `Recovery`, `ALongResendAfterAnOutageIsNotSealedOut`. At 300,000 quotes a second, with three of five gateways paused for 3 s, no quote was late in three runs. Not tried at the campaign's own load |
| A change of leader beside quiet lines doubles a wait | Fixed | [Entry](bugs/fixesM-4-election-beside-a-quiet-line.md); `BriefElection.DoesNotDoubleItBesideAQuietLine` |
| A live line waits 35 s behind a fed file whose results do not come | Not a bug | It is the manual's wait for `every_version`, and it ends. `Paced.ALiveLineGoesOnWithoutResultsThatDoNotCome` |
| After about 100,000 names of lines, new ones are refused | Not a bug | It is a stated bound, and no cursor is dropped. `NoCursorIsDroppedAndNewNamesAreRefusedAtTheirBound` |
| A site that cannot reach the main log's leader is cut off | Not a bug | It is a stated limit. In the simulator every version named the site and its line, no quote was lost, and another leader ended the cut: `ASiteThatReachesOnlyFollowersIsNamedAndLosesNothing` |
| A line in mid-move at the upgrade from 0.5.0 is refused everywhere | Not brought about again; no fix | In one try with a build of 0.5.0, the new log refused the line and `retire` worked, so the old one seems not to have given it up. By the record it is a refusal, with no loss |
| A skip of 33 versions as `not kept` covered one with no graph | Not reproduced | In two resumes from about 90 versions back, 25 without a graph were skipped as `no graph`, and `not kept` covered only 3 that history had whole |
| Steps over 1 s, trading time and list views through restores with sites | Not a bug | At 2 s in trading time, one restore of the main log and one of a site: 93 market and list results equal their replay, streams are in order, and no quote is late |
| A line whose only quote is 1.3 s late is waited for and named in every version | Not a bug | Promise F12: its delay and a new run's caution pass 1.5 s. Seals came at 1,500 ms. The name is needed, as its next quote came 1.53 s late |
| A late burst of seals leaves a version with no result | Not a bug | In 5 bursts, 18 versions had no whole result. Each was a skip in the stream and a gap in history, and no result lacked a quote unnamed. G9 covers neither a frozen site nor a stalled backfill |
| **Feeds, files and splits** | | |
| A price cut in its decimals is stored (N5) | Impossible | `412.2` is a whole last row, or the start of `412.25`. Refusing would refuse every file without a last line end. `tests/bugs/test_cut_price.py` |
| One time of long bars, or a regularly thin symbol, counts at other times (N13) | Impossible | At a step of 60 s, a bar of 14:30 counted at 14:30 alone, and at 15:30 in its file. It is also one minute's close, which programs send as it comes. `tests/bugs/test_excerpts.py` |
| The order of equal times depends on other rows | Impossible | Rows of one time are the same text in either order, and most files are oldest first. Same test. |
| An empty side's meaning depends on other rows | Not a bug | Two one-sided rows alone were carried forward, and after three whole rows they were skipped. The report said so each time, as the manual does. |
| An expiry in a path is taken for the day | Impossible | `ES_2024-12-20/q.csv` is named as a day's file is. The report says where the date came from. Same test. |
| Bars stamped a step apart go unseen | Fixed for shorter bars; open for daily ones | `test_bars_that_are_stamped_a_bar_apart_fail_the_run`, also with `--in-order`. Daily closes that are dated a day late look like those of a market that closes earlier and follows: `tests/bugs/test_excerpts.py` |
| `--follow` guesses from the first row, and checks only 2 MiB | Fixed for bars and clocks | [follower-misplaces-rows](bugs/follower-misplaces-rows.md). After 2.5 MB, another header, a clock that turned back and a decimal comma each stopped it. Swapped sides moved no price, and were counted. |
| One in nine odd files is misread | Two of 41 were; fixed | Of 321 resaved quote files, 210 were read as their sample and 44 refused. The other 67 had a symbol, cell or column changed. Of 22 model-written inputs with mixed series, 18 were refused. Four give two series one symbol, with no column to tell them apart, and are read as they state: the manual says so. Of 19 with odd clocks, 7 were right, 9 refused, and [two misread](bugs/clock-wraps-with-the-newest-first.md). The last, without `--zone`, turns back half an hour where no market is, and was sorted as UTC, as its report said. |
| TAQ conditions are ignored; Databento's closing quote | Not a bug | A quote of condition `N` was used, as the manual says. No promise filters quotes. A Databento row that closes a second counted for the next version, as the manual says. |
| An unheaded table's values are read as symbols | Fixed | [values-read-as-symbols](bugs/values-read-as-symbols.md) |
| More files need a flag (N14); lz4 with an empty frame; a digit under `type` | Not a bug, by reading | Each is a refusal with its remedy, and stores nothing. |
| Plain `feed` refuses a jump that `comove split` has announced, or names another ratio | Fixed | `test_a_split_that_a_person_has_announced_stops_no_run` |
| An unstated split of 12, 16 or 35 is rounded | Fixed | It is refused: [rare-ratio-rounded](bugs/rare-ratio-rounded.md) |
| `replay --symbols-file` takes symbols over 64 bytes | Fixed | "a symbol of over 64 bytes" in `tests/traces/lists/cases.json` |
| Only the later of two logs finds a split | Fixed | [splits-between-logs](bugs/splits-between-logs.md) |
| A true second split is ignored | Impossible to rule out | Two of 2:1, five days apart, gave 0.885 for 0.885. A thinner line whose next bar came 5 or 45 days after a split logged no second one, and the window equalled the file's. But [a rise of half hides one](bugs/move-hides-a-second-split.md). |
| Adjusted closes after a log's traded ones | Fixed; impossible where a large move hides it and no price is of both | [The entry](bugs/adjusted-sequel-made-a-move.md) |
| Unseen joins | Fixed; impossible under `--header`, and for codes of the prices' size | [The entry](bugs/joins-with-figures-for-symbols.md) |
| Names and units under a wide table's header; a list's footer | Refused, and fixed; open where names look like tickers | [The table](bugs/names-under-a-header-become-symbols.md), [the list](bugs/footer-and-prefix-in-a-list.md) |
| Files that 0.6.0 read rightly are refused | Fixed, but for texts with two readings | [The comparison](variants-0.7.0.md) |
| `feed` takes the results of another log | Fixed for a lone gateway | [The entry](bugs/feed-took-a-lone-gateways-results.md) |
| An unannounced or late split is a move for good (N5, N15) | Impossible; its silence is fixed | A sealed result never changes, and a split that nobody states is the same prices as a fall. A stated one now fails its run: [late-split-row](bugs/late-split-row-called-rescaled.md). |
| A restore drops later splits; exports by 0.5.0 omit them | Not a bug | A split after the backup was lost with its rows, as the manual says. Feeding the file again brought it back, and the window equalled the file's. A build of 0.5.0 exported this release's log without its 3:2, with exit 0, and 0.6.0 with it. That program knows no splits, and the changelog of 0.6.0 warns of it. |
| Rows that a line's log of 0.5.0 has lost are not sent again | Not a bug, by reading | They are not called stored: `test_feed_does_not_vouch_for_a_log_that_0_5_0_had_moved_the_line_from`. |
| A followed pipe drops rows under the floor (N10) | Not a bug | It left out 10 of 15, said so and exited 1. None was acknowledged. |
| `--live-from` plays a finished file anew | Not a bug | That is what it is asked to do, at new times. `test_a_paced_file_that_reached_its_end_plays_again` |
| An edit in the middle of a followed file goes unnoticed | Not a bug | The follower exited 0, having stored the rows as they were written. The next run refused the file. |
| Copies are compared by 32 bits, and refused past the bounds (N11) | Not a bug | After 4.4 million quotes on a real cluster, equal and differing copies of the first 50 were refused with the cause. Of the last, equal ones were acknowledged and differing ones were fatal. Each number was stored once. One differing copy in 2^32 is acknowledged, as the protocol says: no collision was made. |
| A twin's loss is unnamed; a resumed twin pipe is named missing | Impossible | A pipe that resumed with its next row and one that had lost a row were both named: the numbers look alike. One that repeated its last row was not. A lone twin's lost row looks like its source's own gap, and was in `late_quotes` from the fill on. To name every gap would name such a line always |
| Without the view token, `feed` checks no results or jumps | Fixed for stated splits | [stated-split-without-the-view-token](bugs/stated-split-without-the-view-token.md). An unstated jump at a file's start still gets only a warning that nothing was checked. |
| Twins that return after their line lost its place get their own floor | Fixed, by reading | [208](bugs/208-retired-twins-heed-own-floor.md) |
| A twin's cursor without quotes is dropped | Fixed | `ATwinsCursorWithoutQuotesIsStoredUnlessThatTwinIsBehind` |
| Rows refused for a full table or as too old are "stored before" after a kill | Fixed | `tests/e2e/test_feed_histories.py` has both. |
| `--from-start` of one batch repeats the cursor | Fixed | `test_a_file_that_was_sent_from_its_start_again_goes_on_within_its_last_time` |
| A large file changes between its two passes | Fixed | [The entry](bugs/large-file-overwritten-in-its-second-pass.md) |
| `feed - < file` skips the check for a writer | Fixed | `test_a_file_on_standard_input_is_checked_for_a_writer` |
| A live line waits behind a fed file; a fast file outruns screens; the bound on line names | Not a bug | In one run, a live line waited about 15 s behind 3,000 versions. No old result passed as timely, and its 12 skipped versions were reported as never computed. A slow subscriber to a file of 3,000 versions got 1,580 results, all late, and skips for the rest, each version once. History had all 3,000. Of 4,300 names with cursors of 4 KiB, 27 were refused with the cause. The other quotes were stored, and each cursor that was read back was whole. |
| **List views** | | |
| `ResultChain::fetch` skips results after a failed query | Fixed | A simulated `LogFollower` missed 99. `RecentResults.AreMadeUpForThoughASecondOutageFailsTheQuery`. A publisher still skips, as `not kept`, which api.md allows. |
| A late copy of a creation brings back a dropped view | Fixed | `tests/e2e/test_given_up.py`. A bare HTTP caller must send `Seen-Revision`. |
| A value that equals the default counts as inherited | Fixed | Only emerging views had it. `test_a_value_that_equals_an_emerging_views_default_is_its_own` |
| A list's window forgets steps beyond the reach | Not a bug | concepts.md defines it so. Live results, replay and the reference agree in `test_list_views_agree.py`. |
| A faulty correlator or judge; groups need not be largest | Not a bug, by reading | guarantees.md assumes that both compute correctly, and promises no largest group. |
| Room for list views is only estimated; one can delay another | Not a bug, as far as tried | Beside 40 lists of 300 correlated names, a small list's 26 results were at most 68 ms old, with no skip, and had a replay's digests. The room was not filled. A delay would be marked `late`. |
| A question about a list's group copies the tape | Not a bug | It costs only time. In that run, 460 such questions all got their result's members. |
| Changing a list view may skip a version | Fixed | `ChangedLists.SkipNoVersionThatAwaitedItsResult` |
| At long steps a change waits; a fed file stops waiting for stalled lists | The first is not a bug; the second is fixed | At a step of 10 s, three changes each took effect at their `first_version`. Until then the result named the earlier definition. [The bug](bugs/fed-file-skipped-list-versions.md). Pauses of 3 and 12 s, and restarts, left no gap. |
| A new definition answers versions before its `first_version` | Fixed | `tests/e2e/test_changed_list.py` |
| `clamped` counts an emerging view's earlier window | Not a bug, by reading | Both windows make its edges. concepts.md now says so. |
| One-version `not kept` skips on views that are dropped and made again | Not reproduced | A live view was dropped and made again 25 times, after 0 to 2.5 s. Its stream had four skips, all `view not in force`, and history agreed on each version. |
| A GET differs from the PUT just confirmed | Not reproduced | 60 pairs at two publishers were equal, with no change of settings. |
| Resuming 25 versions back skips some as `not kept` | Fixed | `ListsTest.AScreenResumesAsFarBackAsInTheWholeMarket` |
| A publisher cut off for 17 to 64 steps skips a list's versions | Fixed | The same bound is now 64. A publisher that was paused for 30 steps skipped nothing in two lists' streams. After a cut of 40 s, a private list's stream resumed with no skip. |
| A stream stays stale after the market takes its name | Fixed | `test_a_stream_is_closed_when_the_market_takes_its_views_name` |
| A removed market view's name gets 409 | Not a bug | A tester saw it last. It is a refusal, and that name still serves the view's history. api.md now says "or has had it". |
| A list that is dropped before any result gets `no such view` | Not a bug | Seen. It has no history, and `replay --view` computes its versions. |
| A dropped view's `stale` has `last_version` 0 | Seen in 25 of 25 drops, and left | api.md allows 0 where the publisher knows of none, and it counts none for a view that is not in force. Our clients give their own last version. |
| Distant gateways may cost a list its group ids | Fixed | [The bug](bugs/restarted-judges-renamed-groups.md) |
| A larger window does not admit inheriting lists again | Fixed | Bug 226, and `Admission.SettingsGiveNoOwnerMoreThanTheirShare` |
| Racing changes of one view | Not a bug | 48 `views change --add`, 12 at once, gave all 48 symbols. In another run one failed with exit 1, and only its symbol was lacking. |
| A market view hides `energy@user:ann` | Fixed | bugs/market-view-shadowed-a-users-list.md |
| A starting publisher gives `?views=` 503 | Fixed | `test_a_starting_publisher_accepts_a_stream_of_several_views` |
| N17: `late_quotes` of a site's version | Fixed earlier; not rerun | bugs/site-version-in-parts-counted-once.md |
| N17: replay's `quiet` omits names without a slot | Fixed up to 6 MiB of names in a seal | [Entry](bugs/many-quiet-names-went-unsaid.md). Shown in a unit test only. Seals from before 0.5 lack the facts |
| N18: a share's history starts at its `first_version` | Fixed where it answered wrongly | The hidden part was no gap. `test_a_share_does_not_open_the_lists_that_the_view_had_before` |
| N18: a restore undoes revocations; a crash loses audit lines | Fixed earlier; not rerun | Bug 213; bugs/audit-line-apart-from-its-change.md |
| **Events, users and positions** | | |
| False events with heavy tails | Impossible | A group that never changed and one that did can give the very same prices. To refuse is to miss true events. `tests/bugs/test_chance_events.py` is expected to fail; 5 of its first 12 seeds raised an event. |
| N12: true events are missed, and there is no `broke_up` under 16 independent returns | Impossible | The other side of the same test. `test_a_long_horizon_needs_a_long_window_for_break_ups` shows the miss, and such a view says `"break_ups":false`. |
| Lists and the market have two sets of event rules | Fixed, as far as found | They differed after halts: [the bug](bugs/list-called-an-old-group-formed.md). There are still two sets. |
| A group that creeps from 11 to 14 raises `grew` only in a list view | Not a bug, by reading | It did grow. concepts.md lists the difference: a list compares with two whole spells that lie 30 to 75 results ago. |
| The drill's unsupported `formed` after all judges restarted | Its likely cause is fixed | [A new judge has the earlier windows](bugs/new-judge-lost-events.md). The drill was not run again. |
| A group with just over half its members loses its id | Fixed | `Naming.LeavesTheIdWithMostOfTheMembersThoughManyJoinThem` |
| An emerging view's `clamped` counts the earlier window | Not a bug, by reading | Both windows decide its edges. concepts.md now says so. |
| Events and `rests_on` against an independent calculation, followers, a step of a day, the slot limit | `rests_on` is fixed; the rest is not a bug | [The bug](bugs/long-horizon-had-no-rests-on.md). On a cluster with a step of a day, both events and the followers of 50 versions agreed with the reference. The slot limit was only read. |
| At the slot limit, `too_few_moves` leaves out names without a slot | Not a bug, by reading | Those are counted in the result's `notice`, so each name without edges is in one count. concepts.md now says so. |
| History gives `no graph` or `view not in force` for versions that then get results | Seen, and left | With the correlators paused for 7 s, 3 versions had `no graph` and then got one. While a list was dropped and made again, so it went with versions up to a few seconds old or still to come. Each answer was true when it was given, and api.md now says which may change. |
| `broke_up` when half of a group halts | Fixed | [The bug](bugs/halt-called-a-break-up.md) |
| The `gateways` commands only warn if their audit line cannot be logged | Open | [The entry](bugs/site-change-without-its-audit-line.md) |
| Shorts under the longs' symbols; a cut-off export | Fixed | [Two checks](bugs/positions-lost-two-checks.md) |
| N20: odd positions count only if confirmed | Not a bug | It asks, and adds nothing unasked (`web/test/positions.test.js`). |
| A confirmed layout hides a new multiplier | Fixed | [The bug](bugs/layout-hid-a-new-multiplier.md) |
| The editor keeps a removed reader's `manage:` share | Fixed | [The bug](bugs/editor-kept-a-removed-reader.md) |
| An expired session leaves its view on the page; remembered positions outlast a revocation or a change of user | Fixed | `tests/browser/test_next_user.py`. A token of 26 s cleared its page too. |
| A dropped shared view ends all of a `subscribe_many` | Fixed | [The entry](bugs/subscribers-gave-up.md) |
| One key and token for all nodes; any address; no encryption on disk | Not a bug, by reading | Nothing else is promised (security.md, Certificates). |
| A loopback cluster is open to local users, and its `pass` follows from its id | The first is not a bug; the second is fixed | [The entry](bugs/pass-follows-from-the-id.md) |
| A restore undoes revocations (also N18) | Fixed | [Bug 213](bugs/213-restore-revives-access.md) |
| A cut-off node goes by credentials since revoked | Not a bug | security.md promises just that. A cut-off publisher gave a revoked token the market's description, 503 for a private view and a sign-in, and 401 once the cut had healed. It cannot know of a revocation. It serves nothing private (`Revoked.NothingPrivateIsServedTwoSecondsLater`), and to refuse quotes would stop every cut-off site. |
| Removal at the provider leaves a session; a changeable `user_claim` | Not a bug | Both are as security.md says, at a made-up provider: a session held until `revoke --user`, and whoever had the claim had its views. The default claim is `sub`. |
| A crash, or a late commit, loses a change's audit line (also N18) | Fixed for views, tokens and sign-outs | [The bug](bugs/audit-line-apart-from-its-change.md). security.md allows a crash to lose the newest other lines. Two publishers that were killed right after a sign-in lost none. |
| Splits and retirements are audited before they are accepted; a refused `audit` writes 100 lines | Fixed | [The bug](bugs/refused-change-read-as-made.md) |
| Metrics count private views; health checks skip the Host check; `read_all_books` does nothing | Not a bug, by reading | No name or symbol shows (`test_no_query_command_or_metric_reveals_a_private_view`), and the right opens nothing (`Rights.ReadingAllBooksOpensNoViewAndChangesNothing`). |
| A new token with a revoked one's name owns its views | Not a bug, by reading | It takes the node token, and is how a token is renewed (security.md). |
| Named tokens share one pool of seats | Fixed | [The entry](bugs/one-token-took-every-seat.md) |
| A stream's `hidden_until` is fixed when it opens | Not a bug | A list was unshared, changed and shared again six times, after 0 to 2.5 s. The reader's 12 streams were closed, and neither they nor 6 resumed ones had the hidden list. See [bug 233](bugs/233-unshared-reader-gets-the-new-list.md). |
| N18: a share's history starts at its `first_version` | Not a bug, by reading | It keeps earlier lists private. [The hidden part is a gap](bugs/shared-history-had-no-gap.md). |
| N19: 400 for odd parameters, a foreign `Origin` with a secret, two long ranges | Not a bug, by reading | The first and last are refusals. A browser lends no token, and no cookie counts without a valid one (`test_a_leavers_page_cannot_borrow_another_users_cookie`). |
| An email without `email_verified` is admitted | Fixed where the provider says otherwise that it is unverified; the rest is not a bug | [The bug](bugs/unverified-email-was-admitted.md) |
| libcurl uses a proxy for a plain-HTTP issuer | Fixed, by reading | `users/provider.cpp` turns the proxy off. |
| A slow stop with a hung provider; 310 teams; several audiences without `azp`; two tabs signing in | Not a bug | The stop took 4.2 s. 310 teams signed in whole, and 2,000 were refused. Several audiences need our `azp`. The first of two tabs is told to sign in again. |

## Failed runs that nobody had explained

| Failure | Verdict | Evidence |
|---|---|---|
| The 0.5.0 drill's `formed` that the checker rejected | **Explained, and made to happen.** A judge that has just started lacks the older steps, as 0.6.0's `api.md` says. So it calls a group that is back at an earlier height `formed`, where one that ran on raises nothing. The rise is real. | A real cluster was fed 2,400 steps of ten groups that come and go, with the drill's window and horizon, for two seeds. With no restart the checker rejected 0 of 513 events. With both judges killed every 200 steps it rejected 14 of 510. The four that we read were `formed`, 19 to 86 steps after a restart, such as 0.84 after 0.54, 0.30, 0.54 and 0.85. This was before `bugs/new-judge-lost-events.md` was fixed, and was not run again. |
| `gen_new_start_makes_false_return` fails with an IndexError | The script is wrong. | Its second `gen` lasts 3 s, and the mended `gen` is silent for 12 s, so there is no row to read. That failed 5 of 5 runs, and three of them were traced. With `--seconds 20` it passed 3 of 3, with a silence of 13 s and no false group. A second model repeated both. `test_a_generator_with_a_new_start_leaves_a_gap` is stricter: it demands exactly that gap. |
| `restarted_judge_never_gets_graphs` does not become live | Judges do not stall, given the cores. | Unchanged, it passed 2 of 2 on 32 shared cores at a load near 100: 14 Mbit/s to a judge, and none of 8 views stale. |
| `export_joins_two_logs` once lost its leader while it set up | Not seen again | It passed 2 of 2. Its own producer gives up at any change of leader, and nothing promises that there is none. |
| A leader changed with no injected fault | It takes only a short stall. That run's own cause is not known. | At a load near 100, one of five small clusters with no fault elected a new leader 31 ms after it had last heard the old one. The harm, a doubled wait, is fixed. |
| An hour's history could not be stored, as the log kept losing its leader | Not shown again | `gen` stored an hour of 400 instruments, 14.5 million quotes, in 7 s under one leader. The load was over 300, but much of it had idle priority. The failed runs' logs were not kept. |
| `gen` ignored SIGINT for 20 s; starved, it exits with 1 | The first was shown on purpose when it was fixed, but not caught in the act. The second is documented. | `requests-and-waits.md` and `bugs/gen-exits-1-when-starved.md`. Exit 1 means that quotes were unacknowledged 3 s after the signal. Not run again. |
| 20,000 deliveries late in 0.3.0; a result of 133 ms and an acknowledgement of 143 ms | Unknown | They were timed on separate machines, and no record was kept. The first is two versions on 10,000 screens, beside one result of 2.7 s on a host short of processors. The others are far inside the bound of 1 s. |
| Fewer planted groups are shown in a crash | No failure | That run's checker found none missed that was due. The guess that larger groups outrank them was not tested. |
| Two checkouts built different release programs | Unknown | The two programs were not kept. It costs only a repeated test. |
| A test of a growing row skips itself | The skip is right. | Its writer is the test's own loop. If that stalls for over 1.5 s, the file really has stopped growing, so the test's premise is gone. It skips on that measured gap alone, whatever `feed` did. |
| "Names probe, which had passed it or ended", for which CI refused the shelved work | Four causes, each made to happen. That run's own record is gone, so which one struck is unknown. | The system was wrong in [two](bugs/230-231-a-site-holds-a-version.md), and the checker in [the third](bugs/checker-site-stands-still.md) and [the fourth](bugs/checker-overlooked-the-sites-seal.md). |
| Two seeds passed over a gap in history | The log was wrong. | [The entry](bugs/seed-721224-gap-over-kept-history.md) |
| "Timely or marked" failed beside a saturated machine | Made to happen; the checker was wrong. The old runs' records are gone. | [The entry](bugs/checker-blames-a-stalled-screen.md); `test_checker_on_stalls.py` |
| The `zones` campaign failed three runs of four | Made to happen by starvation, which needs no fault. Not fixed, and no test of its own. | On two shared cores 0.6.0 missed the limit in 8 of 13 scenarios, and 0.7.0 in 9, with six skips; both kept every promise. With every fault replaced by a sleep, 0.6.0 still missed in 2, and its gateways' main threads waited for a core 4 to 13 times as long as they ran. On four cores 0.6.0 missed in 4 and 0.7.0, with list views added and on other cores, in 9. The machine itself paused for 7 and 73 s in the last three runs; the scenarios that this hit are not counted, and those runs showed false ages at the first pause. |
| `half_refused_batch_moves_the_lead` | Not told apart from a busy machine | It passed 2 of 2 at a load of 25. At 70 the lead changed once in 2 runs of 5, and in 1 of 5 of its control, run side by side. The slowest receipts were 39 to 87 ms, against 25 to 68. |
| Unmarked late results and `no quotes` skips as a machine froze | Explained, and made to happen | Wall clocks moved on and monotonic ones did not. [Entry](bugs/suspend-hid-lateness.md) |
