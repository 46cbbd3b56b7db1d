# A read that failed for a while was taken for damage

**Found by** a tester (a model), with a preloaded library that failed `pread`. 0.6.0 has both cases.

**How it showed.** Three gateways started during 3 s of read errors on their one disk. Each wrote over its sound open segment, and all 5,000 acknowledged quotes were gone.
And 8 s of read errors, or of having no descriptors left, halted a single gateway until it was restored. No byte had been damaged in either case.

**Cause.** Every reader of the log's files turned an error into "damaged". That is harmless where the next step is a repair. It is not where the next step cannot be taken back:
cutting the open segment, starting without the vote, roster, checkpoint or `retained`, and storing a halt.

**Fix.** `read_failure.hpp` decides it for all of those. A file that is listed and will not open is never damaged. A read that fails is a bad sector only if it fails three times
while `vote` or `roster` reads from the medium. Anything else throws, so a start fails and a halt is put off. An open segment with a bad sector is renamed to `aside-*`, and not written over.

A leader whose reads all failed also stayed in office, so that an empty follower was never refilled. The check of the vote, every 5 s, now reports such a failure as a disk error, and the leader hands over.
Retention rests meanwhile: after ten minutes of such errors, thinning had left a sound segment out of the history.

**A wrong first try.** The halt asked whether the one entry that the repair wanted could be read. It could, as the bad sector lay further on, so the gateway neither halted nor healed. It now reads the whole file.

**Options that lost.** To refuse any start with a failed read would keep a gateway with one bad sector down, though its peers can refill it. To wait some seconds only moves the
length of outage that does the harm. A probe that writes would fail on a full disk.

**What is left.** A disk that fails one file's reads alone, and later recovers, looks like one with a bad sector. Its open segment is then kept aside, whole.

**Tests.** `ReadFailure.*` in the simulator lets the failure begin at each read of a start in turn. Six of the eight failed before the fix. The tester's three scripts pass.
