# An outage of many owners was told slowly

**Found by** `AnOutageOfManyOwners`, once a change of timing had moved its seed.

**How it showed.** Of 1,500 owners, 1,112 had been told after 9 s. Of six other seeds one failed too, and three took 8 s.

**Cause.** If it is not yet known whether the market has closed, owners are told later, by the change that is due every 600 ms. Notices with many destinations fill that, so it took 128 at a time.

**Fix.** After a change that had to be cut down, the next is due at once.

**Cost.** None was seen.

**Test.** The same, now with four seeds.
