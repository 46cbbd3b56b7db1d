# Joining a site to the main log

## The problem

A site stores some lines and passes each version's last prices to the main log. The plan was about 900 lines: the site
would be an ordinary producer of one line, with a run and numbers that follow from its log, and its replicas would
be that line's twins. Four things stood in the way, and each changed the design. [One log or sites](one-log-or-sites.md)
has the figures for the whole. Here, only the third choice was built both ways. The other options fell to a
counter-example on paper, and each counter-example is now a test in `tests/sim/sites`.

## 1. Numbers that survive a restore

Three replicas send the same prices, and the first copy must win. So the copies need numbers.

| Number a part by | Goes wrong when |
|---|---|
| Counting prices, as a producer does | The main log is restored. The site must find the price with a given count in its log, or start a new run and lose the tail. When the site is restored, its count goes back, and new prices are dropped as copies. |
| Its version | The site is restored and seals old versions again, with quotes that the main log has never seen. They were acknowledged, and would be dropped without a word. |
| Its version, and a run that changes at a restore | A log cannot tell that it was restored. |
| **The time of its seal, raised so that numbers grow** | The site is restored *and* its clock is now behind what it was. Parts are then taken for copies until the clock has caught up. |

With times, one rule covers every case: send each part whose number is above the one in the main log's receipt. Neither side
keeps anything else, or knows that a restore happened. The number is also the part's key in the site's log, so catching up is one
range read. Each part names the number before it, because a rebuilt replica may lack old parts, and must not jump the gap while
another replica can still fill it.

Twin producers compare copies, and stop a twin that differs. That is wrong for a site, whose log really can change.

## 2. Where the prices are stored

A replica could compute a version's prices when it applies the seal. But a site that was cut off needs them an hour later, when
its book has moved on and its symbols may have new numbers. Keeping them in memory has no bound. So the leader logs them, each part
with the text of its own symbols. A part can then be sent by any replica at any time with no state on the connection, and a
copy is dropped before it is unpacked. It costs the bytes of the names, and a look-up for each price.

The parts are logged *before* their seal. In the other order, a leader that dies in between leaves a sealed version whose prices no
one will ever log. In this order the next leader seals the version again and repeats its prices, which moves nothing.

A price keeps the time of its quote. Without it, a symbol that two sites quote would go to whichever site was slower.
One of the sabotage tests removes the times, and the audit sees it.

## 3. Who waits for whom

The main log waits for a site as for a line, by the same code, and 300 ms longer. Without that margin it gave a site the same 1.5 s
that the site gives one dead line, and would drop all the site's other lines for the sake of that one.

**The first version let each site seal by its own lines alone.** It passed 41 simulator tests. The campaign of real processes then
silenced the only source of one site:

| | Worst result | Quotes of the source's last window |
|---|--:|---|
| A site that knows only its own lines | 1,814 ms | Late: they stayed unsealed at the site |
| A site that is told of the others | 1,547 ms, as in one log | Counted when due |

The rules for a line depend on whether *another* line is timely. A sole source may stall for 4 s, and a window is never sealed
unless some line has passed it. So the site did the right thing for a cluster of its own, and the wrong thing for this one. Now the
main log's receipt says how far the lines elsewhere have come, and the site's sealer takes that as one more line. It is five lines in the sealer.

We had thought of this at the start and put it aside for fear of a loop: two sites that each seal because the other has. There is
none, since a site is told only of versions that some line has really passed. Letting it go by its clock while others are timely
would save a round trip for a site with a dead line, but that does loop, and a dead cluster would go on sealing.

**A site that was cut off at first cost two versions.** It was waited for as a line that has gone quiet, up to 1.8 s, so the next
version was late as well: we measured 1,289 and 289 ms. Now all its gateways send pulses, and silence from all of them counts as a closed
connection, which ends the wait within a second. A site that is only electing a leader still gets the longer wait.

A site whose lines have never quoted seals nothing at all. Its pulses therefore say up to which version it has nothing, and the main log
treats that as an idle line.

## 4. Whose quotes were late

The main log sees prices, and results must count quotes by line. So a site counts each line's quotes for each open version, and sends the counts along.
If the version comes late, they are all late. A price never counts for an earlier version than it did at the site, even if the main log
still has that one open. That is slightly further from the file than it could be, but the quote's line is named for it anyway, and
`export quotes` can then say exactly where each quote counted.

## 5. A site that says nothing

**Problem.** In 0.4.0 a site whose lines had all ended was a line that had ended: not waited for, and not named. So a
declared line ended overnight, its site was cut off, its producer restarted, and 420 quotes were acknowledged that results lacked without
a word. The mistake was to keep a fact ("my lines have ended") that only the site can change, and to go on using it when
the site could no longer tell us. The same mistake had four more forms: an ended line beside a running one, a line that the main log had never
heard of, a site that had never had a line, and a site that had never been heard at all.

| Option | Why not |
|---|---|
| Name declared lines of a site that is out of reach | It mends the one case. Undeclared and new lines stay hidden. |
| A site that is cut off refuses lines that the main log does not know to be running | Nothing is hidden, but a site exists to take quotes while the ocean is down. |
| Name a site once it has been silent for 150 ms | A cut just before a close, and a quote just after it, still give one version that hides an acknowledged quote. |
| A lease: an idle site promises to acknowledge nothing for 500 ms, unless the main log releases it | An idle site would cost no latency. But the lease must survive a change of leader at the site, and every first quote of the day waits a round trip. |
| **A version needs each site's word from after its close** | An idle site costs its one-way delay, as a busy one always did. |

Only the last was built. The word is the site's seal of that version, or a pulse stamped after the close with nothing unsent before it. A site's leader sends
one pulse right at each whole second, or the 20 ms between pulses would add to every result. For an old window the clock's
close means nothing, since any pulse of today is after it, so there the word must be newer than the moment when a line passed the window. If an idle distant site's
delay ever matters, the lease is the next step.

Without the word, a result names the site's running and declared lines, and `site.NAME`. We first meant to name the site only if there was no line to
name, as 0.4.0 did, which kept every old test. It hides a new line that opens beside a running one, so two tests changed instead. Ended
lines that are not declared are left to `site.NAME`: there may be 64 of them, mostly one-off files.

The main log can name only a site that it knows of. It knows those in its own cluster file from the start, and a site that was added later opens
no line until a receipt shows that it is known. `retire site.NAME` is the only way to make a site unknown, and the audit excuses exactly that.

## 6. A site that has forgotten

A site that started empty listed no lines, and the main log replaced its list with that. A declared line had been struck off
the main log's awaited lines when it first reached the site, so now nobody awaited it. Whether it is awaited is now worked out from the sites' present lists, each time.

An empty site is a new log, and the main log refuses it by its identity. The site learns that from its receipt and opens no line, so no quote is acknowledged
into a log that may be thrown away when the real disks turn up. We did not close the connection instead, because each redial would have looked like a link for a moment.

A restored site keeps its identity, and is worse: last night's backup says that a running line has *ended*. The main log sees the
site's chain of parts go back, and keeps the lines that were running. It tells the site, which gives each a run without a producer. From then on they are
ordinary dead lines, and restarting, `retire` and losing a place need no new rule. Comparing run numbers at the site would need no state in the main log, but a follower can
send old parts, and so overwrite the list, before its leader has had a receipt. Going back is noted once, by how far: an idle restored site stays behind
for as long as it seals nothing, and every line that then ended would have been taken for lost.

## What the tests found

- **A fault outside sites.** In 5 of 1,000 simulated runs a producer never finished. A batch of symbols had trailed the line's end by the
  spare way, and was refused as fatal.
- **Another.** A history that fitted one batch was timely from its first record, so old windows did not wait for the other declared lines.
- **A site that was idle and had prices.** The audit's newest rule is that a step names every line with an acknowledged quote that it lacks. It failed a test
  of something else. A site held a backlog for 5 s, and said "nothing up to my first open version". The main log took that for a line that is idle and has never quoted, which is not named.
- **The checker's own assumption.** It took an acknowledged quote to be known to the log that seals. At a site that is cut off it is not. The
  checker now excuses a line only while the record shows its own site to be cut off, and a test shows that it excuses no other.
- **A restored site repeats prices.** They move nothing, but are reported as late, and keep their instruments listed a little longer. We left that: it errs towards a warning.

## What is left

A site that was cut off sends every version, though only each symbol's last price matters once all are late. Folding them would
shorten a long catching up, and lose the record of where each quote counted. A site also computes slots and returns that nobody reads,
as the price of being the same code.

It came to about 1,000 lines in the gateway, and 500 more for the cluster file and the commands.
