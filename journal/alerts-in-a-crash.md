# Alerts in the calm, in a crash and in a failover

Session 4. The developer was a model.

**The problem.** On 15 machines with the broker's 20,000 books, an alert reached its webhook in 752 / 3,687 ms in the calm. A crash's 19,000 took a minute, the worst in a failover was 14.8 s,
and 297 `interrupted` notices came for a cause that nobody knew ([broker-on-machines.md](broker-on-machines.md)).

## What the record showed

| In `alerts.json` | Cause |
|---|---|
| A calm window's first alert came at 150 to 250 ms and its last at 700 to 900, whether it had 10 or 1,000 | Each publisher wrote the alerts' head on the condition that it was unchanged. So of seven, one succeeded in each commit of about 100 ms. This is inferred: a commit on one machine is too quick to show it. |
| Thousands of the crash's alerts were on the whole market's vast group | Each had all its members, so a post of 512 KiB held a few alerts, and a change about 128. By estimate that is a gigabyte of JSON, which the rules' thread wrote. |
| 65 notices for one version, with 50 owners | They were not of an outage, which is one for each owner. On one machine the crash raised the same, as `book unreadable`: a rule gave up on a book after 2 s, though its read was only waiting for its turn. A publisher that had fallen 2 s behind had also dropped the positions that it was about to need. |

The benchmark's Python webhook now keeps its connection, in every run below, and takes the crash in 2 s. It was not timed by itself, but no webhook would have taken a gigabyte in a second.
The benchmark did not keep the notices' reasons, and now does.

## The floor

An alert needs its result, one pass over its book (500 returns and 10 products of 360: a few µs), one commit and one post. A crash is 19,000 alerts of 450 bytes and their members.

## Who gives the ids

| Option | |
|---|---|
| Each publisher, with a conflict for the others | As it was: up to seven commits, and six changes of up to 256 KB through the leader for nothing in each. |
| Ids that every reader derives from the log's order | One commit. But outages, pages and cursors would all have had two sources. Not built. |
| Try directly, and hand over after a conflict | One commit when alone, and three otherwise. The tail is what counts. Not built. |
| **Leave them in the catalog, for the sender to record** | Chosen. Two commits and no conflict. [trades-and-shards.md](trades-and-shards.md) had rejected it for that second commit, without counting the conflicts. |

It needs no new message: the entry is a page, written with the rules' states and the shard's lease. A `resumed` now carries its reason, since the state that told it has gone by then.
A restore can keep such an entry whose alerts the lost log has sent. They are then told as an interruption, and not sent again under new ids.

## Members

A post that names each group once would have kept all members, at the price of a format that each receiver must join up, and the inbox would still have had them.
An alert now names the first 500, which is every group of most markets. `size` and the version's result have the rest, and `replay` is not cut.

## Figures

40,000 instruments, 400 list views, 10,000 books of 500, 20,000 rules, 2,500 trades a second and four publishers, with TLS, on 16 cores of a busy machine. One publisher is killed 12 s before the crash, so three meet it.
Each row is one run, and the first five add to the row before. The third to fifth also ranked all books every 2 s. Times are ms from the close to the webhook.

| | Calm: p50 / p99 | Worst as one is killed | Crash, 19,400 alerts: p50 / worst | `book unreadable` |
|---|--:|--:|--:|--:|
| Before | 138 / 234 | 2,399 | 5,940 / 13,272 | 8 |
| One recorder, 500 members, posts written on their lane, books waited for. These were not timed apart. | 119 / 290 | 4,592 | 923 / 2,218 | 0 |
| The same, with rankings | 164 / 295 | 4,453 | 998 / 4,059 | 0 |
| A book's columns are kept, and rankings give way to rules | 99 / 208 | 3,752 | 1,006 / 2,452 | 0 |
| Series start together, and shards share a result's factors | 108 / 256 | 509 | 819 / 1,622 | 0 |
| Again, with no profiler or rankings: the first row's build | 101 / 234 | 2,380 | 5,580 / 11,508 | 16 |
| The second row's | 159 / 228 | 1,652 | 823 / 1,918 | 0 |
| The last build | 144 / 219 | 414 | 1,014 / 1,804 | 0 |

The calm does not change here, where a commit takes a few ms: only machines can show what the conflicts cost. The column of the kill rests on the two or three alerts that happen to fall in the dead publisher's shards, so its low figures may be luck. A takeover is 1.3 s of missed beats, and then the books.

- **Columns.** Looking 500 keys up in the market's index was two thirds of a calm check. Keeping them took a publisher's checking from 131 to 96 ms a second, for 12 bytes a position.
- **A takeover** spent 2 s of 3.5 in cache misses: 500 x 360 for each of 800 books. 128 books now read each step together.
- **In a crash** each of a publisher's shards worked out the same vast group's series, which was half of its checking.
- **Ranking** 10,000 books as they are took 509 ms in the median, and 307 and 342 with one look-up for each position in place of two. As they were a minute before, it stayed at 800 to 1,050.
- **The leader.** A batch of trades had a condition for each book, which the leader and every follower looked up, and which any fold of one of them broke. It now has two: no book has been dropped or shared otherwise, and nothing restored.
  A second reader found what that lost: a batch that was given up could undo a later `PUT`. So any change of a book breaks the first condition too, but at most once a second, or a load of many books would starve the trades.
  That look-up was 7% of the gateways' main threads in the first profile. But the busiest one took 449 ms a second before, and 494 and 492 after, so these runs show no gain there.

## Not done

- A past ranking reads that version's window from the log, which is 30 MB at 40,000 instruments, and each book's entry of that time. On machines 1,000 books took 880 ms, against a goal of 200. Publishers would have to keep twice the window.
- The report and `lasts=true` still run on the rules' thread: 0.5 and 0.2 s for an inbox of 64,000.
- A rule on gains in deviations still starts one book at a time.
