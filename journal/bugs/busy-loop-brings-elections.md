# A busy loop brought elections

**Found by** a model, on 15 machines.

**It showed.** Six or seven elections came within 6 s of a restart of all gateways. A returning zone made the leader lose the lead and win it back, with 1.2 s of no log. A publisher's restart moved it too.

**Cause.** Only the loop sent beats and answers. Greeting the returning nodes held every gateway's loop up for 150 to 350 ms. So followers replaced the leader, or it stepped down for want of answers, and its successor had the same work and more.

**Fix.** The links to the other gateways always run on threads, which send a sign of life while the loop is overdue, for up to 0.9 s. A stopped or lost process still falls silent at once.
A leader also does not count its own pause against its followers.

That left one move after a restart. The new leader had learnt how much there was to apply, called itself unfit, and handed over after 80 ms to a follower that had yet to learn it. A new leader now has a second for that.

**Tests.** `Overload.ALeaderThatIsHeldUpByOneLongJobStays`, `ALeaderWhoseFollowersAreHeldUpStays` and `ARestartThatKeepsAllBusyCostsOneElection`. Two more bound the failover. `LinkThreadsTest` has the real thread.
[Who leads](../who-leads.md) has the runs with real processes.

**Cost.** A leader whose loop alone hangs is replaced after 0.9 s, where it took 23 ms. A quiet gateway has link threads too. Release 0.8.0 ignores the sign.
