# A backfill through a deep queue deposes every leader

Session 4. **Found by** a model that tested with all nodes behind one queue of 40 Mbit/s and 300 ms.

**How it showed.** Five gateways held 112 elections in 48 s, and a feed of 700,000 quotes stored 124,000. Each leader gave up 150 ms after its election. Nothing was lost.

**Cause.** A new leader ships its uncommitted entries, which fill the queue, so its first answers come after the election timeout. Elections already got more time with each failed term, but reigns did not.

**Fix.** `Slack` lengthens the timeout once three leaders have committed nothing, doubles while leaders stay brief, and halves every 10 s. The same feed ended in 21 to 22 s with 9 or 10 elections, in four runs.

| Also tried | Why not |
|---|---|
| The measured round trip | On paper: the queue can drain during the election, and a pause or a healed cut also leaves long samples. |
| Any four brief leaders in a row | `FarElection.TakesOneTry` pauses leaders in turn, and its failovers then took 770 ms for 650. Those leaders had committed. |
| A reign measured from one election to the next | In two runs of three the elections themselves took over a second, so no reign counted as brief. |

**Test.** `DeepQueue.ALeaderLastsInTheEnd` failed on all four seeds without it. The test after it shows that failovers become quick again.
It first asked for a commit within 110 ms, which 3 new seeds of 200 missed. Failovers with no queue before them had the same spread, up to 152 ms. So it now asks that the patience be 15 to 30 ms again, that a follower stand as it ends, and for a commit within 200.

**Cost.** For up to 50 s after such a spell, a silent leader is replaced up to 2.4 s later. A killed one is replaced as soon as ever.
