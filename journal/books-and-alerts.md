# Books, exposure and alerts

**The problem.** Positions lived in one browser tab, so nobody could ask who holds a group, and nothing alerted once the tab was closed.
The cluster has to keep 2,000 books with two million positions and 80 trades a second, and check 2,000 rules at every version. Options without figures were weighed on paper.

## Where positions are stored

Two million positions are 26 MB. Each gateway writes a checkpoint every 2 s.

| Option | Why not, or why |
|---|---|
| Entries of the catalog | 13 MB a second of checkpoints, beside 20 MB of quotes, and a copy of all of it on the gateway's loop. Packed hard, still 5 MB a second. |
| Files beside the checkpoint | A second thing to repair, refill, back up and restore |
| A second log | Two restores that must agree |
| **Attachments: bytes that stay in the logged change, while the entry says where** | Chosen. The log already repairs, copies and backs them up, and could already hold retention back at a mark. |

Holding retention back for a book that nobody changes would fill the disk. So a gateway that has a limit logs an attachment again once the log has moved on by a quarter of that limit.
A cluster with no limit never does.

A trade does not log the book again. The entry holds up to 32 changed positions, and the next folds them into a new attachment.
So a publisher needs one read for a book, and no chain of trades.

**Past revisions.** A change carries the entry that it replaces, so a revision outlives the versions that it applied to. Walking back one revision at a time
would take 3,000 reads for a day of one book. So an entry points to the revisions that clearing the low bits of its number gives, and a search takes a logarithm.

Books are not encrypted. A deleted one cannot be asked for, but stays in the gateways' files until retention removes it.

## Exposure

A beta for each held name and group is 1,000 books x 1,000 names x 20 groups x 300 steps, or 6 billion products a version. But the sum of value x beta is the beta of the book's own series of gains.
That series takes one new value a version, and one name's series for each trade. A group's series is kept in the same way as members come and go. What is left is one product of 300 for each book and group.

## Who checks the rules

| Option | Why not, or why |
|---|---|
| The view's judges, with alerts in the result's record | It decides each alert once for free. But it puts books on the path from close to screen, and private bytes into a record that others read. |
| Every publisher, and the first record wins | Sending needs one at a time anyway, or every page comes three times. |
| **One publisher, fenced by the revision of one entry** | Chosen. Publishers have the books already. |

Alerts, the rules' memory and the mark of how far all have come go into one change, on the condition that the entry `alerting` is as its writer left it.
Whoever is unsure of a change forgets all that it has not seen committed, and starts again from the entry. So there is one way to recover, for a crash, a pause and a lost answer alike.
Two more publishers keep the results since the mark, unchecked.

Results and the catalog come over different links. So the holder writes the entry before it checks a version: what comes back shows that it has every trade that was logged before the seal.
It writes when the first result comes and not at the seal, when its sync would be ahead of the result's.

An id is a time in microseconds. A counter would tell each user how many alerts the others had, and a restored log would give a receiver the same id for another alert.

A notice for every skipped version would be 1,000 a second in an overload. So a rule says `interrupted` once, and `resumed` after five good results.

## Alerts that wait

At first the oldest of 65,536 alerts went, delivered or not. Something has to bound what waits for a destination that stays down.

| Option | Why not, or why |
|---|---|
| Drop the noisiest rule's oldest | It is still a loss of what was recorded. |
| Stop every rule that sends there | One dead webhook would silence the pager too. |
| **Keep them all, and past 65,536 interrupt each rule that has over 64 waiting** | Chosen. Its owner is told, and the other rules go on. |

Keeping whole pages for one waiting alert each would fill the catalog, so those alerts are packed into pages of their own.

## Wrong guesses

- Rules first ignored doubtful groups, as the screen's alerts and the events do. On 11 February 2022 the banks had a move of -5.65 at 13:40, and nothing fired: with minute bars the
  default window holds the night until 14:00, so every group was warming up. Rules now take such groups, and the deviation leaves out the steps in which they stood still.
  A crash in one step makes one large group that rests on that step, so only small groups are still taken for misprints.
- An alias was first kept as it was written, and matched only for the arithmetic. A tester patched `S000` over `S000 US Equity` and got both. A book now stores the symbol.
- Ids first came from the publisher's own clock. One that was a day ahead for 12 s misdated every later alert, and Alertmanager refused them all. Ids, signatures, expiries and rate limits now use the cluster's.
- The checker first paused only between results. With 1,000 books of 1,000 positions, a new holder's first result takes seconds, as it builds every book's series. On 15 machines it missed its beats,
  and three publishers took the job from each other every 2 to 7 s, each throwing its work away. It now pauses between rules too. Keeping the series warm on every candidate would save those seconds, at three times the steady work.
- A rule first kept its maker's rights for good, so a leaver's rule went on reading other books. A share first opened all earlier revisions.

## State

All of it runs on real processes. figures/books.md has the timings, with a million positions.

An alert that came a version early after a loss of power was [the catalog's fault](catalog.md#after-all-gateways-restart).

Not done:

- An attachment that every gateway has lost holds retention back until its book is replaced or deleted. The gateways warn of it.
- Inboxes hold 65,536 alerts for everyone together, so a noisy rule shortens the others' past. A reader that has fallen behind that is warned.
- A publisher's estimate of memory leaves out the books and its further tape.
- A lone publisher that restarts has no returns for the versions that it missed, so rules on loss say `interrupted` for those.
- `replay` knows no aliases.
