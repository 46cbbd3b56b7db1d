# One way to change a view, book, rule or destination

Session 1.

**The problem.** Views and books each had a queue of changes. That of views had learnt, bug by bug, to ask whether the caller had hung up, to fence
given-up requests, and to judge rights again. That of books had not: a dropped book came back, with its shares, when a paused publisher woke.

Now `http::Jobs` runs all four kinds. A kind only draws up the change. `Jobs` checks the credential and the right to manage at each attempt, adds the condition
and the fence, and attaches the audit line. `jobs_test.cpp` drives it with attempts that check nothing.

## Fences

| Option | Cost |
|---|---|
| As for views: each change writes one of 256 shared fences | At 5,000 trades a second each fence is written 20 times a second, so unrelated books conflict, and most `Seen-Revision`s are overtaken. Worked out, not run. |
| A tombstone for each name | Unbounded, or it needs a clock. |
| **An entry is its own fence. Only a drop, or a request that changes nothing, writes one of 4,096 shared ones** | Chosen. 500 books changed at once take 500 records, with no conflict. |

Views keep theirs, since it also carries the settings that the view was admitted under. Requests now share their confirmations with the gateways, and each book
has its own queue. Before, each wake went through every waiting request. No rate was measured.

## A repeated unshare

0.7.0 refuses to unshare someone who has no share, since a typing slip would leave a reader who is believed gone. That made a repeat fail.
Succeeding with a warning brings the slip back for scripts. Refusing only near misses is a guess. So a view remembers the last 32 who lost a share.

## Books that did not exist

Leaving a book out of every version that was sealed before it would hide a book that is loaded at night from the newest result. The next try, the newest version sealed as it
was made, has a race: results lag the seal, so a book that has just been put could be missing from the ranking of `/v1/latest`. That was reasoned, not seen: the failed
test that raised the thought had only been run twice on one cluster. So a book stores the newest version that its publisher had shown.

## Audit lines of sites

The trail is in the main log, so a site that was changed without it left no line.

| Option | Why not |
|---|---|
| Hand the line to one gateway, for its `unsent-audit` file | One disk, and a new message. An offline restore has no gateway to hand it to. |
| Have `comove audit` read every log | The trail would need every site, and end with the site's retention. |
| **The site's log keeps each line as an entry, and its leader passes it on** | Chosen. The same `attach_audit` then works at a site, for restores, stand-ins, the archive and commands. |

A site that was restored under 0.7.0 gets one line for that at its first start under 0.8.0, since it had no mark of having written one.
