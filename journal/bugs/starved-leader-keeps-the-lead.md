# A leader that had lost much of its core kept the lead

**Found by** a model, on 15 machines, with a thread that took 40% of the core of the leader's loop in slices of 0.2 ms.

**It showed.** Screens were 1.4 to 2.4 s late for all 18 s, and no metric called the gateway slow.

**Cause.** Stalls were measured by a sleeping thread, which ran on another core. Probes were still answered quickly, since the backlog lay in the producer's socket.

**Fix.** The loop's own wait for a core, from `schedstat`, counts as standing still once it is longer than the loop's idle time. A follower's counts always, so a successor on as crowded a core is not chosen.
A catch-up adds work and no waiting, and moves nothing. [Who leads](../who-leads.md) has the options.

An election after a kill could also go to a gateway that stalls, if it was next in turn. Such a one now goes last.

**Tests.** `Overload.ALeaderThatLosesMuchOfItsCoreHandsOverOnceItCannotKeepUp`, with two that must not move, and `Steadiness.AnElectionPassesOverTheNextInTurnIfThatAils`.
With real processes at 3 million quotes a second, the lead moved 2 s after the thread began.

**Cost.** One small read every 100 ms. A kernel without that file shows no wait.
