# Followers go by the log's identity

**The problem.** `watch --position` and `follow` compared marks of their results with history after each break. Testers (models) found that this
missed a restore whose backup lacked the view, held up `stale` messages, passed old results as timely, and with 80 views at 40 ms never caught up.

**Why marks were not enough.** History says `view not in force` both of a result that a restore has lost and of one that a new share hides. It says
`deleted` both after retention and after a loss. The reason's wording tells the first two apart, but a view that is lost, made again and shared again defeats that.

**The choice.** `/v1/range` gives `log`: the log's identity and era. A follower stores the one in which its marks stood. While that is the same, nothing is
compared, so a break costs one request for all views. If it differs, the marks say where to go back to, and a missing result stands only if retention explains it
or the identity is the same. It is read again with each page of history, because a new log's result would vouch for void ones before it.

**What went wrong.** The first version read the identity *and* compared the marks each time, which doubled the requests behind the livelock.

**Cost.** Filling 2,000 results took 175 and 195 ms, against 225 ms. After a restore, a follower whose share was renewed meanwhile is told that more is void than is.
