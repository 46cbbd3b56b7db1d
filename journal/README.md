# The journal

Each entry records one design decision: the problem, the options with their figures, the choice, and what
went wrong. An entry tells of the time when it was written, and a later one may overturn it.
[`docs/`](../docs) describes the product as it is now, and [`experiments/`](../experiments) has the code of
options that lost.

## Feeds and sealing

| Entry | About |
|---|---|
| [sealing](sealing.md) | Why the cut of a window is a record in the log, and where the plain rule for it goes wrong |
| [line-time](line-time.md) | Sealing by each line's own measured time, and telling a quiet line from a stalled one |
| [lasting-time](lasting-time.md) | Keeping a line's time across runs and outliers, with fewer rules; sealing on a heartbeat at once |
| [twins](twins.md) | Two producers on one line: sharing numbers, joining ahead, and comparing copies |
| [cursors](cursors.md) | What a producer may vouch for, and how a killed one resumes |
| [quote-encoding](quote-encoding.md) | The two forms of a quote, on the wire and in the log |
| [python-columns](python-columns.md) | Sending quotes from Python at a desk's rate |
| [client-parity](client-parity.md) | Four faults that only the C++ clients had been cured of |

## Files and the generator

| Entry | About |
|---|---|
| [reading-files](reading-files.md) | Unsorted files, times with no zone, and what the reader may guess |
| [market-files](market-files.md) | What a row means: venues, one-sided quotes, bars and splits |
| [unclear-bars](unclear-bars.md) | One check for bars that repeat, jump or lie a step apart; and holidays |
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
| [true-events](true-events.md) | Events that the prices bear out, the opening bell, and chance in calibration |
| [end-to-end](end-to-end.md) | Why parts that each met their share missed the targets together; the runs that were not kept |
| [baseline-0.2.0](baseline-0.2.0.md) | Release 0.2.0 against the first complete version, on one machine |
| [baseline-0.3.0](baseline-0.3.0.md) | Release 0.3.0 against 0.2.0 and the first complete version |
| [view-owner](view-owner.md) | One owner for a view's state, and telling two histories of a version apart |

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
| [stripes-behind](stripes-behind.md) | Arenas against staggered stripes, and whether a stripe still needs its twin |
| [sharing](sharing.md) | What searchers share, and how often |
| [specialising](specialising.md) | Why searchers do not divide the ranks among them |
| [flips-or-returns](flips-or-returns.md) | Sending searchers the flips, or the returns |
| [upper-tiers](upper-tiers.md) | The whole graph against regions of it, at 12,000 and 40,000 instruments |
| [one-graph-a-machine](one-graph-a-machine.md) | One copy of the graph for all of a machine's searchers |
| [searcher-priority](searcher-priority.md) | What the searchers' scheduling class costs the gateways |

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
| [founding](founding.md) | Why a cluster file must never say who votes, and how the first roster is agreed |
| [busy-leader](busy-leader.md) | Telling a leader that is busy from one that is slow |
| [retention](retention.md) | Keeping steps and results after their quotes are deleted |

## Screens

| Entry | About |
|---|---|
| [staleness](staleness.md) | Keeping old results from looking fresh |
| [subscriptions](subscriptions.md) | Keeping a subscriber to one cluster and one view |
| [gaps](gaps.md) | Giving the true reason why a version has no result |
| [lean-stream](lean-stream.md) | Reaching ten thousand screens by sending only what changed |
| [two-messages](two-messages.md) | Storing and sending a result whose graph comes later, or never |
| [crowds-and-history](crowds-and-history.md) | Why a crowd that dialled at once never settled, and keeping history out of the stream's way |
| [related-names](related-names.md) | Answering what moves with any name, for many screens at once |
| [events](events.md) | Events that noise does not raise |
| [screen](screen.md) | A steady screen over results that change every second |
| [positions](positions.md) | Reading a trader's sheet of positions without guessing |
| [doubtful-rows](doubtful-rows.md) | Asking about rows as well as columns: totals, netting, cash and empty cells |
| [tabs](tabs.md) | What several tabs may store, and ending them all at a sign-out |
| [following-a-crowd](following-a-crowd.md) | Keeping a crowd, a row, a label and an alert where the user looks for them |
| [book](book.md) | Counting the names that follow or oppose a group |

## Running a cluster

| Entry | About |
|---|---|
| [layout-and-security](layout-and-security.md) | The cluster file, the placing of roles, and credentials |
| [joining-and-expiry](joining-and-expiry.md) | Letting a machine join without a new certificate |
| [network-edge](network-edge.md) | What one client can cost a node |
| [scaling](scaling.md) | Following the bottleneck on real machines |

## Testing

| Entry | About |
|---|---|
| [simulator](simulator.md) | Running the real roles in a seeded simulator |
| [rough-world](rough-world.md) | Lagging lines, churn and junk in the generator and the simulator |
| [fault-testing](fault-testing.md) | Checking the promises from outside, on real processes |
| [rough-campaigns](rough-campaigns.md) | Fault campaigns on rough feeds, changing views and lost tails |
| [fault-runs-0.2.0](fault-runs-0.2.0.md) | The fault runs that release 0.2.0 was judged by |
| [fault-runs-0.3.0](fault-runs-0.3.0.md) | The fault runs that release 0.3.0 was judged by, beside those of 0.2.0 |
| [audit-0.4.0](audit-0.4.0.md) | Checking release 0.4.0 from outside, and what a half-upgraded cluster did |
| [fuzzing-and-review](fuzzing-and-review.md) | Fuzzing, and reading the code against its libraries |
| [outside-the-checkout](outside-the-checkout.md) | The packages of 0.4.0 in a fresh Debian root; two causes that the code had guessed |
| [changed-tests](changed-tests.md) | A review of the tests that changed with the rules |

## Not in the product

Speed work that followed 0.4.0 and was left out, so that its bugs could be fixed first. Its measurements still hold for its own code.

| Entry | About |
|---|---|
| [seal-cost](seal-cost.md) | Shortening the way from the closing batch to a step |
| [quote-cost](quote-cost.md) | What a quote costs a gateway, and storing quotes as columns of bits |
| [step-to-proposal](step-to-proposal.md) | Making a window from a step, and a proposal from the groups, in few passes |
| [rings-before-the-close](rings-before-the-close.md) | Searching before the close, so that one thread mends the groups after it |
| [all-pairs](all-pairs.md) | A window's whole graph in bytes, and a search of its core |
| [crash-sweep](crash-sweep.md) | A crash swept by the judge, against a list from the correlators |
| [judges-duties](judges-duties.md) | First, spare and standby judges, and why only two hold the whole graph |
| [priorities](priorities.md) | The idle class in place of timers, and relieving it when it starves |
| [commit-cost](commit-cost.md) | What a commit costs, spaced batches, and where a failover's time goes |
| [fewer-crossings](fewer-crossings.md) | A judge that works ahead of the commit, followers that count the majority, and holding a step back |
| [result-bytes](result-bytes.md) | A result's names: packed in the log, and compressed once for all screens |
| [screen-threads](screen-threads.md) | Threads that own the screens' sockets, and the order in which they write |
| [baseline-0.5.0](baseline-0.5.0.md) | Release 0.5.0 against 0.4.0 and the baseline, on one idle machine |
| [real-machines-0.5.0](real-machines-0.5.0.md) | Every run of 0.5.0 on separate machines, beside 0.4.0 and the floor |
| [audit-0.5.0](audit-0.5.0.md) | The outside check: states that no test reached, and what they showed |
| [manual](manual.md) | Halving the manual, and leading with a day at the desk |
