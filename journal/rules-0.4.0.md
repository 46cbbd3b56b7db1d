# The inner rules of release 0.4.0

The manual once spelt out these rules, which no user's program depends on. They stand here as they were, with their
constants and reasons, for whoever changes them. [The manual's entry](manual.md) says why they moved.

## A second way to the leader

One connection can stall while the leader is well. A producer can send `Forward` to another gateway,
which then joins that connection to the leader: it passes on the leader's `Leadership`, marked
`forwarded`, and from there on acts as the leader would. It does so again when another is elected. A run may be open by several ways at once. Each
has its own table of symbols and its own receipts, and the leader stores whichever copy of a quote
comes first. None of this is required. Our clients and commands do it as follows:

- Once the line is open, they open it by one follower too, and again after each change of leader.
- Quotes go by the direct way. When a receipt has taken twice as long as usual, and at least 5 ms, all
  that is unacknowledged goes by the other way too. So does what follows, for 100 ms, or less if
  10,000 quotes go sooner.
- Copies are dear on a busy line. With over 5,000 quotes unacknowledged, receipts must also have stopped
  for 20 ms. A receipt that is 100 ms late and leaves 50,000 waiting shows an overloaded log, and ends the
  copies until receipts stop for 100 ms. The leader does not unpack a batch that is wholly a copy.
- While every quote is acknowledged, heartbeats and `idle` go by both ways, since no receipt would show
  that they are held up.
- A way that has carried no unacknowledged quote is sent no receipts. A receipt may be for less than one that came by the other way, and is then ignored.
- A run that resumes sends its unacknowledged quotes right behind `OpenLine`, without waiting for the answer.

## When a window closes

The cluster's clock is the median of the gateways' clocks. Version `T` is **sealed** once that clock
has reached `T`, one line has **passed** `T`, and each other line has either passed it or been waited
for long enough. The result names the lines that it went without in `missing_lines`.

A quote for a window that is already sealed is **late**. It is stored, it counts from the next
version, and it is counted against its line in that version's step, and so in `late_quotes`.

The rules use these lengths of time, besides the settings `grace_ms` and `max_wait_ms`:

| Name | Length | Used for |
|---|---|---|
| Margin | 40 ms | The most that is added to a measure of a line |
| Caution | 250 ms | What a line has yet to show: the delays of a new run, or a gain on its lag |
| Hiccup | 0.5 s | A lost connection, or an overdue quote |
| Lag limit | 1.5 s | The most lag that is timely, and the most disorder that is learnt. As a wait, a longer `max_wait_ms` replaces it. |
| Stall | 4 s | The silence of a busy line |
| Patience | 5 s | A line that sends from the past and stands still |
| Memory | 10 s and 1 minute | How long delay and disorder are remembered, at the least |

### A line's time

The log keeps four things for each line. They outlast its runs and the leader, so a producer that restarts
while its source is quiet is waited for as before.

| Measure | Meaning |
|---|---|
| **Time** | That of its newest believed quote, or its newest heartbeat |
| **Lag** | How old that was when it arrived |
| **Delay** | The oldest that any of its quotes has lately been on arrival |
| **Disorder** | The furthest that a quote has lately been stamped behind one that came before it |

Delay and disorder get half their size on top, up to the margin. A run that only sent history leaves its time to
the next run, and nothing else. A new run is allowed the caution too, until it has sent 8 batches that cover 3 s.

One outlier moves none of these. It is stored all the same, and counts for the window of its own time.

| Outlier | Is a quote that is | And so |
|---|---|---|
| **Straggler** | Behind the line's time by more than the lag limit | Nothing is learnt from it. Only as a run's first or second quote does it set the time back. |
| **Leap**, on a live line that quotes at least every 1.5 s | Further ahead than the clock or its usual gap explains, by more than its disorder and the caution | It is believed once the quotes after it have gone on from there for 250 ms. |
| **Leap**, on any other line | The same, by more than the lag limit | It is believed once a second quote agrees. |

A quote that goes on from the old time refutes a leap. A line's end confirms one that is still open, and in
history it confirms all. A heartbeat is a promise, and is believed at once.

### When a line has passed

A line has passed `T` when any of these rows says so.

| The line sends | It has passed `T` once |
|---|---|
| A heartbeat | That is at `T` or later. So send one at each multiple of `Receipt.step_s`. If the line's newest quotes have lately broken its heartbeats more than once, the amount is taken off. |
| Quotes | Its time, less its disorder, is `grace_ms` beyond `T`. While quotes flow at their usual pace, it is enough that its time and the clock less its delay both are. |
| `idle` | The clock is beyond `T` by its delay, or by `grace_ms` if that is longer. If it is not timely, the clock must be beyond `T` by its lag and a further 1.5 s. |
| Nothing for 4 s | Its time is `grace_ms` beyond `T`. |
| `ends` | `T` is at most the first version after its time. It is then neither waited for nor named. |

So an orderly line with no lag costs no time, and one whose quotes come 150 ms late holds each window for
about that long. `idle` is trusted less in two cases:

- **A pause may be a stall** that ends in a burst. So `idle` does not carry a line past the time at which its
  next quote was due, until that is 4 s overdue. For a line that sends less than twice a second, a hiccup is
  enough. A sole source can therefore stall for 4 s and lose nothing. The price is that when a busy market
  falls quiet at once, up to three results come late.
- **A run that has sent nothing may be a delayed feed.** Its `idle` counts as a lag of at least 1.5 s until the third
  version. It closes no window by itself unless the cluster is live, which means that the last quotes on any line were
  timely, and that a version was due within the last minute.

### How long a line is waited for

Every line that has not ended is given `max_wait_ms` from when the clock and the first line passed `T`, unless it
has missed two seals in a row and has not caught up since. Beyond that, its state decides:

| State | The line | Is waited for, while another is timely | While none is |
|---|---|---|---|
| Awaited | Is declared, and has never connected | Until `T` + 1.5 s, for one version | The same |
| Starting | Has just opened. Its `idle` counts for nothing, for 4 s or three versions. | As a timely line | As a timely line |
| Timely | Has a lag within the limit | Until `T` + 1.5 s, if it was heard from in the last 1.5 s | For as long as it is heard from every 1.5 s |
| Behind | Has a longer lag | The same for one version. After that it is named and not waited for. | For as long as it is heard from every 5 s. Windows follow the slowest line, and results are right and marked late. |
| Recovering | Is behind, has missed no seal, and gains on the clock by a tenth of a second each second | Until 30 s after the first line became timely, as after an outage. Results are late and marked so, and lack no quote. | As a line that is behind |
| Backfilling | Opened with `history`. That lasts until it is timely or `idle`, or says `live` and has not gained on the clock for 1.5 s. | For as long as it stores something new every 5 s | The same |

A line that is sealed without is named, unless it already has a believed quote after `T`, or is `idle` and has
never had one. So a busy line that falls quiet beside a timely one is named for up to three versions.

| Case | What happens |
|---|---|
| A line's last connection closes, or all its quotes are refused | A live window waits for it for a hiccup from then, or `max_wait_ms` if that ends later. |
| An undeclared line opens while no other is active | Others may have been started with it, so nothing is sealed for 1.5 s. A window that it passed in time is still sealed by `T` + 1.5 s. The wait ends once the line has ended, or is timely and sends heartbeats. |
| A run starts with history or a backlog | Old windows wait 5 s for every declared line to start too, even one whose last run ended or died. So declare all the lines of a backfill. |
| The leader changes, the gateway has pushed back, or all lines were behind | The waits start again. Once the first line has caught up, the others get as long again as the window had waited by then, up to 5 s. |
| A `history` line sets `every_version` | Its versions are marked `in_turn`, and each gets a result, even if another run replaces it meanwhile. At most 24 are sealed ahead of the slowest view. This stops while another line is timely, or after 10 s without a result. |
| A line sends no usable quote for `max_gap` steps, but is not missing | It is reported as silent. |
| A producer is gone for good | `comove retire LINE` ends its line. |
| No line passes `T` | Nothing is sealed, and screens go stale. Nothing is sealed before the first quote either. |
| A window is empty | It is an ordinary version if it closed in the last 2 s, by the clock or by the time of an idle delayed feed. Older ones are sealed as a range, with the next version. |

## When the leader stops reading

At the other bounds nothing is refused or lost. The leader stops reading from a producer's connection,
and the producer's writes wait.

- **The log is behind.** While 8 MiB wait to be committed, the leader reads from no producer. Then they get the room in turn.
- **Some lines are far ahead of others,** as in a backfill. The leader holds each symbol's latest price in
  each window that it cannot seal yet. When those are over 1,048,576 prices, or the log's table has over 327,680
  symbols, it stops reading from the lines that have passed the oldest such window. It goes on reading from
  the lines that this window waits for, so the window is sealed and makes room.

A new run may be of either kind, and only its first batch shows which. So the leader reads that one
batch even at the bound, unless the bound is already exceeded by a full batch of 65,536 prices for
every line.

## Who keeps the log

The log has its own list of gateways, the *roster*, and only that says who votes. It has a *seat* for each
gateway: its name, its address, and whether it votes. A process whose name and address have no seat can
take no part. A cluster file tells a gateway its own address and whom to dial first, and founds a new log.

**Founding.** Gateways whose disks have no roster talk only to those whose files list the very same
gateways. Once all on that list have answered, each stores the list, and no longer heeds its file. Once all
have stored it, it is the roster. Nobody votes before then, so while the files differ the gateways show
`no quorum`, and their logs say why. A gateway that hears a roster from another takes that instead, so one
with an empty disk may be started with any version of the file.

Data folders of 0.3.0 and before whose gateways were never changed have no roster, and are founded in this way
at their first start. So is a log that was never changed when it is started with *every* gateway at another
address, as by `up --port` or from a backup. A single gateway has no roster.

Each change is an entry in the log. Adding a gateway takes two: one gives it a seat without a vote, and
the leader adds the vote once it has caught up. Replacing one takes the same two, and the first also
takes the seat from its old holder. The leader makes a change only when:

- it moves at most one vote, and not the leader's own (the leader hands over first);
- the leader has committed an entry of its own, and the last change is committed;
- three of the voters that stay, or both if only two stay, are ready and have the last change on disk.

Gateways tell each other the newest agreed roster before anything else. So one that starts with an
old disk or an old cluster file learns who the others are now, and rejoins by asking those. While a
newcomer copies the log, two voters must both be up, and four can do without one.

Stop a gateway once it has been replaced. If it missed the change, or is started on an empty folder, it
still believes in the old list. It then counts as a disk that has lost data, until it hears better.

## Changes of leader

| The leader | What happens | Commits stop for (median / worst) |
|---|---|---|
| is stopped in good order | It hands over. | 9 / 18 ms |
| is killed | The others see its links close. | 13 / 19 ms |
| loses power, is paused, or is cut off in either direction | The others wait out its patience, and elect another. | 23 / 40 ms |
| does so while it is idle, or in its first 2 s of taking entries or of a surge | They wait for the election timeout, 150 ms. | 163 to 170 / 240 ms |
| has a full or failing disk, or a write that has taken 1 s | It commits through the others, and hands over. | as a hand-over |
| reaches a majority 3 times and 25 ms more slowly than another gateway does | It hands over. | as a hand-over |

These are simulated times over 100 seeds, with syncs of about 1 ms:
`build/tests/sim_log_test --gtest_filter='Faults/*'`. [Failures](figures/failures.md) has real ones.

A leader that takes entries sends a beat every 5 ms, a thirtieth of `election_timeout_ms`, and with it
its **patience**: how long a silence the followers should allow it. That is three beats, or more where
the leader has lately run late or waited long for a majority's answers, up to the election timeout.
So a busy machine or an unsteady network gets a longer patience by itself, for as long as it needs it.
A **surge**, which is a second with over 128 KiB of entries and four times the recent most, withdraws the short
patience for 2 s while the leader learns how it runs under that load.
The gauge `comove_log_patience_seconds` shows it. A leader that hears no majority for that long tells the
followers to elect another.

A follower that suspects the leader first asks the others, which changes nothing unless a majority has
missed the leader too. If the leader was only slow, the mistake costs one change of leader.

### Hand-overs

A **hand-over** is a planned change of leader, in which nobody waits for a timeout:

1. The leader picks the healthy follower that is furthest ahead, and stops taking entries.
2. It sends that follower the rest of its log, and tells it to stand for election at once.
3. If no new leader has come after about an election timeout, the old one takes entries again.

A leader measures its speed by polls, which queue behind its entries as any other leader's would. So it
also probes the others every 30 ms, on links that carry no entries. One quick probe in the last 0.6 s
excuses up to 0.4 s of the polls' delay. A leader that is busy therefore stays, and one that is distant, starved
or far behind with its entries hands over.

Handing over because the leader is slow also needs a brake. A leader does more work than a follower, so on
overloaded machines whichever gateway leads is the slow one, and the lead would go round for ever. The
gateways therefore agree on a wait between such hand-overs:

| After a hand-over for slowness | The wait before the next |
|---|---|
| It was the first for about two minutes | Is 1 s |
| The successor has to hand over too, within 15 s of when it first could | Doubles, up to 64 s |
| The successor lasts longer than that | Is halved |
| The old leader is still slow 2 s later, as a follower, so the fault was its own | Is dropped |
| The successor is 3 times slower than the leaders before it were | Is only 1 s |

A leader whose disk is in trouble, or that is being stopped, does not wait for the brake.

## Symbols in the log

Stored quotes name their symbols by number, and steps name their instruments by slot. In format 1 both
only grow. From format 2 on, a seal frees the numbers of [forgotten symbols](../spec/arithmetic.md#instruments-that-come-and-go)
and passes slots on, so a number means different symbols at different times.

For a reader that starts in the middle of the log, each seal carries a **trail**. It names the old holder of
every number and slot that the seal changes, and of a different 64th of the others each time. So the 64 seals
after any position name everything, whatever retention has dropped before it. A seal always fits an entry's
16 MiB: its trail refers to the symbols that its step spells, and it frees only as many as it has room to name.

Where a single gateway has lost entries, it may be unable to name the slots of up to 64 steps before
them, and leaves those steps out. `export quotes` warns of the loss, and finds the names again after
it. If the seals that would tell them are lost too, it stops with an error.

## Retention

By default nothing is deleted. Quotes are over 99% of the log, so they have [limits](../docs/configuration.md#tuning)
of their own. Each gateway applies the limits to its own disk, by its own clock.

| Keys | They bound | Beyond them |
|---|---|---|
| `retention_quote_bytes`, `retention_quote_days` | The segments | The oldest is **thinned**: its steps and [final](../spec/protocol.md#following-the-log) results move to a history file, and its quotes are deleted. |
| `retention_bytes`, `retention_days` | Segments and history files together | The oldest file is deleted, with all that it holds. |

This keeps three days of quotes and a year of history:

```toml
[tuning]
retention_quote_days = 3
retention_days = 366
```

| Over thinned history | |
|---|---|
| The screen and its links, results, events, group details, `export graph`, `export correlations` | As before |
| `replay --cluster` | The same results, from the sealed returns. Without `--stored-returns` it warns that it could not check them against the quotes. |
| `export quotes` | The quotes that are left, and a warning with the last version that was sealed before them |

No limit touches a segment that the checkpoint does not yet cover, or any from 10 steps before
the newest window on. With `trading_time`, that window reaches back over the times when the market was
shut. So whatever the limit, allow for the quotes of that time, and for two segments
on top.

A segment's age counts from when it was sealed, and a copy made to refill or repair one counts as new.
History keeps the age of its segments, also when it is copied. A history file grows to 8 MiB or for an
hour, and expires with its newest part.

A lookup that reaches back before one gateway's log is put to the others, and takes the answer that
goes back furthest. It waits 0.3 s for those that do not answer. A node that finds the newest window
on no gateway computes nothing until the window has moved past the missing steps.

A gateway that has fallen behind the leader's oldest segment fetches a checkpoint, discards its own
segments, and copies the leader's. It keeps its history files, and fetches the steps and results that
it lacks from any gateway that has them. Meanwhile it votes and stores quotes, but its state is
`copying history` and it is not ready, whether or not it thins its own log. For history, it counts as a disk that has lost data until then,
so wait for `ready` before you replace the next gateway.

### What a year costs

| `desk`, on each gateway | A second | A day of 24 hours | A year of those | 252 days of 6.5 hours |
|---|---|---|---|---|
| Whole segments | 2.06 MB | 178 GB | 65 TB | 12 TB |
| History: steps | 8.3 KB | 720 MB | 263 GB | 49 GB |
| History: results of two views | 1.5 KB | 128 MB | 47 GB | 9 GB |

The first column is from the files of one 14-minute run of the `desk` profile, with 4,000
instruments, a step of 1 s, and a plain and a market-neutral view. The rest is arithmetic. Steps take about 2 bytes for each instrument, and
do not depend on the rate of quotes, so a step of a minute costs about a sixtieth. The gauges `log_bytes` and
`log_history_bytes` give a cluster's own figures.

## A full or failing disk

With less than 64 MiB free, or after a failed write or sync, a gateway stores no more entries, and
`comove status` gives the reason. It tries again ten times a second and resumes by itself. Data whose
sync failed is cut off and written again from memory, and is not counted as stored meanwhile.
Acknowledgements go on while a majority can store entries.

## Damage and repair

Every read checks its checksums. Each gateway also re-reads its vote and checkpoint every 5 s, and its
sealed segments and history files without end. It starts from the oldest and reads up to 8 MiB/s of each kind, so a terabyte takes a
day and a half. Those reads go through the page cache, so they find damage on the medium only once a
file has left memory.

| Damaged or missing | Repair |
|---|---|
| A sealed segment | It is rewritten from this gateway's sound entries and the other gateways' copies of the rest. Until then a read of a damaged entry fails with an error. A repair that fails is tried again within 10 minutes. |
| A segment whose quotes the other gateways have thinned away | It stays damaged until it is thinned here too, and this gateway leaves the lead to another. Its damaged steps and results then come from the others. |
| A history file | It is rewritten in the same way, from the others' history files or segments. Until then a read of the damaged piece fails with an error, and the reader asks another gateway. |
| The open segment | At start-up it is cut at the first bad block, as after a torn write, and the leader sends the rest again. A running gateway has these entries in memory, and finds the damage once the segment is sealed. |
| `vote` | A running gateway rewrites it. At start-up the term comes from the others. |
| `checkpoint` | A running gateway rewrites it. At start-up the log is replayed from its beginning or, if that is long or no longer retained, a checkpoint comes from another gateway. |

With a retention limit, a missing oldest segment is taken for retention. Without one, a gateway whose
log starts late warns at start-up, and fetches whatever older entries another gateway has. Missing
history is fetched in either case, unless only the limits on the whole log are set.

[performance/log.md](figures/log.md) has the times of commits, refills and restarts.

## How a site works

A site runs the same code as the main log, and seals by the [same rules](../spec/sealing.md).
The main log tells it how far the lines elsewhere have come, so it waits for its own lines just as one log would.

Ahead of each seal, the site's leader logs the version's last price and its time for each symbol, in **parts** of up
to 16,384. A part also says which of the site's lines were missing, silent or late. Its **number** is the time of
the seal, raised if need be so that numbers grow. Every gateway of the site sends each committed part to the main
log's leader. That stores a part if its number is above the last that it has from the site, and drops the
copies unread. Since numbers are times, they go on growing after either log is restored.

In the main log a site is one line, `site.NAME`, which has passed exactly the versions whose parts have all come.
Fifty times a second the site's leader says whether its lines are moving. The main log waits for the
site as it would for those lines, and 300 ms longer. A site none of whose gateways is heard for 150 ms counts as a line
whose connection has closed, and one whose lines have all ended is not waited for.
`proto/comove/site.proto` has the messages, which need the node token.

## How `plan` places stripes and searchers

**Stripes.** `plan` makes one stripe for each 10 M pairs, over all views, times the cores of the largest
machine. It stops at one for each machine or, from eight machines up, at a quarter of the machines or 4,
whichever is more. It goes beyond that only if the stripes would not
[hold the instruments](../docs/operations.md#room-for-instruments).

**Searchers.** The largest machines go to the gateways, correlators, judges and publishers. If a quarter
or more of the machines are left, each of their cores gets a searcher that never rests. Otherwise
searchers share every machine with the other roles, on half its cores and at most 8. Once the graphs take
over 16 MB, a machine's searchers are threads of one node, so that it holds them once.

## How `calibrate` chooses

It samples up to 24 full windows that do not overlap. Beside each it sets the same window with a
random sign on every return. That shows what chance alone gives, and keeps each step as volatile as it was. A threshold is sound if chance
explains at most a tenth of its edges, and an instrument has at most 6 neighbours or 2% of the market,
whichever is more. It recommends the shortest horizon whose lowest sound threshold puts three quarters as
many instruments in groups beyond chance as the best one does. If most windows have no such group, it
also tries a window six times as long. The size to trust comes from up to 48 further draws of signs at the
recommended setting. Give the advice together with the flags that `calibrate` was given.

## The generator's flags

| Flag | Default | Does |
|---|---|---|
| `--seed S` | 1 | Decides every price, whatever the start, the rate or the part |
| `--instruments N` | | Scales the profile, with its rate and its planted groups |
| `--rate R` | | Quotes a second of the whole market, up to 100,000,000; every instrument quotes at least once a second |
| `--skew X` | 0.9 | The instrument of rank `k` quotes in proportion to `(k + 10)^-X`. With 0, all are equally active. |
| `--tails N` | Normal moves | Fat tails: every factor and every instrument's own move follows Student's t with `N` degrees of freedom, at the same variance |
| `--history S`, `--seconds S` | 300; endless, or 60 for a file | The length before and after the start |
| `--start UNIX_SECOND` | Now, or 1773153300 for a file | Where history ends |
| `--part I/N` | | Sends every Nth instrument on line `part-I`. Give all parts one `--start`, and declare the lines so that history waits for each. A part does little work for the others' quotes, so more parts give a higher rate. |
| `--twin NAME` | | Carries the line together with other generators of that name, as [twins](../docs/clients.md#twins). Give them all the same market and `--start`. |
| `--names FILE` | | Writes `symbol,name,sector`; it works with no other output |
| `--truth FILE` | | Writes a line as each group is planted |

## Rough feeds

These flags work with any profile, and replace its own values. Only `hard` refuses `--churn`, and
`--tails` too, which would destroy its buried groups.

| Flag | Does |
|---|---|
| `--lag MS,MS,...` | Makes one line for each value, named `part-1`, `part-2` and so on, or after `--line`. They carry the instruments in turn, and each gets its quotes that long after their timestamps. |
| `--jitter MS` | Adds up to this much to a line's lag, drawn anew ten times a second. The order is kept. |
| `--disorder MS` | Holds one live quote in ten back by up to this much more, so that newer ones overtake it. |
| `--delay S` | Holds the whole feed back, as `--delay 900` does for a 15-minute delayed feed. The default `--start` moves back with it. |
| `--silence S/P` | In the last `S` seconds of every `P`, one line's source has no quotes, while its producer runs on. The lines take turns. |
| `--churn N` | Delists `N` instruments a second, which may be a fraction, and lists a new symbol for each: `BRW2` follows `BRW`. Members of a planted group stay. `--names` has only the first listings. |
| `--junk N` | Once a minute, from 5.5 s after the start, sends `N` new symbols with one quote each. Half are priced 0. |

With any of the first five, `gen` behaves as a producer that relays an exchange. It passes each quote
on as it arrives and vouches for no time, so the cluster has only the timestamps to go by. One process
sends all the lines and prints the totals of each; `--part I/N` sends line `I` alone. Its
acknowledgement times count from a quote's arrival, so they leave the lag out.

Lag, jitter, disorder and delay change only when a quote arrives. So the same flags with `--out` give
the same quotes as a file, and the two can be compared version by version:

```sh
market="--profile rough --instruments 400 --lag 20,150,900 --seconds 60 --start $(date +%s)"
comove gen $market --cluster cluster.toml
comove gen $market --out market.csv
comove replay --cluster cluster.toml --json    # the same digests as the next
comove replay market.csv --json
```

The fourth line of `rough`, 12 s behind, is there to be too late: without `--lag`, results name it in
`late_quotes`, and their digests differ from the file's.
