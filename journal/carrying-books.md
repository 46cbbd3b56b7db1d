# Carrying books past retention

Session 1 of the bug round. The developer was a model.

**The problem.** A book's positions are an attachment: bytes that stay in the change that logged them. Retention stopped at the oldest one, and only a new entry moved that.
Three bugs came of it: [full disks stayed full](bugs/one-book-kept-disks-full.md), [many books held retention up](bugs/many-books-stopped-retention.md), and
[a book's past went before its prices](bugs/a-books-past-went-before-its-prices.md). The options were weighed on paper.

| Option | Why not, or why |
|---|---|
| Renew faster | It mends the second bug only. It is kept for archives and format 7. |
| Let thinning pass the mark, since changes already go to history files | It is needed, but a disk that is full of history, or has only `retention_bytes`, is still stuck. The past is still lost. |
| Let renewals use the disk's reserve | Each gateway's disk fills at another time, and the renewal must itself be thinned before it has made room. |
| Log a book's old positions again when it is replaced | It doubles what books write, can pass a change's 2 MiB, and does nothing for a log whose limit is set later. |
| Delete around the files that hold a book | 50,000 books that were put at different times hold every file. |
| A history file that has only the needed changes | A peer that asks for that range would take it for complete, and have a silent hole in its steps. |
| **Files of their own, filled just before a deletion** | Chosen. |

[The first design of books](books-and-alerts.md) refused files beside the checkpoint, as a second thing to repair, refill, back up and restore. That price is now paid, and it was lower than feared.
An attachment never changes and is the same on every gateway, so repair and refill are one rule: fetch what is lacking, with the query that publishers already use. A restore takes the union.

## Which ones are needed

Of each key that the catalog still has: the present attachment, and the last one before what is kept. The latter is the base of the book at the first kept version.
The record of a replaced entry needs no carrying, as it is logged after the versions that it describes.

A record does not say whether its change was made. So in a log of 0.8.0, a void write can pass for the last attachment, and the book is then called lost for the first kept stretch of its past.
The present one is known from the catalog, and never at risk.

## What stays as it was

- **With an archive** a restore point must need only what the archive has, and a bucket is never full in this sense. So the leader still renews, now in batches of 512 KiB, and alone: each of three or five gateways used to send the same change.
- **In format 7** a gateway may go back to 0.8.0, which ignores these files. It therefore carries past the mark only when its disk is full, since a full log of 0.8.0 could otherwise never be upgraded.

## Wrong guesses

- The first plan stored how far each gateway had carried, to know whether it was whole. Comparing the catalog with the files every 10 s needs no stored mark, and also finds files that were removed.
- A gateway that lacked an attachment answered as one whose log starts late, and the reader took the answer that started earliest. That need not be the one with the files. A page now says how much it lacks, and a present book is lost only once every gateway has answered.
- A refilled gateway first asked one other what it had carried. Five of 40 seeds then lost a book's first kept stretch: gateways delete at different times, and it had copied its log from the third. It now asks each.
- Two more seeds damaged the files of the one gateway that still had the oldest steps, and so the only copy of the books at those. Nothing can mend that, so the campaign excuses just those copies. It first spared that gateway all damage, which a tester (a model) found too lenient.
