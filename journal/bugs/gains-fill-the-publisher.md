# Questions about gains took gigabytes, and locked other users out

**Found by** models that reviewed and tested release 0.8.0.

**How it showed.** A moving range for 25,000 small books added 30 MB at each question. One user's 32 past versions had everybody refused for a minute. Questions whose callers had hung up were all written out. The permitted 25 million positions could never be ranked.

**Cause.** The bounds counted positions and passes, for all users together, and finished ones too. Nothing gave way, and nothing bounded the lane's queue.

**Fix.** Accounts and passes are charged in bytes to the user who began them, and the ones used longest ago give way. The room is twice a day's sums for all books and a little more, so the largest permitted question fits. Passes take stretches in turn by user, and a short range never waits for a long one to end. Work goes on unasked for four times as long as its question has waited, so it outlasts a 503 but not a caller who hangs up at once. The lane has at most one large answer of each user, and the other requests keep their deadlines. At first the lane's bound was for all users together, and a small question still waited behind one user's queue: a client that only sends TLS's close_notify is not seen to have gone, so its requests last their 15 s. The 429 `gains` is gone.

**Tests.** `GainRoom.BoundsEachUserAndAllAndRefusesNobody`, and `GainsAmidFaults` as before.

**Cost.** A sum that has given way is added up again. On a busy machine, in three alternating runs, the first `/v1/pnl` of 3,000 books of 500 positions took 222 to 369 ms, where 0.8.0 took 179 to 198. Later ones took 36 to 63 ms against 31 to 38, and those of one book 12 to 20 against 11 to 12. That includes reading the table of symbols. The moving range grew the publisher by 38 MB in a minute.
