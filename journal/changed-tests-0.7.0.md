# A second look at the tests that 0.7.0 changed

Every line of a test or checker that was changed or deleted since 0.6.0 was read by a reviewer who had written none of them. **That reviewer was a model.**
It asked whether a documented change required the edit, and whether the new form is as strict. This was reading, unless a row says otherwise.
Its own additions of list views, tokens and splits to the campaigns, the fuzzers and the simulated screens had [a second reader](#the-new-checkers), also a model.

## Changed since 0.6.0

| Test | Change | Verdict |
|---|---|---|
| `test_it_does_not_start_in_an_hour_that_comes_twice` | Its control, 00:59 and 01:30, required [the guess that misplaced rows](bugs/follower-silent-through-an-hour.md). Both inputs gained a row that steps back, and the stored times are now checked. | Required, and stricter |
| `SiteAbsence.ABacklogThatWaitsAtItsSiteIsNamed` | Replaced by `ABacklogForSealedVersionsDoesNotWaitAtItsSite` | Required, since a site now holds no version that the main log has sealed. Stricter: the same workload, with the exact missing lines, a bound on time, and the exact late lines. |
| The sites' audit | A late last part after a timely first one is named, and not counted. | Required by `sites.md`. Each window must name the line, and the count must still be exact. |
| `excuse_test.cpp` | Rewritten for [pledges](pledges.md) | Each test of safety has a successor, and the sabotage still loses an entry. `TheyDoNotCountUntilAllTheRestKnow...` tested a recall, which no longer exists. `NorWithOneWhoseWithdrawalHasReachedNobody` is its like. |
| The end of each run in `random_faults_test.cpp`, and `TheyStandInForTwoTheMomentThatAllAreReady` | Before they kill two gateways, both also wait until none `awaits_release`, as `ready` [now does](bugs/pledge-outlasts-ready.md). The second lets the held withdrawal go if not all are ready in 2 s. | The first was wrong, and keeps its faults, seeds and 5 s. Its last kills can come later, so it is slightly narrower. The second still fails if `ready` comes early, but allows 4 s for it, not 2. |
| The log's audit | It counts the disks of excused gateways again. | Required: an excuse is no longer in the roster, and they may stand in. It proves less about the mechanism, but the checks for a lost entry and for a gate that opens without a majority are unchanged. |
| The Spin model | Pledges, replacements and progress | 14 mutants where there were 5. The two runs with three seats went, as three never excuse. The run with both an entry and an election now takes 4 minutes, so it is no longer in the tests. We repeated it, with no fault in 4,750,742 states, before the rule for a zone that reboots was added. |
| `RandomZones` | It ends when nobody is excused, where it read the roster. | The same demand |
| The reference for list views | A list's own hours, and the market at its own places | The same in clock time, and required in trading time (221) |
| A revocation through a restore | Every earlier credential gets 401. | Required (213), and stricter |
| `ResumingProducer` | It passes a void cursor only if it waits for the operator. | Stricter: any other is refused. |
| `Refusals.AreTracedToTheSource...` | Deleted with its class | The log keeps those places now, and `test_owed_rows.py` reads them back. |
| `quiet_election_test.cpp` | No longer expected to fail | Stricter: 13 moments and two versions, with the same bound |
| Four falsifications of the fault checker; the caps on queries; unread answers | They make their own premise, or wait for it. | As strict. The caps demand exactly one refusal, and the wait ends before the server's own timeout. |
| Two tests of tickets | They give an empty catalog in place of none. | Required (263). Having none has its own test. |
| The list editor's paste | Repeated until the page has the feed's symbols | The first text that appears must be the exact one. |
| Lists' cases, a kept layout, protocol numbers, an empty listing, a released share's gap | They follow the product. | As exact. No earlier case was changed. |
| `test_list_view_api.py` | It waits for a starting publisher's addresses. | As strict: the request under test is still sent once. |
| `sealing.py` | A line is excused if its site [gave it no answer](bugs/checker-site-stands-still.md) for 130 ms before the seal. | The checker was wrong. The excuse was **too wide** in that a quote with no receipt, as of a killed producer, excused every later seal: it now needs one. It also covers a slow election at a site, but those scenarios still allow no late quote. |
| `ACorrectionThatTheSiteMissedIsNotUndoneByIt` | The main log's copy of the split is blanked too. | Required, as that copy is new. Stricter: the same moves, and it now checks its premise. |
| `lose_the_site_with`, which is new | A further line runs after the cut heals. | As strict: it only lets the last prices be sealed, under the same audit. |
| `LostEntries` in `names_test.cpp` | A restore and a new producer follow the loss. | The same assertions. A producer no longer runs through that loss. |
| A share and a view's earlier lists | The version before the first may be the new list's. | As strict about privacy: that version must not show the old list, and the old list's last result is still refused. |
| `blame_the_probe`; the schema's headers | It picks a version that the probe had passed; a further header | As strict |
| A restore that has lost steps; `Books.TakeNoResultFromBeforeAViewWasChanged` | Added, and taken back with their fixes | Neither was in 0.6.0. The second's bug is in the README. |

## Changed since `10fc2d56`

Other models, who had written none of these, read them.

| Test | Change | Verdict |
|---|---|---|
| `promises.py` | A screen that stood still is allowed its `unread_ms`. | Required. It was **too loose**, as nothing bounded a running screen's allowance. A test now does. |
| `test_events_of_today.py` | It waits in history. | Required, and as strict |
| `Sabotage.DisksThatSkipTheSync` | It also removes checkpoints. | Required, since one that survives now stops the log. The same assertion. |
| `LogCluster::audit`; the first test of a nameless folder; `list_audit.cpp` | They followed the fixes of restores and lists. | Each was **looser**, and is as strict as before again. |
| `test_gap_in_the_log.py` | It wants exit 1 and the warning. | Required, and stricter |
| `Zones.TheLeadLeavesOneThatIsFarAndStaysAway` | Results are timed with fast disks, against 35 ms and not 70. | The test was wrong. It failed 12 of 120 new seeds, and 9 of 120 with that zone switched off, since slow simulated syncs passed for a wait. The new form passes all 120, and would catch a one-way wait. Its first draft timed a later span, and was mended. |
| `list_promises.py`; the simulator's `promises.cpp` | The definition at the seal; 64 results | Required, and stricter |
| `reference/series.py` | The bounds of `rests_on` | Required. It copies the product's rule, so a further test checks the marks without it. |
| Two tests of rare ratios | They want a refusal in place of a ratio. | No wrong ratio passes. It is a cost: an unstated 10:1 on a day that moves 8% is now refused. |
| Tests that left `tests/bugs` | They lost their marks. | As strict or stricter. The restore onto five now runs only with its command killed at each call. |
| `list_book_test.cpp`, `engine_test.cpp` | Former definitions | Required, and stricter |
| `crowded_listener_test.cpp` | It goes by the order of answers. | Required, and as exact. It is **narrower**, as it has no real TCP or thread. `test_order_of_callers.py` has both. |
| `IdToken.NamesNobodyByAnEmailAddressThatItDoesNotCallVerified` | Replaced by two. An address without the claim is admitted, as in 0.6.0, and one that either claim denies is refused. | It demanded [a regression](bugs/unverified-email-was-admitted.md). It is **looser** where no claim is sent, and stricter otherwise. |
| `Access.APageAtAnotherAddressMustItselfShowASecret` | It takes the pass from `/v1/cluster`, and tries three wrong secrets for one. | The pass is [now random](bugs/pass-follows-from-the-id.md). As strict. |
| `MergerTest.AGraphIsGivenUpOnceEveryPublisherHasPassedOverIt`, and its twin in `test_subscriber_turns.py` | The same messages must give the same three graphs, now in order. | It demanded [graphs out of order](bugs/graphs-out-of-order.md). Stricter. |
| `sealing.py`, again | A site's line is judged [at its site's seal](bugs/checker-overlooked-the-sites-seal.md). | The checker was wrong. As strict, once every such seal was bounded. |
| `RandomSieges.OneThatBootsStandsInForAFullDisk` | If the disk [filled before its gateway had rejoined](bugs/siege-fills-a-disk-at-boot.md), the dead gateway is started before commits are demanded. | The test was wrong: it demanded progress in a wait that the manual names. A second model accepted the change. |
| `test_a_crowd_of_readers_does_not_silence_a_gateway` | It lost its mark. A gateway that answers, and is not `ready`, is asked again under the same throttle and crowd. A `silent` one fails, unless its threads waited for a core longer than they ran, which skips. | A gateway that stands still for 95 ms at a time can be between leaders, and a starved machine does not give it the stated twentieth. It is **looser** on such a machine, so unit tests cover each [cause](bugs/crowd-silenced-gateways.md). A second model agreed: on a busy machine it cannot fail, and it skipped in 8 runs of 8 without the fix. |
| `flip_a_lone_gateways_bit` | Its `found` may exit with 1 if the log runs but [left out quotes](bugs/late-damage-on-most-gateways.md), which used to be exit 0. Two tests demand that exit. | A first form allowed that in every restore, and was **too loose**. |
| `StoredQuotes.ALossBeforeTheSeal...` | It wants the doubt returned, where it wanted [an error that ended the export](bugs/export-stops-at-lost-seals.md). | The old one was wrong, and the new is as strict, by a second model's reading |
| `StoredQuotes.NoQuoteIsGivenOut...` and `LossyRestore.ALaterBackup...`, both expected to fail | `SureRecords.*` and `ALaterBackupOfItsLogIsShown...` replace them. | Stricter, by a second reader. But the latter accepts a refusal: that backup still cannot be restored. |
| `PartedUnder040` | [Its folders never ran](bugs/histories-parted-under-0.4.0.md). They gained a `vote`, and it gained a control and lost its mark. | The old one was wrong, and the new is as strict, by a second model's reading |
| `LostEntries.AreRefusedIfTheSeals...` | It demanded [the stop](bugs/export-stops-at-lost-seals.md). Its successor has the same faults, and wants a reported gap, the other quotes, and no wrong name. | The old one was wrong, and the new is as strict, by a second model's reading |
| `GrownFromOne` | It [empties a disk from before the growth](bugs/grown-test-awaits-another-log.md), as the manual says. | The old one was wrong. As strict on promises, by a second model, but those seeds get 30 s more to settle. |
| `test_rows_under_a_header.py`, `test_adjusted_sequel.py`, `test_unseen_joins.py` | The cases that were fixed moved to the tests of their subjects. | Accepted by two other models. Later, `TOYOTA` above `TM US` went from a refusal to the right symbols, with no second reader. |
| `StreamTest.ACrowdReceivesEveryWindow` | It [publishes once its screens have connected](bugs/ci-crowd-connects-after-its-window.md). | The test was wrong. The same assertions, but **narrower**: no screen joins while results flow. |

## Changed in 0.6.0, and doubted since

| Commit | Change | Verdict |
|---|---|---|
| `11db80a6` | Any break-up, in place of five | Undone |
| `2e1fc89c` | Archives cut at fewer bytes | Undone |
| `af462102`, `2cc48b5e` | Fewer seeds | Undone: 40 and 80 again |
| `3521bcd4` | A site takes a line before the cut. | The site without one has its own test again. |
| `11efaf73` | A pipe in place of a file | As strict: the quote must be acknowledged and exported. A file waits for its result, as documented, and the test stops both correlators. |
| `1de07003` | An edited file's rows span several windows. | Required. We ran the old form: its new rows all fall in a sealed window, and `feed` rightly exits with 1. The test of a twin that went with it is back. |
| `fcefc2fd` | A break-up at 14:24, not 14:30 | As exact, and nearer to the crowd's end |
| `44f99dc8` | Paths in one pass | The same integer sums, and the same tolerance |
| `09790273`, `12b3bae0` | No zone for a client; headers are no query parameters | The tests were wrong. Delays between gateways are as they were, and so is every parameter. |
| `b4ae34a0` | A longer window in the checker's own test | Required: its falsification needs a window beyond the reach. |
| `c6bec73a` | `overdue` ends at the second timely quote. | Required by `protocol.md`. Both states are pinned. |
| `052c6d89` | It waits for a crowd's button. | As strict in what the click opens |
| `4d632f80`, `ba16f70b` | Priority for the packet carrier; builds in memory | They change the rig, and no limit or load. Neither is evidence that a failure was fixed. |
| Two checks of positions | Dropped | [Back](bugs/positions-lost-two-checks.md) |
| Private views | A request is repeated after a 503. | Left. It has been so since the test was written, and a starved publisher must answer 503. The fault campaigns time a private view's stream. |
| A thin symbol's bars | The piece with a single time is gone. | **Looser, and left.** Its bytes are also an ordinary file with another meaning. |

## Replaced because they failed on a starved machine

These are the second reader's own changes, and nobody else has reviewed them yet.

| Test | Change | Why it is as strict |
|---|---|---|
| `test_events_of_today.py` | It waits for the last version in history, not at `/v1/latest`. | `/v1/latest` rightly turns 503 soon after a file ends. With a pause of 6 s after `feed`, the old form failed and the new one passed. The assertions are the same. |
| `test_removed_views_give_their_memory_back` | None | It passes on one shared core, and its set-up times out if correlators and judges have idle priority there. A form that accepted stale results failed too, and was dropped. |
| "Timely or marked" | A screen's [own stall](bugs/checker-blames-a-stalled-screen.md) is not blamed on the publisher. | The limit is the same for a screen that runs. Three falsifications now state that theirs ran. |

## The new checkers

These verdicts are from reading the checkers and their sabotage tests. No fault was planted in the product.

| Checker | Does it bite? | What it would miss |
|---|---|---|
| Campaigns: list views | Yes. Each of its eight promises has a falsified record that must fail. | Only about one result in eight is recomputed, and `instruments` is not checked. Ages are not checked against the wait. A definition is judged by the time of the result, not of the seal. Group names have no falsification of their own. |
| Campaigns: tokens | Yes, for a revoked token that is admitted, also after a restore, and a good one that is refused | It allows 503 at any time, so tokens that never work would pass. |
| Campaigns: splits | Yes, for one that is lost, doubled, invented or stored though refused, and for results that do not go by the log's | It does not ask that a timely split is accepted. |
| Fuzzer `clients` | Yes: it first proves that it sees the private symbol on its way to a judge. | A leak without that symbol, such as a packed result; a revoked token that reads public data |
| Fuzzer `http_request` | Not shown. It has the same search, but no proof that an owner's answer would trip it. | The same |
| Fuzzers `nodes` and `quote_file` | They gained inputs, and no check. | |
| Simulated screens of list views | Yes, for other groups and for four false reasons of a skip | It allows `not kept` after 16 results even at a publisher that has followed the view for 64. |

## Four lines of the manual on views

| Line | Did it weaken a promise? |
|---|---|
| Versions before `first_version` may use the new definition. | Not the letter of V2, which speaks only of later versions, but it excused a bug. That is [now fixed](bugs/changed-list-answered-earlier-versions.md), and the line is stronger than in 0.6.0. |
| A publisher fetches only 16 results of a list view. | **Yes.** A3 allows `not kept` only before the last 64. 0.6.0 also fetched 16, and so broke it. The skip is announced, and history has the results. |
| `name taken` also if a whole-market view has had the name | Slightly. V3 lists the refusal without its condition, but 0.6.0's manual left a removed view's name free, and its program did not. Nothing is lost or answered wrongly. |
| `clamped` counts both windows of an emerging view. | No. No promise names it, and the result rests on both windows. |

## Two clocks

`Users.OneSlowClockLetsNoExpiredSessionWorkAndUndoesNoSignOut` demanded the refusal that [was a bug](bugs/no-sign-in-between-two-clocks.md). Its checks are unchanged, but its network now strips the gateways' word, so that the publisher still cannot tell.
`Users.OneFastClockLengthensNoSession` runs both ways. The test of an expired certificate now demands the state, where it looked for a word.
`test_one_wrong_clock_and_one_lost_gateway_stop_no_sign_in` waits the usual 60 s, where its expected failure gave up after 5. No promise names that bound. A second model accepted these changes, and saw the last fail without the fix.
