# Entries that are passed on

Session 3.

**The problem.** [With edits](results-as-edits.md), a close of 4,000 views is still 2.5 MB. Four copies of that, beside four of 16 MB/s of quotes, take 53 ms of a way out of 250 MB/s. Judges offer them within 40.
So a queue builds, and receipts and commits wait in it too. Two copies take 23 ms, and no queue builds.

| Option | |
|---|---|
| A majority first, and the other two later | Not built. The bytes stay, and the two that wait serve half of the readers. |
| Quotes held back from two followers | Not possible alone: results lie behind them in one log. |
| Two followers always pass entries on | Half the leader's bytes at all times. But a carrier that stalls holds up its passenger, so two slow followers can stop commits where it took three. |
| **They do so only while entries queue** | Kept. A calm log is as it was. |

The choice is made for each message, so messages overtake each other, and the follower sorts them. That is simpler than draining one way before taking the other.
A loss needs no new recovery: the follower rejects what it could not place, as after any gap.

The rejoin gate needs that nothing of a leader's earlier boot comes after its later one has been heard, which a carrier could break. So a passenger drops what is passed on unless the leader's own link is the one that brought this term's entries.

## Figures

The rig is that of [results as edits](results-as-edits.md#figures). Each figure is one run, of 10 closes in the first table and 20 in the second.

| 4,000 views; carriers from | Offer to publisher, p50 / p99 / worst | The leader's MB/s |
|---|--:|--:|
| Never | 36 / 124 / 145 | 74 |
| 512 KiB | 36 / 88 / 101 | 72 |
| **256 KiB** | 36 / 60 / 76 | 73 |

| 1,000 views, each gateway stopped for 7% of the time | Offer to publisher | Receipts, p50 / p99 | The leader's MB/s |
|---|--:|--:|--:|
| Never | 15 / 52 / 65 | 11 / 36 | 65 |
| **256 KiB** | 15 / 37 / 42 | 11 / 35 | 62 |
| Always | 13 / 39 / 48 | 11 / 33 | 33 |

I had expected stalls to make carriers worse, and that did not show. So `Config::queued_bytes` of 0 may be the better setting where sending costs processor time. The rig has no distance, which the second hop would pay for, so that needs real machines. [A later entry](time-to-commit.md) has busy leaders do so.
