# The journal

Each entry records one design decision: the problem, the options with their figures, the choice, and what
went wrong. An entry tells of the time when it was written, and a later one may overturn it.
[`docs/`](../docs) describes the product as it is now, and [`experiments/`](../experiments) has the code of
options that lost.

## Building and checking

| Entry | About |
|---|---|
| [quick-ci](quick-ci.md) | Where CI's time went, and what is reused, shared or run side by side |
| [steady-tests](steady-tests.md) | Tests that failed by chance, and why |
| [shelved-work](shelved-work.md) | Books, alerts, Kafka and the archive, while they were not in the product |
| [the-merge](the-merge.md) | Bringing those back as 0.8.0, and what is still open |
| [state-of-0.8.0](state-of-0.8.0.md) | Each goal with its figure, the open bugs, the untried leads, and the version of each stored format |
| [baseline-0.8.0](baseline-0.8.0.md) | Release 0.8.0 against 0.7.0 and the first complete version, on one machine |
| [manual-and-spec](manual-and-spec.md) | Parting the manual from the exact rules |
| [figures](figures) | The full tables of measurements, with their methods |

## Feeds and sealing

| Entry | About |
|---|---|
| [sealing](sealing.md) | Why the cut of a window is a record in the log, and where the plain rule for it goes wrong |
| [line-time](line-time.md) | Sealing by each line's own measured time, and telling a quiet line from a stalled one |
| [lasting-time](lasting-time.md) | Keeping a line's time across runs and outliers, with fewer rules; sealing on a heartbeat at once |
| [twins](twins.md) | Two producers on one line: sharing numbers, joining ahead, and comparing copies |
| [twin-holes](twin-holes.md) | Letting twins fill each other's lost quotes, and naming a line while a hole stays |
| [twin-doubts](twin-doubts.md) | Losses that a twin does not notice: when a gap is doubted, and what cannot be known |
| [twin-prints](twin-prints.md) | Comparing every copy that is acknowledged; a twin that resumes; a restore that an idle twin missed |
| [budgets](budgets.md) | Keeping a seal within the log's limit, and a market within the machines' memory |
| [cursors](cursors.md) | What a producer may vouch for, and how a killed one resumes |
| [line-owners](line-owners.md) | Keeping a line in one log for life, by dividing the names ahead of use |
| [line-floor](line-floor.md) | What `feed` may send: one bookmark, a floor in the log, and a question in place of guesses |
| [owed-places](owed-places.md) | Letting the log record which rows of a feed were refused |
| [quote-encoding](quote-encoding.md) | The two forms of a quote, on the wire and in the log |
| [python-columns](python-columns.md) | Sending quotes from Python at a desk's rate |
| [client-parity](client-parity.md) | Four faults that only the C++ clients had been cured of |

## Files and the generator

| Entry | About |
|---|---|
| [reading-files](reading-files.md) | Unsorted files, times with no zone, and what the reader may guess |
| [market-files](market-files.md) | What a row means: venues, one-sided quotes, bars and splits |
| [splits](splits.md) | A split as a record in the log, and which log keeps it |
| [split-tables](split-tables.md) | Splits from a table, a column or a person, which prices only confirm |
| [schemas](schemas.md) | A file proves its schema, and the reader obeys it |
| [one-list-reader](one-list-reader.md) | One reader of pasted lists, which the market's symbols guide |
| [last-wrong-inputs](last-wrong-inputs.md) | Venues that fall silent, a stepped clock, a second column of symbols, and files as people save them |
| [mixed-series](mixed-series.md) | Finding the column that splits a symbol's rows into steadier series, without false alarms |
| [unclear-bars](unclear-bars.md) | One check for bars that repeat, jump or lie a step apart; and holidays |
| [rows-date-themselves](rows-date-themselves.md) | A row has one date alone and among others, or the reader asks; and whole archives |
| [one-reader](one-reader.md) | Reading DataFrames with the reader of files, and the two examples |
| [generator](generator.md) | How the synthetic market is made, and made hard to search |
| [generator-parts](generator-parts.md) | Playing one market from many producers, with the same quotes for each seed |

## Correlation and views

| Entry | About |
|---|---|
| [arithmetic](arithmetic.md) | Why sums are exact integers, and how an edge is decided quickly |
| [correlation-speed](correlation-speed.md) | What made a correlation step fast, and what was dropped |
| [before-the-close](before-the-close.md) | One byte for each pair, and what a correlator can do before a window closes |
| [clamp](clamp.md) | Returns of over 10% |
| [slots](slots.md) | Giving a row of the pair matrix only to instruments that can have an edge |
| [views](views.md) | Market-neutral views, and longer horizons |
| [measures](measures.md) | Robust and emerging views, and calibration against chance |
| [moves](moves.md) | Counting nights and halts in a move, and figures that lost their digits |
| [market-hours](market-hours.md) | Whose window is warming up, and when a few instruments are no market |
| [chance-events](chance-events.md) | Standard errors that hold for overlapping returns and heavy tails |
| [true-events](true-events.md) | Events that the prices bear out, the opening bell, and chance in calibration |
| [newest-steps](newest-steps.md) | Raising only the events that the newest steps bear out |
| [end-to-end](end-to-end.md) | Why parts that each met their share missed the targets together; the runs that were not kept |
| [baseline-0.2.0](baseline-0.2.0.md) | Release 0.2.0 against the first complete version, on one machine |
| [baseline-0.3.0](baseline-0.3.0.md) | Release 0.3.0 against 0.2.0 and the first complete version |
| [view-owner](view-owner.md) | One owner for a view's state, and telling two histories of a version apart |
| [five-market-days](five-market-days.md) | The usual move at a time of day, and a group's usual correlation |
| [unwinds](unwinds.md) | The residual view: where factors are applied and fitted, and what each choice gains |

## Searching

| Entry | About |
|---|---|
| [search](search.md) | The phased local search for one clique |
| [search-claim](search-claim.md) | What the search's headline may say, and against which peer |
| [choosing-groups](choosing-groups.md) | From one clique to ten disjoint groups |
| [continuation](continuation.md) | Whether continuing a search across versions beats starting again |
| [farm](farm.md) | Getting graphs to hundreds of searchers, and their cliques back |
| [search-ahead](search-ahead.md) | Letting the farm search the graph before, so that no result waits for it |
| [arenas](arenas.md) | Choosing the groups from a few million pairs, before the graph is known |
| [vast-groups](vast-groups.md) | Finding a crash's group of 18,000 from its missing edges |
| [rings-before-the-close](rings-before-the-close.md) | Searching before the close, so that one thread mends the groups after it |
| [all-pairs](all-pairs.md) | A window's whole graph in bytes, and a search of its core |
| [list-engine](list-engine.md) | A small tape for each list, proving its groups, and events from the last result alone |
| [halts](halts.md) | Events of groups whose members halt and return |
| [standby-judges](standby-judges.md) | Halving the cost of list views, by letting the second judge keep only the window |
| [catalog](catalog.md) | Named entries in the log, for all that users tell the cluster |
| [kinds-of-key](kinds-of-key.md) | One table says what a restore does with each kind of entry, and which room it fills |
| [one-way-to-change](one-way-to-change.md) | Views, books, rules and destinations are changed by one class; audit lines of sites |
| [what-status-promises](what-status-promises.md) | When `status` fails because screens get nothing |
| [list-views-in-the-cluster](list-views-in-the-cluster.md) | Placing a thousand views, storing their results, and keeping them apart |
| [crash-sweep](crash-sweep.md) | A crash swept by the judge, against a list from the correlators |
| [step-to-proposal](step-to-proposal.md) | Making a window from a step, and a proposal from the groups, in few passes |
| [stripes-behind](stripes-behind.md) | Arenas against staggered stripes, and whether a stripe still needs its twin |
| [quick-crash](quick-crash.md) | A crash's whole results and groups; a trial of shedding; the gateways' cores; what limits the other hard moments |
| [shedding](shedding.md) | What gives way when cores are short, and why overload caused elections |
| [stretches](stretches.md) | Searching a backfill's versions side by side |
| [quicker-pairs](quicker-pairs.md) | Finer cells, 16-bit sums on AVX2, and why not AMX |
| [catching-up](catching-up.md) | Bringing the shelved speed in; what shortens the way back to live after an outage |
| [sharing](sharing.md) | What searchers share, and how often |
| [specialising](specialising.md) | Why searchers do not divide the ranks among them |
| [flips-or-returns](flips-or-returns.md) | Sending searchers the flips, or the returns |
| [upper-tiers](upper-tiers.md) | The whole graph against regions of it, at 12,000 and 40,000 instruments |
| [one-graph-a-machine](one-graph-a-machine.md) | One copy of the graph for all of a machine's searchers |
| [searcher-priority](searcher-priority.md) | What the searchers' scheduling class costs the gateways |
| [wide-markets](wide-markets.md) | The judges' worst versions at 100,000 instruments |
| [late-judges](late-judges.md) | Keeping the groups of a judge that is behind as large as a prompt one's |
| [judges-memory](judges-memory.md) | Whether a judge's memory stops growing |

## The log

| Entry | About |
|---|---|
| [log](log.md) | The choice of Raft and of libraft, the storage, and what went wrong with them |
| [rejoin-gate](rejoin-gate.md) | Rejoining safely with a disk that may be old or empty |
| [leader-or-quorum](leader-or-quorum.md) | Quick elections against a design with no leader, which was better and was not shipped |
| [sites](sites.md) | How a site's prices are numbered, stored and waited for, so that either log can be restored |
| [one-log-or-sites](one-log-or-sites.md) | One log, sites and quorum lines side by side |
| [failover](failover.md) | Hiding a single fault: a patience that the leader measures, and producers that hedge |
| [lead-in-circles](lead-in-circles.md) | The brake on hand-overs between overloaded gateways |
| [one-log-rate](one-log-rate.md) | Taking work off the leader's loop: links on threads, lanes, and why it still has two ledgers |
| [membership](membership.md) | Replacing and adding gateways |
| [excused-gateways](excused-gateways.md) | Restarting beside a lost zone: a model, a proposal that loses entries, and a rule that does not |
| [pledges](pledges.md) | Excusing by pledges among three gateways, so that it never stops a majority |
| [zones](zones.md) | Placing roles over data centres |
| [rolling-upgrades](rolling-upgrades.md) | An active format in the log, and testing it before a second format exists |
| [founding](founding.md) | Why a cluster file must never say who votes, and how the first roster is agreed |
| [founding-by-command](founding-by-command.md) | Why only a command founds or restores a log |
| [restores](restores.md) | A restore as a recorded fact: lost entries, voided cursors and held access |
| [offline-restore](offline-restore.md) | Why one process restores a log from stopped folders |
| [busy-leader](busy-leader.md) | Telling a leader that is busy from one that is slow |
| [archive](archive.md) | Years of the log in object storage, backups, and the index of groups |
| [archive-safety](archive-safety.md) | An archive that may be the only copy |
| [searching-history](searching-history.md) | The index of groups and events |
| [the-leaders-loop](the-leaders-loop.md) | What kept the leader's loop busy all through the second |
| [last-stored-bugs](last-stored-bugs.md) | A take-over past an unread place, a full place, and lost books |
| [retention](retention.md) | Keeping steps and results after their quotes are deleted |
| [results-as-edits](results-as-edits.md) | What a list result's bytes are, and how they were cut to a third |
| [entries-passed-on](entries-passed-on.md) | Followers that carry the leader's entries while its way out is full |
| [index-as-results-come](index-as-results-come.md) | Indexing results as they come, and copying the index |

## Screens

| Entry | About |
|---|---|
| [requests-and-waits](requests-and-waits.md) | Unknown parameters, history queries that pile up, timeouts over distance, a slow name and a lost signal |
| [staleness](staleness.md) | Keeping old results from looking fresh |
| [subscriptions](subscriptions.md) | Keeping a subscriber to one cluster and one view |
| [gaps](gaps.md) | Giving the true reason why a version has no result |
| [lean-stream](lean-stream.md) | Reaching ten thousand screens by sending only what changed |
| [lists-after-the-close](lists-after-the-close.md) | Where a thousand list views spend their time, far and lost judges, and previews of a change |
| [serving-lists](serving-lists.md) | A thousand list views at a publisher: names, following only what is watched, and bodies |
| [what-a-confirmation-covers](what-a-confirmation-covers.md) | When a confirmed layout of positions asks again, and totals with ordinary names |
| [what-the-screen-forgets](what-the-screen-forgets.md) | Revocations, unshared views, the tab's history and reused ids |
| [firm-on-machines](firm-on-machines.md) | The firm on 15 machines in three zones, `world`, and 1,000 nodes: every run |
| [where-the-time-goes](where-the-time-goes.md) | The firm's phases, cores and last machines, before and after each big change |
| [health-chooses-the-leader](health-chooses-the-leader.md) | Moving the lead off a slow or flapping machine, and naming it |
| [steps-ahead](steps-ahead.md) | Giving judges a step before its commit, and surviving a lost seal |
| [gateways-threads](gateways-threads.md) | What the gateways' main threads do after a close |
| [results-through-the-gateways](results-through-the-gateways.md) | Passing thousands of list results through the log |
| [catalog-news](catalog-news.md) | Telling the catalog's followers of many trades |
| [slow-judges](slow-judges.md) | Covering at once, moving views off a slow judge, and judges of lists only |
| [rolling-lists](rolling-lists.md) | Cutting the processor time of a list view |
| [results-to-screens](results-to-screens.md) | Encoding on the screens' threads, moving screens between publishers, and crowds |
| [allocator](allocator.md) | mimalloc for small blocks |
| [screen-threads](screen-threads.md) | Threads that own the screens' sockets, and the order in which they write |
| [result-bytes](result-bytes.md) | A result's names: packed in the log, and compressed once for all screens |
| [two-messages](two-messages.md) | Storing and sending a result whose graph comes later, or never |
| [crowds-and-history](crowds-and-history.md) | Why a crowd that dialled at once never settled, and keeping history out of the stream's way |
| [related-names](related-names.md) | Answering what moves with any name, for many screens at once |
| [events](events.md) | Events that noise does not raise |
| [screen](screen.md) | A steady screen over results that change every second |
| [page-origin](page-origin.md) | Which pages may read, behind a proxy or under an alias |
| [positions](positions.md) | Reading a trader's sheet of positions without guessing |
| [doubtful-rows](doubtful-rows.md) | Asking about rows as well as columns: totals, netting, cash and empty cells |
| [tabs](tabs.md) | What several tabs may store, and ending them all at a sign-out |
| [following-a-crowd](following-a-crowd.md) | Keeping a crowd, a row, a label and an alert where the user looks for them |
| [book](book.md) | Counting the names that follow or oppose a group |
| [list-view-clients](list-view-clients.md) | How the screen, the command line and Python change a list view, and read a pasted list |
| [trades-and-shards](trades-and-shards.md) | Trades in batches, and rules that the publishers share out |
| [homes-and-crowds](homes-and-crowds.md) | Homes for list views, and crowds that call at once |
| [gains](gains.md) | A book's gain or loss, and rules on it |
| [the-inbox](the-inbox.md) | Marks, ends, bursts, one notice for an outage, and telling a usual close |
| [alerts-in-a-crash](alerts-in-a-crash.md) | Why a crash's alerts took a minute |
| [misprints-and-closes](misprints-and-closes.md) | Gains across a misprint, and a feed that dies just before the close |
| [late-for-all](late-for-all.md) | Why screens stay with their publishers when a version is late everywhere |

## Running a cluster

| Entry | About |
|---|---|
| [layout-and-security](layout-and-security.md) | The cluster file, the placing of roles, and credentials |
| [users](users.md) | Sessions that can be revoked within 2 s, one table of rights, and a trail that strangers cannot fill |
| [kafka-and-json](kafka-and-json.md) | JSON as CSV rows, a line for each partition, and filling a stream's gaps |
| [last-stops](last-stops.md) | What `status` promises, producers' clocks, an archive's place that is down, and the last wrong answers |
| [kafka-losses](kafka-losses.md) | Each message once, or the offsets that are lost |
| [books-and-alerts](books-and-alerts.md) | Books, exposure and alerts |
| [clients-of-books](clients-of-books.md) | The clients of books and alerts |
| [rules-rights](rules-rights.md) | Whose rights a rule has, and who hears when it stops |
| [substitutes](substitutes.md) | Substitutes, and adding and draining machines |
| [joining-and-expiry](joining-and-expiry.md) | Letting a machine join without a new certificate |
| [network-edge](network-edge.md) | What one client can cost a node |
| [scaling](scaling.md) | Following the bottleneck on real machines |
| [broker-on-machines](broker-on-machines.md) | The broker's load on 15 machines |
| [last-runs-on-machines](last-runs-on-machines.md) | The firm and the broker on 15 machines, with the last builds of 0.8.0 |
| [deployment](deployment.md) | Pods, secrets, certificates and Parquet |

## Testing

| Entry | About |
|---|---|
| [simulator](simulator.md) | Running the real roles in a seeded simulator |
| [rough-world](rough-world.md) | Lagging lines, churn and junk in the generator and the simulator |
| [testing-the-promises](testing-the-promises.md) | The layers of tests, the campaigns and the drill, as of release 0.4.0 |
| [fault-testing](fault-testing.md) | Checking the promises from outside, on real processes |
| [rough-campaigns](rough-campaigns.md) | Fault campaigns on rough feeds, changing views and lost tails |
| [fault-runs-0.2.0](fault-runs-0.2.0.md) | The fault runs that release 0.2.0 was judged by |
| [fault-runs-0.3.0](fault-runs-0.3.0.md) | The fault runs that release 0.3.0 was judged by, beside those of 0.2.0 |
| [audit-0.4.0](audit-0.4.0.md) | Checking release 0.4.0 from outside, and what a half-upgraded cluster did |
| [last-checks-0.5.0](last-checks-0.5.0.md) | The long campaigns, the drill and half an hour of faults on release 0.5.0 |
| [fuzzing-and-review](fuzzing-and-review.md) | Fuzzing, and reading the code against its libraries |
| [manual-and-layouts-0.8.0](manual-and-layouts-0.8.0.md) | The manual's commands, the packages, 500 searchers and 1,000 nodes as processes, and the broker in one command |
| [outside-the-checkout](outside-the-checkout.md) | The packages of 0.4.0 in a fresh Debian root; two causes that the code had guessed |
| [as-a-user-0.6.0](as-a-user-0.6.0.md) | The upgrade, the dialogs, the clients and the packages of 0.6.0, tried by a model that wrote none of them |
| [outside-tests-0.8.0](outside-tests-0.8.0.md) | Restores, rules, files and the speed work, tried by a model that wrote none of them |
| [sharing-one-machine](sharing-one-machine.md) | What compiling and CI cost when many work at once |
| [changed-tests](changed-tests.md) | A review of the tests that changed with the rules |
| [changed-tests-0.6.0](changed-tests-0.6.0.md) | The same for release 0.6.0, and what became of the tests that were expected to fail |
| [checks-0.6.0](checks-0.6.0.md) | Upgrades, restores and the authors' doubts on real processes; a split that counted twice |
| [changed-tests-0.7.0](changed-tests-0.7.0.md) | A review of the tests that release 0.7.0 changed, and of those that 0.6.0 had loosened |
| [suspects-0.7.0](suspects-0.7.0.md) | A verdict on each suspect of 0.6.0, and on its unexplained failures |
| [variants-0.7.0](variants-0.7.0.md) | What 0.7.0 and 0.6.0 make of resaved files and lists |
| [state-0.7.0](state-0.7.0.md) | What is fixed and open, the leads, the formats and the cost |
| [outside-check-0.6.0](outside-check-0.6.0.md) | Each promise, held against a small firm's record where features meet; a skipped change, and a wrong clock that stopped the pager |
| [last-known-issues](last-known-issues.md) | The last fixes of losses and wrong answers, and what no rule closes |
| [state-0.6.0](state-0.6.0.md) | Where the shelved work stood: its goals, open bugs and formats |
| [outside-check-session-3](outside-check-session-3.md) | Edits, trades, gains and residuals, tried from outside |
| [outside-check-of-0.8](outside-check-of-0.8.md) | Each promise, with trades, gains, crowds, recorders and an upgrade from 0.7.0; a restore that a recorder missed |

## The bug round of 0.9.0

| Entry | About |
|---|---|
| [a-place-never-goes-backwards](a-place-never-goes-backwards.md) | A place never goes backwards |
| [carrying-books](carrying-books.md) | Carrying books past retention |
| [damage-and-silence-in-a-store](damage-and-silence-in-a-store.md) | Telling damage from an outage, and waiting for no place |
| [dating-shares](dating-shares.md) | Dating shares |
| [every-version-has-a-verdict](every-version-has-a-verdict.md) | Every version has a verdict |
| [followers-and-the-logs-identity](followers-and-the-logs-identity.md) | Followers go by the log's identity |
| [group-id-floor](group-id-floor.md) | One floor for group ids |
| [kafka-spread-symbols](kafka-spread-symbols.md) | A symbol whose venues lie in several partitions |
| [late-trades](late-trades.md) | Late trades, and changes that trades starve |
| [partitions](partitions.md) | A partition is a column |
| [same-quotes](same-quotes.md) | Knowing the same quotes in another form |
| [the-catalogs-door](the-catalogs-door.md) | The catalog's door |
| [two-readers-of-positions](two-readers-of-positions.md) | Two readers of positions, and one set of cases |
| [bug-round-1](bug-round-1.md) | What the first bugs of 0.9.0 taught, and what is left |
| [after-an-outage](after-an-outage.md) | Where the seconds go after all gateways return |
| [fewer-turns](fewer-turns.md) | Fewer turns on the leader's loop |
| [one-verdict](one-verdict.md) | One verdict for a change of the catalog |
| [quotes-off-the-loop](quotes-off-the-loop.md) | Taking the quotes off a gateway's loop |
| [readers-and-followers](readers-and-followers.md) | Nodes that catch up read from followers |
| [screens-first](screens-first.md) | Screens first |
| [the-leaders-thread](the-leaders-thread.md) | Taking the load off the leader's thread |
| [time-to-commit](time-to-commit.md) | The time to commit, at the broker's load |
| [what-a-crash-leaves](what-a-crash-leaves.md) | What a crash leaves, and the judges' slowest versions |
| [who-leads](who-leads.md) | Who leads: one measure, and work is not silence |

## Not in the product

Speed work that followed 0.4.0 and was left out, so that its bugs could be fixed first. Its measurements still hold for its own code.

| Entry | About |
|---|---|
| [seal-cost](seal-cost.md) | Shortening the way from the closing batch to a step |
| [quote-cost](quote-cost.md) | What a quote costs a gateway, and storing quotes as columns of bits |
| [judges-duties](judges-duties.md) | First, spare and standby judges, and why only two hold the whole graph |
| [priorities](priorities.md) | The idle class in place of timers, and relieving it when it starves |
| [commit-cost](commit-cost.md) | What a commit costs, spaced batches, and where a failover's time goes |
| [fewer-crossings](fewer-crossings.md) | A judge that works ahead of the commit, followers that count the majority, and holding a step back |
| [baseline-0.5.0](baseline-0.5.0.md) | Release 0.5.0 against 0.4.0 and the baseline, on one idle machine |
| [real-machines-0.5.0](real-machines-0.5.0.md) | Every run of 0.5.0 on separate machines, beside 0.4.0 and the floor |
| [audit-0.5.0](audit-0.5.0.md) | The outside check: states that no test reached, and what they showed |
| [rules-0.4.0](rules-0.4.0.md) | The inner rules that left the manual in release 0.4.0, with their reasons |
| [manual](manual.md) | Halving the manual, and leading with a day at the desk |

## Bugs

Each entry says who found the bug, how it showed, its cause, its fix and its test. Testers and reviewers are models.
Those that are still open are in the README's known issues.

| Entry | About |
|---|---|
| [001-abandoned-backup-taken-for-the-log](bugs/001-abandoned-backup-taken-for-the-log.md) | A backup of an abandoned history was taken for the log |
| [002-producer-misses-a-restore](bugs/002-producer-misses-a-restore.md) | A producer that ran through a restore never noticed |
| [003-twin-misses-a-restore](bugs/003-twin-misses-a-restore.md) | A twin ended with all acknowledged after a restore had dropped some |
| [004-backup-claims-more-than-it-holds](bugs/004-backup-claims-more-than-it-holds.md) | A follower's backup had cursors beyond its log |
| [005-replaced-gateways-found-a-second-log](bugs/005-replaced-gateways-found-a-second-log.md) | Replaced gateways, wiped, founded a second log |
| [006-no-rewound-after-a-restore](bugs/006-no-rewound-after-a-restore.md) | No `rewound` came after a restore |
| [006-page-keeps-a-lost-log](bugs/006-page-keeps-a-lost-log.md) | An open page kept a lost log's events and charts |
| [007-outage-empties-the-archive](bugs/007-outage-empties-the-archive.md) | An outage emptied the gateway that keeps every quote |
| [008-missing-segment-takes-the-open-one](bugs/008-missing-segment-takes-the-open-one.md) | A missing segment took the open one with it |
| [009-site-retention-drops-the-window](bugs/009-site-retention-drops-the-window.md) | A site's retention dropped the newest window |
| [010-replace-takes-the-only-history](bugs/010-replace-takes-the-only-history.md) | `replace` gave up the only copy of the history |
| [011-ready-without-history](bugs/011-ready-without-history.md) | Gateways were ready without the history while its holder was away |
| [012-removed-open-segment](bugs/012-removed-open-segment.md) | Quotes were acknowledged into a removed file |
| [013-scrub-starts-at-the-oldest](bugs/013-scrub-starts-at-the-oldest.md) | The scrub began at the oldest segment at every start |
| [014-leader-and-replicas-differ](bugs/014-leader-and-replicas-differ.md) | The leader's state differed from its replicas', and all stopped |
| [015-early-results-burst-the-checkpoint](bugs/015-early-results-burst-the-checkpoint.md) | Results that waited for their graphs burst the checkpoint |
| [016-backfill-bursts-the-checkpoint](bugs/016-backfill-bursts-the-checkpoint.md) | A backfill within all bounds burst the checkpoint |
| [017-unsealable-segment](bugs/017-unsealable-segment.md) | A leader that could not seal kept the lead |
| [018-slow-disk-leader](bugs/018-slow-disk-leader.md) | A leader with a slow disk stopped the log again and again |
| [019-one-bad-bit-stops-a-restore](bugs/019-one-bad-bit-stops-a-restore.md) | One bad bit stopped a grown or restored cluster |
| [020-damaged-leader-never-refills](bugs/020-damaged-leader-never-refills.md) | A leader with lasting damage never refilled a wiped gateway |
| [021-lone-checkpoint](bugs/021-lone-checkpoint.md) | One bad bit in a lone gateway's checkpoint locked its log away |
| [022-thin-file-circles-the-lead](bugs/022-thin-file-circles-the-lead.md) | A long, thin file made the lead go round |
| [023-silent-name-server](bugs/023-silent-name-server.md) | A silent name server held up dials of numeric addresses |
| [024-replace-back-never-ends](bugs/024-replace-back-never-ends.md) | Moving a gateway back to its old process never ended |
| [025-who-answers](bugs/025-who-answers.md) | The commands took any process at an address for the gateway that was meant |
| [027-authority-expires](bugs/027-authority-expires.md) | Nodes stayed `ready` when the authority expired |
| [028-unknown-file](bugs/028-unknown-file.md) | An unreadable stranger in the folder stopped a gateway |
| [029-up-port-undoes-edits](bugs/029-up-port-undoes-edits.md) | `up --port` undid edits of the nodes |
| [030-two-plans](bugs/030-two-plans.md) | Two `plan`s at once mixed their credentials |
| [031-wide-fan-out](bugs/031-wide-fan-out.md) | A wide fan-out gave relays more children than they took |
| [032-feed-through-a-site-skips-versions](bugs/032-feed-through-a-site-skips-versions.md) | A file fed through a site got 10 results of 4,000 |
| [033-new-view-makes-feed-skip-versions](bugs/033-new-view-makes-feed-skip-versions.md) | After a view was added, a file got 8 results of 2,000 |
| [034-history-that-reaches-now-skips-versions](bugs/034-history-that-reaches-now-skips-versions.md) | History that reached the present lost its results |
| [035-paused-judge-skips-versions](bugs/035-paused-judge-skips-versions.md) | A judge that had paused jumped over versions of history |
| [036-feed-exits-0-with-skipped-versions](bugs/036-feed-exits-0-with-skipped-versions.md) | Judges that paused for 12 s cost 559 results of 600 |
| [037-cpp-finish-does-not-wait](bugs/037-cpp-finish-does-not-wait.md) | The C++ `finish()` did not wait for results |
| [038-site-ahead-hides-a-line](bugs/038-site-ahead-hides-a-line.md) | A site that had sealed ahead hid a whole line |
| [039-site-with-slow-clock-is-dropped](bugs/039-site-with-slow-clock-is-dropped.md) | A restored site with a slow clock had its prices dropped |
| [040-site-restart-in-main-outage](bugs/040-site-restart-in-main-outage.md) | A site's producer that restarted during the main log's outage was left out |
| [041-max-spread-by-arrival](bugs/041-max-spread-by-arrival.md) | A new `max_spread` went by a quote's arrival |
| [042-old-quote-replaces-forgotten-price](bugs/042-old-quote-replaces-forgotten-price.md) | An old quote replaced a forgotten instrument's price |
| [043-refused-site-prices-unnamed](bugs/043-refused-site-prices-unnamed.md) | The main log refused a site's prices, and no result said so |
| [044-paused-log-makes-site-late](bugs/044-paused-log-makes-site-late.md) | A leader that had stood still sealed before it read its links |
| [045-returned-site-is-left-out-again](bugs/045-returned-site-is-left-out-again.md) | A site that was back was left out of the next long step too |
| [046-two-outliers-move-a-line-of-bars](bugs/046-two-outliers-move-a-line-of-bars.md) | Two outliers moved a delayed line of bars to the present |
| [047-late-backfill-is-not-told](bugs/047-late-backfill-is-not-told.md) | A second backfill of the same minutes never counted, and nobody was told |
| [048-dead-source-at-a-site](bugs/048-dead-source-at-a-site.md) | A site's source that had never quoted was never silent |
| [049-site-export-wrong-version](bugs/049-site-export-wrong-version.md) | A thinned main log gave a site's late quotes false versions |
| [050-forgotten-cursor](bugs/050-forgotten-cursor.md) | A cursor was forgotten, and its file stored twice |
| [051-history-line-holds-live-results](bugs/051-history-line-holds-live-results.md) | History for sealed windows held every live result |
| [052-dead-line-under-push-back](bugs/052-dead-line-under-push-back.md) | Under push-back one dead line held all windows |
| [053-many-lines-cut-a-site-off](bugs/053-many-lines-cut-a-site-off.md) | Over 1,024 lines in one version cut a site off for good |
| [054-declared-lines-shut-out-a-site](bugs/054-declared-lines-shut-out-a-site.md) | Declared lines shut out a site |
| [055-dead-history-line-at-a-site](bugs/055-dead-history-line-at-a-site.md) | A dead line of history made its whole site a backfill |
| [056-finished-line-loses-its-receipt](bugs/056-finished-line-loses-its-receipt.md) | A line that had just ended lost its receipt |
| [057-retire-of-a-shared-site](bugs/057-retire-of-a-shared-site.md) | `retire site.NAME` went to a site |
| [058-stripes-false-groups](bugs/058-stripes-false-groups.md) | Raising `stripes` publishes groups that are no cliques |
| [059-queries-keep-their-places](bugs/059-queries-keep-their-places.md) | 24 lookups end a publisher's history |
| [060-leads-outlive-their-slots](bugs/060-leads-outlive-their-slots.md) | Every judge crashes when the slots shrink |
| [061-greeting-without-end](bugs/061-greeting-without-end.md) | A restarted publisher is greeted without end |
| [062-snapshots-without-end](bugs/062-snapshots-without-end.md) | A restarted judge is sent snapshots without end |
| [063-free-turns](bugs/063-free-turns.md) | A judge stalls when one group is the whole market |
| [064-judge-ready-without-window](bugs/064-judge-ready-without-window.md) | A judge says `ready` before it has its window |
| [065-closed-market-notice](bugs/065-closed-market-notice.md) | A market in which nothing moves has no notice |
| [066-events-across-renumbering](bugs/066-events-across-renumbering.md) | False and missed events after another market closes |
| [067-nights-use-up-events](bugs/067-nights-use-up-events.md) | In trading time, nights use up the events' memory |
| [068-unlisted-break-up](bugs/068-unlisted-break-up.md) | A group that is pushed off the list never breaks up |
| [069-prompt-screen-called-slow](bugs/069-prompt-screen-called-slow.md) | A screen that reads at once is called a slow reader |
| [070-empty-versions-false-reason](bugs/070-empty-versions-false-reason.md) | Versions with no quotes are said to have had some |
| [071-left-out-too-few-moves](bugs/071-left-out-too-few-moves.md) | Instruments with no room count as `too_few_moves` |
| [072-idle-time-cuts-answer](bugs/072-idle-time-cuts-answer.md) | A request on an idle connection is cut off |
| [073-sign-out-open](bugs/073-sign-out-open.md) | A cookie works after its sign-out |
| [074-note-gap-stops-a-twin](bugs/074-note-gap-stops-a-twin.md) | `note_gap()` stopped a healthy twin |
| [075-twin-of-another-day](bugs/075-twin-of-another-day.md) | Another day's quotes were taken for copies |
| [076-decimal-context](bugs/076-decimal-context.md) | Python rounded prices to the caller's decimal context |
| [077-torn-last-row](bugs/077-torn-last-row.md) | A torn last row was stored as a quote |
| [078-stray-double-quote](bugs/078-stray-double-quote.md) | A stray double quote silenced `feed --follow` |
| [079-followed-file-overwritten](bugs/079-followed-file-overwritten.md) | `feed --follow` skipped rows of a file that was overwritten or preallocated |
| [080-refused-quotes-skipped](bugs/080-refused-quotes-skipped.md) | A second `feed` called refused quotes stored |
| [081-stop-seals-part-of-a-window](bugs/081-stop-seals-part-of-a-window.md) | SIGTERM on `feed` sealed a window with part of its quotes |
| [082-ctrl-c-in-python](bugs/082-ctrl-c-in-python.md) | Ctrl-C parted a quote from its cursor, or hung the producer |
| [083-float-prices](bugs/083-float-prices.md) | Python rounded floats where a file's price is cut |
| [084-rows-before-a-bad-row](bugs/084-rows-before-a-bad-row.md) | A bad row in a pipe dropped the good rows of the same read |
| [085-file-fed-again](bugs/085-file-fed-again.md) | Feeding A, B and A stored A twice |
| [086-symbol-as-float](bugs/086-symbol-as-float.md) | `feed_frames` turned 7203 into 7203.0 |
| [087-pieces-in-another-order](bugs/087-pieces-in-another-order.md) | `feed_frames` stored a table again if its pieces came in another order |
| [088-feed-after-fork](bugs/088-feed-after-fork.md) | A Python `Feed` took quotes after a fork and sent none |
| [089-refused-token](bugs/089-refused-token.md) | A running producer outlived its token |
| [090-kafka-null](bugs/090-kafka-null.md) | The Kafka example made up a null ask or time |
| [091-twin-miscounts-refused](bugs/091-twin-miscounts-refused.md) | A twin's totals called stored quotes refused |
| [092-frame-error-after-storing](bugs/092-frame-error-after-storing.md) | `FrameError` came after quotes were stored |
| [093-generator-new-start](bugs/093-generator-new-start.md) | `gen` with a new `--start` made a false return |
| [094-empty-authority](bugs/094-empty-authority.md) | Python sent its token without TLS if the authority was empty |
| [095-open-token-file](bugs/095-open-token-file.md) | Python used a token that every user could read |
| [096-subscribe-hangs](bugs/096-subscribe-hangs.md) | Leaving a `subscribe` loop could hang |
| [097-float-seconds](bugs/097-float-seconds.md) | A fetch by float seconds was empty |
| [098-fetch-is-silent](bugs/098-fetch-is-silent.md) | `fetch_groups` did not warn of versions with no graph, or still to be computed |
| [099-slow-turn-stale](bugs/099-slow-turn-stale.md) | A slow caller was told `no publisher` by a healthy cluster |
| [100-groups-without-graph](bugs/100-groups-without-graph.md) | `Groups` could be left without a `Graph` |
| [101-output-lost](bugs/101-output-lost.md) | Commands exited with 0 when their output was lost |
| [102-replay-jumps-over-steps](bugs/102-replay-jumps-over-steps.md) | A replay that retention overtakes goes on with wrong symbols |
| [103-rescaled-history](bugs/103-rescaled-history.md) | Rescaled history makes a false split at the next file |
| [104-stated-split-unseen](bugs/104-stated-split-unseen.md) | A stated split is missed if the row before is in another file or block |
| [105-rescale-precision](bugs/105-rescale-precision.md) | Rescaling rounds prices away, and ignores a stated ratio |
| [106-calibrate-thin-names](bugs/106-calibrate-thin-names.md) | `calibrate` leaves out names that move enough only in its longer window |
| [107-members-left-out](bugs/107-members-left-out.md) | Members of a folder or a tar are left out and not counted |
| [108-parts-of-a-file](bugs/108-parts-of-a-file.md) | Compressed files of several parts are read in part |
| [109-export-replays-otherwise](bugs/109-export-replays-otherwise.md) | An export does not replay as its log does |
| [110-calibrate-min-size](bugs/110-calibrate-min-size.md) | `calibrate --min-size` understates chance |
| [111-quoted-names-quiet](bugs/111-quoted-names-quiet.md) | A replay with a longer window calls quoted names quiet |
| [112-export-blames-retention](bugs/112-export-blames-retention.md) | `export graph` blames retention for an empty version |
| [113-valid-files-refused](bugs/113-valid-files-refused.md) | Valid gzip and zstd files are refused |
| [114-currencies-added](bugs/114-currencies-added.md) | Yen were added to dollars, and pence counted as pounds |
| [115-dates-added](bugs/115-dates-added.md) | The positions of two dates were added |
| [116-unit-missed](bugs/116-unit-missed.md) | A unit in a title or heading was missed |
| [117-one-factor-applied](bugs/117-one-factor-applied.md) | Of a multiplier and an exchange rate, only one was applied |
| [118-symbols-in-two-cases](bugs/118-symbols-in-two-cases.md) | TPC and TpC were one instrument on the screen |
| [119-cleared-positions-return](bugs/119-cleared-positions-return.md) | Positions that were cleared or replaced came back on reload |
| [120-remembered-at-the-other-publisher](bugs/120-remembered-at-the-other-publisher.md) | Signing out left positions at the host's other publisher |
| [121-ticker-as-heading-and-columns](bugs/121-ticker-as-heading-and-columns.md) | A ticker spelled like its heading was dropped, and Columns did not outlast a reload |
| [122-change-of-group-raises-no-alert](bugs/122-change-of-group-raises-no-alert.md) | A watched symbol that changed groups raised no alert |
| [123-alert-with-an-old-figure](bugs/123-alert-with-an-old-figure.md) | An open alert kept its first figure |
| [124-limit-erased](bugs/124-limit-erased.md) | A bad limit erased the limit, and small shares were rounded away |
| [125-dismissed-alerts-return](bugs/125-dismissed-alerts-return.md) | Dismissed alerts returned after a change of view |
| [126-a-thousand-accounts](bugs/126-a-thousand-accounts.md) | A thousand accounts froze the page |
| [127-outage-lasts-a-step](bugs/127-outage-lasts-a-step.md) | A short outage was shown until the next version |
| [128-graph-missing-unsaid](bugs/128-graph-missing-unsaid.md) | The page never said that the graph was missing |
| [129-skips-overwritten](bugs/129-skips-overwritten.md) | Each skip's notice overwrote the last |
| [130-live-over-still-prices](bugs/130-live-over-still-prices.md) | LIVE over prices that stood still |
| [131-two-crowds](bugs/131-two-crowds.md) | With two crowds, the button announced one and opened the other |
| [132-delayed-feed-and-window](bugs/132-delayed-feed-and-window.md) | A delayed feed was called "No live feed", and 90 s "1 min" |
| [133-panel-wiped-and-sample](bugs/133-panel-wiped-and-sample.md) | A click wiped the panel of a group that had left, and the chart dropped members |
| [134-signing-in](bugs/134-signing-in.md) | Signing in could hang, or stay on show after it was done |
| [135-links-and-long-steps](bugs/135-links-and-long-steps.md) | Links and long steps went astray |
| [136-export-joins-two-histories](bugs/136-export-joins-two-histories.md) | An export that spanned a restore joined two histories |
| [138-two-gone](bugs/138-two-gone.md) | Two `--gone`s of three split the log |
| [139-wrong-clock-deletes-the-log](bugs/139-wrong-clock-deletes-the-log.md) | A clock that jumped by a year deleted the log |
| [140-bad-bit-in-a-lone-open-segment](bugs/140-bad-bit-in-a-lone-open-segment.md) | One bad bit discarded every later entry of a lone gateway |
| [141-replace-loses-the-archive](bugs/141-replace-loses-the-archive.md) | Replacing the gateway without a limit lost its quotes |
| [142-failed-history-write](bugs/142-failed-history-write.md) | One failed write made a refilling gateway ready |
| [143-replace-gives-up-a-sound-copy](bugs/143-replace-gives-up-a-sound-copy.md) | `replace` gave up a sound copy unchecked |
| [144-reopened-twin-line-aborts](bugs/144-reopened-twin-line-aborts.md) | A twins' line that came back under push-back aborted the leader |
| [145-result-over-8-mib](bugs/145-result-over-8-mib.md) | A result of over 8 MiB was never taken |
| [146-a-gateways-double](bugs/146-a-gateways-double.md) | An old gateway on the new file acted as the newcomer's double |
| [147-replace-port-under-one-up](bugs/147-replace-port-under-one-up.md) | `replace --port` on one machine left the log down |
| [148-exits-at-every-start](bugs/148-exits-at-every-start.md) | A gateway exited at every start on a full disk or a bad sector |
| [149-metrics-foreign-host](bugs/149-metrics-foreign-host.md) | `/metrics` answered a foreign Host and Origin |
| [150-feed-token-on-a-sites-line](bugs/150-feed-token-on-a-sites-line.md) | The feed token could write on a site's own line, and retire it |
| [151-site-gap-after-restore](bugs/151-site-gap-after-restore.md) | What a site no longer had after a restore went unnamed |
| [152-restored-site](bugs/152-restored-site.md) | A restored site dropped a live line's name, and brought back an earlier price |
| [153-dead-line-hurries-a-site](bugs/153-dead-line-hurries-a-site.md) | A dead timely line made a site seal without its delayed one |
| [154-late-quote-outlasts-its-mark](bugs/154-late-quote-outlasts-its-mark.md) | A late quote changed windows after its mark had gone |
| [155-late-copy-moves-the-cursor-back](bugs/155-late-copy-moves-the-cursor-back.md) | A late copy moved a line's cursor back |
| [156-fenced-run-not-told](bugs/156-fenced-run-not-told.md) | A run that was fenced while it waited was never told |
| [157-half-refused-batch](bugs/157-half-refused-batch.md) | A batch with every other quote refused moved the lead |
| [158-cut-off-judge-wins](bugs/158-cut-off-judge-wins.md) | A judge that is cut off from the correlators wins versions |
| [159-rests-on-quieter-step](bugs/159-rests-on-quieter-step.md) | `rests_on` names the step before the loudest |
| [160-index-of-dates](bugs/160-index-of-dates.md) | A frame with an index of dates was stored at midnight |
| [161-frame-limits](bugs/161-frame-limits.md) | `send_frame` ignored the cluster's limits |
| [162-lone-twins-waits-add-up](bugs/162-lone-twins-waits-add-up.md) | A lone twin's waits at its gaps added up |
| [163-unlimited-patience](bugs/163-unlimited-patience.md) | An unlimited patience failed at once |
| [164-disputed-dropped](bugs/164-disputed-dropped.md) | Python results dropped `disputed` |
| [165-step-of-the-stream](bugs/165-step-of-the-stream.md) | Subscribers went by the cluster file's step |
| [166-bar-in-its-own-file](bugs/166-bar-in-its-own-file.md) | Bars with one file each count early |
| [167-zst-without-checksum](bugs/167-zst-without-checksum.md) | `gen` writes `.zst` with no checksum |
| [168-bars-before-1970](bugs/168-bars-before-1970.md) | Daily bars from before 1970 land on one day |
| [169-unicode-forms](bugs/169-unicode-forms.md) | Two Unicode forms of a symbol get no note |
| [170-bars-a-step-apart](bugs/170-bars-a-step-apart.md) | Bars a step apart, and one market's long holiday |
| [A01-wiped-gateway-founds-a-log](bugs/A01-wiped-gateway-founds-a-log.md) | A wiped gateway founded a second log |
| [A02-twin-acknowledged-not-stored](bugs/A02-twin-acknowledged-not-stored.md) | A twin's quote was acknowledged and not stored |
| [A03-twin-backlog-refused](bugs/A03-twin-backlog-refused.md) | A cut-off twin's backlog was refused for good |
| [A04-twin-hole-unnamed](bugs/A04-twin-hole-unnamed.md) | Results lacked a paused twin's quotes, and named no line |
| [A05-twin-stored-twice](bugs/A05-twin-stored-twice.md) | Twins that returned to a retired line stored everything again |
| [A06-cut-off-site-hides-a-line](bugs/A06-cut-off-site-hides-a-line.md) | A line that restarted behind a cut was named by no result |
| [A07-empty-site-hides-a-line](bugs/A07-empty-site-hides-a-line.md) | A site that started empty dropped its declared line from `missing_lines` |
| [A08-moved-line-stored-again](bugs/A08-moved-line-stored-again.md) | A line that moved to a site was stored again |
| [A09-seal-over-a-record](bugs/A09-seal-over-a-record.md) | A seal could be larger than a record |
| [A10-slots-ignore-memory](bugs/A10-slots-ignore-memory.md) | The limit on slots ignored memory |
| [A11-removed-view-not-kept](bugs/A11-removed-view-not-kept.md) | A removed view's versions with no graph are called `not kept` |
| [A12-libraft-null-batch](bugs/A12-libraft-null-batch.md) | Entries were submitted to libraft without their batch |
| [B01-split-sets-the-move](bugs/B01-split-sets-the-move.md) | One member's split sets its group's move |
| [B02-move-under-all](bugs/B02-move-under-all.md) | A move of under -100% |
| [B03-events-not-borne-out](bugs/B03-events-not-borne-out.md) | Events from ties, old steps and opening bells (B3 to B5) |
| [C01-groups-as-parquet](bugs/C01-groups-as-parquet.md) | A frame of groups could not be saved as Parquet |
| [C02-kdb-frames](bugs/C02-kdb-frames.md) | A frame with a date and a time of day was refused |
| [C03-kafka-null-time](bugs/C03-kafka-null-time.md) | The Kafka example stamped a null time as now |
| [D-brokers-files](bugs/D-brokers-files.md) | Brokers' files gave wrong money with no question |
| [E-quote-files](bugs/E-quote-files.md) | What is read as one series is several |
| [H12-recorder-reads-late](bugs/H12-recorder-reads-late.md) | The fault campaign `views` finds results over 2 s old and unmarked |
| [J09-three-digits](bugs/J09-three-digits.md) | Amounts with three digits after the mark were taken for thousands |
| [T03-checkpoint-outgrows-the-reserve](bugs/T03-checkpoint-outgrows-the-reserve.md) | A large checkpoint did not fit the disk's reserve |
| [T16-rests-on-unmarked](bugs/T16-rests-on-unmarked.md) | A group that rests on one step had no mark |
| [T22-graph-before-step](bugs/T22-graph-before-step.md) | The test of early groups no longer met a graph that came before its groups |
| [T3-wrong-clocks-and-retention](bugs/T3-wrong-clocks-and-retention.md) | A wrong clock could make retention delete at once |
| [T7-leads-of-the-log-that-did-not-show](bugs/T7-leads-of-the-log-that-did-not-show.md) | Leads on the log that showed no bug |
| [changed-tests-checked](bugs/changed-tests-checked.md) | The tests that the fixes changed, checked by someone else |
| [ci-fixture-result-is-stale](bugs/ci-fixture-result-is-stale.md) | A test of the HTTP API waits 30 s in its fixture |
| [ci-group-ids-after-a-history](bugs/ci-group-ids-after-a-history.md) | Browser tests fail when the energy group is not number 1 |
| [ci-minute-closes-during-history](bugs/ci-minute-closes-during-history.md) | The test of a recorded market's history fails when a minute closes as it starts |
| [ci-new-leader-doubles-a-wait](bugs/ci-new-leader-doubles-a-wait.md) | A change of leader doubles the wait for a line that has gone silent |
| [ci-publisher-not-listening-yet](bugs/ci-publisher-not-listening-yet.md) | Tests ask a publisher that has not started |
| [clients2-1-rescaled-folder-stored-again](bugs/clients2-1-rescaled-folder-stored-again.md) | A folder that gained a split was stored again |
| [clients2-2-ticks-at-midnight](bugs/clients2-2-ticks-at-midnight.md) | A day of ticks was stored at midnight |
| [clients2-3-sides-in-codes](bugs/clients2-3-sides-in-codes.md) | Shorts in codes or other languages were booked as longs |
| [clients2-4-one-date-counts-a-day-off](bugs/clients2-4-one-date-counts-a-day-off.md) | Daily bars of a single date counted a day off |
| [clients2-5-events-beyond-the-newest-result](bugs/clients2-5-events-beyond-the-newest-result.md) | A request for events that ends after the newest result killed a publisher |
| [clients2-6-added-date-overruled](bugs/clients2-6-added-date-overruled.md) | Times of day with an added date overruled the column of dates |
| [clients2-7-finish-took-the-step-for-one](bugs/clients2-7-finish-took-the-step-for-one.md) | Python's `finish()` awaited versions that cannot exist |
| [clients3-1-frame-stored-at-midnight](bugs/clients3-1-frame-stored-at-midnight.md) | A frame's ticks were stored at midnight, though its CSV was refused |
| [clients3-10-stopped-table-passed-for-stored](bugs/clients3-10-stopped-table-passed-for-stored.md) | `feed_frames` returned as if all were stored after a signal |
| [clients3-11-last-date-in-the-path](bugs/clients3-11-last-date-in-the-path.md) | Times of day took the last date in the path, whatever it was the date of |
| [clients3-12-interrupt-broke-the-subscriber](bugs/clients3-12-interrupt-broke-the-subscriber.md) | Ctrl-C on a busy Python subscriber raised another error, or was lost |
| [clients3-13-a-ticker-taken-for-the-headings](bugs/clients3-13-a-ticker-taken-for-the-headings.md) | In a file with no headings, the ticker SYM was taken for them |
| [clients3-2-fed-and-followed](bugs/clients3-2-fed-and-followed.md) | A file that was both fed and followed was stored twice |
| [clients3-3-shares-taken-for-money](bugs/clients3-3-shares-taken-for-money.md) | Shares were taken for money beside a price with an unknown heading |
| [clients3-4-more-sides-in-codes](bugs/clients3-4-more-sides-in-codes.md) | More sides in codes were booked as longs |
| [clients3-5-first-piece-chose-the-time](bugs/clients3-5-first-piece-chose-the-time.md) | An empty first piece changed where a table's times came from |
| [clients3-6-each-name-its-own-dates](bugs/clients3-6-each-name-its-own-dates.md) | In a sheet with dates for each name, all were dated by the first |
| [clients3-7-empty-date-took-the-paths](bugs/clients3-7-empty-date-took-the-paths.md) | A row with an empty date took the date in its file's path |
| [clients3-8-finish-took-the-files-step](bugs/clients3-8-finish-took-the-files-step.md) | The C++ `finish()` awaited versions that cannot exist |
| [clients3-9-files-and-their-folder](bugs/clients3-9-files-and-their-folder.md) | Files were stored again with their folder, and a folder's file by itself |
| [clients4-1-an-accent-named-a-currency](bugs/clients4-1-an-accent-named-a-currency.md) | An accent in a heading named a currency |
| [clients4-2-sides-in-the-quantities](bugs/clients4-2-sides-in-the-quantities.md) | Sides in the quantities were passed over |
| [clients4-3-sound-trades-refused](bugs/clients4-3-sound-trades-refused.md) | More sound files of trades were refused |
| [clients4-4-minutes-taken-for-hours](bugs/clients4-4-minutes-taken-for-hours.md) | A spreadsheet's `mm:ss.0` was read as hours and minutes |
| [clients4-6-stop-missed-at-a-quiet-log-level](bugs/clients4-6-stop-missed-at-a-quiet-log-level.md) | `feed_frames` missed a stop if the log level was `warn` |
| [connectors-1-twin-joins-venues](bugs/connectors-1-twin-joins-venues.md) | A twin that joined a pipe of venues' rows stored wrong prices |
| [connectors-10-night-not-kept](bugs/connectors-10-night-not-kept.md) | A quiet night is called `not kept` |
| [connectors-11-removed-view-range](bugs/connectors-11-removed-view-range.md) | A removed view's range ends at a version with no graph |
| [connectors-12-readers](bugs/connectors-12-readers.md) | A secured gateway takes 1,024 readers of the stated 4,096 |
| [connectors-14-main-thread-returned](bugs/connectors-14-main-thread-returned.md) | Python clients died at a redial once the main thread had returned |
| [connectors-15-site-results](bugs/connectors-15-site-results.md) | At a site, Python's `finish()` did not wait for results |
| [connectors-16-follower-guesses](bugs/connectors-16-follower-guesses.md) | `feed --follow` stored other prices than the same file gives |
| [connectors-17-slow-follower](bugs/connectors-17-slow-follower.md) | A slow `LogFollower` lost results with no notice |
| [connectors-18-first-buried-group](bugs/connectors-18-first-buried-group.md) | The first buried group is a clique before it forms |
| [connectors-19-notices](bugs/connectors-19-notices.md) | One notice replaces another |
| [connectors-2-finish-in-a-handler](bugs/connectors-2-finish-in-a-handler.md) | `finish()` in a signal handler hung for good |
| [connectors-20-calibrate-from](bugs/connectors-20-calibrate-from.md) | `calibrate --emerging --from` takes the earlier window to be empty |
| [connectors-21-deleted-while-the-keeper-is-away](bugs/connectors-21-deleted-while-the-keeper-is-away.md) | Lookups said "deleted" while the gateway that kept the most was paused |
| [connectors-22-bare-client-stalls](bugs/connectors-22-bare-client-stalls.md) | A bare WebSocket client that stalls reads old results that say `"late":false` (open) |
| [connectors-3-kafka-relay](bugs/connectors-3-kafka-relay.md) | The Kafka relay misjudged its source |
| [connectors-7-follower-has-no-late-mark](bugs/connectors-7-follower-has-no-late-mark.md) | A C++ `LogFollower` gave old results as it gave fresh ones |
| [connectors-8-cpp-feed](bugs/connectors-8-cpp-feed.md) | The C++ `Feed` failed on unlimited patience, and took quotes after a fork |
| [connectors-9-parquet-nulls](bugs/connectors-9-parquet-nulls.md) | The Parquet example refused a file with one null time |
| [core-1-crash-loop-stops-results](bugs/core-1-crash-loop-stops-results.md) | A producer in a crash loop stopped all results |
| [core-12-closed-market-holds-results](bugs/core-12-closed-market-holds-results.md) | Following a closed market's file stopped all results |
| [core-13-full-book-after-an-outage](bugs/core-13-full-book-after-an-outage.md) | After an outage, one delayed line stopped the log |
| [core-2-reconnecting-hides-silence](bugs/core-2-reconnecting-hides-silence.md) | A producer that reconnected hid its dead source |
| [core-4-dead-backfill-at-each-election](bugs/core-4-dead-backfill-at-each-election.md) | A dead backfill held results for 5 s at each change of leader |
| [core-5-stall-unnamed](bugs/core-5-stall-unnamed.md) | Results that were sealed during a stall named no line |
| [core-6-held-up-line-stays-missing](bugs/core-6-held-up-line-stays-missing.md) | A line whose last quote was held up was missing for the whole lull |
| [core-8-slow-site-with-ended-lines](bugs/core-8-slow-site-with-ended-lines.md) | A site with a slow clock lost the last quotes of its ended lines |
| [core-9-site-resumes-from-its-cursor](bugs/core-9-site-resumes-from-its-cursor.md) | The main log sealed a site's outage as empty while its producer resumed |
| [core2-11-site-file-stops-live-quotes](bugs/core2-11-site-file-stops-live-quotes.md) | With the judges down, a large file at a site stopped live quotes for good |
| [core2-12-site-under-a-long-wait](bugs/core2-12-site-under-a-long-wait.md) | With a long `max_wait_ms`, a site's line that resumed had timely quotes counted late |
| [core2-5-held-line-blamed](bugs/core2-5-held-line-blamed.md) | A line that the leader did not read was sealed without |
| [core2-6-backlog-across-logs](bugs/core2-6-backlog-across-logs.md) | The wait for declared lines did not reach other logs or twins |
| [core2-7-thin-file-starved](bugs/core2-7-thin-file-starved.md) | A thin file's feed gave up in a healthy backfill |
| [core2-8-hole-at-a-site](bugs/core2-8-hole-at-a-site.md) | A twins' hole at a site was named by the site's windows |
| [core4-1-polling-job-stops-results](bugs/core4-1-polling-job-stops-results.md) | A job that started a run every few seconds stopped all results |
| [core4-3-dead-line-beside-an-idle-one](bugs/core4-3-dead-line-beside-an-idle-one.md) | A dead line beside an idle one at a site stopped a delayed feed's results |
| [core4-6-no-log-names-a-moving-line](bugs/core4-6-no-log-names-a-moving-line.md) | Between two logs, no result names a line that moves |
| [export-site-quote-without-a-version](bugs/export-site-quote-without-a-version.md) | `export quotes` could give a site's timely quote no version |
| [finish-waits-for-an-added-view](bugs/finish-waits-for-an-added-view.md) | Python's `finish()` waited 30 s for a view that was added after its versions, and failed |
| [fixesA-1-one-sided-start](bugs/fixesA-1-one-sided-start.md) | A follower stopped at a sound file whose first rows were one-sided |
| [fixesA-2-slow-clock](bugs/fixesA-2-slow-clock.md) | A killed follower with a slow clock stored quotes twice |
| [fixesA-4-masks-and-load-times](bugs/fixesA-4-masks-and-load-times.md) | Two of this round's Python fixes stored wrong quotes |
| [fixesA-5-whole-row-sent-again](bugs/fixesA-5-whole-row-sent-again.md) | A whole last row was taken for a torn one, and stored twice |
| [fixesA-8-delayed-follower](bugs/fixesA-8-delayed-follower.md) | A stopped follower of a delayed source still closed a window on part of its quotes |
| [fixesB-1-damaged-backup-looks-empty](bugs/fixesB-1-damaged-backup-looks-empty.md) | A bad bit in a backup's first entry restored an empty cluster |
| [fixesB-2-restart-loses-a-backups-end](bugs/fixesB-2-restart-loses-a-backups-end.md) | A restart before the first election lost the sound end of a damaged backup |
| [fixesB-3-restart-forgets-what-was-deleted](bugs/fixesB-3-restart-forgets-what-was-deleted.md) | A restarted gateway stayed `copying history` while another was down |
| [fixesB-4-era-counts-as-failed-elections](bugs/fixesB-4-era-counts-as-failed-elections.md) | A restore waited up to 16 election timeouts for a leader |
| [fixesB-5-a-gap-is-no-damage](bugs/fixesB-5-a-gap-is-no-damage.md) | A gap that nobody could fill was taken for damage |
| [fixesB-6-only-the-leaver-thins](bugs/fixesB-6-only-the-leaver-thins.md) | `replace` gave up the oldest results when only the leaver thinned |
| [fixesC-1-owed-results-without-an-exit](bugs/fixesC-1-owed-results-without-an-exit.md) | Results that were owed and could not come stopped the log |
| [fixesC-2-resumed-twin-named](bugs/fixesC-2-resumed-twin-named.md) | A twin that resumed with its next message had its line named |
| [fixesD-1-a-name-taken-for-a-side](bugs/fixesD-1-a-name-taken-for-a-side.md) | A long whose name holds "Short" was booked as a short |
| [fixesD-2-days-and-currencies-added](bugs/fixesD-2-days-and-currencies-added.md) | Days were still summed, and yen added to dollars |
| [fixesD-3-pending-shares-gave-the-side](bugs/fixesD-3-pending-shares-gave-the-side.md) | Pending shares turned a long into a short |
| [fixesD-4-minutes-taken-for-days](bugs/fixesD-4-minutes-taken-for-days.md) | Minute bars are taken for daily bars |
| [fixesD-5-sound-files-refused](bugs/fixesD-5-sound-files-refused.md) | Three kinds of sound file are refused |
| [fixesD-6-plain-file-taken-for-ours](bugs/fixesD-6-plain-file-taken-for-ours.md) | A user's plain file is taken for comove's own |
| [fixesE-5-returning-twins-keep-old-flags](bugs/fixesE-5-returning-twins-keep-old-flags.md) | Twins that came back kept the `history` and `every_version` of their first start |
| [fixesE-6-fast-clock-stops-the-main-log](bugs/fixesE-6-fast-clock-stops-the-main-log.md) | A site's clock that had been fast stopped the main log at its next hiccup |
| [fixesF-1-a-break-up-by-chance](bugs/fixesF-1-a-break-up-by-chance.md) | A group off the list broke up by chance |
| [fixesF-2-digits-taken-for-a-bounce](bugs/fixesF-2-digits-taken-for-a-bounce.md) | Two contracts under a column of digits were read as one series |
| [fixesF-3-one-date-of-prices](bugs/fixesF-3-one-date-of-prices.md) | A day's file of daily prices counted a day off, unless they were headed `close` |
| [fixesF-4-old-jump-fails-every-feed](bugs/fixesF-4-old-jump-fails-every-feed.md) | Once a file had been followed, every later `feed` of it failed |
| [fixesF-6-sound-dates-refused](bugs/fixesF-6-sound-dates-refused.md) | The checks of dates refused two kinds of sound file |
| [fixesH-3-oldest-segment-counts-as-no-loss](bugs/fixesH-3-oldest-segment-counts-as-no-loss.md) | A single gateway that lacked its oldest segment counted no loss |
| [fixesI-1-snapshots-taken-for-days](bugs/fixesI-1-snapshots-taken-for-days.md) | At a step of a day, a snapshot was taken for a daily bar |
| [fixesI-2-folders-file-stored-again](bugs/fixesI-2-folders-file-stored-again.md) | A file of a folder that was fed could still be stored twice |
| [fixesI-3-two-questions-lost](bugs/fixesI-3-two-questions-lost.md) | Two positions files lost their questions |
| [fixesI-4-past-file-without-view-token](bugs/fixesI-4-past-file-without-view-token.md) | Without the view token, a past file of new symbols is refused |
| [fixesK-1-break-ups-to-the-markets-level](bugs/fixesK-1-break-ups-to-the-markets-level.md) | A fall to the market's level raised no break-up |
| [fixesK-3-sunday-snapshots-refused](bugs/fixesK-3-sunday-snapshots-refused.md) | A Sunday evening's snapshots, and ticks at a midnight without colons, were refused |
| [fixesL-1-sound-files-taken-for-repeats](bugs/fixesL-1-sound-files-taken-for-repeats.md) | Sound files were refused as repeats (fixesL-1, -2, -3 and -5) |
| [fixesL-4-three-readings](bugs/fixesL-4-three-readings.md) | Three of the reader's new rules went too far |
| [fixesM-1-a-sign-beside-a-heading](bugs/fixesM-1-a-sign-beside-a-heading.md) | An undecoded sign hid a second column of money |
| [fixesM-2-a-sign-beside-a-kind](bugs/fixesM-2-a-sign-beside-a-kind.md) | A sign beside a kind of holding was dropped |
| [fixesM-3-a-minus-before-a-unit](bugs/fixesM-3-a-minus-before-a-unit.md) | A quantity's minus was lost beside its unit |
| [fixesM-4-election-beside-a-quiet-line](bugs/fixesM-4-election-beside-a-quiet-line.md) | A change of leader still doubles the wait for a stalled line if the other timely line is quiet |
| [fixesM-5-false-break-ups-at-a-long-horizon](bugs/fixesM-5-false-break-ups-at-a-long-horizon.md) | With a horizon above 1, a group that has not changed can raise `broke_up` (open) |
| [fixesP-1-file-cut-within-a-second-refused](bugs/fixesP-1-file-cut-within-a-second-refused.md) | `feed` refuses a file that goes on within a second, after a file of other symbols |
| [gen-exits-1-when-starved](bugs/gen-exits-1-when-starved.md) | `gen` exits with 1 after a signal if the cluster takes over 3 s to answer (no promise broken) |
| [gone-refused-on-a-new-log](bugs/gone-refused-on-a-new-log.md) | `replace --gone` called a gateway empty that had the whole log |
| [losses-of-another-log](bugs/losses-of-another-log.md) | `feed` hears only of the losses of the line's present log |
| [operator-1-backup-without-a-vote](bugs/operator-1-backup-without-a-vote.md) | Restoring the folder of a replaced gateway gave an empty cluster |
| [operator-10-removed-views](bugs/operator-10-removed-views.md) | Gateways keep the results of removed views |
| [operator-11-correlator-removed](bugs/operator-11-correlator-removed.md) | Removing a correlator from the file stops whole results |
| [operator-12-one-of-three-leads-alone](bugs/operator-12-one-of-three-leads-alone.md) | A sound gateway of three led alone with an earlier cluster file |
| [operator-2-site-run-apart](bugs/operator-2-site-run-apart.md) | A plain `up` also claimed a site that `up --only` ran |
| [operator-4-retention-drops-the-open-window](bugs/operator-4-retention-drops-the-open-window.md) | Retention dropped the quotes of the open window |
| [operator-7-no-history-without-thinning](bugs/operator-7-no-history-without-thinning.md) | A gateway with only a limit on the whole log fetched no history |
| [operator-8-slow-clock-dates-the-history](bugs/operator-8-slow-clock-dates-the-history.md) | One slow clock made the sound gateways delete the history |
| [operator-9-main-log-on-one-machine](bugs/operator-9-main-log-on-one-machine.md) | `plan` put the main log on one machine of five, with no warning |
| [operator2-1-site-starts-empty-at-the-upgrade](bugs/operator2-1-site-starts-empty-at-the-upgrade.md) | A site that started empty at the upgrade was taken for the site |
| [operator2-10-full-disk-keeps-its-shelf](bugs/operator2-10-full-disk-keeps-its-shelf.md) | A full disk stayed full after a limit was set |
| [operator2-11-export-stops-at-lasting-damage](bugs/operator2-11-export-stops-at-lasting-damage.md) | `export quotes` could not pass damage that nobody can repair |
| [operator2-3-undone-change-of-gateways](bugs/operator2-3-undone-change-of-gateways.md) | An abandoned backup brought back a stand-in, and stopped the restored log |
| [operator2-4-lone-backup-from-before-the-upgrade](bugs/operator2-4-lone-backup-from-before-the-upgrade.md) | A single gateway's backup of 0.4.0 was another log at each restore |
| [operator2-5-found-does-nothing](bugs/operator2-5-found-does-nothing.md) | `gateways found` exited with 0 though the gateway could not go on alone |
| [operator2-6-newcomer-waits-for-the-dead](bugs/operator2-6-newcomer-waits-for-the-dead.md) | With two of five gone, a newcomer copied history for ever |
| [operator2-7-table-stored-again-after-upgrade](bugs/operator2-7-table-stored-again-after-upgrade.md) | After the upgrade, a table with row numbers was stored again |
| [operator3-10-second-round-does-not-wait](bugs/operator3-10-second-round-does-not-wait.md) | The second round of a quick backfill did not wait for its declared lines |
| [operator3-2-moved-cursor-skips-a-restore](bugs/operator3-2-moved-cursor-skips-a-restore.md) | After a restore, a line that had since moved resumed beyond what the restore lost |
| [operator3-5-abandoned-roster-misleads-callers](bugs/operator3-5-abandoned-roster-misleads-callers.md) | A gateway on an abandoned backup sent its callers to dead addresses |
| [operator3-7-folder-stored-again-after-upgrade](bugs/operator3-7-folder-stored-again-after-upgrade.md) | After the upgrade, a folder of one-date files was stored again |
| [operator3-8-cluster-file-lost-its-owner](bugs/operator3-8-cluster-file-lost-its-owner.md) | A command run by root made the cluster file unreadable for the service |
| [operator3-9-restored-main-log-seals-without-its-line](bugs/operator3-9-restored-main-log-seals-without-its-line.md) | A restored main log sealed a site's resent versions without its own line, and named nothing |
| [operator4-1-service-cannot-restart-beside-root](bugs/operator4-1-service-cannot-restart-beside-root.md) | After root's `up --only`, the service's `up` could not restart |
| [operator4-2-handshakes-with-callers-that-gave-up](bugs/operator4-2-handshakes-with-callers-that-gave-up.md) | A secured cluster with hundreds of readers never came back from a restart |
| [positions-still-unasked](bugs/positions-still-unasked.md) | Some positions files are still taken with no question (narrowed) |
| [replicas-differ-after-a-restart](bugs/replicas-differ-after-a-restart.md) | A gateway that restarted had another state than its peers |
| [restored-site-refuses-twins](bugs/restored-site-refuses-twins.md) | A restored site refused the twins that had been running |
| [scrub-reads-the-cache](bugs/scrub-reads-the-cache.md) | The scrub read the page cache, and not the medium |
| [seed-7000104-last-quotes-of-an-ended-line](bugs/seed-7000104-last-quotes-of-an-ended-line.md) | A result lacks the last quotes of a site's line that has ended, and does not name it |
| [site-lulls-misnamed](bugs/site-lulls-misnamed.md) | A site's line was silent too early, or was not named in a stall |
| [site-version-in-parts-counted-once](bugs/site-version-in-parts-counted-once.md) | `late_quotes` and the export count a site's large version differently |
| [one-late-quote-delays-results](bugs/one-late-quote-delays-results.md) | A quiet line keeps the lag of its only quote. Open. |
| [split-under-follow](bugs/split-under-follow.md) | A follower stored a split as a move |
| [suspects-of-results](bugs/suspects-of-results.md) | Suspects about results that were tried |
| [200-large-summary-called-damaged](bugs/200-large-summary-called-damaged.md) | A sound segment with many streams was called damaged |
| [201-twin-calls-refused-rows-stored](bugs/201-twin-calls-refused-rows-stored.md) | A twin called its refused rows stored |
| [202-killed-feed-calls-refused-rows-stored](bugs/202-killed-feed-calls-refused-rows-stored.md) | A killed `feed` called refused rows stored |
| [203-scattered-refusals](bugs/203-scattered-refusals.md) | Scattered refused rows were never sent again |
| [204-linked-file-stored-twice](bugs/204-linked-file-stored-twice.md) | A file that a folder holds twice was stored twice |
| [205-first-bars-stored-twice](bugs/205-first-bars-stored-twice.md) | A growing file's first bars were stored twice |
| [206-whole-row-taken-for-torn](bugs/206-whole-row-taken-for-torn.md) | A whole row was taken for torn, and stored again |
| [207-after-forgotten](bugs/207-after-forgotten.md) | `--after` was forgotten if it left out every row |
| [208-retired-twins-heed-own-floor](bugs/208-retired-twins-heed-own-floor.md) | Twins that returned after `retire` heeded their own floor |
| [209-refused-number-stops-twin](bugs/209-refused-number-stops-twin.md) | A quote that was refused for one twin stopped the other |
| [210-followed-file-with-zeros](bugs/210-followed-file-with-zeros.md) | A followed file with zero bytes never resumed |
| [211-torn-row-never-sent-again](bugs/211-torn-row-never-sent-again.md) | A torn row was sent again only if it sorted last |
| [212-sound-backup-called-damaged](bugs/212-sound-backup-called-damaged.md) | A sound backup was called damaged, and a producer then stored everything again |
| [213-restore-revives-access](bugs/213-restore-revives-access.md) | A restore revived revoked tokens, and an interrupted one told nobody |
| [214-failing-zone-excuses-a-sound-one](bugs/214-failing-zone-excuses-a-sound-one.md) | A zone that failed in two steps stopped four sound gateways |
| [215-replace-in-a-lost-zone](bugs/215-replace-in-a-lost-zone.md) | After `replace` in a lost zone, one restart stopped the log |
| [216-full-disk-prevents-excusing](bugs/216-full-disk-prevents-excusing.md) | A full disk beside a dead gateway made a restart stop the log |
| [217-zones-added-while-growing](bugs/217-zones-added-while-growing.md) | A cluster that got its zones as it grew excused nobody |
| [218-interrupted-restore-cannot-go-on](bugs/218-interrupted-restore-cannot-go-on.md) | An interrupted `found --restore` could not go on |
| [219-status-counts-a-gateway-nobody-hears](bugs/219-status-counts-a-gateway-nobody-hears.md) | `status` counted a gateway that nobody heard |
| [220-zone-blip-forbids-moving](bugs/220-zone-blip-forbids-moving.md) | After a short loss of a zone, the cluster could not move to other addresses |
| [221-neutral-list-took-market-as-zero](bugs/221-neutral-list-took-market-as-zero.md) | A neutral list took the market as 0 |
| [222-list-replayed-under-another-reach](bugs/222-list-replayed-under-another-reach.md) | A list view replayed under another reach than it had |
| [223-old-client-made-wrong-windows](bugs/223-old-client-made-wrong-windows.md) | An old client made wrong windows, and cleared settings |
| [224-reused-name-lost-history](bugs/224-reused-name-lost-history.md) | A name that passed between two kinds of view lost its history |
| [225-dropped-view-came-back](bugs/225-dropped-view-came-back.md) | A request that was given up undid a later one |
| [226-longer-window-overfilled-judges](bugs/226-longer-window-overfilled-judges.md) | A longer window overfilled the judges |
| [227-view-in-force-called-absent](bugs/227-view-in-force-called-absent.md) | Versions in force were called `view not in force` |
| [228-export-events-hid-retention](bugs/228-export-events-hid-retention.md) | An export of a list view's events hid what retention had cut |
| [229-list-view-guessed-quiet](bugs/229-list-view-guessed-quiet.md) | A list view guessed who was quiet |
| [230-231-a-site-holds-a-version](bugs/230-231-a-site-holds-a-version.md) | The main log did not wait for a site that waited for a line (230, 231) |
| [232-idle-ends-a-recovery](bugs/232-idle-ends-a-recovery.md) | A client's `idle` between two batches ended the wait for a recovering line (232) |
| [233-unshared-reader-gets-the-new-list](bugs/233-unshared-reader-gets-the-new-list.md) | A former reader got a view's new, private list |
| [234-cut-off-site-locks-out-a-token](bugs/234-cut-off-site-locks-out-a-token.md) | A cut-off site refused a valid named token |
| [235-orderly-stop-loses-audit-counts](bugs/235-orderly-stop-loses-audit-counts.md) | An orderly stop lost the trail's counts |
| [236-unaudited-sessions-and-wrong-tokens](bugs/236-unaudited-sessions-and-wrong-tokens.md) | Some sessions and wrong tokens were not audited |
| [237-audit-trail-out-of-order](bugs/237-audit-trail-out-of-order.md) | The trail was not oldest first, and hid what retention had cut |
| [238-rights-differ-from-their-table](bugs/238-rights-differ-from-their-table.md) | Two rights differed from their table |
| [239-price-column-hides-splits](bugs/239-price-column-hides-splits.md) | `--price-column` turned off the column of splits |
| [240-stated-split-dropped](bugs/240-stated-split-dropped.md) | A stated split was ignored beside a bid and ask, on an empty close, and in a wide table |
| [241-split-logged-upside-down](bugs/241-split-logged-upside-down.md) | Adjusted closes that rose on the day of a split got a reverse split |
| [242-list-takes-wrong-column](bugs/242-list-takes-wrong-column.md) | A fund's holdings became a view of company names |
| [243-footnote-becomes-symbols](bugs/243-footnote-becomes-symbols.md) | A footnote below a fund's holdings became symbols |
| [244-uneven-fractions](bugs/244-uneven-fractions.md) | With pandas 2 or later, a frame was refused if only some of its times had a fraction |
| [245-old-result-after-a-skip](bugs/245-old-result-after-a-skip.md) | A result behind a skip was old and unmarked |
| [246-busy-subscriber-never-hears-stale](bugs/246-busy-subscriber-never-hears-stale.md) | A busy subscriber never said that a view had stopped |
| [247-provider-authority](bugs/247-provider-authority.md) | The system's authorities vouched for the provider beside `authority` |
| [248-many-teams-behind-nginx](bugs/248-many-teams-behind-nginx.md) | A user with 65 to 69 teams got 502 behind nginx |
| [249-old-revocation-ends-a-later-sign-in](bugs/249-old-revocation-ends-a-later-sign-in.md) | An old revocation ended a later sign-in |
| [250-verified-email-as-text](bugs/250-verified-email-as-text.md) | `email_verified` as text signed nobody in |
| [251-sign-out-with-a-paused-publisher](bugs/251-sign-out-with-a-paused-publisher.md) | A page kept a private view while its own publisher was paused |
| [252-private-view-stays-on-the-page](bugs/252-private-view-stays-on-the-page.md) | A private view's name stayed on the page |
| [253-editor-drops-a-column](bugs/253-editor-drops-a-column.md) | The list editor left out half of a paste, in silence |
| [254-list-keeps-typed-spelling](bugs/254-list-keeps-typed-spelling.md) | A list that was made on a page with no result kept its lower case |
| [255-outside-the-list](bugs/255-outside-the-list.md) | A symbol outside a view's list was said not to have moved |
| [audit-believed-a-second-leap](bugs/audit-believed-a-second-leap.md) | The simulator's audit, not the gateway, was wrong about an overdue line |
| [256-double-click-drops](bugs/256-double-click-drops.md) | A double click on Drop dropped the view |
| [257-dropped-view-stays-on-show](bugs/257-dropped-view-stays-on-show.md) | The groups of a view that had just been dropped stayed on show |
| [258-definition-squeezed-out](bugs/258-definition-squeezed-out.md) | A list's definition was 0 px wide, and the name `..` got a false refusal |
| [259-confirmed-layout-hides-questions](bugs/259-confirmed-layout-hides-questions.md) | A confirmed layout hid the questions about a later file of positions |
| [260-total-counts-with-strangers](bugs/260-total-counts-with-strangers.md) | A total with no symbol counted along with a holding that the feed lacks |
| [261-size-of-unmatched-positions](bugs/261-size-of-unmatched-positions.md) | The panel did not say how much of a book matches no instrument |
| [262-history-notes](bugs/262-history-notes.md) | Two moments of history were not explained, or wrongly |
| [263-restart-revives-a-revoked-session](bugs/263-restart-revives-a-revoked-session.md) | A restarted publisher took a revoked session's ticket |
| [audit-line-apart-from-its-change](bugs/audit-line-apart-from-its-change.md) | A change could commit without its audit line |
| [catalog-copy-goes-back](bugs/catalog-copy-goes-back.md) | A copy of the catalog went back, or skipped a change, after all gateways restarted |
| [clock-counts-gateways-without-a-seat](bugs/clock-counts-gateways-without-a-seat.md) | While `add` waited for its new gateways, publishers could not survive the loss of one |
| [corrected-close-becomes-a-split](bugs/corrected-close-becomes-a-split.md) | A corrected close was logged as a split |
| [daily-prices-escape-the-jump-check](bugs/daily-prices-escape-the-jump-check.md) | Daily rows headed `price` escaped the check of jumps |
| [disordered-line-left-out-unnamed](bugs/disordered-line-left-out-unnamed.md) | A window was sealed without a line that is out of order, and named none |
| [feed-frames-returns-without-results](bugs/feed-frames-returns-without-results.md) | `feed_frames` returned as usual when its wait for results was stopped |
| [gone-site-comes-back](bugs/gone-site-comes-back.md) | A site that was called gone could share a line with another log |
| [held-back-row-stops-a-folder](bugs/held-back-row-stops-a-folder.md) | A folder never went on after a row that was held back |
| [leader-kept-by-a-full-disk](bugs/leader-kept-by-a-full-disk.md) | A full disk kept a leader in office that could commit nothing |
| [market-view-shadowed-a-users-list](bugs/market-view-shadowed-a-users-list.md) | A view of the whole market took the name of a user's list |
| [mistyped-split-spoils-every-export](bugs/mistyped-split-spoils-every-export.md) | One mistyped split made every later export unreadable |
| [new-list-view-missed-start-of-fed-file](bugs/new-list-view-missed-start-of-fed-file.md) | A new list view missed the start of a fed file |
| [own-clock-in-the-catalog](bugs/own-clock-in-the-catalog.md) | A machine's own clock was written into the catalog |
| [positions-lost-two-checks](bugs/positions-lost-two-checks.md) | Release 0.6.0 dropped two checks of positions |
| [python-replay-garbles-symbols](bugs/python-replay-garbles-symbols.md) | `comove.replay(symbols=...)` looked at other symbols |
| [refused-feed-closes-open-window](bugs/refused-feed-closes-open-window.md) | A feed that sent nothing closed a window that was left open |
| [remember-writes-twice](bugs/remember-writes-twice.md) | Ticking Remember could lose another tab's positions |
| [replay-from-omitted-events](bugs/replay-from-omitted-events.md) | A replay left out the events of its first versions |
| [rescale-after-a-stop-misdates-the-split](bugs/rescale-after-a-stop-misdates-the-split.md) | After an interrupted feed, a split was logged too early |
| [retire-races-an-idle-site](bugs/retire-races-an-idle-site.md) | `retire site.NAME` failed now and then if the site was idle |
| [seed-721224-gap-over-kept-history](bugs/seed-721224-gap-over-kept-history.md) | History that a gateway still had was called deleted |
| [send-frame-rescale-invents-a-move](bugs/send-frame-rescale-invents-a-move.md) | `send_frame(jumps="rescale")` stored a false move |
| [several-shares-as-one](bugs/several-shares-as-one.md) | `"user:bob, team:risk"` was stored as one share |
| [site-in-one-zone](bugs/site-in-one-zone.md) | `plan` put all of a site's gateways into one zone |
| [splits-between-logs](bugs/splits-between-logs.md) | Splits that the main log and a site disagree on |
| [full-site-never-frees-its-disk](bugs/full-site-never-frees-its-disk.md) | A site whose disks had filled never freed them |
| [restore-onto-one-gateway](bugs/restore-onto-one-gateway.md) | Running nodes refused a log that was restored onto a single gateway |
| [sound-copy-clears-cursors](bugs/sound-copy-clears-cursors.md) | A restore voided every cursor though another folder had what one lacked |
| [withdrawn-split-blocks-rescale](bugs/withdrawn-split-blocks-rescale.md) | A withdrawn split blocked the one that `feed` found |
| [changed-list-answered-earlier-versions](bugs/changed-list-answered-earlier-versions.md) | A changed list answered versions from before the change |
| [checker-site-stands-still](bugs/checker-site-stands-still.md) | The checker blamed a result for naming the lines of a site that stood still |
| [currencies-seen-apart](bugs/currencies-seen-apart.md) | Yen were added to dollars after a file of each |
| [daily-frames-drop-a-split](bugs/daily-frames-drop-a-split.md) | `send_frame` of one frame a day dropped a stated split |
| [editor-kept-a-removed-reader](bugs/editor-kept-a-removed-reader.md) | One whom the editor had removed kept a view |
| [ended-line-at-a-site-unnamed](bugs/ended-line-at-a-site-unnamed.md) | A result lacked the last quotes of a site's line, and named neither |
| [given-up-split-undid-its-correction](bugs/given-up-split-undid-its-correction.md) | A split that was given up undid its correction |
| [given-up-view-request-arrived-before-its-close](bugs/given-up-view-request-arrived-before-its-close.md) | A request for a view arrived before the news that it was given up |
| [held-back-rows-miss-their-window](bugs/held-back-rows-miss-their-window.md) | Rows that were held back missed their window |
| [late-split-row-called-rescaled](bugs/late-split-row-called-rescaled.md) | A split whose row came a run late was dropped in silence |
| [layout-hid-a-new-multiplier](bugs/layout-hid-a-new-multiplier.md) | A confirmed layout left out a multiplier that was no longer 1 |
| [link-to-a-blob-lost-its-symbol](bugs/link-to-a-blob-lost-its-symbol.md) | A link to a file named by its hash lost its symbol |
| [list-called-an-old-group-formed](bugs/list-called-an-old-group-formed.md) | A list view raised `formed` for a group that had never been absent |
| [list-takes-benchmarks](bugs/list-takes-benchmarks.md) | A list gave its benchmarks and not its holdings |
| [longer-window-exceeded-an-owners-share](bugs/longer-window-exceeded-an-owners-share.md) | A longer window gave one owner all the room |
| [next-file-of-snapshots-refused](bugs/next-file-of-snapshots-refused.md) | The next file of snapshots was refused after a late one |
| [replay-from-in-trading-time](bugs/replay-from-in-trading-time.md) | In trading time, a replay with `--from` dropped early events |
| [replay-took-another-life-of-a-list](bugs/replay-took-another-life-of-a-list.md) | A replay took the list of another life of its view |
| [replay-took-the-next-days-list](bugs/replay-took-the-next-days-list.md) | A replay up to an evening took the next morning's list |
| [retire-takes-a-sites-name](bugs/retire-takes-a-sites-name.md) | `retire` gave a site's declared line to the main log |
| [right-token-called-wrong](bugs/right-token-called-wrong.md) | The page called the right token wrong during an outage |
| [shared-history-had-no-gap](bugs/shared-history-had-no-gap.md) | A reader by share was told that nothing had happened |
| [site-called-gone-twice](bugs/site-called-gone-twice.md) | A second `retire --gone` was undone by the site's old messages |
| [small-file-in-a-new-folder](bugs/small-file-in-a-new-folder.md) | A small file in a new folder could be lost by a power cut |
| [status-takes-a-star-for-a-majority](bugs/status-takes-a-star-for-a-majority.md) | `status` promised to survive a loss that left three gateways in a star |
| [stream-stale-under-a-live-name](bugs/stream-stale-under-a-live-name.md) | A stream stayed stale under a name that was live |
| [torn-copy-stored-twice](bugs/torn-copy-stored-twice.md) | A copy of a file's start still gave rows twice |
| [trailing-split-not-announced](bugs/trailing-split-not-announced.md) | A split that no price follows was still dropped |
| [unadjusted-taken-for-adjusted](bugs/unadjusted-taken-for-adjusted.md) | Prices headed `closeunadj` were taken for adjusted |
| [unshare-of-nobody](bugs/unshare-of-nobody.md) | A mistyped `unshare` took nothing back, in silence |
| [upgraded-twin-calls-refused-rows-stored](bugs/upgraded-twin-calls-refused-rows-stored.md) | Rows that 0.6.0 had refused a twin were never sent after the upgrade |
| [values-read-as-symbols](bugs/values-read-as-symbols.md) | A list's values were read as symbols |
| [watch-runs-out-of-files](bugs/watch-runs-out-of-files.md) | `watch` of many views waited for ever |
| [zero-refused-as-a-ratio](bugs/zero-refused-as-a-ratio.md) | A zero with an exponent was refused as a split's ratio |
| [damaged-copies-hide-their-loss](bugs/damaged-copies-hide-their-loss.md) | A damaged backup on most gateways hid its loss |
| [dropped-range-ended-early](bugs/dropped-range-ended-early.md) | A dropped list view's range ended before its last result |
| [enter-lost-in-the-positions-dialog](bugs/enter-lost-in-the-positions-dialog.md) | Enter did not accept a known layout if the feed's symbols came late |
| [follower-skipped-results-after-an-outage](bugs/follower-skipped-results-after-an-outage.md) | `LogFollower` skipped results after a second outage |
| [id-went-to-the-smaller-piece](bugs/id-went-to-the-smaller-piece.md) | A group lost its id to a smaller piece |
| [later-site-lacks-a-split](bugs/later-site-lacks-a-split.md) | A site that was added later had no copy of earlier splits |
| [lossy-restore-keeps-nodes-starting](bugs/lossy-restore-keeps-nodes-starting.md) | After a restore that had lost entries, nodes started afresh without end |
| [lossy-restore-stalls-fed-history](bugs/lossy-restore-stalls-fed-history.md) | After a restore that had lost steps, fed history never got a result |
| [majority-of-the-file](bugs/majority-of-the-file.md) | Callers wanted a majority of other gateways than the log's voters |
| [nameless-folder-overwrites-a-log](bugs/nameless-folder-overwrites-a-log.md) | A folder without `vote` and `roster` overwrote another log |
| [new-judge-lost-events](bugs/new-judge-lost-events.md) | A judge that had just started lost events |
| [newer-found-hides-a-loss](bugs/newer-found-hides-a-loss.md) | A newer `gateways found` restored gateways of 0.6.0 without seeing their losses |
| [own-value-counted-as-inherited](bugs/own-value-counted-as-inherited.md) | A value that a user had set counted as inherited |
| [pasted-rows-still-lose-symbols](bugs/pasted-rows-still-lose-symbols.md) | Pasted rows of symbols still lost a column |
| [producer-runs-on-through-a-loss](bugs/producer-runs-on-through-a-loss.md) | Producers that ran on through a restore were not told of its lost entries |
| [rare-ratio-rounded](bugs/rare-ratio-rounded.md) | An unstated split of 12:1 was taken out as 10:1 |
| [rebooted-zone-waits](bugs/rebooted-zone-waits.md) | A zone that had lost power could not stand in for a dead survivor |
| [restore-sets-its-source-aside](bugs/restore-sets-its-source-aside.md) | A change of leader during a restore with lost entries stopped the log for good |
| [skipped-version-got-a-result](bugs/skipped-version-got-a-result.md) | A version that a drop had skipped got a result |
| [split-ahead-never-checked](bugs/split-ahead-never-checked.md) | A split that was announced ahead was never held against its price |
| [split-found-for-each-venue](bugs/split-found-for-each-venue.md) | A split was logged once for each venue |
| [starting-publisher-refused-several-views](bugs/starting-publisher-refused-several-views.md) | A starting publisher refused a stream of several views |
| [stated-split-without-the-view-token](bugs/stated-split-without-the-view-token.md) | Without the view token, a daily file's stated split was dropped |
| [unshared-after-a-restore](bugs/unshared-after-a-restore.md) | A share that its owner ended after a restore came back |
| [corrected-ratio-ignored](bugs/corrected-ratio-ignored.md) | A split that was announced ahead kept its ratio though the next file stated another |
| [judge-grows-overnight](bugs/judge-grows-overnight.md) | In trading time, a judge's memory grew all night |
| [revoked-token-told-no-quorum](bugs/revoked-token-told-no-quorum.md) | A revoked token was told that the gateways have no quorum |
| [settings-outlast-their-audit-line](bugs/settings-outlast-their-audit-line.md) | A change of settings could outlast its audit line |
| [benchmark-column](bugs/benchmark-column.md) | A list of holdings is read as its benchmarks |
| [gap-called-damage](bugs/gap-called-damage.md) | A restore onto one gateway calls a gap of retention damage |
| [passed-over-splits](bugs/passed-over-splits.md) | `feed` passes over some rows that state a split |
| [positions-outlast-a-revocation](bugs/positions-outlast-a-revocation.md) | The next user of a browser saw a revoked user's positions |
| [arena-slots-counted-twice](bugs/arena-slots-counted-twice.md) | `comove_arena_slots` exceeded the number of instruments |
| [checker-blames-a-stalled-screen](bugs/checker-blames-a-stalled-screen.md) | "Timely or marked" failed when the checker's own screens stood still |
| [lossy-restore-lost-its-leader](bugs/lossy-restore-lost-its-leader.md) | A change of leader in a restore with lost entries dropped sound quotes, or stalled |
| [older-folder-wins-beside-a-damaged-one](bugs/older-folder-wins-beside-a-damaged-one.md) | A damaged and an older folder went on from the older |
| [read-failure-taken-for-damage](bugs/read-failure-taken-for-damage.md) | A read that failed for a while was taken for damage |
| [readers-of-lost-entries](bugs/readers-of-lost-entries.md) | `export`, `replay` and lookups misreported lost entries |
| [refused-change-read-as-made](bugs/refused-change-read-as-made.md) | The trail did not say that a change was refused |
| [replace-refuses-in-an-election](bugs/replace-refuses-in-an-election.md) | `gateways replace` refused during a long election, and advised `--gone` |
| [restore-left-its-source-behind](bugs/restore-left-its-source-behind.md) | Older copies went on without the source while a restore told the gateways |
| [sizes-of-deleted-versions](bugs/sizes-of-deleted-versions.md) | `/v1/sizes` served versions that retention had deleted |
| [status-missed-stalled-lists](bugs/status-missed-stalled-lists.md) | `status` never counted a list view as stalled |
| [unverified-email-was-admitted](bugs/unverified-email-was-admitted.md) | An email address that nobody had verified named a user |
| [rows-of-symbols-lose-columns](bugs/rows-of-symbols-lose-columns.md) | Rows of symbols beside a numeric code still lost columns |
| [subscribers-gave-up](bugs/subscribers-gave-up.md) | Subscribers gave up on a held token, and on all views for one that was dropped |
| [active-symbols-were-wrong](bugs/active-symbols-were-wrong.md) | `/v1/symbols` called nobody active |
| [change-forgot-stated-flags](bugs/change-forgot-stated-flags.md) | A change forgot that a list was market-neutral |
| [closed-start-had-no-notice](bugs/closed-start-had-no-notice.md) | A market that had never been open had no notice |
| [copying-gateway-calls-history-deleted](bugs/copying-gateway-calls-history-deleted.md) | A gateway that was copying history had kept results called deleted |
| [export-breaks-ties-between-logs](bugs/export-breaks-ties-between-logs.md) | An export broke ties between logs otherwise than the cluster had |
| [failed-reads-in-a-restore](bugs/failed-reads-in-a-restore.md) | A failure to read that passed left one copy, or voided cursors |
| [fed-file-skipped-list-versions](bugs/fed-file-skipped-list-versions.md) | Lists lost versions of a fed file, and `feed` did not notice |
| [held-access-refused-repeated-commands](bugs/held-access-refused-repeated-commands.md) | After a restore, repeated commands were refused |
| [list-called-a-shed-piece-formed](bugs/list-called-a-shed-piece-formed.md) | A list view raised `formed` for a piece that an old group had shed |
| [calibrate-took-a-list-for-the-market](bugs/calibrate-took-a-list-for-the-market.md) | `calibrate` took a neutral list for the whole market |
| [csv-range-had-no-gaps](bugs/csv-range-had-no-gaps.md) | A range as CSV said nothing of its gaps |
| [slow-gateway-clock-revived-access](bugs/slow-gateway-clock-revived-access.md) | One gateway's slow clock undid sign-outs, and let expired tokens work |
| [revoke-overtaken-by-reinstate](bugs/revoke-overtaken-by-reinstate.md) | A revoked token worked if `reinstate` ran at the same time |
| [graphs-out-of-order](bugs/graphs-out-of-order.md) | Our clients could give graphs out of order |
| [restarted-judges-renamed-groups](bugs/restarted-judges-renamed-groups.md) | Restarted judges gave a list's groups new ids |
| [fed-list-jumped-or-seemed-to](bugs/fed-list-jumped-or-seemed-to.md) | A list view jumped over a fed file's versions, or was said to have |
| [finish-passed-late-history](bugs/finish-passed-late-history.md) | `finish()` returned though its history had come too late for any result |
| [flush-passed-a-lone-cursor](bugs/flush-passed-a-lone-cursor.md) | `flush()` did not wait for a cursor without quotes |
| [follower-misplaces-rows](bugs/follower-misplaces-rows.md) | `feed --follow` stored rows at other times than their file has |
| [full-disk-sticks-in-a-reset](bugs/full-disk-sticks-in-a-reset.md) | A full gateway that had fallen behind never applied its limit again |
| [gone-site-cut-off-as-it-returns](bugs/gone-site-cut-off-as-it-returns.md) | A gone site that was cut off as it returned took new lines |
| [interrupted-replace-unaudited](bugs/interrupted-replace-unaudited.md) | An interrupted `gateways replace` completed with no line in the audit trail |
| [large-file-overwritten-in-its-second-pass](bugs/large-file-overwritten-in-its-second-pass.md) | A large file that was overwritten while it was read gave parts of both texts |
| [list-resumed-only-16-results](bugs/list-resumed-only-16-results.md) | A list view resumed only 16 results back |
| [long-horizon-had-no-rests-on](bugs/long-horizon-had-no-rests-on.md) | No group had `rests_on` at a long horizon |
| [many-quiet-names-went-unsaid](bugs/many-quiet-names-went-unsaid.md) | `quiet` omitted names when thousands fell quiet together |
| [nameless-restore-cannot-go-on](bugs/nameless-restore-cannot-go-on.md) | An interrupted restore of nameless folders was refused when given again |
| [new-result-was-called-graphless](bugs/new-result-was-called-graphless.md) | A whole result was called `no graph` |
| [pass-follows-from-the-id](bugs/pass-follows-from-the-id.md) | A loopback cluster's pass followed from its id |
| [replace-hid-its-rewrite](bugs/replace-hid-its-rewrite.md) | `gateways replace` gave up without saying that it had rewritten the cluster file |
| [replicas-prune-ranks-apart](bugs/replicas-prune-ranks-apart.md) | A gateway that restarted pruned twins' ranks at another seal than its peers |
| [restore-overwrites-unproven-entries](bugs/restore-overwrites-unproven-entries.md) | A lossy restore wrote barriers over an older folder's last entries (partly open) |
| [suspend-hid-lateness](bugs/suspend-hid-lateness.md) | After a suspend, old results passed as timely |
| [crowd-silenced-gateways](bugs/crowd-silenced-gateways.md) | Hundreds of readers that called at once silenced a gateway |
| [feed-waits-at-a-useless-gateway](bugs/feed-waits-at-a-useless-gateway.md) | `feed` waited for its results at a gateway that could not serve them |
| [list-said-excused-too-soon](bugs/list-said-excused-too-soon.md) | `gateways list` said "excused" before a survivor could fail |
| [newcomer-takes-replacements-for-a-move](bugs/newcomer-takes-replacements-for-a-move.md) | A newcomer's old folder took replacements for a move |
| [one-token-took-every-seat](bugs/one-token-took-every-seat.md) | One named token could shut the others out of a gateway |
| [pledge-outlasts-ready](bugs/pledge-outlasts-ready.md) | A pledge outlasted `ready` |
| [lone-boot-beside-a-full-disk](bugs/lone-boot-beside-a-full-disk.md) | A gateway that booted beside a dead one and a full disk stayed gated |
| [pledge-withdrawn-before-the-floor](bugs/pledge-withdrawn-before-the-floor.md) | A gateway gave up the pledge that would have let it rejoin |
| [leaver-withholds-the-only-checkpoint](bugs/leaver-withholds-the-only-checkpoint.md) | A replacement stopped the log for good, though one gateway had what the others needed |
| [scout-stays-with-the-misleader](bugs/scout-stays-with-the-misleader.md) | A clock that an abandoned folder had misled never found the gateways again |
| [status-hid-three-causes](bugs/status-hid-three-causes.md) | The operator's commands left out why something waited |
| [up-forgets-a-site-that-runs-apart](bugs/up-forgets-a-site-that-runs-apart.md) | Open: without its note, a plain `up` starts a site that runs apart |
| [siege-fills-a-disk-at-boot](bugs/siege-fills-a-disk-at-boot.md) | A siege demanded progress where the manual names a wait |
| [repeated-create-failed-after-the-upgrade](bugs/repeated-create-failed-after-the-upgrade.md) | A repeated `views create` failed after the upgrade |
| [second-loss-went-unreported](bugs/second-loss-went-unreported.md) | After one lossy restore, a later loss went unreported |
| [refill-leaves-out-the-shelf](bugs/refill-leaves-out-the-shelf.md) | A refill left out the quotes before a hole |
| [adjusted-closes-gave-a-false-split](bugs/adjusted-closes-gave-a-false-split.md) | Adjusted closes gave a false split, and hid one that was dated after the first new bar |
| [adjusted-reissue-hides-a-split](bugs/adjusted-reissue-hides-a-split.md) | A file headed `adj_close` hid a split that the log held as a move |
| [bookmark-inside-a-timestamp](bugs/bookmark-inside-a-timestamp.md) | A killed `feed_frames` refused the same pieces in another order |
| [calibrate-rounds-a-group-away](bugs/calibrate-rounds-a-group-away.md) | `calibrate` said that most windows held no group, when each held one |
| [checker-overlooked-the-sites-seal](bugs/checker-overlooked-the-sites-seal.md) | The checker blamed a result for naming a line that its site had sealed without |
| [ci-crowd-connects-after-its-window](bugs/ci-crowd-connects-after-its-window.md) | A test's crowd connected after the one window that it measured |
| [damage-after-the-checkpoint](bugs/damage-after-the-checkpoint.md) | A restore dropped the entries beyond late damage without a word |
| [export-around-holes](bugs/export-around-holes.md) | `export` blamed retention for a loss, and could not name the quotes between two holes |
| [feed-follows-a-foreign-roster](bugs/feed-follows-a-foreign-roster.md) | The roster of another log led `feed` away from its results |
| [finish-passed-a-late-middle](bugs/finish-passed-a-late-middle.md) | `finish()` returned though the middle of its history had come too late |
| [first-row-taken-for-headings](bugs/first-row-taken-for-headings.md) | A long table's first row was taken for a second row of headings |
| [follower-silent-through-an-hour](bugs/follower-silent-through-an-hour.md) | A follower that was silent through the first 01:00 hour had the second stored an hour early |
| [histories-parted-under-0.4.0](bugs/histories-parted-under-0.4.0.md) | Histories that parted under 0.4.0 were joined (partly open) |
| [interrupted-retire-holds-results](bugs/interrupted-retire-holds-results.md) | An interrupted `retire` held all results for 5 s |
| [joined-files-mislabel-prices](bugs/joined-files-mislabel-prices.md) | Files that were joined end to end were read under the first one's headings |
| [labels-lost-symbols](bugs/labels-lost-symbols.md) | A list lost symbols that had a label, or no weight |
| [late-links-dial-replaced-gateways](bugs/late-links-dial-replaced-gateways.md) | Links that were made on first use dialled gateways that had all been replaced |
| [line-in-two-logs](bugs/line-in-two-logs.md) | One line could be stored in two logs |
| [loss-told-only-once](bugs/loss-told-only-once.md) | A killed restore, given again after a restart, did not tell of its loss |
| [python-feed-misses-a-suspend](bugs/python-feed-misses-a-suspend.md) | Python's `Feed` did not notice that its machine had slept |
| [replace-waits-for-an-unlinked-site](bugs/replace-waits-for-an-unlinked-site.md) | `gateways replace` never ended at a site that was not linked |
| [restored-log-tells-no-roster](bugs/restored-log-tells-no-roster.md) | After a restore from before a `replace`, programs with the later file missed the leader |
| [restored-site-forgets-twins-holes](bugs/restored-site-forgets-twins-holes.md) | After a site was restored, results no longer named what its twins had lost |
| [resumed-finish-does-not-wait](bugs/resumed-finish-does-not-wait.md) | `finish()` did not wait for results if an earlier run had stored everything |
| [retire-rewinds-a-cursor](bugs/retire-rewinds-a-cursor.md) | `retire --cursor`, given again, wound a sound cursor back |
| [sealed-damage-after-the-checkpoint](bugs/sealed-damage-after-the-checkpoint.md) | A restore never ended if a sealed entry after the checkpoint was lost |
| [sector-taken-for-a-symbol](bugs/sector-taken-for-a-symbol.md) | A sector's heading in a list was taken for a symbol |
| [send-frame-only-logged-a-refusal](bugs/send-frame-only-logged-a-refusal.md) | `send_frame` only logged a quote that the cluster refused |
| [shelf-beside-limits](bugs/shelf-beside-limits.md) | Four faults of the shelf beside limits |
| [sound-files-refused-as-joined](bugs/sound-files-refused-as-joined.md) | Sound files were refused as joined, and some joined ones were still misread |
| [twin-stopped-at-a-repeated-hour](bugs/twin-stopped-at-a-repeated-hour.md) | A twin could not return over a repeated hour that it had stored |
| [clock-outside-the-certificate](bugs/clock-outside-the-certificate.md) | A node whose clock was before the certificate's start never joined, and `status` called an expired one down |
| [deep-queue-deposes-leaders](bugs/deep-queue-deposes-leaders.md) | A backfill through a deep queue left the log with no lasting leader |
| [founding-that-never-starts](bugs/founding-that-never-starts.md) | Crashes around a founding left a restored log gated |
| [invitation-overtakes-entries](bugs/invitation-overtakes-entries.md) | A hand-over failed while followers passed entries on |
| [clock-wraps-with-the-newest-first](bugs/clock-wraps-with-the-newest-first.md) | A clock that turns back went unseen if the newest row came first |
| [stray-comma-in-a-list](bugs/stray-comma-in-a-list.md) | A stray comma or round brackets cost a list its symbols |
| [footer-and-prefix-in-a-list](bugs/footer-and-prefix-in-a-list.md) | A list took a footer for a symbol, and refused names that 0.6.0 read |
| [joins-with-figures-for-symbols](bugs/joins-with-figures-for-symbols.md) | Later headers with a symbol such as `700` went unseen, and a holiday's row was refused |
| [adjusted-sequel-made-a-move](bugs/adjusted-sequel-made-a-move.md) | Adjusted closes made a false move after a log's traded ones |
| [move-hides-a-second-split](bugs/move-hides-a-second-split.md) | A large move hides a second split (open) |
| [finish-failed-for-a-stray](bugs/finish-failed-for-a-stray.md) | `finish()` failed for one old quote in the middle of a history |
| [long-frame-held-a-second-line](bugs/long-frame-held-a-second-line.md) | A long frame that ended in the future made a second line late |
| [feed-took-a-lone-gateways-results](bugs/feed-took-a-lone-gateways-results.md) | `feed` took the results of a lone gateway with another log |
| [late-damage-on-most-gateways](bugs/late-damage-on-most-gateways.md) | With folders on most gateways, a restore dropped the entries beyond late damage without a word |
| [restore-reports-a-loss-that-it-repairs](bugs/restore-reports-a-loss-that-it-repairs.md) | A restore reports a loss that it goes on to repair (open) |
| [wrong-file-in-a-move](bugs/wrong-file-in-a-move.md) | One wrong cluster file in a move stopped the log until a restore |
| [replaced-folder-in-a-drill](bugs/replaced-folder-in-a-drill.md) | A replaced gateway's folder under a file of one gateway sent callers to the original |
| [restored-line-taken-for-retiring](bugs/restored-line-taken-for-retiring.md) | A line that a restored site had lost was taken for one being retired |
| [export-stops-at-lost-seals](bugs/export-stops-at-lost-seals.md) | After a restore that had lost seals, `export quotes` could stop for good |
| [export-passes-over-the-shelf](bugs/export-passes-over-the-shelf.md) | After a long outage, `export` left out a gateway's own quotes and exited with 0 (partly open) |
| [seeded-newcomers-elect-a-second-leader](bugs/seeded-newcomers-elect-a-second-leader.md) | Two newcomers on an old backup elected a second leader |
| [list-misses-a-formed](bugs/list-misses-a-formed.md) | A list view lacked a true `formed` in a correlated market (false ones after a halt are open) |
| [names-under-a-header-become-symbols](bugs/names-under-a-header-become-symbols.md) | Two rows under a wide table's header made the names its symbols |
| [no-sign-in-between-two-clocks](bugs/no-sign-in-between-two-clocks.md) | With one wrong gateway clock and one gateway down, a restarted publisher signed nobody in |
| [kept-windows-outlived-a-restore](bugs/kept-windows-outlived-a-restore.md) | A publisher answered from windows that a restore had lost |
| [halt-called-a-break-up](bugs/halt-called-a-break-up.md) | A group broke up because half of it was halted |
| [held-token-ended-producers](bugs/held-token-ended-producers.md) | A restore ended the producers whose named tokens it held |
| [screen-kept-a-lost-newest-result](bugs/screen-kept-a-lost-newest-result.md) | After a restore, an open screen kept the lost groups as the newest version |
| [past-result-described-by-present-settings](bugs/past-result-described-by-present-settings.md) | The screen described a past result by the view's present settings |
| [layout-hid-a-signed-column](bugs/layout-hid-a-signed-column.md) | A confirmed layout counted new shorts as longs |
| [site-change-without-its-audit-line](bugs/site-change-without-its-audit-line.md) | A site's gateways can be changed or restored with no audit line (open) |
| [copy-sends-callers-to-the-original](bugs/copy-sends-callers-to-the-original.md) | A copy from after a `replace` sent its callers to the original |
| [forwarded-ports-after-a-restore](bugs/forwarded-ports-after-a-restore.md) | After a restore, clients left their forwarded ports |
| [result-watch-skipped-the-first-seat](bugs/result-watch-skipped-the-first-seat.md) | `feed` with an old cluster file never found its results |
| [grown-test-awaits-another-log](bugs/grown-test-awaits-another-log.md) | A simulation waited for a gateway that keeps another log |
| [a-books-past-went-before-its-prices](bugs/a-books-past-went-before-its-prices.md) | Retention took a book's past before its prices |
| [alerters-changes-ended-the-publishers](bugs/alerters-changes-ended-the-publishers.md) | The alerter's own changes ended each publisher |
| [alertmanager-missed-a-resolution](bugs/alertmanager-missed-a-resolution.md) | Alertmanager missed a resolution if its clock was behind |
| [alerts-acknowledged-unseen](bugs/alerts-acknowledged-unseen.md) | Alerts were acknowledged unseen |
| [archive-off-loses-the-books](bugs/archive-off-loses-the-books.md) | `archive off` just after a restore lost the books |
| [backup-cannot-mend-an-index](bugs/backup-cannot-mend-an-index.md) | A sound backup could not mend a lost index |
| [backup-loses-what-it-had](bugs/backup-loses-what-it-had.md) | A backup lost what it had, in three ways |
| [batch-of-trades-ended-the-publisher](bugs/batch-of-trades-ended-the-publisher.md) | One batch of trades ended each publisher |
| [book-shown-from-before-its-share](bugs/book-shown-from-before-its-share.md) | A reader saw a book from before it was shared |
| [catalog-burst-the-checkpoint](bugs/catalog-burst-the-checkpoint.md) | The catalog burst the checkpoint |
| [commands-take-sites-from-the-file](bugs/commands-take-sites-from-the-file.md) | Commands took the sites from the caller's file |
| [confirmed-layout-hid-shorts](bugs/confirmed-layout-hid-shorts.md) | A confirmed layout counted shorts as longs |
| [corrected-misprints-leave-a-gain](bugs/corrected-misprints-leave-a-gain.md) | Corrected misprints left a false gain |
| [costly-rules-silenced-the-others](bugs/costly-rules-silenced-the-others.md) | One user's costly rules silenced the others' |
| [cut-off-correlator-after-a-restore](bugs/cut-off-correlator-after-a-restore.md) | One cut-off correlator stopped all results after a restore |
| [cut-off-publisher-went-on-sending](bugs/cut-off-publisher-went-on-sending.md) | A publisher that was cut off went on sending |
| [dead-destination-silenced-the-others](bugs/dead-destination-silenced-the-others.md) | One user's dead destination silenced the others' alerts |
| [dead-line-passed-for-a-close](bugs/dead-line-passed-for-a-close.md) | A dead main line passed for a close |
| [deviations-were-silent](bugs/deviations-were-silent.md) | Rules on deviations were silent for new names and long steps |
| [distant-store-keeps-second-copies](bugs/distant-store-keeps-second-copies.md) | A distant store kept a second copy of each upload for ever |
| [drill-mixes-with-the-real-cluster](bugs/drill-mixes-with-the-real-cluster.md) | A drill mixed with the real cluster, in three ways |
| [dropped-through-told-of-others](bugs/dropped-through-told-of-others.md) | `dropped_through` told when others had alerts |
| [event-rule-missed-break-ups](bugs/event-rule-missed-break-ups.md) | A rule on events missed break-ups |
| [file-fed-again-with-its-zone](bugs/file-fed-again-with-its-zone.md) | A file that was fed again with `--zone` was stored twice |
| [fold-that-did-not-fit](bugs/fold-that-did-not-fit.md) | A fold that did not fit stopped all trades, or froze a book |
| [follow-lost-an-emptied-files-trades](bugs/follow-lost-an-emptied-files-trades.md) | `books follow` lost the trades of a file that was emptied during an outage |
| [follow-set-trades-in-another-book](bugs/follow-set-trades-in-another-book.md) | `books follow` set one book's trades in another |
| [follower-held-up-by-its-check](bugs/follower-held-up-by-its-check.md) | A follower's check for restores held up its messages |
| [follower-lost-its-first-results](bugs/follower-lost-its-first-results.md) | Followers lost their first results |
| [follower-missed-a-restore](bugs/follower-missed-a-restore.md) | Followers missed a restore |
| [follower-stuck-in-a-gap](bugs/follower-stuck-in-a-gap.md) | Followers hung in a gap, or crawled through it |
| [follower-took-a-new-first-view](bugs/follower-took-a-new-first-view.md) | A follower took a new first view for a restore |
| [followers-erased-each-other](bugs/followers-erased-each-other.md) | Followers of two views erased each other's place |
| [gains-fill-the-publisher](bugs/gains-fill-the-publisher.md) | Questions about gains took gigabytes, and locked other users out |
| [given-up-batch-undid-a-later-change](bugs/given-up-batch-undid-a-later-change.md) | A batch that was given up undid a later trade or put |
| [group-ids-used-again](bugs/group-ids-used-again.md) | Group ids were used again |
| [hanging-place-stops-the-other](bugs/hanging-place-stops-the-other.md) | A place that hung stopped the other, and nothing alerted |
| [json-trade-withdrew-its-venue](bugs/json-trade-withdrew-its-venue.md) | A trade in JSON withdrew its venue's quote |
| [kafka-backlog-over-a-narrow-link](bugs/kafka-backlog-over-a-narrow-link.md) | A Kafka backlog was never read over a narrow link |
| [kafka-cursor-of-the-example-refused](bugs/kafka-cursor-of-the-example-refused.md) | `feed kafka://` refused the lines of 0.7.0's relay |
| [kafka-feed-of-a-site-needed-the-main-log](bugs/kafka-feed-of-a-site-needed-the-main-log.md) | A site's Kafka feed needed the main log to start |
| [kafka-lead-in-forgot-its-venues](bugs/kafka-lead-in-forgot-its-venues.md) | A bad message in the lead-in emptied the book of venues |
| [kafka-messages-unaccounted](bugs/kafka-messages-unaccounted.md) | A binary message stopped a topic, and a price out of range vanished |
| [kafka-passing-error-ended-the-run](bugs/kafka-passing-error-ended-the-run.md) | A fetch that timed out ended `feed kafka://` |
| [kafka-quiet-partition-had-no-cursor](bugs/kafka-quiet-partition-had-no-cursor.md) | A Kafka partition with no quote yet had no cursor |
| [kafka-remade-behind-the-queue](bugs/kafka-remade-behind-the-queue.md) | A topic that was made anew behind a full queue passed for the old |
| [kafka-restart-read-other-fields](bugs/kafka-restart-read-other-fields.md) | A restart of `feed kafka://` read other fields |
| [kafka-venues-joined-in-part](bugs/kafka-venues-joined-in-part.md) | Venues in several partitions gave prices that never existed |
| [kafka-view-moved-to-a-new-partition](bugs/kafka-view-moved-to-a-new-partition.md) | A view's results moved to another partition |
| [latest-had-two-kinds-of-503](bugs/latest-had-two-kinds-of-503.md) | /v1/latest had two kinds of 503 |
| [left-out-row-was-saved](bugs/left-out-row-was-saved.md) | A row that was shown as left out was saved |
| [lesser-log-takes-the-archive](bugs/lesser-log-takes-the-archive.md) | A log that had less took the archive over |
| [line-stored-twice-after-two-restores](bugs/line-stored-twice-after-two-restores.md) | A line was stored twice after two restores |
| [link-to-whoever-took-the-address](bugs/link-to-whoever-took-the-address.md) | A node stayed linked to whoever had taken its peer's address |
| [managing-resets-a-readers-gains](bugs/managing-resets-a-readers-gains.md) | The right to manage a book made a reader's gains start again |
| [many-books-stopped-retention](bugs/many-books-stopped-retention.md) | Many books stopped retention until the disks were full |
| [many-books-were-slow-to-hold-and-list](bugs/many-books-were-slow-to-hold-and-list.md) | Many books were slow to hold, reinstate and list |
| [new-alias-wiped-out-a-position](bugs/new-alias-wiped-out-a-position.md) | A new alias wiped out a position |
| [node-alone-ignores-a-restore](bugs/node-alone-ignores-a-restore.md) | A node that ran alone ignored a restore |
| [old-groups-as-a-preview](bugs/old-groups-as-a-preview.md) | Old groups passed for a preview |
| [older-program-passes-a-newer-backup](bugs/older-program-passes-a-newer-backup.md) | An older program passed a backup that it could not read |
| [one-book-kept-disks-full](bugs/one-book-kept-disks-full.md) | One book kept full disks full for good |
| [one-refused-trade-stopped-all](bugs/one-refused-trade-stopped-all.md) | One refused trade stopped all others |
| [out-destroys-its-input](bugs/out-destroys-its-input.md) | `--out` destroyed its input, and a failed export emptied its file |
| [outage-and-end-were-told-twice](bugs/outage-and-end-were-told-twice.md) | An outage, and the end of a breach, were told twice |
| [own-cursor-mixes-kinds-of-price](bugs/own-cursor-mixes-kinds-of-price.md) | A program's own cursor let a line mix traded and adjusted prices |
| [parquet-beside-its-csv](bugs/parquet-beside-its-csv.md) | A table beside its CSV was stored twice |
| [parquet-types-guessed-again](bugs/parquet-types-guessed-again.md) | Parquet's types were guessed again from its text |
| [paths-misread](bugs/paths-misread.md) | Folders were misread, and differently in archives |
| [plus-became-a-space](bugs/plus-became-a-space.md) | A plus became a space |
| [prices-in-32nds](bugs/prices-in-32nds.md) | Prices in 32nds were read as thousands |
| [quiet-line-missing-after-a-restart](bugs/quiet-line-missing-after-a-restart.md) | A quiet line was missing from every result after a restart |
| [quiet-night-began-too-early](bugs/quiet-night-began-too-early.md) | The test of a quiet night began before the night |
| [reach-leaks-into-the-usual-size](bugs/reach-leaks-into-the-usual-size.md) | A file and a cluster gave other residual graphs |
| [report-file-was-another-report](bugs/report-file-was-another-report.md) | The report's file was another report than its page |
| [revoke-succeeds-past-a-cut-off-node](bugs/revoke-succeeds-past-a-cut-off-node.md) | `revoke` reported success while a site still took the token |
| [rights-differ-from-their-table](bugs/rights-differ-from-their-table.md) | `operate` or `create` alone allowed nothing |
| [rotten-object-passes-for-an-outage](bugs/rotten-object-passes-for-an-outage.md) | One rotten object passed for an outage |
| [rule-on-every-book-was-late](bugs/rule-on-every-book-was-late.md) | A rule on every book saw a new book late, and missed a version at a failover |
| [rule-on-every-book-was-silent](bugs/rule-on-every-book-was-silent.md) | A rule on every book was silent about the books that it could not check |
| [rules-read-without-rights](bugs/rules-read-without-rights.md) | A rule from unsecured days, or of a revoked user, read books |
| [rules-states-aborted-the-gateways](bugs/rules-states-aborted-the-gateways.md) | Rules' states aborted the gateways, and rules on every book had no bound |
| [save-stopped-at-a-traded-book](bugs/save-stopped-at-a-traded-book.md) | A save of many books stopped at a traded one, and did not say so |
| [schema-silences-two-checks](bugs/schema-silences-two-checks.md) | A saved schema silenced two checks |
| [screens-false-words-and-dead-ends](bugs/screens-false-words-and-dead-ends.md) | The screen's false words and dead ends |
| [search-said-not-seen](bugs/search-said-not-seen.md) | The search said "not seen in the feed" of stocks that it has |
| [service-and-image-lack-parts](bugs/service-and-image-lack-parts.md) | The service never reported its start, and the image lacked three files |
| [site-founded-anew-has-no-archive](bugs/site-founded-anew-has-no-archive.md) | A site that was founded anew could not be archived |
| [spells-across-gaps](bugs/spells-across-gaps.md) | Spells ran across versions with no result |
| [stale-key-used-again](bugs/stale-key-used-again.md) | A restarted watch used a stale message's key again |
| [table-of-splits-read-in-part](bugs/table-of-splits-read-in-part.md) | A table of splits ignored `--zone`, and all but the first file of an archive |
| [thin-stock-called-unmatched](bugs/thin-stock-called-unmatched.md) | A thin or still stock was called unmatched |
| [three-mismatches-of-the-api](bugs/three-mismatches-of-the-api.md) | Three mismatches of the API |
| [trades-starved-their-book](bugs/trades-starved-their-book.md) | Trades starved other changes of their book, which then flooded the log |
| [two-posts-had-one-webhook-id](bugs/two-posts-had-one-webhook-id.md) | Posts with different alerts had one `webhook-id` |
| [unit-in-a-heading-ignored](bugs/unit-in-a-heading-ignored.md) | A book in pence or millions, or with a multiplier, was misread |
| [user-info-never-asked](bugs/user-info-never-asked.md) | Nobody could sign in at a provider that keeps claims in UserInfo |
| [usual-close-hid-the-next-opening](bugs/usual-close-hid-the-next-opening.md) | A usual close hid any interruption of the next opening |
| [view-shown-from-before-its-share](bugs/view-shown-from-before-its-share.md) | A reader saw a list's history from before it was shared |
| [watch-did-not-sync-its-output](bugs/watch-did-not-sync-its-output.md) | `watch` synced its position, and not its output |
| [what-the-first-rows-lack](bugs/what-the-first-rows-lack.md) | What a file's first rows lacked was ignored for good |
| [with-and-against-reversed](bugs/with-and-against-reversed.md) | With and against were reversed |
| [chart-fails-on-small-clusters-and-upgrades](bugs/chart-fails-on-small-clusters-and-upgrades.md) | The chart failed on small clusters, through upgrades and with full disks |
| [first-verdicts-hid-outages](bugs/first-verdicts-hid-outages.md) | The first form of the verdicts hid three outages, and told too much |
| [full-table-kept-a-wrong-split](bugs/full-table-kept-a-wrong-split.md) | A full table of splits kept a wrong one for good |
| [quick-restart-skipped-rules-on-gains](bugs/quick-restart-skipped-rules-on-gains.md) | A publisher's quick restart made rules on gains skip a version |
| [site-restored-alone-leaves-the-archive](bugs/site-restored-alone-leaves-the-archive.md) | A site that is restored alone leaves the archive (open) |
| [site-with-another-step](bugs/site-with-another-step.md) | A site with another step acknowledged quotes that could never count |
| [void-cursor-of-a-line-without-a-place](bugs/void-cursor-of-a-line-without-a-place.md) | A void cursor could not be set once its line had lost its place |
| [lost-versions-had-no-quotes](bugs/lost-versions-had-no-quotes.md) | Versions that a restore has lost "had no quotes" (open) |
| [conflated-prices-pass-for-a-close](bugs/conflated-prices-pass-for-a-close.md) | Prices that come every ten seconds pass for a closed market |
| [newest-result-lacks-usual-days](bugs/newest-result-lacks-usual-days.md) | After a restart, a later result can lack `usual_days` that an earlier one had |
| [busy-loop-brings-elections](bugs/busy-loop-brings-elections.md) | A busy loop brought elections |
| [contested-trades-were-slow](bugs/contested-trades-were-slow.md) | Streams that set the same positions were slow |
| [copies-in-a-calm](bugs/copies-in-a-calm.md) | A producer sends 30% of its quotes twice, in a calm |
| [election-at-a-close-costs-two-seconds](bugs/election-at-a-close-costs-two-seconds.md) | An election just after a close costs the broker two seconds |
| [full-links-send-the-lead-round](bugs/full-links-send-the-lead-round.md) | Full links sent the lead round |
| [gone-but-only-cut-off](bugs/gone-but-only-cut-off.md) | What was called gone, or was unknown, was only cut off |
| [held-stream-stays-stale](bugs/held-stream-stays-stale.md) | A held stream says `no quorum` until its next result |
| [judges-stand-still-after-a-late-feed](bugs/judges-stand-still-after-a-late-feed.md) | Judges stood still for 15 s after a late feed |
| [longest-log-on-a-failing-disk](bugs/longest-log-on-a-failing-disk.md) | The longest log was on a disk that could not write |
| [moves-hide-late-lists](bugs/moves-hide-late-lists.md) | Moves hide late list results |
| [old-copy-ran-without-a-restore](bugs/old-copy-ran-without-a-restore.md) | An old copy of the log ran without a restore |
| [one-early-result-made-whole-twice](bugs/one-early-result-made-whole-twice.md) | The checker took two logs' results for one |
| [outage-of-many-owners-was-told-slowly](bugs/outage-of-many-owners-was-told-slowly.md) | An outage of many owners was told slowly |
| [rules-that-were-behind-stayed-behind](bugs/rules-that-were-behind-stayed-behind.md) | Rules that were behind stayed behind |
| [screens-redial-all-night](bugs/screens-redial-all-night.md) | Screens dial again every 5 s, all night |
| [starved-leader-keeps-the-lead](bugs/starved-leader-keeps-the-lead.md) | A leader that had lost much of its core kept the lead |
| [tests-of-a-close-depended-on-the-weekday](bugs/tests-of-a-close-depended-on-the-weekday.md) | Two tests of a closed market failed from Sunday night to Tuesday night |
| [tiny-line-shuts-the-market-out](bugs/tiny-line-shuts-the-market-out.md) | After a long outage, a tiny line shuts the market out |
