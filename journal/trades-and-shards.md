# 20,000 books, 5,000 trades a second, and 40,000 rules

Session 3.

**The problem.** `broker` has four times the books that were allowed. A trade rewrote its book's entry and logged the former one, in a record of its own: about 100 µs of the leader,
and 5,000 a second left it no slack ([catalog-news.md](catalog-news.md)). One publisher checked every rule and followed every list view that had one. Every publisher read every book as it started, one query each.

## Rooflines

| Work at `broker` | Floor |
|---|---|
| A trade | 40 bytes as text, and a share of one commit: 0.2 MB a second in all |
| Loading | 150 MB through the log, and 10 million positions parsed and sorted: about 10 s of one core |
| A close | One return for each of 10 million positions, and 10 products of 360 for each book: about 100 ms of one core, shared by the publishers |
| A book that a publisher has not checked before | 500 x 360 returns that miss the cache: 0.3 to 2 ms. **This, and not the lease, sets the time of a takeover.** |

## Where trades go

Options without figures were weighed on paper.

| Option | Why not, or why |
|---|---|
| Many entries in one change | Zipf's tail still touches 70 books in 100 trades, each with two entries of 400 bytes. |
| Trades only in the log, read by range | Retention, the archive and restores would each need a new mark. A start would read 200,000 records. |
| Trades packed into pages of attachments, and books folded rarely | About 100 bytes a trade against 170, for a third level. |
| **Batches as entries of the catalog, which the books' entries take in later** | Chosen. News, checkpoints, restores and retention need nothing new. |

The catalog keeps at most 4 MB or a minute of them, because each checkpoint copies them. The entry that takes trades in is dated as of the last of them, and carries them with the entry that it replaces.
So a book's past is still one chain, and a fold needs no condition on later trades: it cannot starve on a busy book.

A `PUT` must not overlook a trade, and a mark for each book would have been the rewritten entry again. So its condition is that no newer batch *mentions* the book, which the gateway finds by looking.

The same condition on batches would have made any two publishers collide on the busiest book. They are fenced by their sender's stream instead, which also makes a repeat exact.
Clients dropped `If-Match` for books: a busy book is never still as it was read, and `Seen-Revision` already voids a late copy. Two tests that counted on it now count three requests, and replay the request itself.

A `POST` was the first verb. A page of any site can send one without asking, and a cluster on a laptop has no token, so it became a `PATCH`.

## Who checks

| Option | Why not, or why |
|---|---|
| Each shard writes and beats by itself | 100 records a second, and 32 at each close |
| Shards hand their findings to one recorder through the catalog | No contention, but one more commit for each alert |
| **A publisher writes all its shards and the alerts' head in one change, and draws it up again on a conflict** | Chosen |

A publisher counts as gone once four of another's *own beats* have been logged without one of its. A timeout would depose everybody after each election.
Who should hold what is a function of the live names, so nobody negotiates. A shard is taken from a live holder only once its books have been read.

The holder used to write before it checked, to be sure of every trade before the seal. Gateways now say with their news which seal it reaches, which saves that commit.

A rule on every book becomes a part for each book, in that book's shard. Parts keep no interruption of their own, or one outage would write 20,000 states.

## Wrong guesses

- The first publisher to beat saw only itself and took all 32 shards, built 20,000 series, and lost half of them again. Alerts came up to 29 s late. A first claim now waits for the second beat.
- Checking first gave way whenever the thread had other work, for the screens' sake. They have another thread, so it only gave way to trades.
- A result waited 2 s for a book, counted from its arrival. A publisher that had fallen behind thus called 38 sound books unreadable. It now waits once more, from when it first misses one.
- Batches were aged by the publisher's clock from when it saw them, so each restart put their removal off by a minute. The simulator found that.
- `follow` first took any heading for the third column, lost a line that was written to a rotated file, and missed a file that was rewritten in place. A tester found those.

- A query for many books passed the 4,096 bytes that a reader may send, so the gateway hung up on it. Short names had hidden that. I first blamed each read's loading of its segment's table,
  and made the gateway read neighbours together. That stayed, and was not timed by itself.

## Figures

One run of `office.py --books 20000 --positions 500 --trades 5000 --views 400 --rank-every 0`: three gateways and seven publishers with TLS, 4,000 instruments, no screens.
They shared 16 cores of a busy machine, with their files in memory. The changes were not timed apart.

| | |
|---|---|
| Loading 20,000 books with 10 million positions; 40,000 rules | 15 s; 21 s |
| A trade is confirmed, p50 / p99 | 33 / 178 ms |
| From close to webhook over 18 calm windows with trades, the worst of each | 152 to 359 ms. It was 523 and 786 when 1,080 and 3,867 rules fired at once. |
| The worst as a publisher is killed | 1,749 ms |
| The publishers' threads for requests and rules, together | 2.1 cores, or 0.1 for 1,000 books with 250 trades a second. It was 0.21 for 1,000 books of twice the size with 50. |
| A publisher that has ranked all books | 800 MB, or about 35 for 1,000 books |
| The leader's loop | 0.57 cores, against 0.35 with the books alone |
| A publisher first ranks 1,000 books, or 6,000 | 0.34 s, 0.9 s; and then 0.07 s, 0.16 s |

With `books.py --books 1000 --seconds 85 --rank-every 6` and two publishers, ranking all books as they were 12 to 96 s earlier took 173 ms at the median of eight, and 213 at worst. It had taken 4 s some minutes back.

**Not done.** A crash that fired 16,000 rules took 10 s to deliver with two publishers, before the fixes above: one publisher sends, and each alert carries all its group's members.
A book's first series is built one book at a time, so with 100,000 instruments each return misses the cache. Building a shard's books together, a step at a time, would mend that.
