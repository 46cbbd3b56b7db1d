# Many books were slow to hold, reinstate and list

**Found by** models that tested 0.8.0 at its limits, who left these as leads.

**How it showed.** After a restore, holding the shares of 50,000 books took 22 s, and `reinstate --all` 93 s. Sixteen lists of 25,000 books at once got
503, "cannot reach most gateways", which was false. And while one user dropped books, another's trades fell from 40 a second to 5.

**Cause.** Each change of the hold parsed all books before it again. Each book was reinstated by a change of its own. A list was described in one piece, which kept
the publisher's thread from hearing the gateways. Every batch depended on a fence that every drop wrote.

**Fix.** The entry `restored` says where the hold goes on. A change reinstates 64 KiB of books, as they are by then. A list is described in the slices in which its books are read.
[Batches need the fence no more](../late-trades.md). On a machine under a load of over 100, the hold took 15 s with the cluster's start, and reinstating 4.7 s.
All sixteen lists were answered, in 14 to 20 s, and the other user made 47 trades a second.

**Tests.** The existing ones of held access and of lists cover the results. Nothing asserts these times.

**Cost.** A conflict now makes `reinstate` draw that change up again, where it used to stop.
