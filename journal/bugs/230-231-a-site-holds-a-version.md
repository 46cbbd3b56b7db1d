# The main log did not wait for a site that waited for a line (230, 231)

**Found by** a model that tried to explain why CI had refused a submission, with "names probe, which had passed it or ended".

**How it showed.** A `history` line opened at a site and took 3.5 s to start (230), or one line of a site that had stood still caught up slowly (231).
The site held all its lines' prices meanwhile. The main log sealed without them, so a prompt line's acknowledged quotes counted late.

**Cause.** The site and the main log each worked out a wait, the site from its lines and the main log from a summary of them. They differed whenever
the site's reason was not in the summary: a backfill that had just ended, a recovering line, a slow twin, a declared line.

**Fix.** The site's pulse names the version that it holds. The main log waits for that as it waits for the site's word: until 1.5 s after the last pulse
or part, or half a second after the site is out of reach. So the wait outlasts an election at the site, and the parts that follow a hold can come one at a time.

The other half is that a site holds no version that the main log has sealed already, since nothing can come in time for it.
Without this, a site that is back would make every result late for up to 30 s.

**A first attempt** at that half only counted the site's lines as missing for such a version. `ABacklogThatWaitsAtItsSiteIsNamed` then failed: the site still held old versions
for a declared line, and now the main log's live results waited with it. That test took the wait for granted, and checked that the line is named meanwhile, while it loses its live quotes.
Its successor demands that the line loses none, and that the backlog is reported as late.

**Options.** Sending the site's deadline was the first idea. It needs two clocks to agree, and says nothing once the site's leader has died. Removing the main log's own
estimate would leave one rule, but a site that has had no quote seals nothing, and there the main log must decide. So it waits for the longer of the two.

**Wrong guess.** That a returning site's slow line is always named at once. After a pause of over 4 s, the `idle` messages that piled up pass the old versions, so the line
has missed nothing and is waited for. One log does the same.

**Cost.** One field of a pulse, which is not stored. Results are late, and marked so, where they used to be timely and lack quotes.

**Tests.** `tests/sim/sites/holds_test.cpp`, of which one takes the field out of the pulses and sees the loss.
