# The catalog's door

**The problem.** Of 36 kinds of key, 27 had no budget: their writers were trusted. Rules' states reached a gigabyte and aborted the gateways. A change over 2 MiB
threw from a timer. A void change was logged whole, and repeated at once. A model's review of 0.8.0 traced six bugs to this.

**Who decides.** Replicas used to decide again whether a change had room, so a budget was part of the format, and a refused change had to be logged with its entries.

| Option | Against |
|---|---|
| Budgets in the writers' shared client | Writers at once pass them together. That is how batches overfilled a book. |
| More rooms, decided by every replica | Each change of a budget is a format, and a full room still floods the log. |
| **The leader decides, and logs its verdict** | Format 7 keeps its four rooms until the upgrade is finished. |

`admit()` in `catalog/door.cpp` is now the one place. A void change keeps its id and a few bytes. Tests shrink every budget with one weight.

**The sum.** The 18 rooms have 624 MiB. That did not fit the checkpoint's 960 MiB beside the 728 that prices and results may take, so the bound on a checkpoint
is now 1,440 MiB, and a frame's 1,500. The build checks the sum. Shrinking the rooms would have lowered stated limits. The ledger counts the catalog before it makes a checkpoint,
so a log that format 7 has let grow beyond all that runs without one until it shrinks.

**Room for a fold.** A book's entry grows as trades are folded into it. It is now charged from the start for the most that this can add, about 1.4 KB, and keeps at most 640 bytes of changes.
Exempting folds was simpler, and would have left the room unbounded. A change's attachments may take 16 MiB, so a book that 0.8.0 has overfilled can be folded and put again.
A fold can still fail in format 7, or if a book's positions are lost and the room is full. It is then tried alone, ever more rarely, and other books go on.

**Room to revoke.** A budget can refuse what must not be refused. Some thirty users who signed out endlessly could have filled the room in which an operator ends a user's sessions.
Once it is half full, a sign-out ends all of that user's sessions, in one entry. Likewise the oldest streams of trades are forgotten before their room fills.

**On real data.** A log that 0.8.0 had burst with 77,000 rules took a change 11 s after its start, and made a checkpoint of 1,048 MiB. A book that 0.8.0 had frozen at 82,000 positions took a trade 0.7 s after `upgrade finish`.

**Copies in pieces.** A gateway copied and encoded a follower's whole part of the catalog on its loop, and walked all entries to find it. With 98,000 fired rules, a publisher's restart moved the lead.
It now keeps a shared copy of the catalog, and sends 256 KiB of it each millisecond. News waits behind that.

**Resends.** A waiting change went to every gateway each 150 ms, 33 times in all. The wait now grows by 150 ms after every third, which makes 13.
Doubling was not tried: the third or fourth resend is the one that finds a new leader, and rules' leases wait for it.
