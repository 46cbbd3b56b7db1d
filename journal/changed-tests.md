# A second look at the tests that were changed

The new rules for sealing, slots, files and history changed about 80 test files at once, each by whoever
changed the code under it. A test that is edited until it passes proves little, so the differences were read
again in a separate review. Two questions were put to each assertion that had gone or changed: did a
new rule require that, and is what replaced it as strict? Tests that only moved were matched by name, and
not read again.

## Required, and as strict or stricter

| Test | Change | Why it had to |
|---|---|---|
| Sealer: dead line, checkpoint | The first seal without the line is at 505 ms, not 255 | A line is now given half a second. The times are still exact. |
| Sealer and feed: a lagging line | It is waited for, up to 1.5 s | That is the new rule. The feed test checks both sides of the limit. |
| Sealer: history on a live cluster | The opposite is now asserted | History is waited for at any time. |
| Feed: loss of the leader | Its producers are stamped by the clock | Only those may vouch from it. A second test covers the others. |
| Feed: the 20,001st symbol | Stored and left out, not refused | Junk must not block a listing. |
| Price book | Returns are whole, and begin with a slot. The comparison with a definition moved to the churn test. | Slots. The old clamp is still tested, under old settings. |
| Gateway rig, tape | A step may have fewer returns than the last | Slots shrink. The simulator still compares every return with the oracle's. |
| Naming, empty runs | The fields are gone | Every skip's reason is now checked against the log, which is more. |
| Files | An unusable quote is counted by its fault; a file of none is refused; no word on UTF-16 | The new reading rules, and the end of sniffing |
| Sabotage: a correlator with other returns | It now takes a judge too | One correlator can no longer break the promise, and two new tests assert that. |
| Silent feed | 200 ms more to wait for the skip | A screen stays stale until a window has quotes. |
| Merger | Silence is `no publisher` | The true reason |
| Fault checker: ages | A poll from before a view's removal or a lost tail is no evidence | The publisher forgot those results. The excuse applies only after such an event. |
| Positions | Several refusals became questions | The dialog. The decoding cases moved to the browser. |

## Looser than they had to be

| Test | What was lost | Now |
|---|---|---|
| Fault campaigns' limit on delay | It became 1 s plus the lag, so 2.5 s for a line that is given up after 1.5 s. A late result would have passed. | Never over 2 s. It passes, with 1,512 ms for a line 3 s behind, on a shared machine. |
| The browser's privacy test | It had shown that loading a book causes no request. The new one only looked at parameters' names. | The same keys are pressed with and without a book, and the second may ask nothing that the first did not. |
| Simulator: one answer | `events` was dropped before screens were compared | Compared whenever both have it |
| Sealer: a new leader | It no longer showed that a silent line is ever given up | A test of its own: half a second after the change |
| Tape | Only the new limit on a return was tried | The old limit too, under old settings |
| A folder of files | With `Adj Close`, both files had the price 3, so they could be swapped | Different prices |
| API: a later publisher | It had shown that a publisher which saw the results answers for events with no query. Gaps need three small ones, and the check went altogether. | It counts the results that are read, and allows three. |

None of the tightened tests found a fault in the system.

## The route for one's own data

The test of the README's route had only looked at one afternoon, which is how 40 of 1,950 versions could once
be "never computed" unnoticed. It now requires a result for every bar, and no gap but the nights.

Of 19 new made-up positions sheets, 6 were read rightly with no question, 11 asked one or two, and 2 were refused
with their line (`80k`, and `DR` or `CR`). None was misread. One of the six has a fund named only on its first row,
and shows the rest under "No book".

## The tests that changed with the log, the correlator, the judge and the publishers

Another reader, who wrote none of those changes, put the same two questions to every assertion that they removed
or altered.

| Test | Change | Verdict |
|---|---|---|
| Retention never makes a replay of part of a window | Moved, and now also lengthens the window | **Looser:** what was left was compared with the cluster's own earlier replay, and no longer with the file's. It is now compared with both. |
| The browser's privacy test | Two requests that run on a timer were excused | **Looser:** they were excused with any query, which could have held a position. Only their known parameters pass now. |
| Slots: instruments beyond the limit | The limit is asked of the cluster, and is no longer 20,000 | Sound. The formula could now be wrong unseen here, but a test on real processes pins it at 14,142. |
| Settings that do not fit, `plan`'s stripes, DIMACS, a malformed update | Larger numbers | Required by the larger limits, and still exact or just past them. |
| Layout | The bound on pairs in a stripe became "the plan holds the instruments" | Required: a stripe is no longer bounded by pairs. |
| Farm: when a version's reports are looked at | 950 ms after it, not 500 | Required: searchers now report shortly before the next version. At 500 ms the test of a lying searcher fails on all four seeds. No result waits for these reports. |
| Collector: a stalled reporter | It is waited for every time, and not only once | Required for the same reason. The test now also checks the count, and that a report of an old version ends no wait. |
| Tree: a relay's patience | Bounded by `report_wait`, and not by the judge's | The judge no longer waits. Parents must still outwait their children. |
| The log's random faults | Damage is rationed by a steward, and a majority is that of the roster | With no change of members the ration is the old one. Seeds, durations and limits are the same. A committed entry may now be on a majority of the next roster, which is the design's rule. |
| Reused names | Quotes are compared through a map | As strict, with two more cases. |
| Replay with several stripes | Several threads | A replay now has one stripe. |
| The sell-off reads as sectors | `CVX` became `EOG`, and "under 25" became exactly 18 | Sound, and stricter. An exhaustive search finds five cliques of 18: four have `CVX`, and all have `COP`, `EOG` and `HAL`. |
| Removed views give their memory back | 8,500 instruments, not 3,000 | A view is smaller now, and the assertion is the same. |
| The largest batch | Sized by the batch's limit, not the instruments' | It is the same 65,536 as before. |
| The Parquet example | CI no longer fails where it is skipped | **Looser, and left so:** Debian has no way to install pyarrow. The manual says that it is skipped. |
| API: a bad escape, a group's detail | Another message; one step is read where two were | As exact. |

## Two tests that failed in the last full run, and were wrong

| Test | What happened | Now |
|---|---|---|
| Retention: whole windows | The cluster is fed a thin file and then the market, and was compared with a replay of the market alone. They differ while the window holds the return from one file to the next. Retention usually deletes past that; this time it kept one such version. A replay of both files gave the cluster's digest. | Both files are replayed, and every version is compared. |
| The demo shows groups | The first result after `ready` had no groups. By the nodes' log it came while the demo's history was being computed from its first, empty window. The result itself was not recorded. | The first live result that it sees must have groups. |

## The tests that changed with groups first, sites, twins and the new file rules

107 test files were changed and none deleted. A reader who wrote none of the changes read every piece of them that
removes or alters a line, and all changes to the two checkers. Tests that were only added were not read.

The worst loss was in tests that nobody had touched. The simulator's copy of the log began to hold results that have no
graph, and a result's stages changed their order, so three old assertions came to mean less without a word of them
changing. A list of differences cannot show that. They were found by searching for every use of what had changed its meaning.

| Test | What was lost | Now |
|---|---|---|
| A stalled farm delays no result | It bounded `chosen` less `graph` by 25 ms. Groups are now chosen before the graph, so that is negative for a live result, however long the judge waits. | From the seal to the whole result takes at most 25 ms longer than before the stall. Over 12 seeds the most was 7 ms. |
| A file gets every version; every view has a recent result | Results without a graph counted | Only whole ones do |
| Simulator: a result is right | A false dispute passed | Any dispute is a breach |
| The log's random faults, while members change | The steward now lingers, and the same 80 runs began 612 changes where they had begun 1,067 | 70 seeds in place of 40, which begin 1,163 |
| Fault checker: `not kept` | Any later settings without the view excused it, even for versions that never had a result | The view must have had a result at that version or later, as in the simulator. A falsified record tests that. |
| Browser: history is marked | It expects "Not known" only if the API has gaps, which is a race, so the words might never be looked for | Also required where a file's warm-up is always a gap |
| Frames: refusals | Times in milliseconds or as text, and a price headed `last`, are no longer refused, and nothing tested what they give | Each must give the clean frame's digests |
| Frames: events | The hour of `formed` went from 11 to 12, since a group's first steps rest on one step | The minutes are pinned: 12:03 and 14:30 |
| Positions | Two sheets were edited so that they need no question | The old sheets are back, with their answers |

None of the tightened tests found a fault in the system. These changes were sound:

| Test | Change | Why |
|---|---|---|
| Sealer: heartbeats, a long resend | Sealed at the close, and 200 ms sooner | A heartbeat needs no grace. The times are exact, and a new test keeps the grace for quotes. |
| Sealer: history makes progress | A quote is sent twice | One quote far ahead no longer moves its line. The seals are the same. |
| Browser: a symbol is announced | A window of 30 | A group that is warming up raises no alert, which has its own test. |
| Simulator: digests | Not compared for a result with no graph | It has none. Its cliques are still checked, a skip for `no graph` must be in the log, and recovery still needs whole results on screens. |
| Simulator: `after_hours` | The oracle at first trusted the step's flag | It now works it out from its own returns. |
| Fault recorder: `--wait-for-graph` | The crowd waits for whole results | So the limits on delay mean what they did. Groups first has screens of its own, but no crowd, under faults. |
| Fault checker: a missing digest | It is filled in from the reference | The comparison with the replay still needs one in every whole result. |
| Fault scenarios' `shows` | Judged in the campaign, and not in the test | The same predicates |
| A rolling restart skips no version | Versions from before the test's start are ignored | They are the generator's history. Two live results are awaited before the first restart. |
| A lost machine is replaced | It takes `gateways replace --gone` | The file alone moves no vote, which is now asserted. |
| Founders whose files differ | Replaced | The log says who votes. The new test shows that three of the file's five commit nothing. |
| Endless false suspicion | It waits for its four elections | Their number was a check of the workload, and is the same. |
| Spares are spread out | Twice the screens, with the same times | The publisher allows 25 µs for a screen, not 50. |
| Outbox | More rounds and larger batches | Tables hold four times the symbols. |
| The reference | Means within 0.0001, not 0.006 | Stricter |
| The Parquet example | 300 s for a run, not 120 | It only guards against a hang. |

## The recorder read its own clients late

The first run of all 16 campaigns together failed one promise in `disks`, before any fault: `watch` had shown a result "over 2.089 s old and
not marked late". The record showed otherwise. `watch` printed that line at an age of 1,944 ms, and the recorder read it 245 ms later, in the same
2 ms as seven lines of four processes, written at different times. Its event loop had been busy starting the other clients, while its
polling threads ran on time.

Each client's pipe now has a thread, from the moment the process starts. The promise, its 100 ms for reading, the load and the seeds are the same.

## The tests that changed with the faster path

Each was read beside the test that it replaced, and where it asked for less, the old case was tried on the new code.

| Test | What had changed | Outcome |
|---|---|---|
| `Choosing`: sudden and hidden groups | 12 and 20 members had become 40, and 200 had become 140 | The old sizes pass where the last listed group is smaller still, and are back. |
| `Choosing`: a lead from the farm | A lead of 20 had become 40 | **The old case fails.** A lead that is smaller than the last listed group is no longer tried, though it may be part of the largest. The lead of 20 is back, beside a last group of 8. |
| `NearClique` | The largest clique of a trap of nine places had become "larger than the greedy one" on a random graph | **The old case fails,** with 3 of 4. Exchanges of one member for one cannot leave that trap. It is left so: through a crash, first groups were 4 smaller to 8 larger than 0.4.0's. |
| `GroupsFirst` | Correlators had been given 10 ms of delay | Taken out, since gateways now hold steps back from them. Seeds 0 to 59 pass. |
| `Drafter` | Whole results, prepared against unprepared | Both sides had dropped `unmoved_steps` alike, and only a browser test noticed. It is now checked. |

The same reading found two classes named `comove::Survey`, each with an inline destructor. The linker keeps one of those, so a build that
does not inline them could run the wrong one. Nothing in the build reports that.

## A line that was 997 ms behind

`SiteFaults.ThePromisesHoldThroughAnyMixOfFaults` gives one line a lag of up to 1 s, and required every version over 1 s old to be
sealed at the end. Seeds 100714 and 101167 both drew 997 ms, sealed each version about 1,012 ms after its close, and looked just before
that. Sealing sooner would have left the line out, which the next assertion forbids. The bound is now the lag plus the sealer's own
margin for a site, where that is over 1 s. It is unchanged for lags up to 0.7 s and in the other tests, and so are seeds and timing.

## Cases that were lost while the leader was made faster

A model that had not written these changes found three tests less strict than before. Every restored case passes, so no bug had been hidden.

| Test | What had been lost | Now |
|---|---|---|
| A publisher that is cut off serves nothing private | Each path could serve private data for 60 s. The stream was read only up to a buffered heartbeat, and a leak in the cut would have passed for its resuming. | Each path must refuse the first request after the lease of 2 s. The stream is read up to the thaw, and must then bring a version newer than the cut. |
| The hedge, in C++ and Python | A backlog that grows, and both ways being slow | Both are back. The direct way's question waits behind the backlog and the spare's does not, with the old bound of 200 ms of copies. Two slow ways bring no copies at all. |
| `Choosing`, and three tests of `Chooser` | They had moved to the path that mends later groups side by side, which usual markets do not take. | They run on both paths. The cluster simulations keep their threshold of 12 members, so they take the usual path only below that. |

We first meant to give each path 2 s from the stream's `no quorum`. Counting the lease from the cut is stricter, and a busy machine can only make the request later.
The election test that now leaves a slow line out is [a cost of its fix](bugs/tiny-line-shuts-the-market-out.md#an-election-doubles-the-wait-for-a-stalled-line).
