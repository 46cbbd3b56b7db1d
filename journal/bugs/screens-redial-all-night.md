# Screens dial again every 5 s, all night

**Found by.** A model that ran the broker's load on 15 machines. Handshakes took 3 to 4 cores of each publisher while there were no results.

**Cause.** A client left any publisher that had been stale for 5 s. One publisher's word cannot show whether it alone is behind.

**Fix.** The other link can. A link leaves only if the other has not been stale for the last second, so one publisher that is behind is still left after 5 s.
The second's wait keeps screens from leaving whichever publisher is a few milliseconds later in the morning. A C++ client with one link keeps a second while nothing is new.

**Rejected.** Longer and longer pauses: a publisher that misses the morning would keep its screens for as long. Comparing the publishers' last versions: one that has just begun
to follow a list view may know of none, and its screens would go round all night. A word from the publisher that the log has nothing: it would come from the very node in doubt.

**Cost.** If both of a screen's publishers follow the log and yet have no results while others do, it stays. We know of no fault that does this.

**Tests.** The traces `night` and `lone_stale_publisher`, which the C++, Python and browser clients all pass, and `Stream.AClientWithOneLinkWatchesTwoPublishers...`.
`late_version` had a link leave with no other to compare with, and now has it stay.

With 200 screens, four publishers and the feed stopped for 30 s, 0.8.0 made 2,400 further connections, and now there are none.

## A graph is called `not kept` though a publisher has it

A simulated seed found this once a change of timing had moved it. A link that was dialled before any result, and began at a later version than the other, counted as having
passed over the graphs before its first. Such a link is now dialled anew, and so asks for them. The trace is `late_start`.
