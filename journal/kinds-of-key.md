# One table of the catalog's keys

Session 1.

**The problem.** Release 0.7.0 made a restore hold every token and share. Books, rules, destinations and machines were written beside it, from 0.6.0,
and merged without a conflict. So the hold knew only tokens and views, and a restore revived the shares of books. The two sides had also
both taken the prefix `former/`. And all kinds shared 32 MiB, so about 4,450 books with long shares stopped alerts, sign-outs and substitutes.
All three came from one thing: no place listed the kinds.

| Option | Why not, or what it costs |
|---|---|
| Add books to the hold, and exempt a few more keys from the limit | The next kind forgets again. |
| A typed table for each kind, with its own records | A new format for all that 0.7.0 stored, and most callers rewritten. |
| **One table of prefixes, and no key outside it** | Chosen. 28 rows. Each says keep, hold or drop, and names a room. `Catalog::validate` refuses other keys, so a kind without a row fails its first test. |

**Rooms.** Views, books, rules and operators' entries have 32 MiB each, and the cluster's own entries are bounded by their writers. The bound on a checkpoint
rose from 768 to 896 MiB for that. The first guess was that the old bound had the slack, and its `static_assert` said otherwise.
A replay decides again whether a change found room. A change that 0.7.0 refused as full, after its last checkpoint, would now be made. Views were admitted only up to half of the
old limit, so that needs some 12 MiB of tokens or sign-outs. No code was kept for it.

**Holding a book.** Rewriting the entry in place would have moved its `sealed`, by which past versions find their revision. So a hold makes a real revision,
linked as any other. One change holds some 85 books, so the replaced entry needed a key for each book. The publisher's cache of built revisions was keyed by the
catalog's revision alone, which would then have given one book's positions for another. It now has the key too.

**When held shares lapse.** For a view, at any change. For a book that would mean the first trade after a restore. So a change of positions writes the held entry again, and only
stating shares ends it. The rule stays the safe one: a writer that forgets to carry them loses the shares, and leaks nothing.

**Destinations** keep their entry and lose their address. Moving the whole entry, as for a token, would have lost its place among the alerts.
